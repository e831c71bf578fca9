package backup

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/storage/reconstruct"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// appendTail gives the empty replica the first 8 entries of complete, of which it knows 3 to be committed.
func appendTail(t *testing.T, replica, complete *Replica) {
	entries, err := complete.Log.Read(1, 8, logReadBytes)
	require.NoError(t, err)
	require.NoError(t, replica.commitEntries(entries[:3]...))
	require.NoError(t, replica.appendEntries(entries[3:], 3, 1))
}

func TestSurvivorGetsTheConfirmedTailOfABackup(t *testing.T) {
	for name, testCase := range map[string]struct{ joinIndex, replacedIndex int }{
		"survivor begins after the tail":  {joinIndex: 8},
		"survivor begins within the tail": {joinIndex: 6},
		"end of the tail is replaced":     {joinIndex: 6, replacedIndex: 7},
	} {
		t.Run(name, func(t *testing.T) {
			complete, voter := openMemoryReplica(t), openMemoryReplica(t)
			appendEvents(t, complete, 8, nil)
			appendTail(t, voter, complete)

			leader := openMemoryReplica(t)
			expected := appendEvents(t, leader, testCase.joinIndex, nil)
			survivor := joinBySnapshot(t, leader)
			if testCase.replacedIndex != 0 {
				require.NoError(t, survivor.commitEntries(wal.Entry{Index: uint64(testCase.replacedIndex), Term: 2}))
			}
			expected = append(expected, appendEvents(t, survivor, 4, nil)...)
			restored := openMemoryReplica(t)
			require.NoError(t, restored.CopyWithOlderEvents(t.Context(), survivor, identity.ClusterID{}, saveReplica(t, voter)))
			require.Equal(t, expected, listEvents(t, restored))
		})
	}
}

func TestStoppedNodeSavesTheSuffixThatItsSnapshotConfirms(t *testing.T) {
	for name, openReplica := range map[string]func(*testing.T, vfs.FS) (*Replica, error){
		"intact": func(_ *testing.T, disk vfs.FS) (*Replica, error) { return OpenReplica(disk, "log", "state") },
		"damaged": func(t *testing.T, disk vfs.FS) (*Replica, error) {
			replica, _, err := OpenDamagedReplica(t.Context(), disk, reconstruct.Directories{Log: "log", State: "state"}, "work")
			return replica, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			complete, disk := openMemoryReplica(t), vfs.NewMem()
			expected := appendEvents(t, complete, 10, nil)
			voter, err := OpenReplica(disk, "log", "state")
			require.NoError(t, err)
			appendTail(t, voter, complete)
			require.NoError(t, voter.replaceState(t.Context(), complete))
			require.NoError(t, voter.Close())

			voter, err = openReplica(t, disk)
			require.NoError(t, err)
			defer voter.Close()
			loaded := openMemoryReplica(t)
			_, err = loaded.LoadFile(t.Context(), saveReplica(t, voter))
			require.NoError(t, err)
			require.Equal(t, expected[:8], listEvents(t, loaded))
		})
	}
}
