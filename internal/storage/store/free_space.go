package store

// GetFreeBytes returns the available disk space, which is unlimited on a file system that does not report it.
// If the log has its own file system and that is full, the result describes it.
func (s *spaceManager) GetFreeBytes() int64 {
	freeBytes, space := s.directory.GetFreeBytes(), s.GetDiskSpace()
	if s.diskSpace.quotaBytes.Load() != 0 { // so that the end of the quota shows as a gain
		freeBytes = min(freeBytes, space.FreeBytes)
	}
	if logSpace := space.logSpace; logSpace != nil && logSpace.GetHeadroomBytes() < 0 {
		return min(freeBytes, logSpace.FreeBytes)
	}
	return freeBytes
}
