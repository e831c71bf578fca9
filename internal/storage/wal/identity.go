package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ID returns the random number that the log got at its creation. It seeds the checksum of every record.
func (l *Log) ID() uint64 { return l.id }

// GetSyncedCommit returns a commit index that the log will show at least after a power loss.
func (l *Log) GetSyncedCommit() uint64 { return l.syncedCommit.Load() }

// ReadLogID returns the ID of the log in directory, or 0 if no file shows one. It writes nothing.
func ReadLogID(fileSystem vfs.FS, directory string) uint64 {
	l := newIdleLog(Options{FS: fileSystem, Directory: directory})
	if start, err := l.manifests.readManifest(); err == nil {
		return start.LogID
	}
	sequences, _, _ := l.segments.listFiles() // a failure lists none
	for _, sequence := range sequences {
		if id, err := l.segments.readHeaderLogID(sequence); err == nil {
			return id
		}
	}
	return 0
}

func (st *segmentStore) readHeaderLogID(sequence uint64) (uint64, error) {
	s := st.newSegment(sequence, 0)
	prefix, _, err := st.readPrefix(s)
	if err != nil {
		return 0, err
	}
	var header segmentHeader
	err = decodeBlock(s.path, headerMagic, prefix, &header)
	return header.LogID, err
}
