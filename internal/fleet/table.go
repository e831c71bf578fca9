package fleet

import (
	"maps"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
)

// table holds the latest report of each member that is or was below this node in the feed tree.
type table struct {
	mutex    sync.Mutex
	entries  map[identity.Key]entry
	members  *membership.List // the list that entries was last pruned with
	sequence uint64           // counts the calls of add
}

type entry struct {
	Report
	creationTime time.Time // on the local clock
	sequence     uint64
}

// add stores the reports that are about a member's node and newer than the stored ones.
func (t *table) add(members *membership.List, reports []Report) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if members != t.members {
		t.members = members
		maps.DeleteFunc(t.entries, func(key identity.Key, _ entry) bool { return !isReporting(members.FindByKey(key)) })
	}
	t.sequence++
	now := time.Now()
	for _, report := range reports {
		creationTime := now.Add(-report.age)
		if isReporting(members.FindByKey(report.Key)) && !creationTime.Before(t.entries[report.Key].creationTime) {
			t.entries[report.Key] = entry{report, creationTime, t.sequence}
		}
	}
}

func (t *table) getSequence() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sequence
}

// appendSince appends the reports that were stored after sequence, with their current ages.
func (t *table) appendSince(reports []Report, sequence uint64) []Report {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, stored := range t.entries {
		if stored.sequence > sequence {
			stored.age = now.Sub(stored.creationTime)
			reports = append(reports, stored.Report)
		}
	}
	return reports
}

// isReporting reports whether member sends reports up the feed tree. Voters are queried instead.
func isReporting(member *membership.Member) bool {
	return member != nil && member.Role != membership.RoleVoter && member.Role != membership.RoleClient
}
