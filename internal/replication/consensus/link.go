package consensus

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

// A write to the append stream fails after writeTimeout plus the time that its bytes need on a slow link.
const writeTimeout = 5 * time.Second

// maxTakenBytes is about what leaves the queue at a time. The rest can still be superseded.
const maxTakenBytes = 256 << 10

// A backlog that is paced for maxBacklogDuration counts as congestion: the link may have no rate to spare.
const maxBacklogDuration = time.Second

// link implements core.Link. It may lose messages on the data lane, and then sets hasLoss.
type link struct {
	config  *Config
	key     identity.Key
	scratch []byte            // the loop's
	outbox  *transport.Outbox // the loop's

	// redundantAckTime is when an acknowledgement last took every path. It is the loop's.
	redundantAckTime time.Time

	ready   signal
	stop    context.CancelFunc
	hasLoss atomic.Bool
	stream  atomic.Pointer[transport.Stream]
	// isRefused is set if the voter answered the last dial by saying that this key is not a member.
	isRefused atomic.Bool

	mutex       sync.Mutex
	queued      []*core.Message
	queuedBytes int
	// backlogTime is when the first catch-up append since the queue was empty arrived, or zero.
	backlogTime      time.Time
	canPace, isPaced bool
	// idleWriter is set while the link's goroutine has nothing to write, and lends its writer to FlushData.
	idleWriter *appendWriter
}

func (k *link) SendControl(m *core.Message) bool {
	var parts [1][]byte
	payload := m.Encode(parts[:0], k.scratch)[0]
	if k.needsEveryPath(m) {
		return k.config.Transport.QueueMessage(k.outbox, k.key, uint8(m.Kind), payload) == nil
	}
	return k.config.Transport.QueueMessageOnce(k.outbox, k.key, uint8(m.Kind), payload) == nil
}

// needsEveryPath reports whether m should also travel through a relay while the direct path seems healthy.
func (k *link) needsEveryPath(m *core.Message) bool {
	switch m.Kind {
	case core.KindAnnouncement, core.KindPositionRequest, core.KindPositionResponse:
		// Other voters' messages cover the loss of these, and so do the leader's commit index and the retry of a read.
		return false
	case core.KindProbe, core.KindProbeResponse:
		// A copy through a relay would hide the faults of the path that the appends take.
		return false
	case core.KindAppendResponse:
		// An acknowledgement covers the earlier ones, so a failed direct path delays a commit by about one tick.
		now := time.Now()
		if !m.Flags.Has(core.FlagRejected) && now.Sub(k.redundantAckTime) < k.config.getTickInterval() {
			return false
		}
		k.redundantAckTime = now
		return true
	default:
		return true
	}
}

func (k *link) QueueData(m *core.Message) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.dropSupersededLocked(m)
	size := m.CountBytes()
	if k.queuedBytes > 0 && k.queuedBytes+size > maxSendQueueBytes {
		k.hasLoss.Store(true)
		return false
	}
	k.queued, k.queuedBytes = append(k.queued, m), k.queuedBytes+size
	// A forwarded backlog has no data on the leader's link, so it must not pace the forwarder's own appends.
	if m.IsCatchUp() && !m.Flags.Has(core.FlagForwarded) && k.backlogTime.IsZero() {
		k.backlogTime = time.Now()
		k.updatePacingLocked()
	}
	return true
}

// dropSupersededLocked removes the queued appends to m's recipient that start at or after m. One without entries
// carries only a commit index, which m repeats. The leader sends the others again, because it has gone back to m.
func (k *link) dropSupersededLocked(m *core.Message) {
	for index := len(k.queued) - 1; index >= 0; index-- {
		queued := k.queued[index]
		if queued.Kind != m.Kind || queued.To != m.To {
			continue
		}
		isRepeatedProbe := queued.Index == m.Index && len(queued.Entries) > len(m.Entries)
		if queued.Term != m.Term || queued.Index < m.Index || isRepeatedProbe {
			return
		}
		k.queued = slices.Delete(k.queued, index, index+1)
		k.queuedBytes -= queued.CountBytes()
	}
}

// takeMessages returns the oldest messages. If there are none, a backlog has ended, and writer is idle.
func (k *link) takeMessages(writer *appendWriter) (messages []*core.Message) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	count, takenBytes := 0, 0
	for count < len(k.queued) && takenBytes < maxTakenBytes {
		takenBytes += k.queued[count].CountBytes()
		count++
	}
	messages, k.queued = k.queued[:count], k.queued[count:]
	k.queuedBytes -= takenBytes
	k.idleWriter = nil
	if count == 0 {
		k.backlogTime, k.idleWriter = time.Time{}, writer
		k.updatePacingLocked()
	}
	return messages
}

