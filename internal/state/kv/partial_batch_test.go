package kv

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// applyPartOfOldestBatch shows the evaluator what store.Query.AllowsPartialBatch can: the store takes the first
// changes of the oldest batch, which stays in the overlay. Applying that batch later repeats them, to no effect.
func (f *fixture) applyPartOfOldestBatch(changeCount int) {
	batch := f.unapplied[0]
	part := record.Batch{BaseLogIndex: batch.header.BaseLogIndex, LastLogIndex: batch.header.BaseLogIndex}
	for _, entry := range batch.entries[:changeCount] {
		part.Changes = append(part.Changes, entry.Change)
	}
	entry := wal.Entry{Index: f.replica.Position().RaftIndex + 1, Term: 1, Data: part.Encode()}
	require.NoError(f.t, f.replica.Commit([]wal.Entry{entry}))
}

func TestPartlyAppliedBatchChangesNoOutcome(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		plain, subject := newFixture(t), newFixture(t)
		for range 30 {
			subject.finishBatch()
			subject.applyPartOfOldestBatch(random.IntN(len(subject.unapplied[0].entries) + 1))
			for range 20 {
				request := generatePrereadRequest(random)
				if Validate(request, protocol.DefaultMaxRequestBytes) == nil {
					write := subject.makeWrite(request)
					write.Preread(subject.replica.Store)
					requireSameOutcome(t, plain, subject, write, seed)
				}
			}
			subject.applyOldestBatch()
		}
		subject.commit()
		require.Equal(t, plain.listKeyValues(), subject.listKeyValues(), "seed %d", seed)
	}
}
