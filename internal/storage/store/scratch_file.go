package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/store/datafile"
)

// ScratchFile is a file on the store's disk that no manifest lists, so the next Open removes it at the latest.
type ScratchFile struct {
	vfs.File
	store *Store
	file  datafile.File
}

// CreateScratchFile returns an empty file for reading and writing.
func (s *Store) CreateScratchFile() (*ScratchFile, error) {
	file, handle, err := s.directory.Create()
	if err != nil {
		return nil, err
	}
	return &ScratchFile{File: handle, store: s, file: file}, nil
}

// Close closes the file, and leaves its removal to the store's maintenance.
func (f *ScratchFile) Close() error {
	defer f.store.discardFiles([]datafile.File{f.file})
	return f.File.Close()
}
