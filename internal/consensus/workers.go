package consensus

import (
	"fmt"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/wal"
)

// writeJob is one log write and what must wait for it.
type writeJob struct {
	entries []*raftpb.Entry
	state   wal.HardState
	last    entryID // of the log after this job
	trust   trust
	// needsSync is false for a job that only keeps its messages in order.
	needsSync bool
	synced    chan struct{} // closed after the sync, if not nil

	localResponses []*raftpb.Message
	messages       []*message
}

type applyJob struct {
	request *raftpb.Message
	// barrier, if not nil, is closed once the commit index of the entries is synced.
	barrier <-chan struct{}
}

type applyResult struct {
	jobs    []applyJob
	members *membership.List
}

// workers are the two goroutines that do a replica's I/O. Raft's flow control
// and the loop's backlog check bound their queues.
type workers struct {
	writes  *queue[writeJob]
	written chan []writeJob
	applies *queue[applyJob]
	applied chan applyResult
	closed  chan struct{} // closed when the loop stops taking results
	running sync.WaitGroup
}

func startWorkers(n *Node) *workers {
	w := &workers{
		writes: newQueue[writeJob](), written: make(chan []writeJob, 1),
		applies: newQueue[applyJob](), applied: make(chan applyResult, 1), closed: make(chan struct{}),
	}
	for _, run := range []func(*Config) error{w.runWriter, w.runApplier} {
		w.running.Add(1)
		n.goroutines.Go(func() {
			defer w.running.Done()
			if err := run(&n.config); err != nil {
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
func (w *workers) runWriter(config *Config) error {
	for jobs := w.writes.waitForItems(); len(jobs) > 0; jobs = w.writes.waitForItems() {
		if err := writeJobs(config, jobs); err != nil {
			return err
		}
		select {
		case w.written <- jobs:
		case <-w.closed:
		}
	}
	return nil
}

func writeJobs(config *Config, jobs []writeJob) error {
	var entries []*raftpb.Entry
	needsSync := false
	for _, job := range jobs {
		if len(entries) > 0 && len(job.entries) > 0 {
			// A job may replace a suffix of what earlier jobs add.
			first := entries[0].GetIndex()
			entries = entries[:max(job.entries[0].GetIndex(), first)-first]
		}
		entries, needsSync = append(entries, job.entries...), needsSync || job.needsSync
	}
	if !needsSync {
		return nil
	}
	final := jobs[len(jobs)-1]
	err := persist(config, convertFromRaft(entries), final.state)
	if err == nil && final.trust == trustVerified {
		err = writeMarker(config, newMarker(final.state, final.last))
	} else if err == nil && final.trust == trustStale {
		err = writeMarker(config, staleMarker)
	}
	for _, job := range jobs {
		if err == nil && job.synced != nil {
			close(job.synced)
		}
	}
	return err
}

func (w *workers) runApplier(config *Config) error {
	for jobs := w.applies.waitForItems(); len(jobs) > 0; jobs = w.applies.waitForItems() {
		var entries []*raftpb.Entry
		for _, job := range jobs {
			if job.barrier != nil {
				select {
				case <-job.barrier:
				case <-w.closed:
					return nil
				}
			}
			entries = append(entries, job.request.GetEntries()...)
		}
		if err := config.Store.Apply(convertFromRaft(entries)); err != nil {
			return fmt.Errorf("apply entries from raft index %d: %w", entries[0].GetIndex(), err)
		}
		select {
		case w.applied <- applyResult{jobs, config.Store.Members()}:
		case <-w.closed:
			return nil
		}
	}
	return nil
}
