package chaos

import (
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/history"
)

// restoredLeases are live leases across a backup and its restore.
type restoredLeases struct {
	ids     []client.LeaseID
	records []*history.RestoredLease
}

// grantRestoredLeases precedes the backup. The leases have a lock, a key that is named like a lock's, and a plain key.
func grantRestoredLeases(r *Run) *restoredLeases {
	leases := &restoredLeases{}
	for index, name := range []string{"lock", "service", "plain", "late"} {
		granted, err := r.Admin.GrantLease(r.Context, time.Hour)
		r.Must(err)
		leases.ids = append(leases.ids, granted.ID)
		leases.records = append(leases.records, &history.RestoredLease{Name: fmt.Sprintf("the lease %q", name)})
		leases.putKey(r, index, "restored/presence/"+name)
	}
	leases.putKey(r, 0, fmt.Sprint("restored/election/", leases.ids[0]))
	leases.putKey(r, 1, fmt.Sprint("restored/service/api/", leases.ids[1]))
	return leases
}

// campaignAfterBackup lets the last lease win an election that the backup does not know of.
func (l *restoredLeases) campaignAfterBackup(r *Run) {
	last := len(l.ids) - 1
	l.putKey(r, last, fmt.Sprint("restored/late-election/", l.ids[last]))
}

func (l *restoredLeases) putKey(r *Run, index int, key string) {
	_, err := r.Admin.Put(r.Context, key, nil, client.WithLease(l.ids[index]))
	r.Must(err)
	l.records[index].Keys = append(l.records[index].Keys, key)
}

// check renews each lease in the restored cluster, as its holder would.
func (l *restoredLeases) check(r *Run) {
	for index, record := range l.records {
		_, err := r.Admin.RenewLease(r.Context, l.ids[index])
		if record.IsRenewed = err == nil; !errors.Is(err, client.ErrLeaseNotFound) {
			r.Must(err)
		}
		page, err := r.Admin.List(r.Context, client.Prefix("restored/"))
		r.Must(err)
		for _, keyValue := range page.KeyValues {
			record.FoundKeys = append(record.FoundKeys, keyValue.Key)
		}
	}
	for _, violation := range history.CheckRestoredLeases(l.records) {
		r.Failf(violation.Check, "%s", violation.Message)
	}
}
