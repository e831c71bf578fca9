package record

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// Compression selects how a writer encodes blocks. Every reader decodes all of them.
type Compression uint8

// The codecs. journal/write-rate.md compares the first two, and journal/batch-format.md all three.
const (
	// CompressionZstd is the default for the log, because the links limit a cluster before the CPUs do.
	CompressionZstd Compression = iota
	// CompressionS2 saves a leader about 4 µs for a write of 1 KB, and halves the cost of reading an uncached value.
	// It is not the default because JSON takes half as many bytes again. Use it on one site with fast links.
	CompressionS2
	// CompressionNone saves a read of an uncached value the decoding of its block. It is not the default because
	// JSON takes five times the disk and network bytes. Use it for scan-heavy loads on one site with fast disks.
	CompressionNone
)

var compressionNames = []string{CompressionS2: "s2", CompressionNone: "none", CompressionZstd: "zstd"}

func (c Compression) String() string { return compressionNames[c] }

// MarshalText implements encoding.TextMarshaler.
func (c Compression) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Compression) UnmarshalText(text []byte) error {
	index := slices.Index(compressionNames, string(text))
	if index < 0 {
		return fmt.Errorf("compression is %q, expected one of %q", text, compressionNames)
	}
	*c = Compression(index)
	return nil
}

// The options are constant and valid, so the constructors cannot fail.
var (
	zstdEncoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
		return encoder
	}}
	zstdDecoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxValueBytes))
		return decoder
	}}
)

// appendCompressed appends the encoding byte and the payload of a block. c is not CompressionNone.
func (c Compression) appendCompressed(buffer, content []byte) []byte {
	if c == CompressionZstd {
		encoder := zstdEncoders.Get().(*zstd.Encoder)
		defer zstdEncoders.Put(encoder)
		return encoder.EncodeAll(content, append(buffer, encodingZstd))
	}
	buffer = slices.Grow(append(buffer, encodingS2), s2.MaxEncodedLen(len(content))+blockOverhead)
	compressed := s2.Encode(buffer[len(buffer):cap(buffer)], content) //nolint:staticcheck // its successor MinLZ measured no faster; see journal/batch-format.md
	return buffer[:len(buffer)+len(compressed)]
}

func decompressPayload(encoding byte, scratch, payload []byte) ([]byte, error) {
	switch encoding {
	case encodingRaw:
		return slices.Clip(payload), nil
	case encodingS2:
		if size, _ := binary.Uvarint(payload); size > MaxValueBytes {
			return nil, fmt.Errorf("it expands to %d bytes, above the limit of %d", size, MaxValueBytes)
		}
		return s2.Decode(scratch, payload)
	case encodingZstd:
		decoder := zstdDecoders.Get().(*zstd.Decoder)
		defer zstdDecoders.Put(decoder)
		return decoder.DecodeAll(payload, scratch[:0])
	default:
		return nil, fmt.Errorf("unknown encoding %d", encoding)
	}
}
