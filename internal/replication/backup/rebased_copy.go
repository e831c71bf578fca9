package backup

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/replication/snapshot"
)

const (
	// maxCopiedIndexBytes bounds the key indexes of the voters that install at once. One voter may exceed it.
	maxCopiedIndexBytes = 1 << 30
	// copyQueueChunks lets the other voters continue while one syncs. Their queues share the chunks.
	copyQueueChunks = 16
)

// CopyRebasedTo fills the empty replicas of the new voters from r, whose last step was Rebase. It builds the snapshot
// once, and each voter writes its own files from it, so no two of them share a log ID. Unless it is nil, onCopied gets
// each complete voter. It should close that voter, which frees the memory for the key index of the next one.
//
// The log indexes between the old history and the new one are a permanent gap. Otherwise
// a watcher could resume across the lost writes with no error.
func (r *Replica) CopyRebasedTo(ctx context.Context, voters []*Replica, onCopied func(*Replica) error) error {
	invariants.Assert(r.rebase != nil, "CopyRebasedTo needs a rebased source")
	installs := semaphore.NewWeighted(max(maxCopiedIndexBytes/max(r.Store.GetStatistics().IndexBytes, 1), 1))
	group, ctx := errgroup.WithContext(ctx)
	queues := make([]chan []byte, len(voters))
	for index, voter := range voters {
		queues[index] = make(chan []byte, copyQueueChunks)
		group.Go(func() error {
			copied := rebasedCopy{source: r, voter: voter, chunks: queues[index], installs: installs}
			if err := copied.run(ctx, onCopied); err != nil {
				return fmt.Errorf("voter %d of %d: %w", index+1, len(voters), err)
			}
			return nil
		})
	}
	group.Go(func() error { return r.broadcastChunks(ctx, queues) })
	return group.Wait()
}

// broadcastChunks closes queues only after a complete snapshot.
func (r *Replica) broadcastChunks(ctx context.Context, queues []chan []byte) error {
	// Unlike exportChunks, this takes no pauses, because r serves no client.
	export, err := r.Store.OpenExport(nil, snapshot.Everything)
	if err != nil {
		return err
	}
	defer export.Close()
	err = snapshot.SendChunks(ctx, export, func(chunk snapshot.Chunk) error {
		for _, queue := range queues {
			select {
			case queue <- chunk.Data:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, queue := range queues {
		close(queue)
	}
	return nil
}

// rebasedCopy is the part of CopyRebasedTo for one voter.
type rebasedCopy struct {
	source, voter *Replica
	chunks        <-chan []byte
	installs      *semaphore.Weighted
}

func (c *rebasedCopy) run(ctx context.Context, onCopied func(*Replica) error) error {
	// After an error the permit is not released, and the end of ctx ends the waits of the other voters.
	err := c.voter.installSnapshot(func(addChunk func([]byte) error) error {
		if err := c.receiveChunks(ctx, addChunk); err != nil {
			return err
		}
		return c.installs.Acquire(ctx, 1)
	})
	if err != nil {
		return err
	}
	rebase := c.source.rebase
	if err := c.voter.writeHistory(ctx, 0, true, c.source.bindEventExport(ctx, rebase.oldPosition)); err != nil {
		return err
	}
	err = c.voter.writeHistory(ctx, rebase.oldPosition.RaftIndex, false, produceEntries(rebase.historyEntries))
	if err == nil && onCopied != nil {
		err = onCopied(c.voter)
	}
	if err == nil {
		c.installs.Release(1)
	}
	return err
}

func (c *rebasedCopy) receiveChunks(ctx context.Context, addChunk func([]byte) error) error {
	for {
		select {
		case chunk, isOpen := <-c.chunks:
			if !isOpen {
				return nil
			}
			if err := addChunk(chunk); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
