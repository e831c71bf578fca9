package datafile

import (
	"cmp"
	"fmt"
	"math"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/record"
)

// A frame of a key file is one block (see package record) that holds changes and then a trailer (see
// frame_trailer.go). A frame of a value file is a sequence of blocks that hold values. Numbers are varints.
//
//	changes: count | change...
//	change:  kind (1 byte) | key length | key | ModIndex | ModIndex - CreateIndex | version | lease
//	         | source | block offset | block length | offset in block | value length
const (
	minChangeBytes = 11
	// Smaller than the log's blocks, because old values are read at random.
	targetBlockBytes = 8 << 10
)

// Source names the log entry or the value file that holds a value. The low bit
// is set for a file.
type Source uint64

// NewLogSource returns the source for the Data of the log entry at raftIndex.
func NewLogSource(raftIndex uint64) Source { return Source(raftIndex << 1) }

// NewFileSource returns the source for a value file.
func NewFileSource(number uint64) Source { return Source(number<<1 | 1) }

// IsFile reports whether s is a value file.
func (s Source) IsFile() bool { return s&1 == 1 }

// Number returns the file number or the Raft index.
func (s Source) Number() uint64 { return uint64(s >> 1) }

func (s Source) String() string {
	if s.IsFile() {
		return fmt.Sprintf("value file %d", s.Number())
	}
	return fmt.Sprintf("log entry %d", s.Number())
}

// Location addresses a value. Only Length matters for an empty value.
type Location struct {
	Source Source
	record.ValueLocation
	// BlockChecksum tells the value's block from any other valid block that a fault has put at its offset.
	// It is 0 in a location that a program of protocol version 1 has checkpointed, until SetBlockChecksums.
	BlockChecksum uint32
}

// Slice is record.ValueLocation.Slice with an error that names the source and wraps ErrCorrupt.
func (l Location) Slice(content []byte) ([]byte, error) {
	value, err := l.ValueLocation.Slice(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", l.Source, MarkCorruption(err))
	}
	return value, nil
}

// CompareBlocks orders locations by the position of their blocks. It returns 0 for two values of one block.
func CompareBlocks(first, second *Location) int {
	if first.Source != second.Source {
		return cmp.Compare(first.Source, second.Source)
	}
	return cmp.Compare(first.BlockOffset, second.BlockOffset)
}

// Change is a put or a delete whose value is stored apart from it.
type Change struct {
	record.Change
	Location Location
}

// AppendChanges appends the block that holds changes without their values.
func AppendChanges(buffer []byte, changes []Change) []byte {
	return record.AppendBlock(buffer, appendChangeList(make([]byte, 0, 80*len(changes)+1), changes))
}

func appendChangeList(content []byte, changes []Change) []byte {
	content = wire.AppendUint(content, uint64(len(changes)))
	for index := range changes {
		change, location := &changes[index], &changes[index].Location
		content = wire.AppendBytes(append(content, byte(change.Kind)), change.Key)
		for _, field := range [...]uint64{change.ModIndex, change.ModIndex - change.CreateIndex, change.Version, uint64(change.Lease),
			uint64(location.Source), uint64(location.BlockOffset), uint64(location.BlockLength), uint64(location.Offset), uint64(location.Length)} {
			content = wire.AppendUint(content, field)
		}
	}
	return content
}

// DecodeChanges decodes the output of AppendChanges. The keys may alias block.
func DecodeChanges(block []byte) ([]Change, error) {
	content, err := record.DecodeBlock(nil, block)
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(content)
	changes := make([]Change, decoder.ReadCount(minChangeBytes))
	for index := range changes {
		change, location := &changes[index], &changes[index].Location
		change.Kind, change.Key, change.ModIndex = record.Kind(decoder.ReadUint8()), decoder.ReadBytes(), decoder.ReadUint()
		change.CreateIndex = change.ModIndex - decoder.ReadUint()
		change.Version, change.Lease, location.Source = decoder.ReadUint(), int64(decoder.ReadUint()), Source(decoder.ReadUint())
		location.BlockOffset, location.BlockLength = readUint32(decoder), readUint32(decoder)
		location.Offset, location.Length = readUint32(decoder), readUint32(decoder)
		if change.Kind < record.KindPut || change.Kind > record.KindSystemDelete || change.Kind == record.KindEvent {
			decoder.Failf("change %d has kind %d, expected a put or a delete", index, change.Kind)
		}
	}
	return changes, decoder.Finish()
}

func readUint32(decoder *wire.Decoder) uint32 {
	value := decoder.ReadUint()
	if value > math.MaxUint32 {
		decoder.Failf("location field %d exceeds 32 bits", value)
	}
	return uint32(value)
}

// PackValues appends blocks that hold the nonempty values of changes, and sets
// the locations of those changes relative to the start of blocks.
func PackValues(blocks []byte, changes []Change) []byte {
	return packRuns(blocks, changes, func(index int) []Change { return changes[index : index+1] })
}

// RepackValues is PackValues for changes that are sorted by their stored locations. It keeps the values of one stored
// block together, so that they compress as well as before. Its blocks can be twice as large, and as slow to read.
func RepackValues(blocks []byte, changes []Change) []byte {
	return packRuns(blocks, changes, func(index int) []Change {
		end := index + 1
		for end < len(changes) && CompareBlocks(&changes[index].Location, &changes[end].Location) == 0 {
			end++
		}
		return changes[index:end]
	})
}

// packRuns divides no run between two blocks. getRun returns the run that starts with changes[index].
func packRuns(blocks []byte, changes []Change, getRun func(index int) []Change) []byte {
	var content []byte
	var pending []*Location
	flush := func() {
		offset := len(blocks)
		blocks = record.AppendValueBlock(blocks, content)
		for _, location := range pending {
			location.BlockOffset, location.BlockLength = uint32(offset), uint32(len(blocks)-offset)
		}
		content, pending = content[:0], pending[:0]
	}
	for start := 0; start < len(changes); {
		run, runBytes := getRun(start), 0
		start += len(run)
		for index := range run {
			runBytes += len(run[index].Value)
		}
		if len(content) > 0 && runBytes > 0 && len(content)+runBytes > targetBlockBytes {
			flush()
		}
		for index := range run {
			if change := &run[index]; len(change.Value) > 0 {
				location := record.ValueLocation{Offset: uint32(len(content)), Length: uint32(len(change.Value))}
				change.Location = Location{ValueLocation: location}
				content, pending = append(content, change.Value...), append(pending, &change.Location)
			}
		}
	}
	if len(content) > 0 {
		flush()
	}
	return blocks
}

// ReadKeys passes each frame of the key files to visit, in order. visit may keep the changes.
func (d *Directory) ReadKeys(files []File, visit func([]Change) error) error {
	for _, file := range files {
		var frameOffset int64
		err := d.ReadFrames(file, func(payload []byte) error {
			changes, err := DecodeChanges(append([]byte(nil), payload...))
			if err == nil {
				changes, err = applyTrailer(changes, file.Number, frameOffset)
			}
			frameOffset += int64(frameHeaderBytes + len(payload) + wire.ChecksumBytes)
			if err != nil {
				return fmt.Errorf("%w: decode %s: %w", ErrCorrupt, d.getPath(file.Number), err)
			}
			return visit(changes)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
