package outbox

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
)

// restoreCluster replaces the cluster by one with another ID that has only the first uploadCount uploads.
func (f *fixture) restoreCluster(uploadCount int) {
	f.startSuccessor(uploadCount)
	f.successionNumber = 0
	f.clusterID[1]++
}

func (f *fixture) uploadEach(values ...string) {
	for _, value := range values {
		f.mustQueue(value)
		f.drain()
	}
}

func (f *fixture) restartAndCheckMarks() {
	require.NoError(f.t, f.store.Close())
	f.restart()
	f.finishSuccessionCheck()
}

func TestWritesThatARestoreHasLostAreRejected(t *testing.T) {
	f := newFixture(t)
	f.uploadEach("kept", "lost")
	f.restartAndCheckMarks()
	f.uploadEach("lost with its epoch")
	f.restoreCluster(1)
	f.restartAndCheckMarks()
	f.requireUnknown("1.2", "2.1")
	require.Equal(t, "lost with its epoch", getValue(&f.listEntries()[1]))

	for _, entry := range f.listEntries() {
		require.NoError(t, f.store.Dismiss(entry.GetPosition(0)))
	}
	f.restoreCluster(1)
	f.restartAndCheckMarks()
	f.requireUnknown()
}

func TestLostWritesAreRejectedBeyondTheRetainedSegments(t *testing.T) {
	for _, clusterVersion := range []version.Protocol{version.V3, version.V4} {
		f := newFixtureWithVersion(t, clusterVersion)
		f.uploadEach("kept")
		lostValues := f.queueLarge(2 * (maxRetainedCount + 3))
		f.drain()
		f.restoreCluster(1)
		f.restartAndCheckMarks()
		var expectedIDs []string
		for index := range lostValues {
			expectedIDs = append(expectedIDs, fmt.Sprint("1.", index+2))
		}
		f.requireUnknown(expectedIDs...)
		entries := f.listEntries()
		require.Empty(t, getValue(&entries[0]))
		require.Equal(t, lostValues[len(lostValues)-1], getValue(&entries[len(entries)-1]))
	}
}

func TestSuccessionBelowVersion4RejectsOnlyTheLostWrites(t *testing.T) {
	for keptCount, expectedIDs := range [][]string{{"1.1", "1.2", "1.3"}, {"1.2", "1.3"}, {"1.3"}, nil, nil} {
		f := newFixtureWithVersion(t, version.V3)
		f.uploadEach("a", "b", "c")
		require.NoError(t, f.queue(makeFailingAppend("refused")))
		f.drain()
		require.NoError(t, f.store.Dismiss(queued.Position{EpochNumber: 1, Sequence: 4}))
		f.startSuccessor(keptCount)
		f.restartAndCheckMarks()
		f.requireUnknown(expectedIDs...)
	}
}

func TestWritesOfEarlierEpochsWithNoFileAreRejected(t *testing.T) {
	f := newFixture(t)
	f.mustQueue("applied", "applied too")
	f.losesReply = true
	_, err := f.uploader.UploadNext(t.Context())
	require.ErrorIs(t, err, errInjected)
	f.losesReply = false
	for _, values := range [][]string{{"lost", "lost too"}, {"lost alone"}, {"later"}} {
		f.reboot()
		f.mustQueue(values...)
	}
	require.NoError(t, f.store.Close())
	for _, name := range f.listFiles(segmentSuffix) {
		if !strings.HasPrefix(name, "4.") {
			require.NoError(t, f.disk.Remove(outboxDirectory+"/"+name))
		}
	}
	f.restart()
	f.drain()
	f.requireUnknown("2.1", "2.2", "3.1")
	require.Equal(t, []string{"applied", "applied too", "later"}, f.applied)
}

func TestMissingEndOfAnEarlierEpochIsRejectedWithoutItsSeal(t *testing.T) {
	f := newFixture(t)
	values := f.queueLarge(3)
	f.reboot()
	f.mustQueue("later")
	require.NoError(t, f.store.Close())
	for _, name := range []string{"1.3.queue", "1.4.queue"} {
		require.NoError(t, f.disk.Remove(outboxDirectory+"/"+name))
	}
	f.restart()
	f.drain()
	require.Equal(t, map[string]protocol.Code{"": protocol.CodeUnknownOutcome}, f.listRefusals())
	require.Equal(t, []string{values[0], values[1], "later"}, f.applied)
}

func TestSuccessionListsNoRejectedWriteAgain(t *testing.T) {
	for _, clusterVersion := range []version.Protocol{version.V3, version.V4} {
		f := newFixtureWithVersion(t, clusterVersion)
		for _, value := range []string{"dismissed", "rejected"} {
			f.mustQueue("before " + value)
			require.NoError(t, f.queue(makeFailingAppend(value)))
		}
		f.uploadEach("last")
		require.NoError(t, f.store.Dismiss(queued.Position{EpochNumber: 1, Sequence: 2}))
		f.startSuccessor(0)
		f.restartAndCheckMarks()
		unknown := protocol.CodeUnknownOutcome
		require.Equal(t, map[string]protocol.Code{
			"before dismissed": unknown, "before rejected": unknown, "rejected": queued.CodeCompareFailed, "last": unknown,
		}, f.listRefusals())
		require.EqualValues(t, 4, f.getStatus().RejectedCount)
	}
}

func TestAppliedRangesAreBoundedAndCoverTheLatestEpochs(t *testing.T) {
	var applied appliedRanges
	const epochCount, lastSequence = maxAppliedEpochs + 3, 99
	for number := range uint64(epochCount) {
		for sequence := uint64(1); sequence <= lastSequence; sequence += 2 {
			applied.add(&queued.Epoch{Outbox: "truck", Number: number + 1}, sequence, sequence)
		}
	}
	require.Len(t, applied.ranges, maxAppliedRanges)
	groups := applied.groupByEpoch()
	require.Len(t, groups, maxAppliedEpochs)
	require.Equal(t, []appliedRange{{epochNumber: 4, first: 1, last: lastSequence}}, groups[0])
	require.Len(t, groups[maxAppliedEpochs-1], (lastSequence+1)/2)
}
