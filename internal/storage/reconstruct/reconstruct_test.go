package reconstruct_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/reconstruct"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

var (
	sourcePaths = reconstruct.Directories{Log: "data/log", State: "data/state"}
	targetPaths = reconstruct.Directories{Log: "copy/log", State: "copy/state"}
)

// writeReplica returns the files of a replica with all of model. Variant 0 has only a log, variant 1 a snapshot and
// history, and variant 2 a checkpoint with values in both its files and the log.
func writeReplica(t *testing.T, model *storetest.Model, variant int) vfs.FS {
	r := storetest.NewReplica(t, store.Options{RetentionBytes: []int64{0, 0, 192 << 10}[variant]})
	model.Generate(30)
	r.CatchUp(t, model)
	model.Generate(40)
	switch variant {
	case 1:
		upstream := storetest.NewReplica(t, store.Options{})
		upstream.CatchUp(t, model)
		r.InstallFrom(t, upstream, storetest.FullFilter, nil)
		require.NoError(t, upstream.Close())
	case 2:
		r.CatchUp(t, model)
		require.NoError(t, r.Maintain(t.Context()))
		require.NotZero(t, r.GetStatistics().ReleasedIndex)
	}
	model.Generate(15)
	r.CatchUp(t, model)
	require.NoError(t, r.Close())
	return r.Options.FS
}

func readFiles(t *testing.T, fileSystem vfs.FS) map[string][]byte {
	files := map[string][]byte{}
	for _, directory := range []string{sourcePaths.Log, sourcePaths.State} {
		names, err := fileSystem.List(directory)
		require.NoError(t, err)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == store.FormerStateName }) {
			path := fileSystem.PathJoin(directory, name)
			files[path], err = disk.ReadFile(fileSystem, path)
			require.NoError(t, err)
		}
	}
	return files
}

// damageRandomFile returns a description of the damage.
func damageRandomFile(t *testing.T, fileSystem vfs.FS, random *rand.Rand) string {
	files := readFiles(t, fileSystem)
	paths := slices.Sorted(maps.Keys(files))
	path := paths[random.IntN(len(paths))]
	content := files[path]
	offset := random.IntN(len(bytes.TrimRight(content, "\x00")) + 1)
	kind := []string{"flip", "flip", "flip", "garbage", "zeros", "truncate", "delete"}[random.IntN(7)]
	sector := content[offset/512*512 : min(offset/512*512+512, len(content))]
	if kind == "zeros" && len(bytes.TrimRight(content, "\x00")) <= offset/512*512+512 {
		kind = "garbage" // a log whose last sector is zero equals one whose last write was never synced
	}
	switch kind {
	case "flip":
		content = append(content, make([]byte, max(1-len(content), 0))...)
		content[min(offset, len(content)-1)] ^= 1 << random.IntN(8)
	case "garbage":
		copy(sector, bytes.Repeat([]byte{7}, len(sector)))
	case "zeros":
		clear(sector)
	case "truncate":
		content = content[:offset]
	}
	require.NoError(t, fileSystem.Remove(path))
	if kind != "delete" {
		require.NoError(t, disk.ReplaceFile(fileSystem, path, content))
	}
	return fmt.Sprintf("%s at %d of %s", kind, offset, path)
}

func openCopy(t *testing.T, fileSystem vfs.FS) (*storetest.Replica, *reconstruct.Report) {
	before := readFiles(t, vfs.Root(fileSystem))
	report, err := reconstruct.Copy(t.Context(), fileSystem, sourcePaths, targetPaths, "scratch")
	require.NoError(t, err)
	copied := &storetest.Replica{
		Options:    store.Options{FS: fileSystem, Directory: targetPaths.State, DisablesRetention: true},
		LogOptions: wal.Options{Directory: targetPaths.Log},
	}
	require.NoError(t, copied.Open())
	t.Cleanup(func() { _ = copied.Close() })
	require.NoError(t, copied.Scrub(t.Context()))
	require.True(t, maps.EqualFunc(before, readFiles(t, vfs.Root(fileSystem)), bytes.Equal), "the source changed")
	return copied, report
}

func isWithin(ranges []reconstruct.Range, first, last uint64) bool {
	return slices.ContainsFunc(ranges, func(lost reconstruct.Range) bool {
		return lost.First <= first && last <= lost.Last
	})
}

