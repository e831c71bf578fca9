package transport

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
)

// removalDelay lets a key that was removed and added again reach a node that has the newer list.
const removalDelay = 3 * time.Second

func newRemovalRefusal(key identity.Key) error {
	return newRefusal(ErrRemoved, 250*time.Millisecond, "key %s is no longer in the member list", key)
}

// isRemovedSince reports whether a list newer than listedVersion lacks key, which the caller has found untrusted.
// A leaf cannot tell, because its list is partial.
func (e *endpoint) isRemovedSince(key identity.Key, listedVersion uint64) bool {
	if e.hasRole(membership.RoleLeaf) {
		return false
	}
	members := e.Members()
	return members != nil && listedVersion > 0 && members.Version() > listedVersion && members.FindByKey(key) == nil
}

// removalDetector collects the evidence that this process's key was removed.
type removalDetector struct {
	*endpoint
	streams *streamTable

	listedVersion uint64 // see memberState
	// refusalTimes holds when each peer first said that a list newer than listedVersion lacks the key.
	refusalTimes map[identity.Key]time.Time
	// unlistedRefusalTimes holds when each peer first refused the key while listedVersion was 0, as after a rotation.
	// Such a peer may only have missed the key's addition, so it is no evidence, but a reason to ask the voters.
	unlistedRefusalTimes map[identity.Key]time.Time
	refused              chan struct{} // see Transport.Refused
	removed              chan struct{}
	err                  error // set when removed is closed
}

// updateListedVersionLocked follows a change of the member list or the chain.
func (d *removalDetector) updateListedVersionLocked() {
	listedVersion, chain := d.listedVersion, d.getChain()
	if d.members.FindByKey(d.self) != nil {
		listedVersion = max(listedVersion, d.members.Version())
	}
	if head := chain.GetHead(); head.Keys.Contains(d.self) {
		listedVersion = max(listedVersion, head.Version)
	}
	if removal, isRemoved := chain.FindRemoval(d.self); isRemoved {
		listedVersion = max(listedVersion, removal.Version-1)
	}
	if listedVersion > d.listedVersion {
		d.listedVersion = listedVersion
		clear(d.refusalTimes)
		clear(d.unlistedRefusalTimes)
	}
}

// recordAdmission records the outcome of a handshake that this process dialed.
func (d *removalDetector) recordAdmission(peer identity.Key, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	role := d.getRoleLocked(peer)
	isRefusal := errors.Is(err, ErrNotMember) && (role.IsFullReplica() || role == membership.RoleRelay)
	if isRefusal {
		syncutil.Notify(d.refused)
	}
	switch {
	case err == nil:
		delete(d.refusalTimes, peer)
		delete(d.unlistedRefusalTimes, peer)
	case errors.Is(err, ErrRemoved):
		d.recordRefusalLocked(peer)
	case isRefusal && d.listedVersion == 0:
		d.unlistedRefusalTimes[peer] = cmp.Or(d.unlistedRefusalTimes[peer], time.Now())
	}
}

func (d *removalDetector) recordRefusalLocked(peer identity.Key) {
	isCredible := d.getRoleLocked(peer) != 0 || d.getChain().IsRemovalComplete(d.self)
	if isCredible && d.listedVersion > 0 && d.refusalTimes[peer].IsZero() {
		d.refusalTimes[peer] = time.Now()
	}
}

// IsRefusedAsRemoved reports whether some peer says that this key was removed. Removed needs more.
func (t *Transport) IsRefusedAsRemoved() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.removal.refusalTimes) > 0
}

// HasLastingRefusal reports whether a peer has refused this key for removalDelay, possibly because it was removed.
func (t *Transport) HasLastingRefusal() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, times := range []map[identity.Key]time.Time{t.removal.refusalTimes, t.removal.unlistedRefusalTimes} {
		for _, refusalTime := range times {
			if time.Since(refusalTime) >= removalDelay {
				return true
			}
		}
	}
	return false
}

// MarkRemoved closes Removed, for a node that has other evidence than the refusals. reason names it.
func (t *Transport) MarkRemoved(reason string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.removal.err == nil {
		t.removal.err = fmt.Errorf("%w: %s", ErrRemoved, reason)
		close(t.removal.removed)
	}
}

// Removed is closed once this node is known to be removed from the cluster, and may stop.
func (t *Transport) Removed() <-chan struct{} { return t.removal.removed }

// CheckRemoval returns nil until Removed is closed, and then an error that wraps ErrRemoved.
func (t *Transport) CheckRemoval() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.removal.err
}

// tickLocked runs on every tick.
func (d *removalDetector) tickLocked() {
	if d.err == nil && len(d.refusalTimes) > 0 && d.isRemovedLocked() {
		d.err = fmt.Errorf("%w: member list version %d has the key of this node, and a newer version does not",
			ErrRemoved, d.listedVersion)
		close(d.removed)
	}
}

func (d *removalDetector) isRemovedLocked() bool {
	chain := d.getChain()
	voters := chain.GetHead().Keys
	refusalCount, replicaCount, voterCount := 0, 0, 0
	for peer, refusalTime := range d.refusalTimes {
		if time.Since(refusalTime) < removalDelay {
			continue
		}
		refusalCount++
		if d.getRoleLocked(peer).IsFullReplica() {
			replicaCount++
		}
		if voters.Contains(peer) {
			voterCount++
		}
	}
	otherVoterCount := len(voters)
	if voters.Contains(d.self) {
		otherVoterCount--
	}
	switch {
	case !d.hasRole(membership.RoleVoter):
		// A relay or a leaf is not trusted to stop other nodes.
		return replicaCount > 0
	case voterCount > otherVoterCount/2:
		// Until a majority of the new list has applied the removal, the others may need this voter for a quorum.
		return true
	default:
		// The signatures show the same, whoever has delivered them.
		removal, _ := chain.FindRemoval(d.self)
		return refusalCount > 0 && chain.IsRemovalComplete(d.self) && removal.Version > d.listedVersion
	}
}