func (k *link) AllowPacing(isAllowed bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.canPace = isAllowed
	k.updatePacingLocked()
}

func (k *link) updatePacingLocked() {
	stream, isPaced := k.stream.Load(), k.canPace && !k.backlogTime.IsZero()
	if stream != nil && isPaced != k.isPaced {
		k.isPaced = isPaced
		stream.SetPaced(isPaced)
	}
}

// discardQueue runs when a stream has ended, or could not be opened.
func (k *link) discardQueue() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.queued, k.queuedBytes, k.idleWriter = nil, 0, nil
	k.backlogTime, k.isPaced = time.Time{}, false
	k.hasLoss.Store(true)
}

func (k *link) hasLongBacklog() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.isPaced && time.Since(k.backlogTime) >= maxBacklogDuration
}

// FlushData writes a small queue itself if that cannot block, which saves waking the link's goroutine.
func (k *link) FlushData() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	writer := k.idleWriter
	if writer == nil || !k.backlogTime.IsZero() || !writer.stream.CanWrite(k.queuedBytes) {
		k.ready.notify()
		return
	}
	var err error
	for index := 0; index < len(k.queued) && err == nil; index++ {
		err = writer.writeMessage(k.queued[index])
	}
	clear(k.queued)
	k.queued, k.queuedBytes = k.queued[:0], 0
	if err != nil || writer.stream.FlushTo(k.outbox) != nil {
		writer.stream.Close() // the goroutine then records the loss
	}
}

func (k *link) TakeLoss() bool { return k.hasLoss.Swap(false) }
func (k *link) Close()         { k.stop() }

func (k *link) GetState() core.LinkState {
	state := core.LinkState{IsRefused: k.isRefused.Load()}
	if stream := k.stream.Load(); stream != nil {
		state.BootID, state.IsResponsive = stream.PeerBootID(), !stream.IsStalled()
		state.IsCongested, state.HasStalls = stream.HasQueue() || k.hasLongBacklog(), stream.HasStalls()
	}
	return state
}

// HasExited runs on each tick, so it takes the transport's mutex only while the link has no stream.
func (k *link) HasExited() bool { return k.stream.Load() == nil && k.config.Transport.HasExited(k.key) }

func (k *link) GetRoundTrip() (current, base time.Duration, isResponsive bool) {
	status, _ := k.config.Transport.GetPeer(k.key)
	return status.RTT, status.BaseRTT, status.IsResponsive
}

// run keeps a stream open, even on a follower, so that a new leader need not dial.
func (k *link) run(ctx context.Context) {
	for ctx.Err() == nil {
		retryTime := time.Now().Add(core.PollTicks * k.config.getTickInterval())
		stream, err := k.config.Transport.OpenStream(ctx, k.key, transport.StreamRaftAppend)
		// ErrNotMember is not enough: a voter with an empty or old disk has not yet heard of a new key.
		k.isRefused.Store(errors.Is(err, transport.ErrRemoved))
		if err == nil {
			k.stream.Store(stream)
			k.serveStream(ctx, stream)
			k.stream.Store(nil)
		}
		k.discardQueue()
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
	writer := &appendWriter{stream: stream, scratch: make([]byte, 0, 4096)}
	for {
		for messages := k.takeMessages(writer); len(messages) > 0; messages = k.takeMessages(writer) {
			for _, m := range messages {
				deadline := time.Now().Add(writeTimeout + core.EstimateTransferTime(m.CountBytes()))
				if stream.SetWriteDeadline(deadline) != nil || writer.writeMessage(m) != nil {
					return
				}
			}
			clear(messages) // they share an array with the queue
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

// appendWriter encodes messages on one append stream.
type appendWriter struct {
	stream  *transport.Stream
	cache   entryCache
	parts   [][]byte
	scratch []byte
}

// writeMessage buffers a frame of at most m.CountBytes() bytes.
func (w *appendWriter) writeMessage(m *core.Message) error {
	w.parts = w.cache.omitData(m).Encode(w.parts[:0], w.scratch)
	defer clear(w.parts)
	return w.stream.WriteFrame(uint8(m.Kind), w.parts...)
}
