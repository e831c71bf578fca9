package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// CopyWithOlderEvents is CopyFrom, but takes the events through the index of a backup from that file.
// A follower lacks the events from before it joined. The backup must be of clusterID, which is
// source's cluster, or the one that this cluster was restored from.
func (r *Replica) CopyWithOlderEvents(
	ctx context.Context, source *Replica, clusterID identity.ClusterID, input io.Reader,
) error {
	file := newFileReader(input)
	if err := file.readChunks(func([]byte) error { return ctx.Err() }); err != nil {
		return err
	}
	end, position := file.chunks.last.Position, source.Store.Position()
	isFoundingBackup := source.Store.FoundingIndex() == end.RaftIndex+1
	switch {
	case !file.hasEvents:
		return errors.New("the backup has no events")
	case file.summary.ClusterID != clusterID && !isFoundingBackup:
		return fmt.Errorf("the backup is of cluster %s, and the node's cluster %s was not restored from it",
			file.summary.ClusterID, clusterID)
	case end.RaftIndex > position.RaftIndex:
		return fmt.Errorf("the backup at log index %d is newer than the node at %d; restore from the backup",
			end.LogIndex, position.LogIndex)
	}
	err := r.copySnapshotAndEvents(ctx, source, func(add func(wal.Entry) error) error {
		if err := file.readEvents(add); err != nil {
			return err
		}
		return exportEvents(ctx, source.Store, end.RaftIndex, position, add)
	})
	if err != nil {
		return err
	}
	held, heldErr := source.SummarizeEvents(ctx)
	copied, copiedErr := r.SummarizeEvents(ctx)
	if err := errors.Join(heldErr, copiedErr); err != nil {
		return err
	}
	for _, needed := range held.Ranges {
		isCovering := func(other IndexRange) bool { return other.First <= needed.First && other.Last >= needed.Last }
		if !slices.ContainsFunc(copied.Ranges, isCovering) {
			return fmt.Errorf("the node has the events of the log indexes %d to %d, and the backup lacks some of them",
				needed.First, needed.Last)
		}
	}
	return r.copyLogTail(source)
}

// SummarizeEvents describes the events that the replica holds.
func (r *Replica) SummarizeEvents(ctx context.Context) (*EventSummary, error) {
	events := newEventSequence(r.Store.Position())
	err := exportEvents(ctx, r.Store, 0, events.snapshot, events.addEntry)
	return &events.summary, err
}
