package store

// DiskHeadroom is what a leader needs to know of a voter's disk.
type DiskHeadroom struct {
	// Bytes is how much the store may still grow. It may be negative.
	Bytes int64
	// IsFreeingLog means that Bytes is not positive, and that cleaning is about to delete expired log.
	IsFreeingLog bool
}

// GetDiskHeadroom measures the disk.
func (s *maintainer) GetDiskHeadroom() DiskHeadroom {
	space := s.space.GetDiskSpace()
	headroom := DiskHeadroom{Bytes: space.GetHeadroomBytes()}
	if headroom.Bytes <= 0 && space.canCleaningFreeLog() {
		// The pass may have ended since the first measurement.
		headroom.IsFreeingLog = s.isFreeingLog() || s.space.GetDiskSpace().GetHeadroomBytes() > 0
	}
	return headroom
}

// GetDiskUsage returns the part of capacityBytes that the store cannot free, which is its live data and the log above
// the floor. Puts are refused at capacityBytes. Of two file systems, the result describes the fuller one.
func (s *Store) GetDiskUsage() (usedBytes, capacityBytes int64) {
	measure := func(volume DiskSpace, keptBytes, headroomBytes int64) (usedBytes, capacityBytes int64) {
		capacityBytes = max(volume.CapacityBytes-volume.WorkingBytes, 1)
		if headroomBytes <= 0 {
			return capacityBytes, capacityBytes
		}
		// A live value that is still in the log counts twice, so the files bound the result.
		return min(keptBytes, capacityBytes-headroomBytes), capacityBytes
	}
	space := s.GetDiskSpace()
	liveBytes, protectedBytes := s.EstimateSnapshotBytes(0, s.Filter()), s.getProtectedBytes()
	if space.logSpace == nil {
		return measure(space, liveBytes+protectedBytes+s.diskSpace.reserveBytes.Load(), space.GetHeadroomBytes())
	}
	usedBytes, capacityBytes = measure(space, liveBytes+s.diskSpace.reserveBytes.Load(),
		space.getOwnHeadroomBytes()-space.unreleasedBytes)
	logUsedBytes, logCapacityBytes := measure(*space.logSpace, protectedBytes+s.diskSpace.logReserveBytes.Load(),
		space.logSpace.getOwnHeadroomBytes())
	if float64(logUsedBytes)/float64(logCapacityBytes) > float64(usedBytes)/float64(capacityBytes) {
		return logUsedBytes, logCapacityBytes
	}
	return usedBytes, capacityBytes
}

// HasRoomInPlaceOfState reports whether a snapshot of snapshotBytes fits once the state and the log below the floor
// are deleted, and does not fit beside them.
func (s *Store) HasRoomInPlaceOfState(snapshotBytes int64) bool {
	space := s.GetDiskSpace()
	_, stagedBytes := s.GetStagedProgress()
	roomBytes := space.CapacityBytes + stagedBytes - space.WorkingBytes
	if space.logSpace == nil {
		roomBytes -= s.getProtectedBytes()
	}
	return snapshotBytes <= roomBytes && snapshotBytes > space.getOwnHeadroomBytes()+stagedBytes
}