// checkCopy requires that report explains each user key, and each event above the base, in which copied differs.
func checkCopy(t *testing.T, model *storetest.Model, copied *storetest.Replica, report *reconstruct.Report) {
	endIndex := copied.Position().RaftIndex
	if !report.MayLackTail {
		require.EqualValues(t, len(model.Entries), endIndex)
	}
	if len(report.Keys)+len(report.SystemKeys)+len(report.Writes) == 0 && !report.MayLackTail {
		for _, space := range []store.Space{store.SpaceUser, store.SpaceSystem} {
			require.NoError(t, copied.CheckScan(t, model, nil, nil, store.Query{Space: space}))
		}
	}
	baseIndex, _ := copied.Log.Base()
	lastChanges := map[string]uint64{}
	for _, entry := range model.Entries {
		batch, err := record.Decode(entry.Data)
		if err != nil {
			continue // the entry of a new leader
		}
		var events []record.Change
		for _, change := range batch.Changes {
			if change.Kind == record.KindEvent {
				events = append(events, change)
			} else if !change.Kind.IsSystem() {
				lastChanges[string(change.Key)] = change.ModIndex
			}
		}
		isReported := isWithin(slices.Concat(report.Writes, report.Events), batch.BaseLogIndex+1, batch.LastLogIndex)
		if len(events) == 0 || isReported || entry.Index <= baseIndex || entry.Index > endIndex {
			continue
		}
		read, err := copied.Log.Read(entry.Index, entry.Index, 1)
		require.NoError(t, err)
		if len(read[0].Data) == 0 && report.MayLackTail {
			continue
		}
		actual, err := record.Decode(read[0].Data)
		require.NoError(t, err, "entry %d", entry.Index)
		isOther := func(change record.Change) bool { return change.Kind != record.KindEvent }
		require.Len(t, slices.DeleteFunc(actual.Changes, isOther), len(events), "entry %d", entry.Index)
	}
	for key, modIndex := range lastChanges {
		actual, isFound, err := copied.Get([]byte(key), store.Query{})
		require.NoError(t, err)
		expected, isExpected := model.Get(uint64(len(model.Entries)), storetest.FullFilter, []byte(key), store.Query{})
		isNamed := slices.ContainsFunc(report.Keys, func(named []byte) bool { return string(named) == key })
		switch {
		case isWithin(report.Writes, modIndex, modIndex), report.MayLackTail && modIndex > copied.Position().LogIndex:
		case isNamed:
			require.False(t, isFound, "the damaged key %.40q", key)
			require.True(t, isExpected, "the report names the deleted key %.40q", key)
		default:
			require.Equal(t, isExpected, isFound, "key %.40q at log index %d; %v", key, modIndex, report.Writes)
			require.True(t, storetest.IsEqual(expected, actual), "key %.40q", key)
		}
	}
}

func TestReportExplainsEachDifferenceAfterRandomDamage(t *testing.T) {
	for variant := range 3 {
		model := storetest.NewModel(uint64(variant), 300, 4000)
		original := writeReplica(t, model, variant).(*vfs.MemFS)
		for seed := range uint64(100) {
			fileSystem := original.CrashClone(vfs.CrashCloneCfg{})
			description := "intact"
			random := rand.New(rand.NewPCG(seed, uint64(variant)))
			if seed > 0 {
				description = damageRandomFile(t, fileSystem, random)
			}
			if seed%4 == 3 {
				description = "both " + description + " and " + damageRandomFile(t, fileSystem, random)
			}
			t.Run(fmt.Sprintf("variant %d, seed %d, %s", variant, seed, description), func(t *testing.T) {
				t.Parallel()
				copied, report := openCopy(t, fileSystem)
				checkCopy(t, model, copied, report)
				if seed == 0 {
					require.Equal(t, &reconstruct.Report{IncompleteEntries: map[uint64]bool{}}, report)
				}
				if strings.HasPrefix(description, "flip") && strings.HasSuffix(description, ".segment") {
					require.Less(t, len(report.Keys), 32, "one entry has fewer changes")
					for _, lost := range report.Writes {
						require.Less(t, (lost.Last+1-lost.First)%(1<<40), uint64(32))
					}
				}
			})
		}
	}
}

func TestBadSectorCostsOnlyItsEntries(t *testing.T) {
	model := storetest.NewModel(0, 300, 4000)
	const badOffset = 8 << 10
	fileSystem := errorfs.Wrap(writeReplica(t, model, 0), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isBad := operation.Kind == errorfs.OpFileReadAt && operation.Offset == badOffset
		isBad = isBad || operation.Kind == errorfs.OpFileRead
		if isBad && operation.Path == "data/log/0000000000000002.segment" {
			return syscall.EIO
		}
		return nil
	}))
	copied, report := openCopy(t, fileSystem)
	checkCopy(t, model, copied, report)
	require.NotEmpty(t, slices.Concat(report.Writes, report.Events), "%+v", report)
	require.False(t, report.MayLackTail)
}

func TestReplicaInRepairGivesItsFormerContent(t *testing.T) {
	for variant := range 3 {
		model := storetest.NewModel(uint64(variant), 300, 4000)
		fileSystem := writeReplica(t, model, variant)
		logOptions := wal.Options{FS: fileSystem, Directory: sourcePaths.Log}
		require.NoError(t, store.BeginRepair(sourcePaths.State, logOptions))
		emptied := &storetest.Replica{LogOptions: logOptions}
		emptied.Options = store.Options{FS: fileSystem, Directory: sourcePaths.State}
		require.NoError(t, emptied.Open())
		require.NoError(t, emptied.Close())

		copied, report := openCopy(t, fileSystem)
		require.Equal(t, &reconstruct.Report{WasRepairing: true, IncompleteEntries: map[uint64]bool{}}, report)
		checkCopy(t, model, copied, report)
	}
}

func TestCopyWithHardLinksLeavesTheSourceUnchanged(t *testing.T) {
	model := storetest.NewModel(2, 300, 4000)
	original := writeReplica(t, model, 2)
	t.Chdir(t.TempDir())
	_, err := vfs.Clone(original, vfs.Default, "data", "data")
	require.NoError(t, err)
	copied, report := openCopy(t, vfs.Default)
	checkCopy(t, model, copied, report)
}
