package record

import (
	"fmt"

	"github.com/delvane/peerlog/internal/base/wire"
)

// A block holds consecutive values, so one value can be read and verified
// without the rest of its batch.
//
//	encoding (1 byte) | payload | CRC32C of encoding and payload (4 bytes)
const (
	encodingRaw  = 0
	encodingS2   = 1
	encodingZstd = 2

	blockOverhead = 1 + wire.ChecksumBytes

	// targetBlockBytes trades compression ratio against the cost of one value
	// read; see journal/batch-format.md. A larger value gets a block of its own.
	targetBlockBytes = 16 << 10
	// Below minCompressibleBytes compression costs more than it can save.
	minCompressibleBytes = 128
)

// AppendBlock appends the block that holds content, with CompressionS2.
func AppendBlock(buffer, content []byte) []byte { return CompressionS2.appendBlock(buffer, content) }

// AppendValueBlock is AppendBlock with CompressionZstd, the log's densest codec. A copy of logged values with another
// codec would exceed the space that it frees, and the estimates that come from the stored blocks.
func AppendValueBlock(buffer, content []byte) []byte {
	return CompressionZstd.appendBlock(buffer, content)
}

// appendBlock compresses only if that saves 1/16 or more, because every reader pays for decompression.
func (c Compression) appendBlock(buffer, content []byte) []byte {
	start := len(buffer)
	if c != CompressionNone && len(content) >= minCompressibleBytes {
		if buffer = c.appendCompressed(buffer, content); len(buffer)-start-1 <= len(content)-len(content)/16 {
			return wire.AppendChecksum(buffer, start)
		}
		buffer = buffer[:start]
	}
	return wire.AppendChecksum(append(append(buffer, encodingRaw), content...), start)
}

// DecodeBlock verifies and decompresses one block. The result aliases block if
// the block is not compressed, or scratch if its capacity suffices; otherwise
// it is newly allocated. scratch must not overlap block.
func DecodeBlock(scratch, block []byte) ([]byte, error) {
	content, ok := wire.StripChecksum(block)
	if !ok || len(content) == 0 {
		return nil, fmt.Errorf("%w: checksum mismatch in a value block of %d bytes", ErrCorrupt, len(block))
	}
	decoded, err := decompressPayload(content[0], scratch, content[1:])
	if err != nil {
		return nil, fmt.Errorf("%w: decompress value block: %w", ErrCorrupt, err)
	}
	return decoded, nil
}
