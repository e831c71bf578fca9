package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

// newFixtureWithNextJob has claimed "monday" as run/1 on the lease 7, and scheduled "tuesday" under its key in an hour.
func newFixtureWithNextJob(t *testing.T, claimTTL time.Duration) *fixture {
	f := newFixture(t)
	f.mustEvaluate(makeTxn(makePut("job/1", "monday")))
	require.Equal(t, "run/1", f.claimJob(7, claimTTL))
	require.True(t, f.mustEvaluate(makeDelay("job/1", "tuesday", time.Hour)).Txn.Succeeded)
	require.False(t, f.mustEvaluate(makeDelay("job/1", "wednesday", time.Hour)).Txn.Succeeded)
	f.commit()
	f.changeLeader()
	return f
}

func TestClaimedJobReturnsWhileTheNextOneIsDelayed(t *testing.T) {
	holder := protocol.DelayedJobPrefix + "job/1"
	for name, test := range map[string]struct {
		// afterReturn runs while "monday" is queued again.
		afterReturn   func(f *fixture)
		expectedValue string
	}{
		"completed": {expectedValue: "tuesday", afterReturn: func(f *fixture) {
			require.EqualValues(t, 2, f.mustEvaluate(makeClaim("job/", "run/", 8, time.Second)).Txn.Results[0].Count)
			f.mustEvaluate(makeTxn(makeDelete(makeKey("run/1"))))
		}},
		"still queued": {expectedValue: "tuesday", afterReturn: func(*fixture) {}},
		"still claimed": {expectedValue: "tuesday", afterReturn: func(f *fixture) {
			f.claimJob(8, 90*time.Minute)
		}},
		"retried for longer": {expectedValue: "tuesday", afterReturn: func(f *fixture) {
			claimed := f.mustEvaluate(makeClaim("job/", "run/", 8, time.Second)).Txn.Results[0].KeyValues[0]
			f.mustEvaluate(makeRetry("run/1", claimed.CreateIndex, 100*time.Hour))
		}},
		"corrected": {expectedValue: "corrected", afterReturn: func(f *fixture) {
			f.mustEvaluate(makeTxn(makePut(holder, "corrected")))
		}},
		"cancelled": {expectedValue: "monday", afterReturn: func(f *fixture) {
			f.mustEvaluate(makeTxn(makeDelete(makeKey(holder))))
		}},
		"replaced": {expectedValue: "newer", afterReturn: func(f *fixture) {
			f.mustEvaluate(makeTxn(makePut("job/1", "newer")))
		}},
		"deleted and put": {expectedValue: "newer", afterReturn: func(f *fixture) {
			f.mustEvaluate(makeTxn(makeDelete(makeKey("job/1"))))
			f.mustEvaluate(makeTxn(makePut("job/1", "newer")))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithNextJob(t, time.Second)
			f.advanceClock(time.Minute)
			require.Equal(t, "monday", f.getValue("job/1"))
			test.afterReturn(f)
			for _, now := range []time.Duration{70 * time.Minute, 2 * time.Hour} {
				f.advanceClock(now)
				require.Equal(t, test.expectedValue, f.getValue("job/1"))
			}
			require.Equal(t, []string{"job/1"}, f.listKeys(store.SpaceUser))
			attemptCount := f.mustEvaluate(makeClaim("job/", "run/", 9, time.Second)).Txn.Results[0].Count
			require.Equal(t, test.expectedValue == "monday", attemptCount == 2, "attempt %d", attemptCount)
			f.advanceClock(3 * time.Hour)
			f.requireNoRecordOutlastsTheJobs()
		})
	}
}

func TestNextJobSupersedesAClaimThatOutlastsItsDelay(t *testing.T) {
	f := newFixtureWithNextJob(t, 2*time.Hour)
	f.advanceClock(70 * time.Minute)
	f.mustEvaluate(makeTxn(makeDelete(makeKey("job/1"))))
	f.advanceClock(3 * time.Hour)
	require.Empty(t, f.listKeys(store.SpaceUser))
	f.requireNoRecordOutlastsTheJobs()
}

func TestSuccessionKeepsTheRestOfADelay(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeDelay("job/1", "due", time.Hour))
	f.advanceClock(50 * time.Minute)
	f.restore(newSuccession(time.Minute), f.replica.Members())
	f.advanceClock(59 * time.Minute)
	require.Empty(t, f.getValue("job/1"))
	f.advanceClock(61 * time.Minute)
	require.Equal(t, "due", f.getValue("job/1"))
}

func TestSuccessionKeepsAnEndedLeaseDue(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeTxn(makePut("job/1", "work")))
	f.claimJob(7, time.Hour)
	f.evaluator.RefuseBelow(PriorityControl, protocol.Errorf(protocol.CodeQuotaExceeded, "no space"))
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: 7})
	f.commit()
	require.Empty(t, f.getValue("job/1"))
	f.restore(newSuccession(time.Minute), f.replica.Members())
	f.advanceClock(time.Second)
	require.Equal(t, "work", f.getValue("job/1"))
}
