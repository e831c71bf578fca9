package rpc

import (
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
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

// memberFetcher keeps clientState.directory current. It downloads each member list from one node at a time.
type memberFetcher struct {
	*clientState
	dialer             *linkDialer
	ranking            *voterRanking
	followChangeLocked func()

	// callbackMutex orders the calls of Config.OnMembers. It is taken before clientState.mutex.
	callbackMutex sync.Mutex
	request       membersRequest
}

// setLocked adopts members if it is newer than the current list.
func (f *memberFetcher) setLocked(members *membership.List) (isNewer bool) {
	if members == nil || !f.directory.isNewerVersion(members.Version()) {
		return false
	}
	f.replaceLocked(members)
	return true
}

func (f *memberFetcher) replaceLocked(members *membership.List) {
	if f.directory.isMember(f.config.OfflineNode) && members.FindByKey(f.config.OfflineNode) == nil {
		f.dropOfflineNodeLocked()
	}
	if node := members.FindByName(f.config.NodeName); isReadable(node) {
		f.directory.wasNodeListed, f.directory.isNodeLeaf = true, node.Role == membership.RoleLeaf
		if node.Role.IsFullReplica() {
			f.config.Transport.RememberNodeName(node.Name)
		}
	}
	f.directory.members, f.directory.voters = members, nil
	for _, voter := range members.FilterByRole(membership.RoleVoter) {
		f.directory.voters = append(f.directory.voters, voter.Key)
	}
	f.dialer.hasDiscovered, f.ranking.dueAt = false, 0
}

// isReadable reports whether member, which may be nil, is a node that serves reads.
func isReadable(member *membership.Member) bool {
	return member != nil && (member.Role.IsFullReplica() || member.Role == membership.RoleLeaf)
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

func (f *memberFetcher) dropOfflineNodeLocked() {
	if !f.directory.isOfflineNodeDropped {
		f.directory.isOfflineNodeDropped = true
		f.config.Transport.DropOfflineNode()
	}
}

// handleList adopts a member list from a trusted peer.
func (f *memberFetcher) handleList(link *link, members *membership.List) {
	f.callbackMutex.Lock()
	f.mutex.Lock()
	isOlder := members.Version() < f.directory.members.GetIdentity().Version
	isAccepted := f.directory.needsListOf(link.key, members.Version()) && !isOlder
	if isOlder && f.directory.isFromLeaf {
		link.requestedMembersVersion = 0 // the node lags, and may not announce that it has caught up
		f.directory.isLeafMissed = false
	}
	f.mutex.Unlock()
	if isAccepted && f.config.OnMembers != nil {
		f.config.OnMembers(members) // the transport must know a key before it is dialed
	}
	f.mutex.Lock()
	f.callbackMutex.Unlock()
	if isAccepted {
		f.replaceLocked(members)
		f.directory.isFromLeaf, f.directory.isLeafMissed = f.directory.isLeaf(link.key), false
		for _, link := range f.links {
			link.dial.dueAt = 0
			if f.directory.isFromLeaf && !f.directory.isLeaf(link.key) {
				link.requestedMembersVersion = 0 // it announces only the changes that affect the client
			}
		}
		f.followChangeLocked()
	}
	if f.request.source == link {
		f.request.source = nil
	}
	f.requestLocked()
	f.unlockAndDeliver()
}

// encodeHeldMembers returns the message of a FrameGetMembers. held may be nil.
func encodeHeldMembers(peerVersion version.Protocol, held *membership.List) []byte {
	if peerVersion < version.V3 || held == nil {
		return nil
	}
	return held.GetIdentity().Append(nil)
}

// handleDelta is handleList for the message of a FrameMemberDelta.
func (f *memberFetcher) handleDelta(link *link, message []byte) error {
	delta, err := wire.Decode(message, membership.ReadDelta)
	if err != nil {
		return err
	}
	members := f.getMembers()
	if members.GetIdentity() != delta.Base() { // another node's list has arrived since the request
		f.mutex.Lock()
		defer f.mutex.Unlock()
		link.requestedMembersVersion = 0
		return nil
	}
	if members, err = members.Apply(delta); err == nil {
		f.handleList(link, members)
	}
	return err
}

// requestLocked asks for a newer member list, unless a download is making progress.
func (f *memberFetcher) requestLocked() {
	if f.config.GetMembers != nil {
		return
	}
	request := &f.request
	if source := request.source; source != nil {
		idleDuration := min(time.Since(request.time), source.getTransferAge())
		isAwaited := f.directory.needsListOf(source.key, source.view.MembersVersion)
		if isAwaited && idleDuration < source.probe.roundTrip+membersFallbackDelay {
			return
		}
		request.source = nil
	}
	var best *link
	for _, link := range f.links {
		version := link.view.MembersVersion
		isCandidate := f.directory.needsListOf(link.key, version) && version > link.requestedMembersVersion
		if isCandidate && (best == nil || version > best.view.MembersVersion) {
			best = link
		}
	}
	if best == nil {
		return
	}
	request.source, request.time = best, time.Now()
	best.needsMembers, best.requestedMembersVersion = true, best.view.MembersVersion
	syncutil.Notify(best.wakeWriter)
}
