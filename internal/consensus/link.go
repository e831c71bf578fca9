package consensus

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/transport"
)

const (
	// A write to the append stream fails after writeTimeout plus the time that
	// its bytes need at minLinkBytesPerSecond.
	writeTimeout          = 5 * time.Second
	minLinkBytesPerSecond = 128 << 10
)

func estimateTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / minLinkBytesPerSecond
}

// link sends to one voter on the data lane. It may lose messages, and then sets hasLoss.
type link struct {
	ready   signal
	stop    context.CancelFunc
	hasLoss atomic.Bool
	stream  atomic.Pointer[transport.Stream]
	// isRefused is set if the voter answered the last dial by saying that this key is not a member.
	isRefused atomic.Bool

	mutex       sync.Mutex
	queued      []*message
	queuedBytes int
}

// enqueue adds m without waking the sender. It reports false if the queue is full.
func (k *link) enqueue(m *message) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	size := m.countBytes()
	if k.queuedBytes > 0 && k.queuedBytes+size > maxSendQueueBytes {
		k.hasLoss.Store(true)
		return false
	}
	if len(k.queued) > 0 {
		// An append without entries carries only a commit index, which m repeats.
		last := &k.queued[len(k.queued)-1]
		if (*last).kind == m.kind && (*last).to == m.to && len((*last).entries) == 0 && (*last).term == m.term && (*last).index == m.index {
			k.queuedBytes += size - (*last).countBytes()
			*last = m
			return true
		}
	}
	k.queued, k.queuedBytes = append(k.queued, m), k.queuedBytes+size
	return true
}

func (k *link) takeAll() (messages []*message) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	messages, k.queued, k.queuedBytes = k.queued, nil, 0
	return messages
}

// isResponsive reports whether the link has a stream whose connection answers pings.
func (k *link) isResponsive() bool {
	stream := k.stream.Load()
	return stream != nil && !stream.IsStalled()
}

// run keeps a stream open, even on a follower, so that a new leader need not dial.
func (k *link) run(ctx context.Context, config *Config, key identity.Key) {
	for ctx.Err() == nil {
		retryTime := time.Now().Add(config.convertTicks(pollTicks))
		stream, err := config.Transport.OpenStream(ctx, key, transport.StreamRaftAppend)
		k.isRefused.Store(errors.Is(err, transport.ErrNotMember))
		if err == nil {
			k.stream.Store(stream)
			k.serveStream(ctx, stream)
			k.stream.Store(nil)
		}
		k.takeAll()
		k.hasLoss.Store(true)
		if delay := time.Until(retryTime); delay > 0 {
			select {
			case <-time.After(delay):
			case <-ctx.Done():
			}
		}
	}
}

func (k *link) serveStream(ctx context.Context, stream *transport.Stream) {
	var closer sync.WaitGroup
	defer closer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	closer.Go(func() {
		select {
		case <-ctx.Done():
		case <-stream.Draining():
		case <-stream.Done():
		}
		cancel()
		stream.Close() // unblocks a write
	})
	var parts [][]byte
	var cache entryCache
	scratch := make([]byte, 0, 4096)
	for {
		if messages := k.takeAll(); len(messages) > 0 {
			for _, m := range messages {
				parts = cache.omitData(m).encode(parts[:0], scratch)
				deadline := time.Now().Add(writeTimeout + estimateTransferTime(m.countBytes()))
				if stream.SetWriteDeadline(deadline) != nil || stream.WriteFrame(uint8(m.kind), parts...) != nil {
					return
				}
				clear(parts)
			}
			if stream.Flush() != nil {
				return
			}
		}
		select {
		case <-k.ready:
		case <-ctx.Done():
			return
		}
	}
}
