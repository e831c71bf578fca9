package datafile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/record"
)

// The checksum in a block or a frame covers only its content, so it also verifies at a wrong offset or in
// a wrong file. The last change of a key frame is therefore a trailer, which names the frame's position
// and the block of each change. It is the delete of a system key that never exists, so a program of
// protocol version 1 can still load the file, and writes its own frames without a trailer.
//
//	key: 0 (1 byte) | file number (8 bytes) | frame offset (8 bytes) | Location.BlockChecksum (4 bytes) of each change
const (
	trailerTag = 0
	// maxFrameChanges keeps the trailer's key within engine.MaxKeyBytes.
	maxFrameChanges = 4096
)

// FindBlockChecksum returns the Location.BlockChecksum of the block at location in data, or 0 if it has none.
func FindBlockChecksum(data []byte, location record.ValueLocation) uint32 {
	if location.BlockLength < wire.ChecksumBytes {
		return 0
	}
	block := data[location.BlockOffset:][:location.BlockLength]
	return cmp.Or(binary.LittleEndian.Uint32(block[len(block)-wire.ChecksumBytes:]), 1)
}

func encodeTrailerPrefix(fileNumber uint64, frameOffset int64) []byte {
	prefix := binary.LittleEndian.AppendUint64([]byte{trailerTag}, fileNumber)
	return binary.LittleEndian.AppendUint64(prefix, uint64(frameOffset))
}

func newTrailer(changes []Change, fileNumber uint64, frameOffset int64) Change {
	key := encodeTrailerPrefix(fileNumber, frameOffset)
	for index := range changes {
		key = binary.LittleEndian.AppendUint32(key, changes[index].Location.BlockChecksum)
	}
	return Change{Change: record.Change{Kind: record.KindSystemDelete, KeyValue: record.KeyValue{Key: key}}}
}

// applyTrailer returns the changes of a frame without its trailer, and with their block checksums.
func applyTrailer(frame []Change, fileNumber uint64, frameOffset int64) ([]Change, error) {
	if len(frame) == 0 {
		return frame, nil
	}
	changes, last := frame[:len(frame)-1], &frame[len(frame)-1]
	if last.Kind != record.KindSystemDelete || !bytes.HasPrefix(last.Key, []byte{trailerTag}) {
		return frame, nil
	}
	checksums, isAtOwnPosition := bytes.CutPrefix(last.Key, encodeTrailerPrefix(fileNumber, frameOffset))
	if !isAtOwnPosition || len(checksums) != wire.ChecksumBytes*len(changes) {
		return nil, fmt.Errorf("the frame at offset %d belongs to another file or offset", frameOffset)
	}
	for index := range changes {
		changes[index].Location.BlockChecksum = binary.LittleEndian.Uint32(checksums[wire.ChecksumBytes*index:])
	}
	return changes, nil
}
