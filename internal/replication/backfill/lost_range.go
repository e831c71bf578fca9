package backfill

import (
	"slices"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// isLostWithParent reports whether the gap of planned lies between two ranges of a parent cluster's log, and no voter
// holds any of it. Once the policy is settled, a majority has held every entry, and only an admin accepts a loss.
func isLostWithParent(local *store.Store, planned *plan) bool {
	policy, _ := local.GetRetentionPolicy()
	gap := planned.gap
	if policy.IsSettled || gap.IsOldest || gap.Through.RaftIndex > local.FoundingIndex() {
		return false
	}
	hasAllChanges := func(held piece) bool { return !held.isEventsOnly }
	for source, reply := range planned.answers {
		// findOffer may have rejected a voter's entries for their terms, which is no loss.
		if planned.isVoter(source) && slices.ContainsFunc(reply.pieces, hasAllChanges) {
			return false
		}
	}
	return planned.getVerdict() == verdictPermanent
}

// recordLostRange covers gap with one events-only entry that has no events, as a restore does for the log indexes
// that it skips. Readers and backups then find a permanent gap there, other nodes copy the entry like any other,
// and the floor can stay below the older range.
func recordLostRange(local *store.Store, gap store.Gap) error {
	writer, err := local.NewHistoryWriter(gap.After.RaftIndex, gap.After.Term, true)
	if err != nil {
		return err
	}
	defer writer.Close()
	entry := wal.Entry{Index: gap.Through.RaftIndex, Term: max(gap.Through.Term, gap.After.Term)}
	if logIndex := gap.After.LogIndex; logIndex != 0 {
		entry.Data = (&record.Batch{BaseLogIndex: logIndex, LastLogIndex: logIndex}).Encode()
	}
	if err := writer.Append([]wal.Entry{entry}); err != nil {
		return err
	}
	return writer.Commit()
}
