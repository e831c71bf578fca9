package feed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/snapshot"
	"github.com/delvane/peerlog/internal/store"
	"github.com/delvane/peerlog/internal/syncutil"
	"github.com/delvane/peerlog/internal/wal"
)

// Each message costs the child a sync, so under sustained load a sender waits
// between messages. The first few after an idle period leave at once, and so
// does anything that a ReadIndex waits for.
const (
	replicaSendInterval = 20 * time.Millisecond
	// A follower's input is already coalesced. At the same interval, each hop would add up to one more.
	forwardInterval = replicaSendInterval / 2
	// The log is scanned for a leaf every leafScanInterval. Its changes are sent at most every
	// leafSendInterval, and a log index without changes every leafIndexInterval.
	leafScanInterval  = 25 * time.Millisecond
	leafSendInterval  = 80 * time.Millisecond
	leafIndexInterval = 100 * time.Millisecond
	sendBurst         = 3
	// progressInterval is the longest time for which a leaf is not told of entries that were read for it.
	progressInterval = 2 * time.Second

	maxReadBytes = 1 << 20
	// A sender is paced if it starts with a backlog above maxUnpacedBytes, or
	// trails its store for behindAfter.
	maxUnpacedBytes = 16 << 20
	behindAfter     = 500 * time.Millisecond
)

// sender produces the snapshots and entries of one subscription.
type sender struct {
	*child
	log   *wal.Log
	store *store.Store

	hold      *wal.Hold // keeps the log that the child has not applied
	holdIndex uint64
	// isRecovering is true from the start of a snapshot until the replay after it ends.
	isRecovering bool

	scannedIndex  uint64        // the last entry read from the log
	pending       *leafBatch    // what a leaf lacks through scannedIndex; nil for a full replica
	sendTime      time.Time     // of the last entries message
	changeLimiter *rate.Limiter // counts a leaf's messages that have changes
}

func (s *sender) run(ctx context.Context) error {
	defer s.releaseHold()
	for {
		payload, err := s.waitForRequest(ctx, messageStart)
		if err != nil {
			return err
		}
		start, err := decodeMessage(payload, readStartRequest)
		if err != nil {
			return err
		}
		s.appliedIndex.Store(start.position.RaftIndex)
		if s.hold == nil && s.role != membership.RoleRelay {
			s.hold, s.holdIndex = s.log.Hold(start.position.RaftIndex), start.position.RaftIndex
		}
		// A child that is ahead waits for this node, so it never goes backwards.
		// Before the first entry there is nothing to copy.
		if err := s.store.WaitForRaftIndex(ctx, max(1, start.position.RaftIndex)); err != nil {
			return err
		}
		if err := s.checkHistory(start.position); err != nil {
			return err
		}
		switch {
		case s.needsSnapshot(start):
			if err := s.sendSnapshot(ctx); err != nil {
				return err
			}
		case s.role == membership.RoleRelay:
			return s.sendMemberLists(ctx, start.position, start.membersVersion)
		default:
			s.server.idleHolds.Release(s.key)
			return s.followLog(ctx, start.position.RaftIndex)
		}
	}
}

