package store

import (
	"bytes"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// getDenialPath returns a path beside the store's directory, because the loss of that file is no damage.
func (s *Store) getDenialPath() string { return s.directory.Path + "-denied" }

func encodeDenial(throughIndex uint64) []byte {
	return wire.AppendChecksum(wire.AppendUint(nil, throughIndex), 0)
}

// SaveDenial records on disk that every voter has denied having the log through the Raft index throughIndex.
func (s *Store) SaveDenial(throughIndex uint64) {
	if s.HasSavedDenial(throughIndex) {
		return
	}
	if err := disk.ReplaceFile(s.directory.FS, s.getDenialPath(), encodeDenial(throughIndex)); err != nil {
		s.logger.Debug("cannot record that no voter has the start of the log; the next start tries again", "error", err)
	}
}

// HasSavedDenial reports whether throughIndex was the argument of the last successful SaveDenial.
func (s *Store) HasSavedDenial(throughIndex uint64) bool {
	saved, err := disk.ReadFile(s.directory.FS, s.getDenialPath())
	return err == nil && bytes.Equal(saved, encodeDenial(throughIndex))
}
