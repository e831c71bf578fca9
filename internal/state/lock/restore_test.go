package lock_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/state/lock"
)

// A restore recognizes the lock of a small lease ID by the form of its join.
func TestRestoreReleasesTheLockOfEveryMode(t *testing.T) {
	for _, request := range []lock.Request{
		{Mode: lock.ModeResume}, {Mode: lock.ModeResume, KnownIndex: 1}, {Mode: lock.ModeReplace}, {Mode: lock.ModeTry},
	} {
		runTest(t, func(t *testing.T, b *backend) {
			request.Name, request.Lease = name, 7
			require.NotNil(t, startRequest(t, b, newRunner(t), request).lock)
			changes, err := kv.ListRestoreChanges(b.replica.Store, b.replica.Members(), 1000)
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(changes, func(change record.Change) bool {
				return change.Kind == record.KindDelete && string(change.Key) == "dock/7"
			}), "mode %d, known index %d", request.Mode, request.KnownIndex)
		})
	}
}
