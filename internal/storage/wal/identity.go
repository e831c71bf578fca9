package wal

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ID returns the random number that the log got at its creation. It seeds the checksum of every record.
func (l *Log) ID() uint64 { return l.id }

// GetSyncedCommit returns a commit index that the log will show at least after a power loss.
func (l *Log) GetSyncedCommit() uint64 { return l.syncedCommit.Load() }

// ReadLogID returns the ID of the log in directory, or 0 if no file shows one. It writes nothing.
func ReadLogID(fileSystem vfs.FS, directory string) uint64 {
	reader := &Log{options: Options{FS: fileSystem}}
	former, _, err := reader.openFormerLog(context.Background(), directory)
	if err != nil {
		return 0
	}
	return former.id
}
