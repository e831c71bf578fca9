package outbox

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// startSuccessor replaces the cluster by one that has only the first uploadCount uploads.
func (f *fixture) startSuccessor(uploadCount int) {
	successor := newFixtureWithVersion(f.t, f.replica.ClusterVersion())
	for _, upload := range f.uploads[:uploadCount] {
		successor.commitUpload(upload)
	}
	f.replica, f.evaluator, f.applied = successor.replica, successor.evaluator, successor.applied
	f.successionNumber++
}

func (f *fixture) finishSuccessionCheck() {
	for f.store.needsSuccessionCheck() {
		_, err := f.uploader.UploadNext(f.t.Context())
		require.NoError(f.t, err)
	}
}

func TestWritesThatASuccessionHasLostAreRejected(t *testing.T) {
	values, ids := []string{"a", "b", "c", "d", "e"}, []string{"1.1", "1.2", "2.1", "2.2", "2.3"}
	for keptCount := range len(values) + 1 {
		for _, losesReply := range []bool{false, true} {
			f := newFixture(t)
			for index, value := range values {
				if index == 2 {
					require.NoError(t, f.store.Close())
					f.restart()
				}
				f.mustQueue(value)
				f.drain()
			}
			f.mustQueue("pending") // so the last segment is only partly resolved
			require.NoError(t, f.store.Close())
			f.startSuccessor(keptCount)
			f.restart()
			if f.losesReply = losesReply; losesReply {
				_, err := f.uploader.UploadNext(t.Context())
				require.ErrorIs(t, err, errInjected)
			}
			f.losesReply = false
			f.reboot()
			f.finishSuccessionCheck()
			f.drain()
			f.reboot()
			require.False(t, f.store.needsSuccessionCheck())
			f.requireUnknown(append([]string(nil), ids[keptCount:]...)...)
			for index, entry := range f.listEntries() {
				require.Equal(t, values[keptCount+index], getValue(&entry))
			}
			require.Equal(t, append(slices.Clone(values[:keptCount]), "pending"), f.applied)
		}
	}
}

func TestRetainedSegmentsAreBoundedAndGiveWayToNewWrites(t *testing.T) {
	f := newFixture(t)
	f.queueLarge(2 * (maxRetainedCount + 3))
	f.drain()
	require.Len(t, f.listFiles(retainedSuffix), maxRetainedCount)
	require.NoError(t, f.store.Close())
	f.limitBytes = 2500
	f.restart()
	f.queueLarge(3)
	require.Empty(t, f.listFiles(retainedSuffix))
}

func TestLeafWithNoMemberListUploads(t *testing.T) {
	f := newFixture(t)
	f.mustQueue("first")
	f.uploader.config.GetName = func() string { return "" }
	f.drain()
	require.Equal(t, []string{"first"}, f.applied)
}
