package outbox

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// confirmedBytes is the size of the confirmed file, which never changes, so that an update needs no free space.
const confirmedBytes = 8 + 8 + wire.ChecksumBytes

// writeConfirmed records last after its record is synced, and before its caller is answered. So a missing record
// through last is damaged, and one after it is torn. If this update is torn, the records are complete without it.
func writeConfirmed(file vfs.File, last queued.Position) error {
	encoded := binary.LittleEndian.AppendUint64(make([]byte, 0, confirmedBytes), last.EpochNumber)
	_, err := file.WriteAt(wire.AppendChecksum(binary.LittleEndian.AppendUint64(encoded, last.Sequence), 0), 0)
	return cmp.Or(err, file.SyncData())
}

// readConfirmed returns the zero position if the file is missing or not intact.
func readConfirmed(fileSystem vfs.FS, path string) (queued.Position, error) {
	content, err := disk.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return queued.Position{}, nil
	}
	encoded, isIntact := wire.StripChecksum(content)
	if !isIntact || len(content) != confirmedBytes {
		return queued.Position{}, err
	}
	return queued.Position{
		EpochNumber: binary.LittleEndian.Uint64(encoded), Sequence: binary.LittleEndian.Uint64(encoded[8:]),
	}, err
}
