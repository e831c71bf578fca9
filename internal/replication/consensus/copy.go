package consensus

import (
	"context"
	"fmt"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// StartCopy implements core.Host.
func (l *loop) StartCopy() {
	previous := l.workers
	if previous != nil {
		previous.stop()
	}
	ctx, cancel := context.WithCancel(l.ctx)
	l.workers, l.cancelCopy = nil, cancel
	l.metrics.catchUps.Inc()
	l.goroutines.Go(func() {
		defer cancel()
		if previous != nil {
			previous.running.Wait()
		}
		if err := l.runCopy(ctx, cancel); err != nil {
			l.fail(err)
		}
	})
}

// StopCopy implements core.Host.
func (l *loop) StopCopy() { l.cancelCopy() }

// GetCopyProgress implements core.Host.
func (l *loop) GetCopyProgress() (applied core.Applied, transferProgress int64) {
	return getApplied(l.config.Store), l.config.CatchUp.GetTransferProgress()
}

func (n *Node) runCopy(ctx context.Context, cancel context.CancelFunc) error {
	err := n.config.CatchUp.Run(ctx, feed.CatchUpHooks{
		BeforeReplace: func(index, term uint64) error {
			return n.storage.PrepareReplace(core.EntryID{Term: term, Index: index})
		},
		AfterApply: func(entries []wal.Entry) error {
			isFinished, err := n.storage.RecordCopy(entries)
			if isFinished {
				cancel()
			}
			return err
		},
	})
	if ctx.Err() == nil && err != nil {
		return fmt.Errorf("catch up: %w", err)
	}
	if n.ctx.Err() != nil {
		return nil
	}
	loaded, err := n.storage.Load()
	if err == nil {
		n.copied <- loaded
	}
	return err
}
