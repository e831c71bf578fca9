package kv

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// For a Lock with no lease, the listener derives the name of the grant from the lease. A listener of version 2 omits
// the scope of the caller's ID, so through a follower of that version the name has the shared scope at every cluster
// version. Each such outcome therefore has a copy, which the lease and the payload locate whatever the route.
// A leaf reaches only the copies for locks whose keys it may read and write.

func isLockOfAnonymousCaller(write *Write) bool {
	return write.Access.Caller.IsZero() && protocol.IsLockLeaseName(write.Request.ID.Name)
}

func makeLockOutcomeCopyKey(write *Write) []byte {
	unscoped, _, _ := protocol.CutRequestScope(write.Request.ID.Name)
	return makeDigestKey(tagNamed, nonMemberKey, unscoped+string(write.PayloadHash[:]), namedDigestBytes)
}

// replayLockOutcome returns the outcome that another route has stored for the name and payload of write.
func (n *namedRequests) replayLockOutcome(write *Write) (_ *protocol.Response, isFound bool, _ error) {
	name := write.Request.ID.Name
	unscoped, _, _ := protocol.CutRequestScope(name)
	keys := [][]byte{makeLockOutcomeCopyKey(write)}
	// A leader of version 2 stores no copy, and takes the name as the listener has sent it.
	for _, scope := range slices.Compact([]identity.Key{write.scope, {}}) {
		for _, sent := range slices.Compact([]string{name, unscoped}) {
			keys = append(keys, makeDigestKey(tagNamed, scope, sent, namedDigestBytes))
		}
	}
	for _, key := range keys {
		n.overlay.work.total += namedWork
		var first namedRequest
		isFound, err := readSystemValue(n.overlay, key, first.decode)
		if err != nil {
			return nil, false, err
		}
		if isFound && first.hasPayload(write) {
			response, err := n.replayStored(&first, write)
			return response, true, err
		}
	}
	return nil, false, nil
}

// executeLock is executeString that also stores the copy.
func (n *namedRequests) executeLock(key []byte, write *Write) (*protocol.Response, error) {
	start := n.createSavepoint()
	response, refusal := n.executeString(key, write, namedRetention)
	stored, isStored, err := n.overlay.Get(key, systemQuery)
	if isStored && err == nil {
		copyKey := makeLockOutcomeCopyKey(write)
		n.putSystem(copyKey, stored.Value)
		err = n.registerString(copyKey, write.owner, namedRetention)
	}
	if err != nil {
		n.rollBack(start)
		return nil, err
	}
	return response, refusal
}
