package outbox

import (
	"cmp"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/queued"
)

// confirmedBytes is the size of the confirmed file, which never changes, so that an update needs no free space.
const confirmedBytes = 8 + 8 + 8 + wire.ChecksumBytes

// confirmation is the content of the confirmed file. It is zero if that file is not intact.
type confirmation struct {
	last  queued.Position
	nonce uint64 // of the epoch of last
	// isLost is set if there is no such file, as in an outbox of version 3.
	isLost bool
}

// writeConfirmed records the last write of entry after its record is synced, and before its caller is answered. So a
// missing record through that write is damaged, and one after it is torn. If this update is torn, the records are
// complete without it.
func writeConfirmed(file vfs.File, entry *queued.Entry) error {
	last, encoded := entry.GetPosition(len(entry.Writes)-1), make([]byte, 0, confirmedBytes)
	for _, field := range []uint64{last.EpochNumber, last.Sequence, entry.Epoch.Nonce} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	_, err := file.WriteAt(wire.AppendChecksum(encoded, 0), 0)
	return cmp.Or(err, file.SyncData())
}

func (s *Store) loadConfirmed(exists bool) (confirmation, error) {
	if !exists {
		return confirmation{isLost: true}, nil
	}
	content, err := s.readFileLocked(confirmedName)
	encoded, isIntact := wire.StripChecksum(content)
	if !isIntact || len(content) != confirmedBytes {
		return confirmation{}, err
	}
	last := queued.Position{
		EpochNumber: binary.LittleEndian.Uint64(encoded), Sequence: binary.LittleEndian.Uint64(encoded[8:]),
	}
	return confirmation{last: last, nonce: binary.LittleEndian.Uint64(encoded[16:])}, err
}
