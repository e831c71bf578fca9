package rpc

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// clientState is the state that all parts of a Client share: the pending calls, the links and the member list.
type clientState struct {
	config       Config
	ctx          context.Context // ends in Close
	goroutines   sync.WaitGroup
	pendingBytes *semaphore.Weighted

	// mutex guards the fields below, the mutable fields of the Client and of its parts, and every call, link, session
	// and order. Code that can finish a call releases it with unlockAndDeliver.
	mutex    sync.Mutex
	isClosed bool
	clock    clock

	pending          callList
	waiting          []*call // the calls in callWaiting, and possibly finished ones
	finished         []*call // calls whose done function is due
	lastAttemptID    uint64
	writeSucceededAt time.Duration
	fence            writeFence

	directory directory
	links     map[identity.Key]*link
	tunnels   []*link // further paths to the leader
	local     *link   // nil without Config.Local
	leader    *link
}

// unlockAndDeliver releases the mutex and then calls the done functions that are due.
func (s *clientState) unlockAndDeliver() {
	finished := s.finished
	s.finished = nil
	s.mutex.Unlock()
	if len(finished) == 0 {
		return
	}
	var releasedBytes int64
	for _, call := range finished {
		releasedBytes += call.chargedBytes
	}
	s.pendingBytes.Release(releasedBytes)
	for _, call := range finished {
		call.done(call.response, call.err)
	}
}

// hasCurrentMembersLocked reports whether the member list is the leader's. That of a seed may lag.
func (s *clientState) hasCurrentMembersLocked() bool {
	hasLeader := s.leader != nil && s.leader.isConnected()
	return hasLeader && s.directory.members != nil && !s.directory.isFromLeaf &&
		!s.directory.isNewerVersion(s.leader.view.MembersVersion)
}

// isOutdatedLocked reports whether the node of link lacks a voter change that the client has seen.
// Voters that all returned with old disks could otherwise lead the client into a second history.
func (s *clientState) isOutdatedLocked(link *link) bool {
	return link.view.MembersVersion < s.config.Transport.GetVoterChangeVersion()
}

func (s *clientState) hasUsableLeaderLocked() bool { return s.leader != nil && s.leader.isUsable() }

// isCurrentLocked reports whether nothing shows that voter is cut off or behind.
func (s *clientState) isCurrentLocked(voter *link) bool {
	hasLeader := !voter.view.Leader.IsZero() && !s.isOutdatedLocked(voter)
	isBehind := voter.isImpaired() || s.clock.now < voter.behindUntil
	return voter.isUsable() && hasLeader && !isBehind && !voter.isStalled()
}

func (s *clientState) finishLocked(call *call, response *protocol.Response, err error) {
	call.setState(callFinished, nil)
	call.response, call.err, call.body = response, err, nil
	s.fence.finishCall(call)
	call.leaveSession()
	if call.order != nil {
		call.order.removeCall(call)
	}
	s.pending.remove(&call.pendingEntry)
	s.finished = append(s.finished, call)
}

// hasChoiceLocked reports whether more than one node may serve route.
func (s *clientState) hasChoiceLocked(route route) bool {
	_, isPinned := s.getPreferredNodeLocked(route)
	return !isPinned && !route.isLeader
}

// isNodeRemovedLocked reports whether Config.NodeName, which is not in the member list, has named a node before.
func (s *clientState) isNodeRemovedLocked() bool {
	return s.directory.members != nil && (s.directory.wasNodeListed || s.directory.isOfflineNodeDropped)
}

// getPreferredNodeLocked returns the first choice for a read, or zero, and whether it is the only choice.
func (s *clientState) getPreferredNodeLocked(route route) (key identity.Key, isPinned bool) {
	if !route.node.IsZero() {
		return route.node, true
	}
	if route.isOnVoter {
		return identity.Key{}, false
	}
	key, isLeaf := s.getConfiguredNodeLocked()
	return key, s.config.NodeOnly || (isLeaf && route.isLocal)
}

// getConfiguredNodeLocked returns the node that Config selects, or zero if it selects none that is known.
func (s *clientState) getConfiguredNodeLocked() (key identity.Key, isLeaf bool) {
	member := s.directory.members.FindByName(s.config.NodeName)
	if member == nil && !s.config.Node.IsZero() {
		member = s.directory.members.FindByKey(s.config.Node)
	}
	switch {
	case isReadable(member):
		return member.Key, member.Role == membership.RoleLeaf
	case s.needsOfflineNodeLocked():
		return s.config.OfflineNode, s.config.IsNodeLeaf
	default:
		return s.config.Node, s.directory.isNodeLeaf
	}
}

// needsOfflineNodeLocked gives the leader priority, because only it knows whether OfflineNode was removed.
// The list of any other node may be older than the addition of OfflineNode.
func (s *clientState) needsOfflineNodeLocked() bool {
	if s.config.OfflineNode.IsZero() || s.directory.isOfflineNodeDropped || s.directory.isMember(s.config.OfflineNode) {
		return false
	}
	if s.leader != nil && (s.leader.isConnected() || s.leader.isInFirstDial(s.clock.now)) {
		return false
	}
	for _, key := range s.directory.listPresumedVoters() {
		source := s.links[key]
		if source == nil || source.isInFirstDial(s.clock.now) || s.directory.isNewerVersion(source.view.MembersVersion) {
			return false
		}
	}
	return true
}

// allLinksLocked visits the links to nodes and the tunnels.
func (s *clientState) allLinksLocked(visit func(*link) bool) {
	for _, link := range s.links {
		if !visit(link) {
			return
		}
	}
	for _, tunnel := range s.tunnels {
		if !visit(tunnel) {
			return
		}
	}
}

// getMembers returns nil until the first member list has arrived.
func (s *clientState) getMembers() *membership.List {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.directory.members
}
