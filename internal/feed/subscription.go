package feed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/snapshot"
	"github.com/delvane/peerlog/internal/store"
	"github.com/delvane/peerlog/internal/store/engine"
	"github.com/delvane/peerlog/internal/syncutil"
	"github.com/delvane/peerlog/internal/wal"
	"github.com/delvane/peerlog/internal/wire"
)

const (
	// maxQueueBytes bounds the messages that wait for the disk. When it is
	// reached the reader stops, and flow control stops the upstream.
	maxQueueBytes    = 16 << 20
	maxQueueMessages = 1024
	maxCommitBytes   = 8 << 20 // under one sync

	// After stallDelay without a message, the transport is asked every stallPollInterval whether the connection has stalled.
	stallDelay        = heartbeatInterval + 250*time.Millisecond
	stallPollInterval = 100 * time.Millisecond

	maxImprovementBackoff = 16 // as a multiple of the delay in getImprovementPolicy
)

var (
	errMoved    = errors.New("a better upstream was found")
	errDraining = errors.New("the connection is being replaced")
)

// subscription is the child's end of one feed stream.
type subscription struct {
	*attachment
	receiver *receiver
	replica  *replica

	queue       chan message // from the reader to the applier
	queueBytes  *semaphore.Weighted
	currentCost atomic.Int64
	costChanged chan struct{}
	silence     *time.Timer // reset by each message

	staged      *store.Import // the applier's snapshot in progress
	resumeIndex atomic.Uint64 // see ping

	// Guarded by receiver.mutex.
	slowWarningTime                      time.Time
	meter                                snapshot.Meter
	progress                             snapshot.Progress
	isInSnapshot, isInstalling, isBehind bool

	// Why the subscription ended; read after run.
	isSilent, hasRejectedData bool
}

func newSubscription(r *receiver, a *attachment) *subscription {
	s := &subscription{
		attachment: a, receiver: r, replica: r.replica,
		queue: make(chan message, maxQueueMessages), queueBytes: semaphore.NewWeighted(maxQueueBytes),
		costChanged: make(chan struct{}, 1), silence: time.NewTimer(stallDelay),
	}
	s.currentCost.Store(int64(a.cost))
	return s
}

// run returns why the subscription ended, and its successor if it found one.
func (s *subscription) run(ctx context.Context) (successor *attachment, err error) {
	defer s.close()
	r := s.receiver
	r.logger.Debug("feed subscribed", "upstream", s.upstream.ShortString(), "cost", s.cost, "depth", s.depth+1)
	r.updateStatus(func(status *Status) {
		status.State, status.Upstream, status.Depth, status.Error = StateLive, s.upstream, s.depth+1, ""
		status.SubscriptionCount++
	})
	defer r.updateStatus(func(status *Status) {
		*status = Status{State: StateSearching, Depth: status.Depth, SubscriptionCount: status.SubscriptionCount, SnapshotCount: status.SnapshotCount}
	})
	r.learnMembers(s.members)
	r.isRejected.Store(false)
	s.endJoin()
	r.reads.attach()
	defer r.reads.detach()

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() { s.stream.Close() })()
	var goroutines sync.WaitGroup
	goroutines.Go(func() { cancel(s.readMessages(ctx)) })
	goroutines.Go(func() { cancel(s.writeMessages(ctx)) })
	goroutines.Go(func() {
		if successor = s.findSuccessor(ctx); successor != nil {
			cancel(errMoved)
		}
	})
	err = s.applyMessages(ctx)
	cancel(err)
	goroutines.Wait()
	if _, isFatal := errors.AsType[fatalError](err); isFatal { // even if it was not the first error
		return successor, err
	}
	return successor, context.Cause(ctx)
}

