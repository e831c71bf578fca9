package store

import (
	"fmt"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/record"
)

// archiveHoldsKey is the system key of all ArchiveHolds. It is absent below cluster version 3.
//
//	value: count | (name | member name | Raft index | archive ID | founding index)...
var archiveHoldsKey = []byte{'W'}

// ArchiveHold is a registered archive. The leader keeps the floor at or below RaftIndex while the voters have room.
type ArchiveHold struct {
	Name string
	// MemberName is the only member, besides the admins, that may copy the log and move RaftIndex.
	MemberName string
	RaftIndex  uint64
	// ArchiveID, unless empty, is the only archive that may move RaftIndex while the store has FoundingIndex.
	ArchiveID     string
	FoundingIndex uint64
}

// NewArchiveHoldsChange returns the change that replaces all holds.
func NewArchiveHoldsChange(holds []ArchiveHold) record.Change {
	value := wire.AppendUint(nil, uint64(len(holds)))
	for _, hold := range holds {
		value = wire.AppendBytes(value, hold.Name)
		value = wire.AppendBytes(value, hold.MemberName)
		value = wire.AppendUint(value, hold.RaftIndex)
		value = wire.AppendBytes(value, hold.ArchiveID)
		value = wire.AppendUint(value, hold.FoundingIndex)
	}
	return record.Change{Kind: record.KindSystemPut, KeyValue: record.KeyValue{Key: archiveHoldsKey, Value: value}}
}

// ReadArchiveHolds returns the holds in the state that get reads.
func ReadArchiveHolds(get func([]byte, Query) (record.KeyValue, bool, error)) (holds []ArchiveHold, err error) {
	const minHoldBytes = 5
	stored, isFound, err := get(archiveHoldsKey, Query{Space: SpaceSystem})
	if !isFound {
		return nil, err
	}
	decoder := wire.NewDecoder(stored.Value)
	for range decoder.ReadCount(minHoldBytes) {
		holds = append(holds, ArchiveHold{
			Name:          decoder.ReadString(),
			MemberName:    decoder.ReadString(),
			RaftIndex:     decoder.ReadUint(),
			ArchiveID:     decoder.ReadString(),
			FoundingIndex: decoder.ReadUint(),
		})
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("%w: decode the archive holds: %w", ErrCorrupt, err)
	}
	return holds, nil
}

// FindHeldFloor returns the highest floor that hold allows, or zero if the store lacks the entries that show it.
func (s *Store) FindHeldFloor(hold ArchiveHold) (Floor, error) { return s.findFloorAt(hold.RaftIndex) }

// EstimateHeldBytes returns the size of the entries that the archive of hold has yet to copy.
func (s *Store) EstimateHeldBytes(hold ArchiveHold) int64 {
	return s.log.EstimateBytesAfter(hold.RaftIndex)
}

// GetHoldMarginBytes returns the space that a hold leaves free besides LogSpace.ReserveBytes. The leader learns a
// voter's free space up to 2 s late, and the puts of that time must fit.
func (s *Store) GetHoldMarginBytes() int64 {
	const diskToMarginRatio, maxMarginBytes = 5, 4 << 30
	return min(s.GetDiskSpace().getLogSpace().totalBytes/diskToMarginRatio, maxMarginBytes)
}
