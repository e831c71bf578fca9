package watch

import (
	"context"
	"errors"
	"sync"

	"github.com/delvane/peerlog/internal/base/identity"
)

const (
	// unreservedBytes is what a watcher may hold without a reservation. The limit on watches bounds the sum.
	unreservedBytes = 8 << 10
	// convertedEventBytes is the size of a protocol.WatchEvent, with the spare capacity of its slice.
	convertedEventBytes = 192
)

// errMemoryShort makes a watcher let go of its events, wait for watcher.neededBytes, and replay them.
// So a watcher that waits for memory holds none, and waiters can neither deadlock nor add up.
var errMemoryShort = errors.New("the member's share of the watch memory is used")

type ownerKey struct{}

// WithOwner returns a context for Watch and FindStartIndex that uses owner's share of the memory and the slots.
func WithOwner(ctx context.Context, owner identity.Key) context.Context {
	return context.WithValue(ctx, ownerKey{}, owner)
}

func getOwner(ctx context.Context) identity.Key {
	owner, _ := ctx.Value(ownerKey{}).(identity.Key)
	return owner
}

// getResponseCost returns the memory of eventCount converted events, their previous values and their encoding.
func (w *watcher) getResponseCost(eventCount, encodedBytes int) int64 {
	if w.request.PreviousValue {
		encodedBytes *= 2
	}
	return int64(eventCount*convertedEventBytes + encodedBytes)
}

// reserveMemory covers the events being delivered and a response of responseCost, or returns errMemoryShort.
// What exceeds a member's whole share takes all of it, and so runs alone.
func (w *watcher) reserveMemory(responseCost int64) error {
	maxBytes := w.hub.memory.GetMaxAmount()
	byteCount := min(w.pinnedBytes+responseCost, maxBytes)
	switch {
	case byteCount <= unreservedBytes || w.memory.TryGrow(byteCount):
	case w.isWithinIndex:
		// A replay would repeat the earlier parts. Those were about as large, so this adds little.
		w.memory.Resize(byteCount)
	default:
		w.neededBytes = min(2*byteCount, maxBytes)
		return errMemoryShort
	}
	return nil
}

// waitForMemory reserves neededBytes. It sends progress meanwhile, as a client takes silence for a failed node.
func (w *watcher) waitForMemory(ctx context.Context) error {
	w.hub.chunks.addUser() // the chunk is needed again afterwards
	defer w.hub.chunks.removeUser()
	var acquirer sync.WaitGroup
	defer acquirer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	acquired := make(chan error, 1)
	acquirer.Go(func() { acquired <- w.memory.Reacquire(ctx, w.neededBytes) })
	for {
		select {
		case err := <-acquired:
			if err != nil {
				return context.Cause(ctx)
			}
			return nil
		case <-w.idle:
			if err := w.sendProgress(); err != nil {
				return err
			}
		}
	}
}
