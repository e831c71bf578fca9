package backup

import (
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// prepareFounding fills fileSystem with a survivor whose last entry is not applied, or with its backup.
func prepareFounding(t *testing.T, fileSystem vfs.FS, hasBackup bool) (founding Founding, events []string) {
	members := makeSingleVoterList(t)
	founding = Founding{
		Plan:          &succession.Plan{Term: 5000, LogIndex: 9000, MinLockEmbargo: time.Minute},
		Members:       members.WithVersion(5000),
		Base:          succession.EntryID{Term: 1, RaftIndex: 6},
		WorkDirectory: "work",
	}
	survivor, err := OpenReplica(fileSystem, "log", "state")
	require.NoError(t, err)
	last := makePutEntry(6, 6, "tail", []byte("acknowledged"), nil)
	if hasBackup {
		source := openMemoryReplica(t)
		events = appendEvents(t, source, 5, members)
		require.NoError(t, source.commitEntries(last))
		content, err := io.ReadAll(saveReplica(t, source))
		require.NoError(t, err)
		founding.BackupPath = "file.backup"
		require.NoError(t, disk.ReplaceFile(fileSystem, founding.BackupPath, content))
	} else {
		events = appendEvents(t, survivor, 5, members)
		require.NoError(t, survivor.Log.Append([]wal.Entry{last}, wal.HardState{Term: 1, Commit: 5}))
		require.NoError(t, survivor.Log.Sync())
	}
	require.NoError(t, survivor.Close())
	return founding, events
}

func TestFoundingResumesAfterAPowerLossAtEveryOperation(t *testing.T) {
	for _, hasBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("has backup ", hasBackup), func(t *testing.T) {
			t.Parallel()
			memory := vfs.NewCrashableMem()
			founding, events := prepareFounding(t, memory, hasBackup)
			found := func(fileSystem vfs.FS, isFounding *atomic.Bool) {
				replica, err := OpenReplica(fileSystem, "log", "state")
				require.NoError(t, err)
				founding.FS = fileSystem
				isFounding.Store(true)
				require.NoError(t, replica.Found(t.Context(), &founding))
				isFounding.Store(false)
				checkFounded(t, replica, events)
				require.NoError(t, replica.Close())
			}
			var mutex sync.Mutex
			var crashes []vfs.FS
			var isFounding atomic.Bool
			random := rand.New(rand.NewPCG(1, 2))
			found(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFounding.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					mutex.Lock()
					defer mutex.Unlock()
					crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{RNG: random}))
				}
				return nil
			})), &isFounding)
			require.Greater(t, len(crashes), 50)
			for _, crashed := range crashes {
				found(crashed, new(atomic.Bool))
			}
		})
	}
}

func checkFounded(t *testing.T, replica *Replica, events []string) {
	state := replica.Store
	require.Equal(t, "acknowledged", listPairs(t, replica)["tail"])
	require.Equal(t, events, listEvents(t, replica))
	require.Equal(t, uint64(5000), state.Members().Version())
	require.Equal(t, wal.HardState{Term: 5000, Commit: state.FoundingIndex()}, replica.Log.HardState())
	require.Equal(t, state.FoundingIndex(), replica.FindHistoryEnd())
	// No node may replay the jump, and no reader may pass it without an error.
	ranges := state.ListRanges()
	require.Equal(t, uint64(7), ranges[len(ranges)-1].AfterIndex)
	_, err := state.FindEventRaftIndex(8)
	require.Equal(t, protocol.CodeCompacted, protocol.GetCode(err))
	_, err = state.FindRaftIndex(9000)
	require.NoError(t, err)
}

func TestOnlyALogThatLeadsToTheBaseIsCommitted(t *testing.T) {
	for base, expectedIndex := range map[succession.EntryID]uint64{
		{Term: 1, RaftIndex: 9}: 6,
		{Term: 2, RaftIndex: 9}: 5, // a later leader may have replaced entry 6
		{Term: 1, RaftIndex: 5}: 5,
	} {
		fileSystem := vfs.NewMem()
		prepareFounding(t, fileSystem, false)
		survivor, err := OpenReplica(fileSystem, "log", "state")
		require.NoError(t, err)
		require.NoError(t, survivor.CommitPrefix(t.Context(), base))
		require.Equal(t, expectedIndex, survivor.Store.Position().RaftIndex, base)
		require.NoError(t, survivor.Close())
	}
}
