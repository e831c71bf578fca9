package kv

import (
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// The request alone determines the scope of its name, so every retry finds the one outcome or is refused:
//
//	caller                  name            scope                    accepted through
//	with a key              any             its member's first key   any node
//	etcd, no certificate    NAME;scope=LEAF LEAF's first key         LEAF, voters and followers
//	etcd, no certificate    NAME            shared (the zero key)    voters and followers
//
// A leaf signs the queued writes of its etcd callers with its own key. Their names are resolved as in the second row.
//
// A leaf is not trusted, so it can neither read, block nor evict the outcomes of another scope. Below cluster version
// 3 the route decides instead, as it does under a leader of version 2: a leaf's callers have that leaf's scope,
// and movedRetryChecker searches the other scopes.

// scopedName locates the outcome of a named request.
type scopedName struct {
	scope identity.Key
	name  string
	// timedName is the part of name that may be a UUIDv7.
	timedName string
	// isStoredAsString means that a UUIDv7 only replays its timed outcome, and otherwise counts as a string.
	isStoredAsString bool
	// lacksScope is set if a leaf has forwarded a name of the shared scope. Such a request must not execute. It only
	// gets the outcome that an attempt below cluster version 3 has left in the leaf's scope.
	lacksScope bool
}

func (n *namedRequests) resolveName(write *Write, keys *firstKeys) (scopedName, error) {
	name, sender := write.Request.ID.Name, write.Access.Sender
	resolved := scopedName{name: name, timedName: name}
	if !write.Access.Caller.IsZero() {
		resolved.scope = keys.getFirstKey(write.Access.Caller)
		unscoped, leafName, _ := protocol.CutRequestScope(name)
		if caller := write.Access.Principal; caller.Role == membership.RoleLeaf && caller.Name == leafName {
			// A leader of version 3 finds the outcome of such a write only under the whole name.
			resolved.timedName, resolved.isStoredAsString = unscoped, n.ClusterVersion() < version.V4
		}
		return resolved, nil
	}
	isThroughLeaf := !sender.Role.IsFullReplica()
	if isThroughLeaf {
		resolved.scope = keys.getFirstKey(sender.Key)
	}
	if err := CheckScopeOfSender(name, sender); err != nil || n.ClusterVersion() < version.V3 {
		return resolved, err
	}
	unscoped, leafName, hasScope := protocol.CutRequestScope(name)
	// A leaf of version 2 derives this name without the scope, after a grant whose name had to have one.
	isDerived := protocol.IsLockLeaseName(name)
	if !hasScope {
		resolved.lacksScope = isThroughLeaf && !isDerived
		return resolved, nil
	}
	leaf := n.members.FindByName(leafName)
	if leaf == nil || leaf.Role != membership.RoleLeaf {
		return resolved, protocol.Errorf(protocol.CodeInvalidArgument,
			"request ID %q has the scope %q, which is not the name of a leaf", name, leafName)
	}
	resolved.scope = keys.getFirstKey(leaf.Key)
	resolved.timedName = unscoped
	if isDerived {
		resolved.name = unscoped
	}
	return resolved, nil
}

// CheckScopeOfSender refuses the name of an etcd caller without a certificate if sender is a leaf, and the name has
// another scope. That holds at every cluster version. A leader of version 2 does not check it, so the leaf does too.
func CheckScopeOfSender(name string, sender *membership.Member) error {
	_, leafName, hasScope := protocol.CutRequestScope(name)
	if !hasScope || sender.Role.IsFullReplica() || leafName == sender.Name {
		return nil
	}
	return protocol.Errorf(protocol.CodeInvalidArgument,
		"request ID %q has the scope %q, which leaf %q may not use; send it to that leaf, a voter or a follower",
		name, leafName, sender.Name)
}

// replayWithoutScope answers a request for which resolved.lacksScope is set.
func (n *namedRequests) replayWithoutScope(write *Write, resolved scopedName) (*protocol.Response, error) {
	key := makeOutcomeKey(resolved.scope, resolved.name)
	if response, isFound, err := n.replayNamed(key, write); isFound || err != nil {
		return response, err
	}
	return nil, newMissingScopeError(resolved.name, write.Access.Sender.Name)
}

// CheckQueuedScope refuses the name of a write that leaf queues for an etcd caller, unless it has the scope of leaf.
func CheckQueuedScope(name string, leaf *membership.Member) error {
	if _, _, hasScope := protocol.CutRequestScope(name); !hasScope && name != "" {
		return newMissingScopeError(name, leaf.Name)
	}
	return CheckScopeOfSender(name, leaf)
}

func newMissingScopeError(name, leafName string) error {
	return protocol.Errorf(protocol.CodeInvalidArgument,
		"request ID %q is in the scope of the voters and followers, which leaf %q may not use; "+
			"give each write through this leaf a request-id of the form %q",
		name, leafName, protocol.FormatScopedName("ID", leafName))
}

// replayOfVersion1 returns the outcome that cluster version 1 has stored for a leaf's caller, in the shared scope.
func (n *namedRequests) replayOfVersion1(write *Write) (_ *protocol.Response, isFound bool, _ error) {
	if !write.Access.Caller.IsZero() || write.Access.Sender.Role.IsFullReplica() {
		return nil, false, nil
	}
	var shared namedRequest
	key := makeDigestKey(tagNamed, identity.Key{}, write.Request.ID.Name, namedDigestBytes)
	isFound, err := readSystemValue(n.overlay, key, shared.decode)
	if !isFound || shared.digestRest != nil || err != nil {
		return nil, false, err
	}
	response, err := n.replayStored(&shared, write)
	return response, true, err
}
