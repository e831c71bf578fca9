package store

// GetFreeBytes returns the available disk space, which is unlimited on a file system that does not report it.
func (s *Store) GetFreeBytes() int64 { return s.directory.GetFreeBytes() }