func (s *subscription) writeMessages(ctx context.Context) error {
	r := s.receiver
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	sendPing := func() error {
		report := ping{clock: r.freshness.getClock(), raftIndex: s.replica.store.Position().RaftIndex, resumeIndex: s.resumeIndex.Load()}
		if server := r.server.Load(); server != nil {
			report.vacancy = server.findVacancy()
		}
		return s.conn.WriteMessage(messagePing, report.encode())
	}
	for err := sendPing(); ; {
		if err != nil {
			return err
		}
		select {
		case <-r.reads.sendable:
			if id, ok := r.reads.takeRequest(); ok {
				err = s.conn.WriteMessage(messageReadRequest, wire.AppendUint(nil, id))
			}
		case <-ticker.C:
			err = sendPing()
		case <-s.stream.Draining():
			return errDraining
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *subscription) readMessages(ctx context.Context) error {
	for {
		messageType, payload, err := s.conn.ReadMessage(maxDownwardBytes, heartbeatTimeout)
		if err != nil {
			timeout, isNetworkError := errors.AsType[net.Error](err)
			s.isSilent = isNetworkError && timeout.Timeout()
			return err
		}
		s.silence.Reset(stallDelay)
		switch messageType {
		case messageReadReply:
			reply, err := decodeMessage(payload, readReadReply)
			if err == nil {
				err = s.receiver.reads.handleReply(reply)
			}
			if err != nil {
				return err
			}
			continue
		case messageDiverged:
			return markFatal(fmt.Errorf("%w: %s", ErrDiverged, payload))
		case messageHeartbeat:
			beat, err := decodeMessage(payload, readHeartbeat)
			if err != nil {
				return err
			}
			s.observeHeartbeat(beat)
		}
		if err := s.queueBytes.Acquire(ctx, getQueuedBytes(payload)); err != nil {
			return err
		}
		select {
		case s.queue <- message{messageType, payload}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func getQueuedBytes(payload []byte) int64 { return min(int64(len(payload)), maxQueueBytes) }

func (s *subscription) observeHeartbeat(beat heartbeat) {
	s.receiver.setLeader(beat.leader)
	if s.currentCost.Swap(int64(beat.cost)) != int64(beat.cost) {
		syncutil.Notify(s.costChanged)
	}
	s.updateProgress(func(status *Status) {
		status.Depth, status.UpstreamLogIndex = beat.depth+1, beat.logIndex
		s.isBehind, s.progress.BacklogBytes, s.progress.LoggedBytes = beat.isBehind, beat.backlogBytes, beat.loggedBytes
	})
}

// updateProgress calls update, and derives the state and the rates.
func (s *subscription) updateProgress(update func(*Status)) {
	var progress snapshot.Progress
	shouldWarn := false
	s.receiver.updateStatus(func(status *Status) {
		update(status)
		switch {
		case s.isInSnapshot:
			status.State = StateSnapshot
		case s.isBehind:
			status.State = StateCatchingUp
		default:
			status.State, status.CatchUp, s.meter = StateLive, nil, snapshot.Meter{}
			return
		}
		if s.isInstalling {
			s.meter = snapshot.Meter{} // the link is idle, not slow
		}
		progress = s.meter.Observe(time.Now(), s.conn.GetReceivedBytes(), s.progress)
		status.CatchUp = &progress
		if shouldWarn = progress.IsTooSlow && time.Since(s.slowWarningTime) >= warningInterval; shouldWarn {
			s.slowWarningTime = time.Now()
		}
	})
	if shouldWarn {
		s.receiver.logger.Warn("feed is too slow to catch up: the log grows faster than it is received",
			"upstream", s.upstream.ShortString(), "bytes_per_second", int64(progress.BytesPerSecond), "backlog_bytes", progress.BacklogBytes)
	}
}

// findSuccessor looks for a better upstream whenever the cost or a stall calls for it.
// The subscription keeps running until one has accepted. It returns nil if ctx ends.
func (s *subscription) findSuccessor(ctx context.Context) *attachment {
	var due <-chan time.Time
	var previousDelay, backoff time.Duration
	for {
		limit, delay := getImprovementPolicy(int(s.currentCost.Load()))
		if delay != previousDelay {
			previousDelay, due, backoff = delay, nil, 1
		}
		if due == nil && delay > 0 {
			due = time.After(addJitter(delay * backoff))
		}
		select {
		case <-due:
			if s.receiver.getStatus().State != StateSnapshot || limit >= costLeader-1 {
				if successor, err := s.receiver.findBetterUpstream(ctx, s.upstream, limit); err == nil {
					s.waitForNextMessage(ctx)
					return successor
				}
			}
			due, backoff = nil, min(2*backoff, maxImprovementBackoff)
		case <-s.silence.C:
			// Waiting for heartbeatTimeout would leave no time to search within the 3 s that a child has to resume.
			if !s.stream.IsStalled() {
				s.silence.Reset(stallPollInterval)
			} else if s.receiver.role != membership.RoleVoter && s.receiver.getStatus().State == StateLive {
				if successor, err := s.receiver.findBetterUpstream(ctx, s.upstream, max(costVoterForLeaf-1, int(s.currentCost.Load()))); err == nil {
					return successor
				}
			}
		case <-s.costChanged:
		case <-ctx.Done():
			return nil
		}
	}
}

// waitForNextMessage times a move, so that its round trip overlaps the pause between two messages.
func (s *subscription) waitForNextMessage(ctx context.Context) {
	select {
	case <-s.replica.store.Changed():
	case <-time.After(leafIndexInterval + leafScanInterval):
	case <-ctx.Done():
	}
}

func (s *subscription) applyMessages(ctx context.Context) error {
	defer func() {
		if s.staged != nil {
			s.staged.Close()
		}
	}()
	// After this, any suffix of the local log conflicts with the upstream's or
	// ends before it, so a snapshot cannot discard an entry that may be committed.
	if s.replica.store.Position().RaftIndex > 0 && s.replica.store.Filter().IncludeSystem {
		if err := s.replica.commitOwnLog(ctx, s.raftIndex, s.term); err != nil {
			return err
		}
	}
	if !s.hasSentStart {
		if err := s.receiver.sendStart(s.conn); err != nil {
			return err
		}
	}
	for {
		select {
		case first := <-s.queue:
			if err := s.applyGroup(first); err != nil {
				s.hasRejectedData = ctx.Err() == nil
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// applyGroup applies first and the messages queued behind it under one sync.
func (s *subscription) applyGroup(first message) error {
	var entries []wal.Entry
	var latest heartbeat
	var groupBytes int64
	defer func() { s.queueBytes.Release(groupBytes) }()
	for next := first; ; next = <-s.queue {
		groupBytes += getQueuedBytes(next.payload)
		var err error
		switch {
		case next.messageType == messageHeartbeat:
			latest, err = decodeMessage(next.payload, readHeartbeat)
		case next.messageType == messageEntries && s.staged == nil:
			var decoded []wal.Entry
			decoded, err = decodeMessage(next.payload, readEntries)
			entries = append(entries, decoded...)
		case len(entries) == 0:
			err = s.applySnapshotMessage(next)
		default:
			err = newUnexpectedMessageError(next.messageType)
		}
		if err != nil {
			return err
		}
		if len(s.queue) == 0 || groupBytes >= maxCommitBytes {
			break
		}
	}
	if err := s.replica.checkEntries(entries); err != nil {
		return err
	}
	if err := s.replica.commitEntries(entries); err != nil {
		return err
	}
	if latest.hasFreshTime {
		s.receiver.freshness.advance(latest.freshTime)
	}
	return nil
}

func (s *subscription) applySnapshotMessage(m message) error {
	switch {
	case m.messageType == messageSnapshotOffer && s.staged == nil:
		filter, err := decodeMessage(m.payload, engine.ReadFilter)
		if err != nil {
			return err
		}
		if s.staged, err = s.replica.store.OpenImport(filter); err != nil {
			return s.reportSnapshotError(err)
		}
		s.updateProgress(func(*Status) { s.isInSnapshot = true })
		return s.conn.WriteMessage(messageCursor, s.staged.Cursor())
	case m.messageType == messageChunk && s.staged != nil:
		if err := s.staged.Add(m.payload); err != nil {
			return s.reportSnapshotError(err)
		}
		resumeIndex, _ := s.replica.store.GetStagedProgress()
		s.resumeIndex.Store(resumeIndex)
		doneBytes, totalBytes := s.staged.Progress()
		s.updateProgress(func(*Status) {
			if s.progress.TotalBytes == 0 {
				s.meter = snapshot.Meter{} // earlier samples did not include what was already staged
			}
			s.progress.DoneBytes, s.progress.TotalBytes = doneBytes, totalBytes
		})
		return nil
	case m.messageType == messageSnapshotEnd && s.staged != nil && s.staged.IsComplete():
		s.updateProgress(func(*Status) { s.isInstalling = true })
		if err := s.replica.installSnapshot(s.staged); err != nil {
			return s.reportSnapshotError(err)
		}
		s.staged.Close()
		s.staged = nil
		s.receiver.logger.Info("installed a snapshot", "upstream", s.upstream.ShortString(), "log_index", s.replica.store.Position().LogIndex)
		s.updateProgress(func(status *Status) {
			s.isInSnapshot, s.isInstalling, s.progress.DoneBytes, s.progress.TotalBytes = false, false, 0, 0
			s.meter = snapshot.Meter{}
			status.SnapshotCount++
		})
		return s.receiver.sendStart(s.conn)
	}
	return newUnexpectedMessageError(m.messageType)
}

func (s *subscription) reportSnapshotError(err error) error {
	s.receiver.logger.Warn("cannot store a snapshot", "upstream", s.upstream.ShortString(), "error", err)
	return fmt.Errorf("store snapshot: %w", err)
}