func (s *sender) waitForRequest(ctx context.Context, expectedType uint8) ([]byte, error) {
	select {
	case request := <-s.requests:
		if request.messageType != expectedType {
			return nil, newUnexpectedMessageError(request.messageType)
		}
		return request.payload, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// checkHistory detects a child that applied an entry which this cluster does
// not have. Only a forced recovery that lost committed entries can cause that.
func (s *sender) checkHistory(position store.Position) error {
	term, err := s.log.Term(position.RaftIndex)
	if err != nil || position.RaftIndex == 0 || term == position.Term {
		return nil
	}
	text := fmt.Sprintf("raft index %d has term %d on the child and term %d on the upstream", position.RaftIndex, position.Term, term)
	return errors.Join(errors.New(text), s.conn.WriteMessage(messageDiverged, []byte(text)))
}

func (s *sender) needsSnapshot(start startRequest) bool {
	baseIndex, _ := s.log.Base()
	switch {
	case start.position.RaftIndex == 0 || !isSameFilter(start.filter, s.filter):
		return true
	case s.role == membership.RoleRelay:
		return false
	case start.position.RaftIndex < baseIndex:
		return true
	}
	// Sizes are compared once, or a slow child would get one snapshot after another.
	return !s.isRecovering && snapshot.IsSmallerThanReplay(s.log, s.store, start.position, s.filter)
}

func (s *sender) advanceHold(raftIndex uint64) {
	if s.hold != nil && raftIndex > s.holdIndex {
		s.holdIndex = raftIndex
		s.hold.Advance(raftIndex)
	}
}

func (s *sender) releaseHold() {
	switch {
	case s.hold == nil:
	case s.isRecovering:
		s.server.idleHolds.Keep(s.key, s.hold)
	default:
		s.hold.Release()
	}
}

func (s *sender) setBehind(isBehind bool) {
	if s.isBehind.Swap(isBehind) != isBehind {
		s.stream.SetPaced(isBehind)
		syncutil.Notify(s.heartbeatDue)
	}
}

// readLog limits the concurrency of the senders that are behind, as they read from the disk.
func (s *sender) readLog(ctx context.Context, targetIndex uint64) ([]wal.Entry, error) {
	if s.isBehind.Load() {
		if err := s.server.diskReaders.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.server.diskReaders.Release(1)
	}
	return s.log.Read(s.scannedIndex+1, targetIndex, maxReadBytes)
}

// sendChecked sends data that was read from the store. The grant is checked
// after the read, so nothing committed after a narrowing reaches the child.
func (s *sender) sendChecked(messageType uint8, parts ...[]byte) error {
	if err := s.checkGrant(); err != nil {
		return err
	}
	for _, part := range parts {
		s.server.metrics.sentBytes.Add(float64(len(part)))
	}
	return s.conn.WriteMessage(messageType, parts...)
}

func (s *sender) sendSnapshot(ctx context.Context) error {
	if err := s.conn.WriteMessage(messageSnapshotOffer, s.filter.Append(nil)); err != nil {
		return err
	}
	cursor, err := s.waitForRequest(ctx, messageCursor)
	if err != nil {
		return err
	}
	export, err := s.store.OpenExport(cursor, s.filter)
	if err != nil {
		return fmt.Errorf("open snapshot: %w", err)
	}
	defer export.Close()
	s.isRecovering = true
	s.advanceHold(export.RaftIndex())
	s.server.idleHolds.Release(s.key)
	s.snapshotIndex.Store(export.RaftIndex())
	s.setBehind(true)
	err = snapshot.SendChunks(ctx, export, s.server.chunkReaders, func(chunk snapshot.Chunk) error {
		defer s.snapshotIndex.Store(chunk.RaftIndex)
		s.advanceHold(min(s.resumeIndex.Load(), chunk.RaftIndex))
		return s.sendChecked(messageChunk, chunk.Data)
	})
	if err != nil {
		return err
	}
	s.server.metrics.snapshots.Inc()
	return s.conn.WriteMessage(messageSnapshotEnd)
}

// followLog sends the log after startIndex, and then each entry that the store applies.
func (s *sender) followLog(ctx context.Context, startIndex uint64) error {
	interval := replicaSendInterval
	if s.role == membership.RoleLeaf {
		s.pending, interval = &leafBatch{prefixes: s.filter.Prefixes}, leafScanInterval
	} else if s.server.config.Subscriber != nil {
		interval = forwardInterval
	}
	limiter := rate.NewLimiter(rate.Every(interval), sendBurst)
	s.changeLimiter = rate.NewLimiter(rate.Every(leafSendInterval), sendBurst)
	s.scannedIndex, s.sendTime = startIndex, time.Now().Add(-leafIndexInterval) // the first message is due at once
	s.sentIndex.Store(startIndex)
	s.setBehind(s.isRecovering || s.log.EstimateBytesAfter(startIndex) > maxUnpacedBytes)
	for {
		// The fresh time is read first, so the position is at least that fresh.
		freshTime, isFresh, freshnessChanged := s.server.freshness.getFreshTime()
		storeChanged := s.store.Changed()
		targetIndex := s.store.Position().RaftIndex
		hasEntries := s.scannedIndex < targetIndex
		if err := s.sendThrough(ctx, targetIndex); err != nil {
			return err
		}
		if isFresh {
			if err := s.publishFreshTime(freshTime); err != nil {
				return err
			}
		}
		var due <-chan time.Time
		if s.scannedIndex > s.sentIndex.Load() {
			due = time.After(s.getPendingDelay())
		} else if s.isBehind.Load() {
			due = time.After(pingInterval)
		}
		if hasEntries && !s.isDemanded() {
			limiter.Allow()
			if delay := max(getTokenDelay(limiter), getTokenDelay(s.changeLimiter)); delay > 0 {
				storeChanged, freshnessChanged, due = nil, nil, time.After(delay+1)
			}
		}
		select {
		case <-storeChanged:
		case <-freshnessChanged:
		case <-due:
		case <-s.demandChanged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func getTokenDelay(limiter *rate.Limiter) time.Duration {
	return time.Duration((1 - limiter.Tokens()) / float64(limiter.Limit()) * float64(time.Second))
}

// getPendingDelay returns how much longer s.pending may stay unsent.
func (s *sender) getPendingDelay() time.Duration {
	switch {
	case s.pending.hasChanges() || s.isDemanded():
		return 0
	case s.pending.isEmpty():
		return progressInterval - time.Since(s.sendTime)
	default:
		return leafIndexInterval - time.Since(s.sendTime)
	}
}

// isDemanded reports whether a ReadIndex on the child waits for unsent entries.
func (s *sender) isDemanded() bool { return s.demandedIndex.Load() > s.sentIndex.Load() }

// sendThrough sends every change through targetIndex that the child holds.
func (s *sender) sendThrough(ctx context.Context, targetIndex uint64) error {
	startTime := time.Now()
	isSlow := func() bool { return s.isLagging.Load() || time.Since(startTime) >= behindAfter }
	for {
		s.advanceHold(min(s.appliedIndex.Load(), s.scannedIndex))
		if s.scannedIndex >= targetIndex {
			break
		}
		if isSlow() {
			s.setBehind(true)
		}
		if err := s.scanLog(ctx, targetIndex); err != nil {
			return err
		}
	}
	if s.scannedIndex > s.sentIndex.Load() && s.getPendingDelay() <= 0 {
		if s.pending.hasChanges() {
			s.changeLimiter.Allow()
		}
		if err := s.sendEntries(s.pending.takeEntry()); err != nil {
			return err
		}
	}
	s.setBehind(isSlow())
	s.isRecovering = s.isRecovering && isSlow()
	return nil
}

// scanLog reads the next entries, and sends them or adds them to s.pending.
func (s *sender) scanLog(ctx context.Context, targetIndex uint64) error {
	entries, err := s.readLog(ctx, targetIndex)
	if err != nil {
		return fmt.Errorf("read the log after raft index %d: %w", s.scannedIndex, err)
	}
	s.scannedIndex = entries[len(entries)-1].Index
	if s.pending == nil {
		return s.sendEntries(entries...)
	}
	if err := s.pending.addEntries(&s.server.batches, entries, s.sendEntries); err != nil {
		return err
	}
	// A long replay shows progress, and keeps it across a cut, however few keys match.
	if s.scannedIndex > s.sentIndex.Load() && s.scannedIndex < targetIndex && time.Since(s.sendTime) >= progressInterval {
		return s.sendEntries(s.pending.takeEntry())
	}
	return ctx.Err()
}

func (s *sender) sendEntries(entries ...wal.Entry) error {
	s.sentIndex.Store(entries[len(entries)-1].Index)
	s.sendTime = time.Now()
	return s.sendChecked(messageEntries, encodeEntries(entries)...)
}

// publishFreshTime lets heartbeats claim freshTime. Followers get one at once,
// so that staleness does not grow by a heartbeat interval at each depth.
func (s *sender) publishFreshTime(freshTime time.Duration) error {
	if err := s.checkGrant(); err != nil {
		return err
	}
	if previous := s.deliveredFreshTime.Swap(&freshTime); previous == nil || (*previous != freshTime && s.role == membership.RoleFollower) {
		syncutil.Notify(s.heartbeatDue)
	}
	return nil
}

// sendMemberLists feeds a relay: one entry per member list, and nothing for writes.
func (s *sender) sendMemberLists(ctx context.Context, sent store.Position, sentVersion uint64) error {
	s.setBehind(false)
	for {
		freshTime, isFresh, freshnessChanged := s.server.freshness.getFreshTime()
		storeChanged := s.store.Changed()
		// The list may be newer than the position, which is harmless on a relay.
		position, members := s.store.Position(), s.store.Members()
		if members.Version() > sentVersion && position.RaftIndex > sent.RaftIndex {
			batch := record.Batch{BaseLogIndex: sent.LogIndex, LastLogIndex: position.LogIndex, ClusterTime: position.ClusterTime, Members: members}
			entry := wal.Entry{Index: position.RaftIndex, Term: position.Term, Data: batch.Encode()}
			if err := s.sendEntries(entry); err != nil {
				return err
			}
			sent, sentVersion = position, members.Version()
		}
		if isFresh {
			if err := s.publishFreshTime(freshTime); err != nil {
				return err
			}
		}
		select {
		case <-storeChanged:
		case <-freshnessChanged:
		case <-ctx.Done():
		}
		if err := syncutil.Sleep(ctx, memberCheckInterval); err != nil {
			return err
		}
	}
}
