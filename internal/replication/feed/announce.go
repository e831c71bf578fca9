package feed

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	// An announcement follows each change of the index, but at most one per announcementInterval.
	announcementInterval = 30 * time.Millisecond
	// A paused child counts as behind if it reports an index more than pausedBehindAfter after this node had it.
	pausedBehindAfter = 2*pingInterval + behindAfter
	// maxPullStaleness is the staleness up to which a node that receives new entries accepts pulls.
	maxPullStaleness = 10 * time.Second
)

// A load counts the copies of the log that an uplink carries.
const (
	liveLoad    = 1
	catchUpLoad = 3 // a backlog takes whatever the link has
	// These two are only added to announcements, so that a backlog comes directly and from a follower where it can.
	voterLoad   = 1
	relayedLoad = 2
)

func (c *child) canPause() bool { return canPauseStream(c.role) }

// setLoad replaces this stream's part of the server's load, and returns the load of the other streams.
func (s *sender) setLoad(load int) (otherLoad int) {
	total := s.server.load.Add(int64(load - s.load))
	s.load = load
	return int(total) - load
}

// checkPull returns why a neighbor with role may not pull while the other streams have otherLoad.
func (s *Server) checkPull(role membership.Role, otherLoad int) *refusal {
	switch maxLoad := s.getLimits().followerCount; {
	case !s.config.IsServing() || s.mayHaveReplacedHistory():
		return newRefusal(refusedUnavailable, "the neighbor cannot confirm that it is current")
	case s.getAvoidedLeader() == s.config.Transport.Self():
		return newRefusal(refusedUnavailable, "the neighbor is the leader")
	case role == membership.RoleFollower && otherLoad > maxLoad:
		return newRefusal(refusedFull, "the neighbor's load is %d, above max_children of %d", otherLoad, maxLoad)
	}
	return nil
}

// mayHaveReplacedHistory reports whether a forced recovery may have replaced this node's history, which only an
// upstream can tell it. A replaced history has no new entries. After a delay on its link, a node has those from a
// neighbor seconds before its upstream has confirmed them.
func (s *Server) mayHaveReplacedHistory() bool {
	return s.isStale() && (s.freshness.getStaleness() > maxPullStaleness || !s.origin.isReceivingNewEntries())
}

// isLeafStandby reports whether the stream announces only the entries with changes for its leaf. The leaf's upstream
// sends those at once, so they suffice to see it stall, and the other writes cost the standby nothing.
func (s *sender) isLeafStandby() bool { return s.kind == kindNeighbor && s.role == membership.RoleLeaf }

func (s *sender) sendAnnouncement() error {
	position, otherLoad := s.store.Position(), s.setLoad(s.load)
	message := announcement{
		raftIndex:         position.RaftIndex,
		clusterTime:       position.ClusterTime,
		load:              otherLoad,
		isAvailable:       s.kind == kindSubscription || s.server.checkPull(s.role, otherLoad) == nil,
		isFedThroughRelay: s.server.origin.isFedThroughRelay(),
	}
	if s.isLeafStandby() {
		message.raftIndex = s.server.routes.GetLastMatch(s.route.prefixes)
	}
	if s.server.isOwnNodeFeedServer() {
		// A child compares loads on the scale of a depot, and should not move a backlog for a difference of one copy.
		message.load = otherLoad * DefaultMaxChildren / max(1, s.server.getLimits().followerCount)
	}
	if s.server.origin.isVoter() {
		message.load += voterLoad
	}
	if !s.stream.Relay().IsZero() {
		message.load += relayedLoad
	}
	if err := s.checkGrant(); err != nil {
		return err
	}
	return s.conn.WriteMessage(messageAnnouncement, message.encode())
}

// announceUntilRequest serves a paused stream. It returns the next request of the child.
func (s *sender) announceUntilRequest(ctx context.Context) (message, error) {
	s.setLoad(0)
	if s.kind == kindNeighbor {
		s.releaseHold()
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	var indexChanged <-chan struct{}
	var claim freshnessClaim
	var sendTime time.Time
	for {
		select {
		case request := <-s.requests:
			return request, nil
		case <-indexChanged:
			indexChanged = nil
			timer.Reset(announcementInterval - time.Since(sendTime))
		case <-timer.C:
			indexChanged, sendTime = s.store.Changed(), time.Now()
			if s.isLeafStandby() {
				indexChanged = s.route.matched
			}
			timer.Reset(heartbeatInterval)
			if err := s.sendAnnouncement(); err != nil {
				return message{}, err
			}
			if err := s.trackPausedChild(&claim); err != nil {
				return message{}, err
			}
		case <-ctx.Done():
			return message{}, ctx.Err()
		}
	}
}

// freshnessClaim says that a replica with raftIndex has every write acknowledged before freshTime.
type freshnessClaim struct {
	raftIndex  uint64
	freshTime  time.Duration
	isFresh    bool
	createTime time.Time
}

// trackPausedChild does for a child that pulls elsewhere what sending would do. The
// stream does not carry the entries, so a claim waits until the child reports its index.
func (s *sender) trackPausedChild(claim *freshnessClaim) error {
	if s.kind == kindNeighbor {
		return nil
	}
	appliedIndex := s.appliedIndex.Load()
	s.advanceHold(min(appliedIndex, s.store.Position().RaftIndex))
	if !claim.createTime.IsZero() {
		isLate := time.Since(claim.createTime) > pausedBehindAfter
		if appliedIndex < claim.raftIndex {
			s.setBehind(isLate || s.isBehind.Load())
			return nil
		}
		s.setBehind(isLate)
	}
	if claim.isFresh {
		if err := s.publishFreshTime(claim.freshTime); err != nil {
			return err
		}
	}
	// The fresh time is read first, so the position is at least that fresh.
	claim.freshTime, claim.isFresh, _ = s.server.freshness.getFreshTime()
	claim.raftIndex, claim.createTime = s.store.Position().RaftIndex, time.Now()
	return nil
}
