package client

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	readNodeProgressInterval = time.Second
	// minReadNodeTimeout outlasts an election, and the move of a watch to another node.
	minReadNodeTimeout = 6 * time.Second
)

// readNodeMonitor ends a context when the node that serves the watches of a group's member is down or cut off. The
// member renews its lease through the voters, so it would otherwise keep partitions whose events it cannot read.
type readNodeMonitor struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timeout time.Duration
	timer   *time.Timer
}

// startReadNodeMonitor returns once a watch of key has progress, or the monitor's context has ended.
func (c *Client) startReadNodeMonitor(parent context.Context, key string, timeout time.Duration) *readNodeMonitor {
	m := &readNodeMonitor{timeout: max(timeout, minReadNodeTimeout)}
	m.ctx, m.cancel = context.WithCancelCause(parent)
	m.timer = time.AfterFunc(m.timeout, func() { m.cancel(errMembershipLost) })
	started := make(chan struct{})
	markStarted := sync.OnceFunc(func() { close(started) })
	go func() {
		defer markStarted()
		defer m.timer.Stop()
		for batch, err := range c.WatchBatches(m.ctx, Key(key), WithProgress(readNodeProgressInterval)) {
			switch {
			case errors.Is(err, ErrCompacted): // only the cursor of a partition can lose events
				m.cancel(errMembershipLost)
			case err != nil:
				m.cancel(err)
			case !batch.IsOffline:
				m.recordProgress()
				markStarted()
			}
		}
	}()
	<-started
	return m
}

func (m *readNodeMonitor) recordProgress() { m.timer.Reset(m.timeout) }

// wrapHandler counts each event as progress, because a backlog on a slow link can delay the monitor's own watch.
func (m *readNodeMonitor) wrapHandler(handle func(Event) ([]Op, error)) func(Event) ([]Op, error) {
	return func(event Event) ([]Op, error) {
		m.recordProgress()
		return handle(event)
	}
}
