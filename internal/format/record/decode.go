package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// ErrCorrupt is wrapped by every decoding error.
var ErrCorrupt = errors.New("corrupt batch")

// MaxHeaderBytes is the longest prefix of a batch that DecodeHeader reads.
const MaxHeaderBytes = prefixBytes + 4*binary.MaxVarintLen64

// Header is the part of a batch that decodes in constant time.
type Header struct {
	BaseLogIndex uint64
	LastLogIndex uint64
	ClusterTime  time.Duration
	HasMembers   bool
}

// ValueLocation addresses one value in an encoded batch. It is zero for an
// empty value and for a change that has none.
type ValueLocation struct {
	// BlockOffset and BlockLength delimit the input of DecodeBlock in the batch.
	BlockOffset, BlockLength uint32
	// Offset and Length delimit the value in the output of DecodeBlock.
	Offset, Length uint32
}

// Slice returns the value within content, the decoded block of l.
func (l ValueLocation) Slice(content []byte) ([]byte, error) {
	end := uint64(l.Offset) + uint64(l.Length)
	if end > uint64(len(content)) {
		return nil, fmt.Errorf("%w: value ends at offset %d of a block of %d bytes", ErrCorrupt, end, len(content))
	}
	return content[l.Offset:end:end], nil
}

type blockExtent struct{ offset, storedLength, decodedLength uint32 }

