package backup

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/reconstruct"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// Damage describes what a damaged replica has lost.
type Damage struct {
	// Keys have a damaged last value, and are absent.
	Keys [][]byte
	// ExpiredKeys are on a lease whose record is lost, so they are deleted when the restored cluster starts.
	ExpiredKeys [][]byte
	// RecordCount is the number of damaged records of leases, request IDs and cluster settings.
	RecordCount int
	// The other fields are described at reconstruct.Report.
	Writes       []reconstruct.Range
	Events       []reconstruct.Range
	MayLackTail  bool
	WasRepairing bool

	reconciliation []record.Change
}

// HasLoss reports whether the replica lacks anything that a client could miss.
func (d *Damage) HasLoss() bool {
	lossCount := len(d.Keys) + len(d.ExpiredKeys) + d.RecordCount + len(d.Writes) + len(d.Events)
	return lossCount > 0 || d.MayLackTail || d.WasRepairing
}

// OpenDamagedReplica opens a copy, in workDirectory, of the intact content of a replica. It does not change that
// replica. After CopyFrom, the destination needs Reconcile.
func OpenDamagedReplica(
	ctx context.Context, fileSystem vfs.FS, source reconstruct.Directories, workDirectory string,
) (*Replica, *Damage, error) {
	target := reconstruct.Directories{
		Log: fileSystem.PathJoin(workDirectory, "log"), State: fileSystem.PathJoin(workDirectory, "state"),
	}
	scratchDirectory := fileSystem.PathJoin(workDirectory, "damaged-log")
	report, err := reconstruct.Copy(ctx, fileSystem, source, target, scratchDirectory)
	if err == nil {
		err = fileSystem.RemoveAll(scratchDirectory)
	}
	if err != nil {
		return nil, nil, err
	}
	replica, err := OpenReplica(fileSystem, target.Log, target.State)
	if err != nil {
		return nil, nil, err
	}
	replica.incompleteEntries = report.IncompleteEntries
	damage := &Damage{
		Keys:         report.Keys,
		RecordCount:  len(slices.DeleteFunc(report.SystemKeys, kv.IsConnectionState)),
		Writes:       report.Writes,
		Events:       report.Events,
		MayLackTail:  report.MayLackTail,
		WasRepairing: report.WasRepairing,
	}
	if damage.reconciliation, damage.ExpiredKeys, err = kv.ListReconciliation(replica.Store); err != nil {
		_ = replica.Close() // err is the cause
		return nil, nil, err
	}
	return replica, damage, nil
}

// Reconcile makes the system keys of r, a copy of the replica with damage, agree with each other.
func (r *Replica) Reconcile(damage *Damage) error {
	for _, changes := range kv.SplitRestoreChanges(damage.reconciliation, r.Store.Position().LogIndex) {
		position := r.Store.Position()
		batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex, Changes: changes}
		entry := wal.Entry{Index: position.RaftIndex + 1, Term: position.Term, Data: batch.Encode()}
		if err := r.commitEntries(entry); err != nil {
			return err
		}
	}
	return nil
}
