package feed

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// flowState is what the child has last asked of a stream.
type flowState uint8

const (
	flowSuspended flowState = iota // before the first start and during a snapshot; the stream cannot be paused
	flowStarted
	flowPaused
)

// link is the child's end of one stream, to its upstream or to a neighbor.
type link struct {
	receiver *receiver
	stream   *transport.Stream
	conn     *fragment.Conn
	// source is the selector's view of the stream.
	source *source

	mutex syncutil.Mutex // guards flow, and is held while a change of it is written
	flow  flowState
}

func newLink(r *receiver, stream *transport.Stream) *link {
	conn := fragment.NewResumingConn(stream, &r.chunks)
	view := newSource(stream.Peer(), r.role, conn.GetReceivedBytes)
	view.getArrivedBytes = stream.GetArrivedBytes
	view.getSlowTransferAge = stream.GetSlowTransferAge
	return &link{receiver: r, stream: stream, conn: conn, source: view}
}

// canPauseStream reports whether the stream of a child with role has pauses and announcements.
func canPauseStream(role membership.Role) bool {
	return role == membership.RoleFollower || role == membership.RoleLeaf
}

func (l *link) getKey() identity.Key { return l.stream.Peer() }

func (l *link) readMessage(timeout time.Duration) (messageType uint8, payload []byte, err error) {
	l.source.inactiveTime.Store(nil)
	messageType, payload, err = l.conn.ReadMessage(maxDownwardBytes, timeout)
	inactiveTime := time.Now()
	if err == nil {
		inactiveTime = inactiveTime.Add(heartbeatTimeout)
	}
	l.source.inactiveTime.Store(&inactiveTime)
	l.source.messageEndBytes.Store(l.stream.GetArrivedBytes())
	return messageType, payload, err
}

// sendChunkOffer precedes the first message of the stream.
func (l *link) sendChunkOffer() error {
	offer := l.receiver.chunks.EncodeOffer()
	if len(offer) == 0 {
		return nil
	}
	return l.conn.WriteMessage(messageChunkOffer, offer)
}

// sendStart asks for the entries after the store's position.
func (l *link) sendStart() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	syncutil.Notify(l.source.selectionChanged) // a pause may have been deferred
	return l.sendStartLocked()
}

func (l *link) sendStartLocked() error {
	local := l.receiver.replica.store
	start := startRequest{position: local.Position(), membersVersion: getVersion(local.Members()), filter: local.Filter()}
	l.flow = flowStarted
	return l.conn.WriteMessage(messageStart, start.encode())
}

// suspendFlow stops pauses and starts until the next sendStart.
func (l *link) suspendFlow() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.flow = flowSuspended
}

// updateFlow starts the stream if it is the selected source, and pauses it otherwise.
func (l *link) updateFlow() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isSelected := l.receiver.sources.isSelected(l.source)
	switch {
	case l.flow == flowPaused && isSelected:
		return l.sendStartLocked()
	case l.flow == flowStarted && !isSelected && l.source.canPause:
		l.flow = flowPaused
		return l.conn.WriteMessage(messagePause)
	}
	return nil
}

func (l *link) isFlowing() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.flow == flowStarted
}

// writeMessages sends the changes of the flow, and on the upstream's stream the requests of reads. It calls keepAlive
// at the start, after each event, and after the delay that keepAlive has returned.
func (l *link) writeMessages(ctx context.Context, kind streamKind, keepAlive func() (time.Duration, error)) error {
	r := l.receiver
	var readSendable, idleChanged <-chan struct{}
	if kind == kindSubscription {
		readSendable, idleChanged = r.reads.sendable, r.idle.changed
	}
	timer := time.NewTimer(pingInterval)
	defer timer.Stop()
	for {
		delay, err := keepAlive()
		if err != nil {
			return err
		}
		timer.Reset(delay)
		select {
		case <-readSendable:
			if id, ok := r.reads.takeRequest(r.replica.store.Position().RaftIndex); ok {
				r.idle.recordActivity()
				err = l.conn.WriteMessage(messageReadRequest, wire.AppendUint(nil, id))
			}
		case <-l.source.selectionChanged:
			err = l.updateFlow()
		case <-idleChanged:
		case <-timer.C:
		case <-l.stream.Draining():
			err = errDraining
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
}

// pinger sends the pings of one stream.
type pinger struct {
	conn       *fragment.Conn
	createPing func() ping
	dueTime    time.Time
}

// sendIfDue returns the delay before the next ping.
func (p *pinger) sendIfDue() (time.Duration, error) {
	now := time.Now()
	if now.Before(p.dueTime) {
		return p.dueTime.Sub(now), nil
	}
	p.dueTime = now.Add(pingInterval)
	return pingInterval, p.conn.WriteMessage(messagePing, p.createPing().encode())
}

// handleAnnouncement decodes an announcement, and reports it to the selector.
func (l *link) handleAnnouncement(payload []byte) (announcement, error) {
	announced, err := wire.Decode(payload, readAnnouncement)
	if err == nil {
		l.receiver.sources.observeAnnouncement(l.source, announced, time.Now())
	}
	return announced, err
}

// handleEntries decodes an entries message, and reports it to the selector.
func (l *link) handleEntries(payload []byte) ([]wal.Entry, error) {
	entries, err := wire.Decode(payload, wal.ReadEntries)
	if err == nil && len(entries) > 0 {
		l.receiver.sources.observeEntries(l.source, entries[len(entries)-1].Index, time.Now())
	}
	return entries, err
}
