package outbox

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// forEachFailedAppend calls check once for each file operation of the append of "failed", after a temporary failure
// from that operation on. The outbox has the write "first", which is resolved if isDrained is set.
func forEachFailedAppend(t *testing.T, isDrained bool, check func(f *fixture)) {
	for operationCount := 1; ; operationCount++ {
		f := newFixture(t)
		f.mustQueue("first")
		if isDrained {
			f.drain()
		}
		f.failsAfter = operationCount
		if f.queue(makeAppend(grantedTopic, "failed")) == nil {
			require.Greater(t, operationCount, 4, "an append has two writes and two syncs")
			return
		}
		f.failsAfter, f.isFailing = 0, false
		check(f)
	}
}

func TestFailedAppendIsNotReportedAsDamage(t *testing.T) {
	forEachFailedAppend(t, false, func(f *fixture) {
		require.NoError(t, f.store.Close())
		f.restart()
		f.drain()
		require.Empty(t, f.listRefusals())
	})
}

func TestFailedAppendNeverAppliesAfterALaterWrite(t *testing.T) {
	forEachFailedAppend(t, true, func(f *fixture) {
		f.mustQueue("later")
		f.losesReply = true
		_, err := f.uploader.UploadNext(t.Context())
		require.ErrorIs(t, err, errInjected)
		f.losesReply = false
		f.restart()
		f.drain()
		require.Equal(t, len(f.applied)-1, slices.Index(f.applied, "later"), "the order is %v", f.applied)
	})
}
