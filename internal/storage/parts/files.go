package parts

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/disk"
)

const (
	// OwnerFileName is in the directory of each part. It is no dot file, so a shell's * copies it with the data.
	OwnerFileName = "owner.json"
	// RecordFileName is in the data directory.
	RecordFileName = "replica.json"
)

type owner struct {
	ClusterID identity.ClusterID `json:"cluster_id"`
	Key       identity.Key       `json:"key"`
	Part      string             `json:"part"`
	LogID     uint64             `json:"log_id,string"`
}

// record names the replica that the node has last used. The zero value names none.
type record struct {
	LogID       uint64 `json:"log_id,string"`
	CommitIndex uint64 `json:"commit_index"`
}

// checkedFile has a checksum, so that a changed bit does not make a part look foreign or behind.
type checkedFile[T any] struct {
	Content  T      `json:"content"`
	Checksum uint32 `json:"crc32c"`
}

func encodeCheckedFile[T any](content T) []byte {
	encoded, _ := json.Marshal(content) // each field has a text form
	encoded, _ = json.Marshal(checkedFile[T]{Content: content, Checksum: wire.UpdateChecksum(0, encoded)})
	return append(encoded, '\n')
}

func writeCheckedFile[T any](fileSystem vfs.FS, path string, content T) error {
	return disk.ReplaceFile(fileSystem, path, encodeCheckedFile(content))
}

// readCheckedFile returns nil for a file that is missing or damaged.
func readCheckedFile[T any](fileSystem vfs.FS, path string) (*T, error) {
	encoded, err := disk.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	// Only one sector is bad if the directory still works. During an outage, the file may name another owner.
	if errors.Is(err, syscall.EIO) {
		return nil, disk.ProbeDirectory(fileSystem, fileSystem.PathDir(path))
	}
	var decoded checkedFile[T]
	if err != nil || json.Unmarshal(encoded, &decoded) != nil {
		return nil, err
	}
	if !bytes.Equal(encoded, encodeCheckedFile(decoded.Content)) {
		return nil, nil
	}
	return &decoded.Content, nil
}

func (s *Set) getRecordPath() string { return s.FS.PathJoin(s.DataDirectory, RecordFileName) }

func (s *Set) readRecord() (record, error) {
	recorded, err := readCheckedFile[record](s.FS, s.getRecordPath())
	if recorded == nil {
		return record{}, err
	}
	return *recorded, nil
}

// removeFiles durably removes those of names that directory has.
func (s *Set) removeFiles(directory string, names ...string) error {
	hasRemoved := false
	for _, name := range names {
		path := s.FS.PathJoin(directory, name)
		if _, err := s.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := s.FS.Remove(path); err != nil {
			return err
		}
		hasRemoved = true
	}
	if !hasRemoved {
		return nil
	}
	return disk.SyncDirectory(s.FS, directory)
}
