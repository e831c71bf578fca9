package outbox

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// saveMemory takes a snapshot of the whole machine. Each call of resume continues from it, in the same epoch.
func (f *fixture) saveMemory() (resume func()) {
	f.store.appender.closeSegment() // as when it is full, because an open file cannot be copied
	content, saved, nowUnixMilli := f.copyDisk(), f.store.appender, f.nowUnixMilli
	return func() {
		f.content = content
		f.replaceDisk(f.copyDisk())
		f.nowUnixMilli = nowUnixMilli
		resumed := &f.store.appender
		resumed.epoch, resumed.nextSequence, resumed.lineage = saved.epoch, saved.nextSequence, saved.lineage
		f.store.progress.highestEpochNumber = max(f.store.progress.highestEpochNumber, saved.epoch.Number)
		if count := len(f.store.segments); count > 0 && f.store.segments[count-1].sizeBytes == 0 {
			f.store.segments = f.store.segments[:count-1] // the seal of the start that has not happened
		}
	}
}

func TestNewWritesOfAResumedSnapshotApply(t *testing.T) {
	f := newFixture(t)
	f.mustQueue("shared")
	resume := f.saveMemory()
	f.mustQueue("original 1", "original 2", "original 3")
	f.drain()

	resume()
	f.nowUnixMilli += 1000
	f.mustQueue("copy 1", "copy 2")
	epochNumber := f.listEntries()[0].Epoch.Number
	f.drain()
	require.Equal(t, []string{"shared", "original 1", "original 2", "original 3", "copy 1", "copy 2"}, f.applied)
	require.Empty(t, f.listRefusals())
	f.mustQueue("next")
	require.Greater(t, f.listEntries()[0].Epoch.Number, epochNumber)
}

func TestNewWriteOfAResumedSnapshotWithItsOldClockIsRejected(t *testing.T) {
	for _, originalCount := range []int{1, 3, 100} {
		f := newFixture(t)
		f.mustQueue("shared")
		f.drain()
		resume := f.saveMemory()
		f.mustQueue(slices.Repeat([]string{"original"}, originalCount)...)
		f.drain()

		resume()
		f.mustQueue("copy")
		f.reboot()
		f.drain()
		require.NotContains(t, f.applied, "copy")
		require.Equal(t, protocol.CodeUnknownOutcome, f.listRefusals()["copy"])
	}
}

func TestBacklogThatIsUploadedAgainAfterACrashIsNotRejected(t *testing.T) {
	f := newFixture(t)
	f.mustQueue(slices.Repeat([]string{"scan"}, 100)...)
	copied := f.copyDisk()
	f.drain()
	f.replaceDisk(copied)
	f.drain()
	require.Len(t, f.applied, 100)
	require.Empty(t, f.listRefusals())
}

func TestEachConfirmedWriteOfResumedSnapshotsAppliesOnceOrIsKept(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{
				fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 1)),
				expectedCodes: map[string]protocol.Code{}, owed: map[string]bool{},
			}
			m.queueWrites()
			resume, owed := m.saveMemory(), maps.Clone(m.owed)
			for range 4 {
				for range m.random.IntN(20) {
					steps := []func(){m.queueWrites, m.queueWrites, m.uploadOnce, m.uploadOnce, m.changeLeader}
					steps[m.random.IntN(len(steps))]()
				}
				if m.random.IntN(2) == 0 {
					m.reboot()
				}
				m.drain()
				refusals := m.listRefusals()
				for value := range m.owed {
					code, isKept := refusals[value]
					require.True(t, isKept || slices.Contains(m.applied, value), "write %s is lost", value)
					require.Contains(t, []protocol.Code{m.expectedCodes[value], protocol.CodeUnknownOutcome}, code)
				}
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(m.applied))), len(m.applied))
				resume()
				m.owed = maps.Clone(owed)
				m.nowUnixMilli += m.random.Int64N(40)
			}
		})
	}
}