// DecodeHeader decodes the header from the first MaxHeaderBytes of data. It
// verifies no checksum, so data must come from a verified source.
func DecodeHeader(data []byte) (Header, error) {
	if err := checkPrefix(data); err != nil {
		return Header{}, err
	}
	decoder := wire.NewDecoder(data[prefixBytes:])
	header, _ := readHeader(decoder)
	if err := decoder.Err(); err != nil {
		return Header{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return header, nil
}

// DecodeMetadata decodes everything except the values, which stay nil, and
// returns one location per change. Keys alias data. It reads no value block.
func DecodeMetadata(data []byte) (*Batch, []ValueLocation, error) {
	batch, locations, _, err := decodeMetadata(data)
	return batch, locations, err
}

// Decode decodes and verifies a whole batch. Keys and values may alias data.
func Decode(data []byte) (*Batch, error) {
	batch, locations, blocks, err := decodeMetadata(data)
	if err != nil {
		return nil, err
	}
	next := 0
	for _, block := range blocks {
		content, err := DecodeBlock(nil, data[block.offset:][:block.storedLength])
		if err != nil {
			return nil, err
		}
		if len(content) != int(block.decodedLength) {
			return nil, fmt.Errorf("%w: value block has %d bytes, expected %d", ErrCorrupt, len(content), block.decodedLength)
		}
		for ; next < len(locations) && locations[next].BlockOffset <= block.offset; next++ {
			if location := locations[next]; location.Length > 0 {
				batch.Changes[next].Value = content[location.Offset:][:location.Length:location.Length]
			}
		}
	}
	return batch, nil
}

func checkPrefix(data []byte) error {
	if len(data) < prefixBytes || uint64(len(data)) > math.MaxUint32 {
		return fmt.Errorf("%w: invalid size of %d bytes", ErrCorrupt, len(data))
	}
	if data[0] != formatVersion && data[0] != largeMembersFormatVersion {
		return fmt.Errorf("%w: format version is %d, expected %d or %d",
			ErrCorrupt, data[0], formatVersion, largeMembersFormatVersion)
	}
	return nil
}

// FitsVersion2 reports whether a node of protocol version 2 can decode the data of an entry.
func FitsVersion2(data []byte) bool { return len(data) == 0 || data[0] == formatVersion }

func (b *Batch) decodeMembers(version byte, encoded []byte) (err error) {
	if version == largeMembersFormatVersion {
		isDelta, err := wire.Decode(encoded[:min(1, len(encoded))], (*wire.Decoder).ReadBool)
		if err != nil {
			return err
		}
		if encoded = encoded[1:]; isDelta {
			b.MemberDelta, err = wire.Decode(encoded, membership.ReadDelta)
			return err
		}
	}
	b.Members, err = membership.DecodeList(encoded)
	return err
}

func readHeader(decoder *wire.Decoder) (header Header, memberBytes uint64) {
	header = Header{BaseLogIndex: decoder.ReadUint(), LastLogIndex: decoder.ReadUint(), ClusterTime: time.Duration(decoder.ReadInt())}
	memberBytes = decoder.ReadUint()
	header.HasMembers = memberBytes > 0
	return header, memberBytes
}

func decodeMetadata(data []byte) (*Batch, []ValueLocation, []blockExtent, error) {
	if err := checkPrefix(data); err != nil {
		return nil, nil, nil, err
	}
	blocksOffset := prefixBytes + uint64(binary.LittleEndian.Uint32(data[1:])) + wire.ChecksumBytes
	if blocksOffset > uint64(len(data)) {
		return nil, nil, nil, fmt.Errorf("%w: metadata ends at offset %d of %d bytes", ErrCorrupt, blocksOffset, len(data))
	}
	metadata, ok := wire.StripChecksum(data[:blocksOffset])
	if !ok {
		return nil, nil, nil, fmt.Errorf("%w: metadata checksum mismatch", ErrCorrupt)
	}
	decoder := wire.NewDecoder(metadata[prefixBytes:])
	header, memberBytes := readHeader(decoder)
	batch := &Batch{BaseLogIndex: header.BaseLogIndex, LastLogIndex: header.LastLogIndex, ClusterTime: header.ClusterTime}
	if members := decoder.ReadRaw(memberBytes); members != nil || data[0] != formatVersion {
		if err := batch.decodeMembers(data[0], members); err != nil {
			return nil, nil, nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
	}
	blocks := readBlockTable(decoder, blocksOffset, uint64(len(data)))
	locations := readChanges(decoder, batch, blocks)
	if err := decoder.Finish(); err != nil {
		return nil, nil, nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return batch, locations, blocks, nil
}

// readBlockTable verifies that the blocks cover exactly the range [offset, end).
func readBlockTable(decoder *wire.Decoder, offset, end uint64) []blockExtent {
	blocks := make([]blockExtent, decoder.ReadCount(2))
	var valueBytes uint64
	for index := range blocks {
		stored, decoded := decoder.ReadUint(), decoder.ReadUint()
		if stored <= blockOverhead || stored > end-offset || decoded == 0 || decoded > MaxValueBytes-valueBytes {
			decoder.Failf("block %d has invalid lengths: %d stored, %d decoded", index, stored, decoded)
			return nil
		}
		blocks[index] = blockExtent{uint32(offset), uint32(stored), uint32(decoded)}
		offset, valueBytes = offset+stored, valueBytes+decoded
	}
	if offset != end {
		decoder.Failf("blocks end at offset %d of %d bytes", offset, end)
	}
	return blocks
}

// readChanges sets batch.Changes and verifies that the values fill blocks exactly.
func readChanges(decoder *wire.Decoder, batch *Batch, blocks []blockExtent) []ValueLocation {
	var locations []ValueLocation
	if count := decoder.ReadCount(2); count > 0 {
		batch.Changes, locations = make([]Change, count), make([]ValueLocation, count)
	}
	previousIndex, valueOffset := batch.BaseLogIndex, uint32(0)
	for index := range batch.Changes {
		change := &batch.Changes[index]
		change.Kind, change.Key = Kind(decoder.ReadUint8()), decoder.ReadBytes()
		if change.Kind < KindPut || change.Kind > KindSystemDelete {
			decoder.Failf("change %d has unknown kind %d", index, change.Kind)
			return nil
		}
		if !change.Kind.IsSystem() {
			change.ModIndex = previousIndex + uint64(decoder.ReadInt())
			previousIndex = change.ModIndex
		}
		var length uint64
		if change.Kind.hasValue() {
			length = decoder.ReadUint()
		}
		if change.Kind == KindPut {
			change.CreateIndex = change.ModIndex - decoder.ReadUint()
			change.Version, change.Lease = decoder.ReadUint(), decoder.ReadInt()
		}
		if length == 0 {
			continue
		}
		if len(blocks) == 0 || length > uint64(blocks[0].decodedLength-valueOffset) {
			decoder.Failf("value of change %d has %d bytes and exceeds its block", index, length)
			return nil
		}
		locations[index] = ValueLocation{blocks[0].offset, blocks[0].storedLength, valueOffset, uint32(length)}
		if valueOffset += uint32(length); valueOffset == blocks[0].decodedLength {
			blocks, valueOffset = blocks[1:], 0
		}
	}
	if len(blocks) > 0 {
		decoder.Failf("%d blocks hold bytes that belong to no value", len(blocks))
	}
	return locations
}
