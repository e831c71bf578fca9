package backup

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/storage/disk"
)

func TestHistoryHolderFillsTheGapOfABackup(t *testing.T) {
	ctx, members := t.Context(), makeSingleVoterList(t)
	holder, lagging := openMemoryReplica(t), openMemoryReplica(t)
	events := appendEvents(t, holder, 6, members)
	appendEvents(t, lagging, 2, members)
	require.NoError(t, lagging.replaceState(ctx, holder)) // it lacks the entries 3 to 6
	events = append(events, appendEvents(t, holder, 3, nil)...)
	appendEvents(t, lagging, 3, nil)
	content, err := io.ReadAll(saveReplica(t, lagging))
	require.NoError(t, err)

	founding := &Founding{
		Plan:    &succession.Plan{Term: 5000, LogIndex: 9000, HistoryHolders: voterchain.Keys{{1}}},
		Members: members.WithVersion(5000), Base: succession.EntryID{Term: 1, RaftIndex: 9},
		BackupPath: "file.backup", FS: vfs.NewMem(), WorkDirectory: "work",
	}
	require.NoError(t, disk.ReplaceFile(founding.FS, founding.BackupPath, content))
	founder := openMemoryReplica(t)
	require.NoError(t, founder.Found(ctx, founding))
	ranges := founder.Store.ListRanges()
	require.Less(t, ranges[0].ThroughIndex, ranges[1].AfterIndex)
	addHistory := func(part HistoryPart) error { return founder.AddHistory(ctx, part) }
	require.NoError(t, holder.ExportHistory(ctx, ranges[0].ThroughIndex, ranges[1].AfterIndex, addHistory))

	// The holder's entries overlap the backup's last one.
	summary, err := founder.SummarizeEvents(ctx)
	require.NoError(t, err)
	require.EqualValues(t, len(events), summary.Count)
	require.Equal(t, IndexRange{First: 2, Last: 10}, summary.Ranges[0])
}
