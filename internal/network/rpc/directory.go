package rpc

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// directory is what the client knows about the members.
type directory struct {
	seeds   []identity.Key   // the configured ones that are not known to be removed, and the newest known voters
	members *membership.List // nil until the first list arrives
	voters  []identity.Key

	// wasNodeListed means that a member list has had Config.NodeName, which is therefore no typing error.
	wasNodeListed bool
	isNodeLeaf    bool // as of that list, or else of Config
	// isOfflineNodeDropped means that the leader's list, or one after a list that had it, lacks Config.OfflineNode.
	isOfflineNodeDropped bool
}

func (d *directory) isSeed(key identity.Key) bool { return slices.Contains(d.seeds, key) }

func (d *directory) isMember(key identity.Key) bool { return d.members.FindByKey(key) != nil }

// isVoter reports whether key is a voter that is not a learner.
func (d *directory) isVoter(key identity.Key) bool {
	member := d.members.FindByKey(key)
	return member != nil && member.Role == membership.RoleVoter && !member.Learner
}

// listPresumedVoters returns the voters and learners, or the seeds until the first member list arrives.
func (d *directory) listPresumedVoters() []identity.Key {
	if d.members == nil {
		return d.seeds
	}
	return d.voters
}

// isTrusted reports whether key may name the leader and the members. A leaf may not, unless it is a seed.
func (d *directory) isTrusted(key identity.Key) bool {
	member := d.members.FindByKey(key)
	return (member != nil && member.Role.IsFullReplica()) || d.isSeed(key)
}

func (d *directory) isNewerVersion(version uint64) bool {
	return version != 0 && (d.members == nil || version > d.members.Version())
}

func (d *directory) getName(key identity.Key) string {
	if member := d.members.FindByKey(key); member != nil {
		return member.Name
	}
	return key.ShortString()
}

// setMembersLocked adopts members if it is newer than the current list.
func (c *Client) setMembersLocked(members *membership.List) (isNewer bool) {
	if members == nil || !c.directory.isNewerVersion(members.Version()) {
		return false
	}
	if c.directory.isMember(c.config.OfflineNode) && members.FindByKey(c.config.OfflineNode) == nil {
		c.dropOfflineNodeLocked()
	}
	if node := members.FindByName(c.config.NodeName); isReadable(node) {
		c.directory.wasNodeListed, c.directory.isNodeLeaf = true, node.Role == membership.RoleLeaf
		if node.Role.IsFullReplica() {
			c.config.Transport.RememberNodeName(node.Name)
		}
	}
	c.directory.members, c.directory.voters = members, nil
	for _, voter := range members.FilterByRole(membership.RoleVoter) {
		c.directory.voters = append(c.directory.voters, voter.Key)
	}
	c.hasDiscovered, c.ranking.dueAt = false, 0
	return true
}

// isReadable reports whether member, which may be nil, is a node that serves reads.
func isReadable(member *membership.Member) bool {
	return member != nil && (member.Role.IsFullReplica() || member.Role == membership.RoleLeaf)
}

// hasCurrentMembersLocked reports whether the member list is the leader's. That of a seed may lag.
func (c *Client) hasCurrentMembersLocked() bool {
	hasLeader := c.leader != nil && c.leader.isConnected()
	return hasLeader && c.directory.members != nil && !c.directory.isNewerVersion(c.leader.view.MembersVersion)
}

func (c *Client) dropOfflineNodeLocked() {
	if !c.directory.isOfflineNodeDropped {
		c.directory.isOfflineNodeDropped = true
		c.config.Transport.DropOfflineNode()
	}
}

// handleMembers adopts a member list from a trusted peer.
func (c *Client) handleMembers(link *link, members *membership.List) {
	c.membersMutex.Lock()
	c.mutex.Lock()
	isAccepted := c.directory.isTrusted(link.key) && c.directory.isNewerVersion(members.Version())
	c.mutex.Unlock()
	if isAccepted && c.config.OnMembers != nil {
		c.config.OnMembers(members) // the transport must know a key before it is dialed
	}
	c.mutex.Lock()
	c.membersMutex.Unlock()
	if isAccepted {
		c.setMembersLocked(members)
		for _, link := range c.links {
			link.dial.dueAt = 0
		}
		c.updateLeaderLocked()
		c.dispatchWaitingLocked(true)
	}
	if c.membersRequest.source == link {
		c.membersRequest.source = nil
	}
	c.requestMembersLocked()
	c.unlockAndDeliver()
}

// discoverLocked connects to every voter, at most once per tick. An open stream
// to the next leader saves three round trips when it takes over.
func (c *Client) discoverLocked() {
	if c.hasDiscovered {
		return
	}
	c.hasDiscovered = true
	for _, key := range c.directory.voters {
		c.connectStandbyLocked(key)
	}
	if c.leader != nil {
		c.connectLocked(c.leader.key)
	}
	if c.directory.members != nil && c.leader != nil {
		return
	}
	c.directory.seeds = c.config.Transport.ListSeeds(c.config.Seeds)
	for _, key := range c.directory.seeds {
		c.connectStandbyLocked(key)
	}
}

// isOutdatedLocked reports whether the node of link lacks a voter change that the client has seen.
// Voters that all returned with old disks could otherwise lead the client into a second history.
func (c *Client) isOutdatedLocked(link *link) bool {
	return link.view.MembersVersion < c.config.Transport.GetVoterChangeVersion()
}
