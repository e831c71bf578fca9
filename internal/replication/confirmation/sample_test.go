package confirmation

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/wal"
)

// testLog has one entry after baseIndex for each element of entries: a term digit, and then the entry's data.
type testLog struct {
	baseIndex, commitIndex uint64
	entries                []string
}

func (l testLog) open(t *testing.T) *wal.Log {
	log, err := wal.Open(wal.Options{FS: vfs.NewMem(), Directory: "log"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	state := wal.HardState{Term: 9, Commit: l.commitIndex}
	if l.baseIndex > 0 {
		require.NoError(t, log.Reset(l.baseIndex, 1))
	}
	var entries []wal.Entry
	for position, text := range l.entries {
		index := l.baseIndex + uint64(position) + 1
		entries = append(entries, wal.Entry{Index: index, Term: uint64(text[0] - '0'), Data: []byte(text[1:])})
	}
	require.NoError(t, log.Append(entries, state))
	return log
}

func TestVerdictOfOneVoter(t *testing.T) {
	short := testLog{commitIndex: 2, entries: []string{"1", "1a"}}
	compacted := testLog{baseIndex: 100, commitIndex: 101, entries: []string{"1x"}}
	for _, test := range []struct {
		name       string
		own, other testLog
		expected   verdict
	}{
		{"equal", short, short, verdictConsistent},
		{"longer", testLog{commitIndex: 4, entries: []string{"1", "1a", "2", "2b"}}, short, verdictConsistent},
		{"shorter", short, testLog{commitIndex: 4, entries: []string{"1", "1a", "2", "2b"}}, verdictConsistent},
		{
			"replaced suffix", testLog{commitIndex: 2, entries: []string{"1", "1a", "1b", "1c"}},
			testLog{commitIndex: 4, entries: []string{"1", "1a", "2", "2d"}}, verdictConsistent,
		},
		{"behind a compacted log", short, compacted, verdictConsistent},
		{"compacted beyond the other log", compacted, short, verdictUnknown},
		{"beside an empty disk", testLog{entries: []string{"1", "1a"}}, testLog{}, verdictUnknown},
		{"other data in one term", testLog{commitIndex: 3, entries: []string{"1", "1b", "1c"}}, short, verdictContradicted},
		{
			"other data before any commit", testLog{entries: []string{"1", "1b", "1c"}},
			testLog{entries: []string{"1", "1a"}}, verdictContradicted,
		},
		{"other committed term", short, testLog{commitIndex: 2, entries: []string{"2", "2a"}}, verdictContradicted},
		{
			"higher term behind a compacted log", testLog{commitIndex: 2, entries: []string{"2", "2a"}},
			compacted, verdictContradicted,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			ownLog := test.own.open(t)
			own, err := getLogBounds(ownLog)
			require.NoError(t, err)
			other, err := createSample(test.other.open(t), own)
			require.NoError(t, err)
			actual, err := compareSample(ownLog, own, other)
			require.NoError(t, err)
			require.Equal(t, test.expected, actual)
		})
	}
}
