package wal

import (
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/wire"
)

// A marker that is restored from a copy would verify the old disk that was copied with it. Its content is that of a
// real one, but the file system shows that its bytes arrived later than the node wrote them. A change of the owner,
// the mode or the name moves neither the modification time nor the birth time, and so voids no marker.

// maxMarkerWriteDelay bounds the time from a markerStamp to the write that stores it.
const maxMarkerWriteDelay = 200 * time.Millisecond

// stampedNextTerm is the NextTerm of a marker without a NextIndex. Earlier releases ignore it and write 0, so their
// blocks never match a markerStamp, even if they store the same marker again.
const stampedNextTerm = math.MaxUint64

// markerStamp follows the blocks of a marker. Earlier releases overwrite only those, so it has their checksum.
type markerStamp struct {
	BlocksChecksum uint32
	// These are Unix times. BirthNanos is that of the file, or 0.
	WriteNanos, BirthNanos int64
}

func (m *MarkerFile) appendStamp(blocks []byte, writeTime time.Time) []byte {
	stamp := markerStamp{
		BlocksChecksum: hashMarkerBlocks(blocks), WriteNanos: writeTime.UnixNano(), BirthNanos: m.birthNanos,
	}
	return append(blocks, encodeBlock(markerMagic, &stamp)...)
}

// hashMarkerBlocks covers the extension, which repeats the first block. A CRC of a block with its checksum is constant.
func hashMarkerBlocks(blocks []byte) uint32 {
	return wire.UpdateChecksum(0, blocks[markerBlockBytes:len(blocks)-wire.ChecksumBytes])
}

// isOriginal reports whether the file, which holds data, is the one that a node has written, with no later write.
func (m *MarkerFile) isOriginal(data []byte) bool {
	if len(data) <= markerBlocksBytes { // an earlier release has written it
		return true
	}
	var stamp markerStamp
	switch {
	case decodeBlock(m.path, markerMagic, data[markerBlocksBytes:], &stamp) != nil:
		return false
	case stamp.BlocksChecksum != hashMarkerBlocks(data[:markerBlocksBytes]), m.file.Fd() == vfs.InvalidFd:
		return true // an earlier release has overwritten the blocks, or the file is not the operating system's
	case stamp.BirthNanos != m.birthNanos && stamp.BirthNanos != 0 && m.birthNanos != 0:
		return false
	}
	info, err := m.file.Stat()
	return err == nil && info.ModTime().Sub(time.Unix(0, stamp.WriteNanos)) <= maxMarkerWriteDelay
}
