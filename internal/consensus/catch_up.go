package consensus

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/delvane/peerlog/internal/wal"
)

// catchUp is a period in which the feed, not Raft, writes the log and the store.
// The leader reads no disk for it and sends no unpaced backlog, and the library
// never sees a log that is shorter than what the voter once acknowledged.
type catchUp struct {
	cancel context.CancelFunc
	result chan *diskState
	// floor is the Raft state when the catch-up began.
	floor wal.Marker
	// targetIndex is an index that the leader's tail is known to start at or after.
	targetIndex  uint64
	startTick    int64
	hasBootEntry atomic.Bool
}

// leaveRaft replaces the replica by a catch-up.
func (l *loop) leaveRaft(targetIndex uint64) {
	l.abandonProposals()
	l.startCatchUp(newMarker(l.replica.state, l.replica.tail.getLast()), targetIndex)
}

func (l *loop) startCatchUp(floor wal.Marker, targetIndex uint64) {
	ctx, cancel := context.WithCancel(l.ctx)
	c := &catchUp{cancel: cancel, result: make(chan *diskState, 1), floor: floor, targetIndex: targetIndex, startTick: l.now}
	previous, level := l.replica, l.recovery.trust
	if previous != nil {
		previous.close()
	}
	l.replica, l.catchUp = nil, c
	l.config.Logger.Info("catching up", "raft_index", floor.LastIndex, "is_verified", l.isVerified())
	l.metrics.catchUps.Inc()
	l.publishStatus()
	n := l.Node
	n.goroutines.Go(func() {
		defer cancel()
		if previous != nil {
			previous.running.Wait()
		}
		if err := c.run(ctx, n, level); err != nil {
			n.fail(err)
		}
	})
}

func (c *catchUp) run(ctx context.Context, n *Node, level trust) error {
	config := &n.config
	bootControl := encodeBootControl(config.Transport.BootID())
	isBootEntry := func(entry wal.Entry) bool { return bytes.Equal(entry.Control, bootControl) }
	err := config.CatchUp(ctx, func(entries []wal.Entry) {
		if level != trustVerified && slices.ContainsFunc(entries, isBootEntry) {
			c.hasBootEntry.Store(true)
			c.cancel()
		}
	})
	if ctx.Err() == nil && err != nil {
		return fmt.Errorf("catch up: %w", err)
	}
	if n.ctx.Err() != nil {
		return nil
	}
	if c.hasBootEntry.Load() {
		// A quorum of other voters committed the entry after this process started, so
		// it follows every entry, and decides every election, that the disk has lost.
		level = trustVerified
	} else if level >= trustPresumed && compareWithMarker(config, c.floor) == trustStale {
		level = trustStale // a snapshot from a lagging voter replaced acknowledged entries
	}
	state, err := loadState(config, level)
	if err == nil {
		c.result <- state
	}
	return err
}

// isNearHead reports whether the leader could replicate from applied with a short backlog.
func (l *loop) isNearHead(applied uint64) bool {
	leader := l.findReportedLeader()
	return leader != nil && applied >= max(leader.report.hint, l.catchUp.targetIndex, 1)
}

func (l *loop) tickCatchUp() {
	l.setMembers(l.config.Store.Members())
	if l.self.RaftID != 0 && l.isCatchUpFinished() {
		l.catchUp.cancel()
	}
}

func (l *loop) isCatchUpFinished() bool {
	applied := l.config.Store.Position().RaftIndex
	if leader := l.findReportedLeader(); leader != nil {
		isSponsor := leader.report.term == l.recovery.sponsor.term && leader.id == l.recovery.sponsor.id
		return l.isNearHead(applied) && (l.isVerified() || isSponsor)
	}
	// With no leader the others may need this voter's vote, once they have nothing more to give.
	hasContact := l.voterCount == 1 && !l.self.Learner || l.findReport(func(report) bool { return true }) != nil
	return hasContact && l.now-l.catchUp.startTick > electionTicks && l.findReport(func(r report) bool {
		return showsLeader(r) && !l.isVerified() || r.trust == trustVerified && r.commit > applied
	}) == nil
}

func (l *loop) finishCatchUp(state *diskState) {
	l.config.Logger.Info("caught up", "raft_index", state.applied, "is_verified", state.trust == trustVerified)
	l.catchUp, l.recovery.trust = nil, state.trust
	l.startReplica(state)
	l.publishStatus()
}
