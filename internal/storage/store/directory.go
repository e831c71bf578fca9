package store

// GetDirectory returns Options.Directory.
func (s *Store) GetDirectory() string { return s.directory.Path }
