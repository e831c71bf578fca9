package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/delvane/peerlog/internal/store"
	"github.com/delvane/peerlog/internal/wal"
)

// openDisk returns a Config whose log holds entries, and whose store has applied them through state.Commit.
func openDisk(t *testing.T, state wal.HardState, entries ...wal.Entry) *Config {
	fileSystem := vfs.NewMem()
	log, err := wal.Open(wal.Options{FS: fileSystem, Directory: "log", SegmentBytes: 256 << 10})
	require.NoError(t, err)
	t.Cleanup(func() { log.Close() })
	config := &Config{Log: log, TailBytes: testTailBytes}
	require.NoError(t, persist(config, entries, state))
	config.Store, err = store.Open(store.Options{FS: fileSystem, Directory: "store", Log: log})
	require.NoError(t, err)
	t.Cleanup(func() { config.Store.Close() })
	return config
}

func TestCompareWithMarker(t *testing.T) {
	config := openDisk(t, wal.HardState{Term: 4, Vote: 1}, wal.Entry{Index: 1, Term: 1}, wal.Entry{Index: 2, Term: 3})
	for name, test := range map[string]struct {
		marker   wal.Marker
		expected trust
	}{
		"equal":                          {wal.Marker{Term: 4, Vote: 1, LastIndex: 2, LastTerm: 3}, trustVerified},
		"killed before the marker write": {wal.Marker{Term: 3, Vote: 2, LastIndex: 1, LastTerm: 1}, trustVerified},
		"killed after a truncation":      {wal.Marker{Term: 3, LastIndex: 5, LastTerm: 2}, trustVerified},
		"lost a term":                    {wal.Marker{Term: 5, LastIndex: 2, LastTerm: 3}, trustStale},
		"lost a vote":                    {wal.Marker{Term: 4, Vote: 2, LastIndex: 2, LastTerm: 3}, trustStale},
		"lost an entry":                  {wal.Marker{Term: 4, Vote: 1, LastIndex: 3, LastTerm: 3}, trustStale},
		"lost a truncation":              {wal.Marker{Term: 4, Vote: 1, LastIndex: 5, LastTerm: 2}, trustStale},
		"known to be stale":              {staleMarker, trustStale},
	} {
		require.Equal(t, test.expected, compareWithMarker(config, test.marker), name)
	}
}

func TestInterruptedCatchUpThatReplacedTheMarkedEntryIsNotStale(t *testing.T) {
	// The voter is in term 8. The feed has replaced its entries of term 6 by fewer committed ones.
	config := openDisk(t, wal.HardState{Term: 8, Commit: 2}, wal.Entry{Index: 1, Term: 6}, wal.Entry{Index: 2, Term: 7})
	require.Equal(t, trustVerified, compareWithMarker(config, wal.Marker{Term: 8, LastIndex: 4, LastTerm: 6}))
	require.Equal(t, trustStale, compareWithMarker(config, wal.Marker{Term: 8, LastIndex: 4, LastTerm: 7}))
}

func TestLoadStateRepairsTermAndCommitIndex(t *testing.T) {
	config := openDisk(t, wal.HardState{Term: 1, Vote: 1}, wal.Entry{Index: 1, Term: 1}, wal.Entry{Index: 2, Term: 1, Control: voterChangeControl},
		wal.Entry{Index: 3, Term: 2}, wal.Entry{Index: 4, Term: 2, Control: voterChangeControl})
	loaded, err := loadState(config, trustPresumed)
	require.NoError(t, err)
	require.Equal(t, wal.HardState{Term: 2, Vote: unknownVote, Commit: 2}, loaded.state)
	require.Equal(t, loaded.state, config.Log.HardState())
}

func TestPartialCopyOntoEmptyDiskKeepsTermZero(t *testing.T) {
	config := openDisk(t, wal.HardState{}, wal.Entry{Index: 1, Term: 3})
	loaded, err := loadState(config, trustEmpty)
	require.NoError(t, err)
	require.EqualValues(t, 3, loaded.state.Term)
	require.Zero(t, config.Log.HardState().Term)
}

func TestGroupCommitAppliesTruncationsInOrder(t *testing.T) {
	config := openDisk(t, wal.HardState{Term: 1}, wal.Entry{Index: 1, Term: 1}, wal.Entry{Index: 2, Term: 1})
	newJob := func(term, first, last uint64) writeJob {
		job := writeJob{state: wal.HardState{Term: term}, needsSync: true, trust: trustPresumed}
		for index := first; index <= last; index++ {
			job.entries = append(job.entries, &raftpb.Entry{Index: new(index), Term: new(term)})
		}
		return job
	}
	require.NoError(t, writeJobs(config, []writeJob{newJob(1, 3, 6), newJob(2, 2, 5), newJob(3, 4, 4)}))
	entries, err := config.Log.Read(1, 4, 1<<20)
	require.NoError(t, err)
	require.Equal(t, []wal.Entry{{Index: 1, Term: 1}, {Index: 2, Term: 2}, {Index: 3, Term: 2}, {Index: 4, Term: 3}}, entries)
	lastIndex, _ := config.Log.Last()
	require.EqualValues(t, 4, lastIndex)
}
