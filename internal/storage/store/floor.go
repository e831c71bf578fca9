package store

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// A voter obeys the floor from the moment that it applies the cluster's RetentionPolicy:
//
//   - It deletes no entry above the floor, whatever its free space is.
//   - Every range above the floor that it lacks is a gap, which it copies and never reports as compacted.
//
// Followers and leaves keep their local retention. A voter of a cluster that has no policy yet has interimRetention.
type floorState struct {
	isVoter bool
	policy  atomic.Pointer[RetentionPolicy] // nil until the cluster logs one
	// adoptedIndex is the Raft index of the highest floor that a peer has reported as applied.
	adoptedIndex atomic.Uint64
	interim      interimRetention
}

// getBindingPolicy returns nil unless the store obeys the floor.
func (f *floorState) getBindingPolicy() *RetentionPolicy {
	if !f.isVoter {
		return nil
	}
	return f.policy.Load()
}

// retentionManager decides how much of the log the store must keep, and how much it may.
type retentionManager struct {
	*storeCore
	space *spaceManager

	configuredBytes int64 // Options.RetentionBytes
	keepsWholeLog   bool
	// retainedTerm is Options.RetainsLogThroughTerm, or 0 once an import has passed it.
	retainedTerm atomic.Uint64
	floor        floorState
}

// isLogRetained reports whether Options.RetainsLogThroughTerm still applies.
func (s *retentionManager) isLogRetained() bool {
	retainedTerm := s.retainedTerm.Load()
	return retainedTerm != 0 && s.Position().Term <= retainedTerm
}

// getDeletableIndex returns the Raft index through which retention may delete the log.
func (s *retentionManager) getDeletableIndex() uint64 {
	if s.isLogRetained() {
		return 0
	}
	if !s.floor.isVoter {
		return math.MaxUint64
	}
	adoptedIndex := s.floor.adoptedIndex.Load()
	if policy := s.floor.policy.Load(); policy != nil {
		return max(policy.Floor.RaftIndex, adoptedIndex)
	}
	return max(findCut(s.listAllSegments(), s.getInterimBytes()), adoptedIndex)
}

// ObeysFloor reports whether the store is a voter's, and has applied the cluster's RetentionPolicy.
func (s *retentionManager) ObeysFloor() bool { return s.floor.getBindingPolicy() != nil }

// AdoptFloor lets retention delete through a floor that a peer has applied, and that is therefore committed.
// A voter with a full disk cannot append the entry with that floor until it has deleted the log below it.
func (s *retentionManager) AdoptFloor(floor Floor) {
	for adopted := &s.floor.adoptedIndex; ; {
		current := adopted.Load()
		if floor.RaftIndex <= current || adopted.CompareAndSwap(current, floor.RaftIndex) {
			return
		}
	}
}

// GetAdoptedFloor returns the highest argument of AdoptFloor, without its log index.
func (s *retentionManager) GetAdoptedFloor() Floor {
	return Floor{RaftIndex: s.floor.adoptedIndex.Load()}
}

// HasFullLog reports whether a full disk has stopped the log.
func (s *Store) HasFullLog() bool { return disk.IsFull(s.log.Err()) }

// IsFloorFillingDisk reports whether the log above the floor takes space that retention would otherwise free.
func (s *retentionManager) IsFloorFillingDisk() bool {
	diskLimit, _ := s.space.getDiskLimits()
	return s.getProtectedBytes() > diskLimit
}

// getRetentionBytes returns the size of the log that the store keeps if it has the space.
func (s *retentionManager) getRetentionBytes() int64 {
	if policy := s.floor.getBindingPolicy(); policy != nil {
		return policy.Bytes
	}
	if s.floor.isVoter {
		return s.getInterimBytes()
	}
	return s.configuredBytes
}

// getProtectedBytes returns the size of the segments that the floor keeps from deletion.
func (s *retentionManager) getProtectedBytes() (protectedBytes int64) {
	deletableIndex := s.getDeletableIndex()
	if deletableIndex == math.MaxUint64 {
		return 0
	}
	for _, segment := range s.listAllSegments() {
		if segment.LastIndex > deletableIndex {
			protectedBytes += segment.Bytes
		}
	}
	return protectedBytes
}

func (s *retentionManager) listAllSegments() []wal.Segment {
	return slices.Concat(s.log.ListHistorySegments(), s.log.Segments())
}

// listGapsAbove returns the Raft indexes above floorIndex that ranges lack, oldest first, without their log indexes.
func listGapsAbove(ranges []wal.Range, floorIndex uint64) (gaps []Gap) {
	after, isOldest := HistoryBound{RaftIndex: floorIndex}, true
	for _, held := range ranges {
		if held.ThroughIndex < floorIndex {
			continue
		}
		if held.AfterIndex > after.RaftIndex {
			through := HistoryBound{RaftIndex: held.AfterIndex, Term: held.AfterTerm}
			gaps = append(gaps, Gap{After: after, Through: through, IsOldest: isOldest})
		}
		after, isOldest = HistoryBound{RaftIndex: held.ThroughIndex, Term: held.ThroughTerm}, false
	}
	return gaps
}

// FindCompleteStart returns the Raft index after which the store holds every applied entry.
func (s *historyManager) FindCompleteStart() uint64 {
	if gaps := listGapsAbove(s.ListRanges(), 0); len(gaps) > 0 {
		return gaps[len(gaps)-1].Through.RaftIndex
	}
	return 0
}

