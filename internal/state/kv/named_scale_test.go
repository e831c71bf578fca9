package kv

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

var scaleIDCount = flag.Int("request-ids", 0, "the number of IDs of each kind in TestRequestIDMemoryIsBounded")

// TestRequestIDMemoryIsBounded sends 30,000 IDs per simulated second from one member, with the default limits.
// Without -request-ids, the rate, the limit and the count are 1/1,000 of a run of 20 million.
func TestRequestIDMemoryIsBounded(t *testing.T) {
	idCount, rate, maxNamedRequests := *scaleIDCount, 30_000, DefaultMaxNamedRequests
	if idCount == 0 {
		idCount, rate, maxNamedRequests = 20_000, rate/1000, maxNamedRequests/1000
	}
	for kind, getName := range map[string]func(now time.Time, number int) string{
		"timed":    func(now time.Time, number int) string { return makeTimedName(now, uint64(number)) },
		"sequence": func(_ time.Time, number int) string { return protocol.FormatSequenceName("a", uint64(number+1)) },
		"window": func(_ time.Time, number int) string {
			return protocol.FormatWindowName(strconv.Itoa(number), time.Minute)
		},
	} {
		t.Run(kind, func(t *testing.T) {
			f := newFixture(t)
			if *scaleIDCount != 0 { // the files must not count as memory
				t.Chdir(t.TempDir())
				options := store.Options{FS: vfs.Default, InitialMembers: f.replica.Members(), RetentionBytes: 1 << 30}
				f.replica = storetest.NewReplica(t, options)
				f.replica.LogOptions = wal.Options{Directory: f.replica.LogOptions.Directory}
				f.replica.Reopen(t, vfs.Default)
			}
			f.startLeader(maxNamedRequests)
			write := Write{Request: makeNamedPut(truckKey, ""), Access: *f.getAccess(truckKey)}
			const reportCount = 10
			batchSize := max(rate/100, 10)
			start := time.Now()
			for number := range idCount {
				if number%batchSize == 0 {
					now := time.Duration(number) * time.Second / time.Duration(rate)
					f.advanceClock(now)
				}
				write.Request.ID.Name = getName(f.evaluator.getWallTime(), number)
				if _, err := f.evaluator.Evaluate(&write); err != nil {
					require.NoError(t, err, "ID %d", number)
				}
				if (number+1)%(idCount/reportCount) == 0 {
					statistics := f.replica.GetStatistics()
					var memory runtime.MemStats
					runtime.GC()
					runtime.ReadMemStats(&memory)
					t.Logf("%d IDs: %d keys, index %d MB, heap %d MB, log %d MB, files %d MB, %v",
						number+1, statistics.KeyCount, statistics.IndexBytes/1e6, memory.HeapAlloc/1e6,
						f.replica.Log.Size()/1e6, statistics.FileBytes/1e6, time.Since(start))
					require.LessOrEqual(t, statistics.KeyCount, int64(2*maxNamedRequests+2*batchSize))
				}
			}
			f.commit()
			require.EqualValues(t, 1+idCount, f.replica.Position().LogIndex)
			response, err := f.evaluator.Evaluate(&write)
			require.NoError(t, err)
			require.True(t, response.IsReplay)
		})
	}
}
