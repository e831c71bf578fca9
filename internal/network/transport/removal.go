package transport

import (
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// removalDelay lets a key that was removed and added again reach a node that has the newer list.
const removalDelay = 3 * time.Second

// removalState is the evidence that this process's key was removed.
type removalState struct {
	listedVersion uint64 // see memberState
	// refusalTimes holds when each peer first said that a list newer than listedVersion lacks the key.
	refusalTimes map[identity.Key]time.Time
	removed      chan struct{}
	removalErr   error // set when removed is closed
}

func newRemovalRefusal(key identity.Key) error {
	return newRefusal(ErrRemoved, 250*time.Millisecond, "key %s is no longer in the member list", key)
}

// isRemovedSince reports whether a list newer than listedVersion lacks key, which the caller has found untrusted.
// A leaf cannot tell, because its list is partial.
func (t *Transport) isRemovedSince(key identity.Key, listedVersion uint64) bool {
	if t.hasRole(membership.RoleLeaf) {
		return false
	}
	members := t.Members()
	return members != nil && listedVersion > 0 && members.Version() > listedVersion && members.FindByKey(key) == nil
}

// updateListedVersionLocked follows a change of the member list or the chain.
func (t *Transport) updateListedVersionLocked() {
	listedVersion, chain := t.listedVersion, t.getChain()
	if t.members.FindByKey(t.self) != nil {
		listedVersion = max(listedVersion, t.members.Version())
	}
	if head := chain.GetHead(); head.Keys.Contains(t.self) {
		listedVersion = max(listedVersion, head.Version)
	}
	if removal, isRemoved := chain.FindRemoval(t.self); isRemoved {
		listedVersion = max(listedVersion, removal.Version-1)
	}
	if listedVersion > t.listedVersion {
		t.listedVersion = listedVersion
		clear(t.refusalTimes)
	}
}

// recordAdmission records the outcome of a handshake that this process dialed.
func (t *Transport) recordAdmission(peer identity.Key, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err == nil {
		delete(t.refusalTimes, peer)
	} else if errors.Is(err, ErrRemoved) {
		t.recordRemovalRefusalLocked(peer)
	}
}

func (t *Transport) recordRemovalRefusalLocked(peer identity.Key) {
	isCredible := t.getRoleLocked(peer) != 0 || t.getChain().IsRemovalComplete(t.self)
	if isCredible && t.listedVersion > 0 && t.refusalTimes[peer].IsZero() {
		t.refusalTimes[peer] = time.Now()
	}
}

// IsRefusedAsRemoved reports whether some peer says that this key was removed. Removed needs more.
func (t *Transport) IsRefusedAsRemoved() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.refusalTimes) > 0
}

// Removed is closed once this node is known to be removed from the cluster, and may stop.
func (t *Transport) Removed() <-chan struct{} { return t.removed }

// CheckRemoval returns nil until Removed is closed, and then an error that wraps ErrRemoved.
func (t *Transport) CheckRemoval() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.removalErr
}

// detectRemovalLocked runs on every tick.
func (t *Transport) detectRemovalLocked() {
	if t.removalErr == nil && len(t.refusalTimes) > 0 && t.isRemovedLocked() {
		t.removalErr = fmt.Errorf("%w: member list version %d has the key of this node, and a newer version does not",
			ErrRemoved, t.listedVersion)
		close(t.removed)
	}
}

func (t *Transport) isRemovedLocked() bool {
	chain := t.getChain()
	voters := chain.GetHead().Keys
	refusalCount, replicaCount, voterCount := 0, 0, 0
	for peer, refusalTime := range t.refusalTimes {
		if time.Since(refusalTime) < removalDelay {
			continue
		}
		refusalCount++
		if t.getRoleLocked(peer).IsFullReplica() {
			replicaCount++
		}
		if voters.Contains(peer) {
			voterCount++
		}
	}
	otherVoterCount := len(voters)
	if voters.Contains(t.self) {
		otherVoterCount--
	}
	switch {
	case !t.hasRole(membership.RoleVoter):
		// A relay or a leaf is not trusted to stop other nodes.
		return replicaCount > 0
	case voterCount > otherVoterCount/2:
		// Until a majority of the new list has applied the removal, the others may need this voter for a quorum.
		return true
	default:
		// The signatures show the same, whoever has delivered them.
		removal, _ := chain.FindRemoval(t.self)
		return refusalCount > 0 && chain.IsRemovalComplete(t.self) && removal.Version > t.listedVersion
	}
}
