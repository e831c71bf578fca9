package reconstruct

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/indexstore"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	// copyStepBytes is how much of a file one bad sector costs.
	copyStepBytes = 4 << 10
	// unreadableByte replaces a bad sector. Zeros would pass for the unwritten end of a segment.
	unreadableByte = 0x55
)

// linkReplica gives target the files of source, and scratchDirectory those of its log. All of them are readable.
func linkReplica(ctx context.Context, fileSystem vfs.FS, source, target Directories, scratchDirectory string) error {
	formerPath := fileSystem.PathJoin(source.State, store.FormerStateName)
	statePaths := []string{formerPath}
	if !store.HasFormerState(fileSystem, source.State) { // a repair may have begun to move the files
		statePaths = []string{source.State, formerPath + disk.TemporarySuffix}
	}
	// A staged snapshot is omitted. If its install has begun, the checkpoint is its state already.
	isStateFile := func(name string) bool { return name == indexstore.ManifestName || datafile.IsDataFile(name) }
	for _, path := range statePaths {
		if err := linkFiles(ctx, fileSystem, path, target.State, isStateFile); err != nil {
			return err
		}
	}
	isUnconfirmed := func(name string) bool { return name == store.UnconfirmedName }
	if err := linkFiles(ctx, fileSystem, source.State, target.State, isUnconfirmed); err != nil {
		return err
	}
	if err := linkFiles(ctx, fileSystem, source.Log, scratchDirectory, wal.IsLogFile); err != nil {
		return err
	}
	if err := linkFiles(ctx, fileSystem, scratchDirectory, target.Log, wal.IsLogFile); err != nil {
		return err
	}
	isFlag := func(name string) bool { return name == store.UncomparedName }
	return linkFiles(ctx, fileSystem, fileSystem.PathDir(source.State), fileSystem.PathDir(target.State), isFlag)
}

func linkFiles(ctx context.Context, fileSystem vfs.FS, source, target string, isSelected func(string) bool) error {
	names, err := fileSystem.List(source)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = disk.CreateDirectory(fileSystem, target)
	for _, name := range names {
		if err = cmp.Or(err, ctx.Err()); err == nil && isSelected(name) {
			err = linkFile(fileSystem, fileSystem.PathJoin(source, name), fileSystem.PathJoin(target, name))
		}
	}
	return err
}

// linkFile copies a file that has a bad sector, or that is on another file system.
func linkFile(fileSystem vfs.FS, source, target string) error {
	input, err := fileSystem.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, input); err == nil && fileSystem.Link(source, target) == nil {
		// The log and the store leave a shared file unchanged only if the system reports its links.
		if linked, err := fileSystem.Stat(target); err == nil && disk.HasOtherLinks(linked) {
			return nil
		}
	}
	return disk.ReplaceFileWith(fileSystem, target, func(file vfs.File) error {
		output, buffer := disk.NewBulkWriter(file), make([]byte, copyStepBytes)
		for offset := int64(0); offset < info.Size(); offset += copyStepBytes {
			step := buffer[:min(copyStepBytes, info.Size()-offset)]
			if count, err := input.ReadAt(step, offset); errors.Is(err, syscall.EIO) {
				step = bytes.Repeat([]byte{unreadableByte}, len(step))
			} else if count < len(step) {
				return err
			}
			if _, err := output.Write(step); err != nil {
				return err
			}
		}
		return output.Flush()
	})
}
