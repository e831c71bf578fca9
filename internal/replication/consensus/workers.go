package consensus

import (
	"fmt"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/storage/wal"
)

type applyResult struct {
	jobs    []core.ApplyJob
	applied core.Applied
}

// workers are the two goroutines that do the I/O of one run of Raft. Raft's
// flow control and the machine's backlog check bound their queues.
type workers struct {
	writes  *queue[core.WriteJob]
	written chan []core.WriteJob
	applies *queue[core.ApplyJob]
	applied chan applyResult
	closed  chan struct{} // closed when the loop stops taking results
	running sync.WaitGroup
}

func startWorkers(n *Node) *workers {
	w := &workers{
		writes: newQueue[core.WriteJob](), written: make(chan []core.WriteJob, 1),
		applies: newQueue[core.ApplyJob](), applied: make(chan applyResult, 1), closed: make(chan struct{}),
	}
	for _, run := range []func(*Node) error{w.runWriter, w.runApplier} {
		w.running.Add(1)
		n.goroutines.Go(func() {
			defer w.running.Done()
			if err := run(n); err != nil {
				n.fail(err)
			}
		})
	}
	return w
}

// stop lets the writer finish its queue. The applier abandons its own.
func (w *workers) stop() {
	w.writes.close()
	w.applies.close()
	close(w.closed)
}

// runWriter syncs once for all the jobs that arrived during the previous sync.
func (w *workers) runWriter(n *Node) error {
	for jobs := w.writes.waitForItems(); len(jobs) > 0; jobs = w.writes.waitForItems() {
		startedAt := time.Now()
		if err := n.storage.Write(jobs); err != nil {
			return err
		}
		var entryBytes int64
		for _, job := range jobs {
			entryBytes += job.CountEntryBytes()
		}
		if entryBytes > 0 {
			n.unwrittenBytes.Add(-entryBytes)
			n.metrics.writer.recordJobs(w.writes.takenQueuedAt, startedAt)
		}
		select {
		case w.written <- jobs:
			n.loop.step()
		case <-w.closed:
		}
	}
	return nil
}

func (w *workers) runApplier(n *Node) error {
	for jobs := w.applies.waitForItems(); len(jobs) > 0; jobs = w.applies.waitForItems() {
		startedAt := time.Now()
		var entries []wal.Entry
		for _, job := range jobs {
			entries = append(entries, job.GetEntries()...)
		}
		if err := n.config.Store.Apply(entries); err != nil {
			return fmt.Errorf("apply entries from raft index %d: %w", entries[0].Index, err)
		}
		n.metrics.applier.recordJobs(w.applies.takenQueuedAt, startedAt)
		select {
		case w.applied <- applyResult{jobs: jobs, applied: getApplied(n.config.Store)}:
			n.loop.step()
		case <-w.closed:
			return nil
		}
	}
	return nil
}
