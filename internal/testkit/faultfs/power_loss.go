package faultfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// ApplyPowerLoss undoes a share, chosen by options.Seed, of what the disk's last
// user never synced. That process must have ended, or closed its FS. Call it
// before inspecting, copying or replacing Root; otherwise New does.
func ApplyPowerLoss(options Options) error {
	options = options.applyDefaults()
	names, err := options.FS.List(options.getUndoPath(""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	slices.Sort(names)
	random := rand.New(rand.NewPCG(options.Seed, 0))
	for _, name := range names {
		if basePath, ok := strings.CutSuffix(options.getUndoPath(name), undoSuffix); ok && err == nil {
			err = undoWrites(options, basePath, random)
		}
	}
	if err == nil && slices.Contains(names, directoryLogName) {
		err = undoDirectoryChanges(options, random)
	}
	if err != nil {
		return fmt.Errorf("faultfs: apply power loss to %s: %w", options.Root, err)
	}
	return KeepUnsynced(options)
}

// KeepUnsynced treats everything that the disk's last user wrote as durable, so
// that its end was a process kill and not a power loss.
func KeepUnsynced(options Options) error {
	options = options.applyDefaults()
	if !exists(options.FS, options.getUndoPath("")) {
		return nil
	}
	return options.FS.RemoveAll(options.getUndoPath(""))
}

func undoWrites(options Options, basePath string, random *rand.Rand) error {
	records, err := readUndoLog(options.FS, basePath+undoSuffix)
	if err != nil || len(records) == 0 {
		return err
	}
	target, err := options.FS.OpenReadWrite(basePath+linkSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer target.Close()
	info, err := target.Stat()
	if err != nil {
		return err
	}
	keptCount, getKeptCount := chooseSurvivors(options, records, random)
	fileBytes := info.Size()
	if index := slices.IndexFunc(records[keptCount:], func(record undoRecord) bool { return !record.IsLost }); index >= 0 {
		fileBytes = records[keptCount+index].FileBytes
	}
	if truncater, ok := target.(disk.Truncater); ok {
		if err := truncater.Truncate(fileBytes); err != nil {
			return err
		}
	}
	return restoreSectors(target, records, getKeptCount)
}

// chooseSurvivors returns how many of the writes the file size reflects, and a
// function that returns how many each sector reflects.
func chooseSurvivors(options Options, records []undoRecord, random *rand.Rand) (int, func(sector int64) int) {
	count, mode, seed := len(records), random.IntN(5), random.Uint64()
	prefixCount := random.IntN(count + 1)
	switch {
	case options.LoseAll || mode == 0:
		return 0, func(int64) int { return 0 }
	case mode == 1 || slices.ContainsFunc(records, func(record undoRecord) bool { return record.IsTruncation }):
		return prefixCount, func(int64) int { return prefixCount }
	}
	// Sectors or 4 KiB pages persist independently, each in any of its versions.
	sectorsPerUnit, keptPercent := int64(1+7*random.IntN(2)), []int{20, 50, 90}[mode-2]
	return []int{prefixCount, count}[random.IntN(2)], func(sector int64) int {
		unitRandom := rand.New(rand.NewPCG(seed, uint64(sector/sectorsPerUnit)*0x9e3779b97f4a7c15))
		if unitRandom.IntN(100) < keptPercent {
			return count
		}
		return unitRandom.IntN(2) * unitRandom.IntN(count)
	}
}

// restoreSectors undoes, in each sector, the lost writes and those after the first
// getKeptCount(sector). It does not change the file size.
func restoreSectors(target vfs.File, records []undoRecord, getKeptCount func(sector int64) int) error {
	info, err := target.Stat()
	if err != nil {
		return err
	}
	for index, record := range slices.Backward(records) {
		if record.Offset >= info.Size() {
			continue
		}
		record = record.slice(record.Offset, min(record.Offset+record.Length, info.Size()))
		data := make([]byte, record.Length)
		if _, err := target.ReadAt(data, record.Offset); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		for sector, part := range record.splitBySector {
			if record.IsLost || index >= getKeptCount(sector) {
				destination := data[part.Offset-record.Offset:][:part.Length]
				clear(destination[copy(destination, part.content):])
			}
		}
		if _, err := target.WriteAt(data, record.Offset); err != nil {
			return err
		}
	}
	return nil
}

// undoDirectoryChanges loses a random subset of the changes, and every later
// change that overlaps a lost one.
func undoDirectoryChanges(options Options, random *rand.Rand) error {
	changes, err := readDirectoryLog(options)
	if err != nil {
		return err
	}
	var lost []directoryChange
	lostPercent := []int{20, 50, 100}[random.IntN(3)]
	for _, change := range changes {
		if options.LoseAll || random.IntN(100) < lostPercent || slices.ContainsFunc(lost, change.overlaps) {
			lost = append(lost, change)
		}
	}
	for _, change := range slices.Backward(lost) {
		if err := change.undo(options.FS); err != nil {
			return err
		}
	}
	return nil
}
