package faultfs

import (
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// The directory log holds the unsynced directory changes:
//
//	directory log: jsonExtent | unused bytes | JSON list of directoryChange | unused bytes
//
// A new list is written beside the current one, and only then is the extent replaced, so a kill between
// any two system calls leaves a usable log. A rename would do that too, but ext4 writes a file to the disk
// when it replaces another, which would add disk I/O to each simulated directory operation.
const (
	directoryLogName = "directories"
	jsonExtentBytes  = 16
)

type jsonExtent struct{ Offset, Length int64 }

func (f *FS) savePendingLocked(pending []directoryChange) error {
	content, err := json.Marshal(pending)
	if err != nil {
		return err
	}
	extent := jsonExtent{jsonExtentBytes, int64(len(content))}
	if current := f.pendingExtent; extent.Offset+extent.Length > current.Offset {
		extent.Offset = max(extent.Offset, current.Offset+current.Length)
	}
	file, err := f.FS.OpenReadWrite(f.options.getUndoPath(directoryLogName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(content, extent.Offset); err == nil {
		header, _ := binary.Append(nil, binary.LittleEndian, extent) // a fixed-size struct cannot fail
		_, err = file.WriteAt(header, 0)
	}
	if err == nil {
		f.pending, f.pendingExtent = pending, extent
	}
	return errors.Join(err, file.Close())
}

func readDirectoryLog(options Options) (changes []directoryChange, err error) {
	content, err := disk.ReadFile(options.FS, options.getUndoPath(directoryLogName))
	if err != nil || len(content) < jsonExtentBytes {
		return nil, err
	}
	var extent jsonExtent
	if _, err := binary.Decode(content, binary.LittleEndian, &extent); err != nil || extent.Length == 0 {
		return nil, err
	}
	err = json.Unmarshal(content[extent.Offset:][:extent.Length], &changes)
	return changes, err
}