// FindImpliedFloor returns the floor that retentionBytes implies for this log, or zero if the whole log fits.
// The result is too low if the log has gaps.
func (s *historyManager) FindImpliedFloor(retentionBytes int64) (Floor, error) {
	cutIndex := min(findCut(s.retention.listAllSegments(), retentionBytes), s.Position().RaftIndex)
	// Segments count with their allocated size. After a decrease of retentionBytes, a nearly empty
	// one can exceed it alone, and must not expire all entries before it.
	keepsTooLittle := func(raftIndex int) bool { return s.log.MeasureBytesAfter(uint64(raftIndex)) < retentionBytes/2 }
	if keepsTooLittle(int(cutIndex)) {
		cutIndex = uint64(max(sort.Search(int(cutIndex), keepsTooLittle)-1, 0))
	}
	if cutIndex == 0 {
		return Floor{}, nil
	}
	return s.findFloorAt(cutIndex)
}

// HeldRange is a part of the log that a store holds: the entries after Floor through the Raft index ThroughIndex.
type HeldRange struct {
	Floor        Floor
	ThroughIndex uint64
}

// ListHeldRanges returns what the store holds, oldest first. It omits an older range in which no entry has a batch.
func (s *historyManager) ListHeldRanges() (held []HeldRange, err error) {
	for _, listed := range s.ListRanges() {
		floor, err := s.findFloorAt(listed.AfterIndex)
		if err != nil {
			return nil, err
		}
		if floor.RaftIndex == listed.AfterIndex {
			held = append(held, HeldRange{Floor: floor, ThroughIndex: listed.ThroughIndex})
		}
	}
	return held, nil
}

// FindFloorBefore returns the highest floor that keeps logIndex, which the store must hold.
func (s *historyManager) FindFloorBefore(logIndex uint64) (Floor, error) {
	raftIndex, err := s.FindEventRaftIndex(logIndex)
	if err != nil {
		return Floor{}, err
	}
	return s.findFloorAt(raftIndex - 1)
}

// findFloorAt returns the floor at raftIndex, or zero if the store lacks the entries that show its log index.
func (s *historyManager) findFloorAt(raftIndex uint64) (floor Floor, err error) {
	err = s.inspectRanges(func(ranges []wal.Range, position Position) error {
		floor = Floor{}
		nextIndex := raftIndex + 1
		for _, held := range ranges {
			if nextIndex <= held.AfterIndex || nextIndex > held.ThroughIndex {
				continue
			}
			first, isFound, err := s.findBatch(nextIndex, held.ThroughIndex)
			if err != nil {
				return fmt.Errorf("find the log index after entry %d: %w", raftIndex, err)
			}
			if isFound {
				floor = Floor{RaftIndex: raftIndex, LogIndex: first.BaseLogIndex}
				return nil
			}
			nextIndex = held.ThroughIndex + 1
		}
		if nextIndex == position.RaftIndex+1 {
			floor = Floor{RaftIndex: raftIndex, LogIndex: position.LogIndex}
		}
		return nil
	})
	return floor, err
}

// LogSpace describes the room that a store has for its log. Its sizes are UnlimitedBytes or more if they are unknown.
type LogSpace struct {
	// LogBytes is the size of the log with its history.
	LogBytes int64
	// FreeBytes is available on the log's file system, which other voters may share.
	FreeBytes int64
	// ReserveBytes is the part of FreeBytes that retention leaves free for cleaning and snapshots.
	ReserveBytes int64
	// GrowthBytes is what the state needs besides its present files to reach three times its live data.
	GrowthBytes int64
	// Device names the log's file system on this host, or is empty.
	Device string
}

// GetMaxLogBytes returns the largest log that leaves the free reserve and the growth of the state, if sharerCount
// voters share the free space. On a disk that is smaller than the reserve, the log still gets a quarter.
func (l LogSpace) GetMaxLogBytes(sharerCount int64) int64 {
	usableBytes := l.LogBytes + l.FreeBytes/sharerCount
	return max(usableBytes-l.ReserveBytes/sharerCount-l.GrowthBytes, usableBytes/4)
}

// GetLogSpace measures the disk.
func (s *spaceManager) GetLogSpace() LogSpace {
	// A snapshot install or a repair holds two copies of the live data, and cleaning leaves up to one more as garbage.
	const stateToLiveRatio = 3
	whole := s.GetDiskSpace()
	measured := whole.getLogSpace()
	space := LogSpace{
		LogBytes:     s.log.Size() + s.log.GetHistoryBytes(),
		FreeBytes:    measured.FreeBytes,
		ReserveBytes: measured.getFreeReserveBytes(),
	}
	if whole.logSpace == nil {
		liveBytes := s.EstimateSnapshotBytes(0, s.Filter())
		space.GrowthBytes = max(stateToLiveRatio*liveBytes-s.getStatistics().FileBytes, 0)
	}
	if info, err := s.directory.FS.Stat(s.log.GetDirectory()); err == nil {
		if device := info.DeviceID(); device != (vfs.DeviceID{}) {
			space.Device = device.String()
		}
	}
	return space
}

// GetLogHeadroom returns how much the log may still grow. It may be negative.
func (s *spaceManager) GetLogHeadroom() int64 {
	return s.GetDiskSpace().getLogSpace().getOwnHeadroomBytes()
}

// CheckRetainedReadable fails if only an unreadable file holds some entry. A voter ignores those below the floor.
func (s *historyManager) CheckRetainedReadable() error {
	var afterIndex uint64
	if policy := s.retention.floor.getBindingPolicy(); policy != nil {
		afterIndex = policy.Floor.RaftIndex
	}
	return s.CheckHistoryReadable(afterIndex, math.MaxUint64)
}
