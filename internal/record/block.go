package record

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/delvane/peerlog/internal/disk"
)

// A block holds consecutive values, so one value can be read and verified
// without the rest of its batch.
//
//	encoding (1 byte) | payload | CRC32C of encoding and payload (4 bytes)
const (
	encodingRaw = 0
	encodingS2  = 1

	blockOverhead = 1 + disk.ChecksumBytes

	// targetBlockBytes trades compression ratio against the cost of one value
	// read; see journal/batch-format.md. A larger value gets a block of its own.
	targetBlockBytes = 16 << 10
	// Below minCompressibleBytes the s2 call costs more than it can save.
	minCompressibleBytes = 128
)

// AppendBlock appends the block that holds content. It compresses only if that
// saves 1/16 or more, because every reader pays for decompression.
func AppendBlock(buffer, content []byte) []byte {
	start := len(buffer)
	if len(content) >= minCompressibleBytes {
		buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(content))+blockOverhead)
		compressed := s2.Encode(buffer[start+1:cap(buffer)], content) //nolint:staticcheck // its successor MinLZ measured no faster; see journal/batch-format.md
		if len(compressed) <= len(content)-len(content)/16 {
			return disk.AppendChecksum(append(buffer, encodingS2)[:start+1+len(compressed)], start)
		}
	}
	return disk.AppendChecksum(append(append(buffer, encodingRaw), content...), start)
}

// DecodeBlock verifies and decompresses one block. The result aliases block if
// the block is not compressed, or scratch if its capacity suffices; otherwise
// it is newly allocated. scratch must not overlap block.
func DecodeBlock(scratch, block []byte) ([]byte, error) {
	content, ok := disk.StripChecksum(block)
	if !ok || len(content) == 0 {
		return nil, fmt.Errorf("%w: checksum mismatch in a value block of %d bytes", ErrCorrupt, len(block))
	}
	encoding, payload := content[0], content[1:]
	switch encoding {
	case encodingRaw:
		return payload[:len(payload):len(payload)], nil
	case encodingS2:
		if size, _ := binary.Uvarint(payload); size > MaxValueBytes {
			return nil, fmt.Errorf("%w: value block expands to %d bytes, above the limit of %d", ErrCorrupt, size, MaxValueBytes)
		}
		decoded, err := s2.Decode(scratch, payload)
		if err != nil {
			return nil, fmt.Errorf("%w: decompress value block: %w", ErrCorrupt, err)
		}
		return decoded, nil
	default:
		return nil, fmt.Errorf("%w: unknown value block encoding %d", ErrCorrupt, encoding)
	}
}
