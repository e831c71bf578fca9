package feed

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	// These bound the messages that wait for the disk. When one is
	// reached the reader stops, and flow control stops the sender.
	maxQueueBytes     = 16 << 20
	maxLeafQueueBytes = 4 << 20
	maxQueueMessages  = 1024
	maxCommitBytes    = 8 << 20 // under one sync
)

// queuedMessage is a message that waits to be applied. The reader has decoded its entries or its heartbeat.
type queuedMessage struct {
	message
	entries []wal.Entry
	beat    heartbeat
}

// messageQueue passes the messages of one stream from its reader to its applier.
type messageQueue struct {
	messages chan queuedMessage
	bytes    *semaphore.Weighted
	maxBytes int64
}

func newMessageQueue(role membership.Role) *messageQueue {
	q := &messageQueue{messages: make(chan queuedMessage, maxQueueMessages), maxBytes: maxQueueBytes}
	if role == membership.RoleLeaf {
		q.maxBytes = maxLeafQueueBytes
	}
	q.bytes = semaphore.NewWeighted(q.maxBytes)
	return q
}

func (q *messageQueue) getQueuedBytes(m queuedMessage) int64 {
	return min(int64(len(m.payload)), q.maxBytes)
}

func (q *messageQueue) pushMessage(ctx context.Context, m queuedMessage) error {
	if err := q.bytes.Acquire(ctx, q.getQueuedBytes(m)); err != nil {
		return err
	}
	select {
	case q.messages <- m:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// applyGroups passes the waiting messages to apply together, so that they share one sync. It returns the first error.
// Entries first wait for space in local.
func (q *messageQueue) applyGroups(ctx context.Context, local *store.Store, apply func([]queuedMessage) error) error {
	for {
		var group []queuedMessage
		select {
		case first := <-q.messages:
			group = append(group, first)
		case <-ctx.Done():
			return ctx.Err()
		}
		groupBytes := q.getQueuedBytes(group[0])
		for len(q.messages) > 0 && groupBytes < maxCommitBytes {
			next := <-q.messages
			group = append(group, next)
			groupBytes += q.getQueuedBytes(next)
		}
		entryBytes := 0
		for _, queued := range group {
			entryBytes += countDataBytes(queued.entries)
		}
		if err := local.WaitForAppendSpace(ctx, int64(entryBytes)); err != nil {
			return err
		}
		if err := apply(group); err != nil {
			return err
		}
		q.bytes.Release(groupBytes)
	}
}
