// Package syncutil holds the synchronization primitives that package sync lacks.
package syncutil

import (
	"context"
	"time"
)

// Notify wakes the receiver of channel, which has capacity 1, without blocking.
// Notifications that it has not yet received coalesce.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Sleep waits for duration or until ctx ends, and returns ctx.Err().
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}
