package node

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// commitRecordInterval bounds the age of a copy of the log that still passes for the latest one.
const commitRecordInterval = 2 * time.Second

// adoptReplica follows the opening of the storage. A node must start on a full disk, to free it.
func (i *instance) adoptReplica() error {
	if err := i.directory.getParts().Adopt(i.log); !disk.IsFull(err) {
		return err
	}
	return nil
}

// startCommitRecorder must precede the closer of the log, so that the last record follows the last sync.
func (i *instance) startCommitRecorder() {
	ctx, cancel := context.WithCancel(context.Background())
	var recording sync.WaitGroup
	recordCommitIndex := func() {
		if err := i.directory.getParts().RecordCommitIndex(i.log); err != nil {
			i.logger.Debug("cannot record the commit index", "error", err) // a failed disk is reported elsewhere
		}
	}
	recording.Go(func() {
		for syncutil.Sleep(ctx, commitRecordInterval) == nil {
			recordCommitIndex()
		}
	})
	i.onStop(func() {
		cancel()
		recording.Wait()
		recordCommitIndex()
	})
}
