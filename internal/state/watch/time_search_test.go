package watch

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// timedLog logs one event at each log index, with the clock runs that a leader would record.
type timedLog struct {
	*replica
	last       record.Span
	unixMillis map[uint64]int64
}

func newTimedLog(t *testing.T) *timedLog {
	return &timedLog{replica: newReplica(t), unixMillis: map[uint64]int64{}}
}

// commitAt commits a batch of eventCount log indexes. It has no attribution if unixMillis is 0.
func (l *timedLog) commitAt(unixMillis int64, eventCount int) {
	position := l.Position()
	batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex}
	for range eventCount {
		batch.LastLogIndex++
		change := newChange(record.KindEvent, "topic", "value")
		change.ModIndex = batch.LastLogIndex
		batch.Changes = append(batch.Changes, change)
		l.unixMillis[change.ModIndex] = unixMillis
	}
	if eventCount > 0 {
		if l.last.UnixMillis == 0 || unixMillis < l.last.UnixMillis {
			l.last.ClockRunBase = position.LogIndex
		}
		l.last.Stamp, l.last.LastIndex = record.Stamp{Writer: "writer", UnixMillis: unixMillis}, batch.LastLogIndex
		if unixMillis != 0 {
			batch.AddAttribution(record.Attribution{l.last})
		}
	}
	require.NoError(l.t, l.Commit([]wal.Entry{{Index: position.RaftIndex + 1, Term: 1, Data: batch.Encode()}}))
}

func (l *timedLog) findStartIndex(sinceUnixMillis int64) (uint64, error) {
	return l.hub.FindStartIndex(l.t.Context(), &protocol.WatchRequest{SinceUnixMillis: sinceUnixMillis})
}

func TestTimeSearchFindsTheFirstMatchWhenClocksStepBack(t *testing.T) {
	for seed := range uint64(10) {
		random, log := rand.New(rand.NewPCG(seed, 0)), newTimedLog(t)
		unixMillis := int64(1000)
		for range 60 {
			unixMillis += random.Int64N(3)
			if random.IntN(10) == 0 {
				unixMillis += random.Int64N(100) - 60
			}
			log.commitAt(unixMillis, random.IntN(4))
		}
		for since := int64(700); since < 1300; since += 7 {
			expected := uint64(2)
			for expected <= log.Position().LogIndex && log.unixMillis[expected] < since {
				expected++
			}
			actual, err := log.findStartIndex(since)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "seed %d, since %d", seed, since)
		}
	}
}

func TestTimeSearchRefusesToGuessAtEntriesWithoutTime(t *testing.T) {
	log := newTimedLog(t)
	log.commitAt(0, 3)
	log.commitAt(100, 1)
	log.commitAt(200, 1)
	startIndex, err := log.findStartIndex(150)
	require.NoError(t, err)
	require.EqualValues(t, 6, startIndex)
	_, err = log.findStartIndex(100)
	require.ErrorContains(t, err, "log index 4 has no time")
}

func TestIndexSearchProbesLogarithmicallyAndNearTheResult(t *testing.T) {
	const last = uint64(1) << 50
	for _, expected := range []uint64{2, 3, last / 3, last - 1000, last} {
		probeCount := 0
		actual, err := findFirstIndex(1, last, func(index uint64) (bool, error) {
			probeCount++
			require.LessOrEqual(t, last-index, 2*(last-expected)+1)
			return index >= expected, nil
		})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.LessOrEqual(t, probeCount, 101)
	}
}

func TestTimeSearchDoesNotEndInAPendingGap(t *testing.T) {
	source, log := newTimedLog(t), newTimedLog(t)
	for range 10 {
		source.commitAt(200, 1)
	}
	log.EnableBackfill(true)
	require.NoError(t, log.Commit(source.readEntries(0, 2)))
	log.InstallFrom(t, source.Replica, storetest.FullFilter, nil)
	source.last = record.Span{} // a new leader starts a clock run
	source.commitAt(300, 1)
	require.NoError(t, log.Commit(source.readEntries(10, 11)))
	_, err := log.findStartIndex(100)
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))

	require.NoError(t, log.CopyHistory(2, false, source.readEntries(2, 10)))
	startIndex, err := log.findStartIndex(100)
	require.NoError(t, err)
	require.EqualValues(t, 2, startIndex)
}
