package rpc

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// directory is what the client knows about the members.
type directory struct {
	seeds   []identity.Key   // the configured ones that are not known to be removed, and the newest known voters
	members *membership.List // nil until the first list arrives
	voters  []identity.Key
	// isFromLeaf means that members may lack leaves that this client may use, and isLeafMissed that a call needed one.
	isFromLeaf, isLeafMissed bool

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

// isLeaf reports whether key is a leaf in the client's list.
func (d *directory) isLeaf(key identity.Key) bool {
	member := d.members.FindByKey(key)
	return member != nil && member.Role == membership.RoleLeaf
}

// needsListOf reports whether the client should adopt the list of source, which has version.
func (d *directory) needsListOf(source identity.Key, version uint64) bool {
	completesList := d.isFromLeaf && d.isLeafMissed && !d.isLeaf(source) && version != 0
	return d.isTrusted(source) && (d.isNewerVersion(version) || completesList)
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
	c.replaceMembersLocked(members)
	return true
}

func (c *Client) replaceMembersLocked(members *membership.List) {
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
}

// isReadable reports whether member, which may be nil, is a node that serves reads.
func isReadable(member *membership.Member) bool {
	return member != nil && (member.Role.IsFullReplica() || member.Role == membership.RoleLeaf)
}

// hasCurrentMembersLocked reports whether the member list is the leader's. That of a seed may lag.
func (c *Client) hasCurrentMembersLocked() bool {
	hasLeader := c.leader != nil && c.leader.isConnected()
	return hasLeader && c.directory.members != nil && !c.directory.isFromLeaf &&
		!c.directory.isNewerVersion(c.leader.view.MembersVersion)
}

// exceedsLeafListLocked reports whether call asks for the whole member list, which the configured leaf lacks.
func (c *Client) exceedsLeafListLocked(call *call) bool {
	if call.kind != protocol.KindListMembers || call.read.Local {
		return false
	}
	_, isLeaf := c.getConfiguredNodeLocked()
	self := c.directory.members.FindByKey(c.config.Transport.Self())
	return isLeaf && self != nil && self.GetsWholeList()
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
	isOlder := members.Version() < c.directory.members.GetIdentity().Version
	isAccepted := c.directory.needsListOf(link.key, members.Version()) && !isOlder
	if isOlder && c.directory.isFromLeaf {
		link.requestedMembersVersion = 0 // the node lags, and may not announce that it has caught up
		c.directory.isLeafMissed = false
	}
	c.mutex.Unlock()
	if isAccepted && c.config.OnMembers != nil {
		c.config.OnMembers(members) // the transport must know a key before it is dialed
	}
	c.mutex.Lock()
	c.membersMutex.Unlock()
	if isAccepted {
		c.replaceMembersLocked(members)
		c.directory.isFromLeaf, c.directory.isLeafMissed = c.directory.isLeaf(link.key), false
		for _, link := range c.links {
			link.dial.dueAt = 0
			if c.directory.isFromLeaf && !c.directory.isLeaf(link.key) {
				link.requestedMembersVersion = 0 // it announces only the changes that affect the client
			}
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

// encodeHeldMembers returns the message of a FrameGetMembers. held may be nil.
func encodeHeldMembers(peerVersion version.Protocol, held *membership.List) []byte {
	if peerVersion < version.V3 || held == nil {
		return nil
	}
	return held.GetIdentity().Append(nil)
}

// handleMemberDelta is handleMembers for the message of a FrameMemberDelta.
func (c *Client) handleMemberDelta(link *link, message []byte) error {
	delta, err := wire.Decode(message, membership.ReadDelta)
	if err != nil {
		return err
	}
	members := c.getMembers()
	if members.GetIdentity() != delta.Base() { // another node's list has arrived since the request
		c.mutex.Lock()
		defer c.mutex.Unlock()
		link.requestedMembersVersion = 0
		return nil
	}
	if members, err = members.Apply(delta); err == nil {
		c.handleMembers(link, members)
	}
	return err
}

// discoverLocked connects to every voter, at most once per tick. An open stream
// to the next leader saves three round trips when it takes over.
func (c *Client) discoverLocked() {
	if c.hasDiscovered {
		return
	}
	c.hasDiscovered = true
	if c.discoverGatewayLocked() || c.discoverLeaderAloneLocked() {
		return
	}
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
