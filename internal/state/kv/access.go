package kv

import (
	"errors"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// Access is what the caller of one request may do.
type Access struct {
	// Sender delivered the request to this node, and owns the session.
	Sender *membership.Member
	// Principal is the caller. It differs from Sender only for a forwarded write of
	// a caller with a certificate, and then both need the grant.
	Principal *membership.Member
	// Caller is the key with which the caller has authenticated. It is zero for a loopback etcd caller.
	Caller identity.Key

	// members is the list that Sender and Principal come from.
	members *membership.List
}

// NewAccess resolves the sender and the origin of a request from a peer.
func NewAccess(members *membership.List, sender identity.Key, origin protocol.Origin) (Access, error) {
	member := members.FindByKey(sender)
	switch {
	case member == nil:
		return Access{}, newNotMemberError(sender)
	case !origin.Forwarded:
		return Access{Sender: member, Principal: member, Caller: sender, members: members}, nil
	case member.Role.IsFullReplica() || (member.Role == membership.RoleLeaf && origin.Key.IsZero()):
		return NewListenerAccess(members, sender, origin.Key)
	default: // a leaf is not trusted to vouch for another key
		return Access{}, protocol.Errorf(protocol.CodePermissionDenied, "%s %q may not forward a request for another key", member.Role, member.Name)
	}
}

// NewListenerAccess resolves a caller of the etcd listener of node. A loopback caller has a zero key.
func NewListenerAccess(members *membership.List, node, caller identity.Key) (Access, error) {
	if caller.IsZero() {
		access, err := NewAccess(members, node, protocol.Origin{})
		access.Caller = caller
		return access, err
	}
	access := Access{
		Sender:    members.FindByKey(node),
		Principal: members.FindByKey(caller),
		Caller:    caller,
		members:   members,
	}
	switch {
	case access.Sender == nil:
		return Access{}, newNotMemberError(node)
	case access.Principal == nil:
		return Access{}, newNotMemberError(caller)
	}
	return access, nil
}

// reauthorize repeats NewAccess and Authorize if members is not the list that admitted request.
// A refusal leaves a unchanged, so a second call refuses too.
func (a *Access) reauthorize(members *membership.List, request *protocol.Request) error {
	if a.members.Version() == members.Version() {
		return nil
	}
	current, err := NewAccess(members, a.Sender.Key, request.Origin)
	if err != nil {
		return err
	}
	if err := current.Authorize(request); err != nil {
		return err
	}
	*a = current
	return nil
}

func newNotMemberError(key identity.Key) error {
	return protocol.Errorf(protocol.CodePermissionDenied, "key %s is not a member", key)
}

// IsNotMemberError reports whether err is the denial that key is not a member.
// It compares the message, which is all that tells one denial from another on the wire.
func IsNotMemberError(err error, key identity.Key) bool {
	denial, ok := errors.AsType[*protocol.Error](err)
	return ok && denial.Code == protocol.CodePermissionDenied && denial.Message == newNotMemberError(key).Error()
}

// findDenied returns the first of the two members that isGranted refuses, or nil.
func (a *Access) findDenied(isGranted func(*membership.Member) bool) *membership.Member {
	switch {
	case !isGranted(a.Principal):
		return a.Principal
	case a.Sender != a.Principal && !isGranted(a.Sender):
		return a.Sender
	default:
		return nil
	}
}

// CheckRead verifies that the caller may read all of keyRange.
func (a *Access) CheckRead(keyRange protocol.KeyRange) error {
	return a.checkRange(keyRange, "read", (*membership.List).IndexReadPrefixes)
}

func (a *Access) checkWrite(keyRange protocol.KeyRange) error {
	return a.checkRange(keyRange, "write", (*membership.List).IndexWritePrefixes)
}

func (a *Access) checkRange(
	keyRange protocol.KeyRange, verb string, getIndex func(*membership.List, *membership.Member) membership.PrefixIndex,
) error {
	denied := a.findDenied(func(member *membership.Member) bool { return keyRange.IsWithin(getIndex(a.members, member)) })
	if denied == nil {
		return nil
	}
	return protocol.Errorf(protocol.CodePermissionDenied, "%s %q may not %s %s; its %s prefixes are %s",
		denied.Role, denied.Name, verb, keyRange, verb, membership.Prefixes(getIndex(a.members, denied)).FormatBriefly())
}

// Authorize verifies the grants for every branch of a validated request. Lease
// ownership depends on the state and is checked at evaluation.
func (a *Access) Authorize(request *protocol.Request) error {
	switch request.Kind {
	case protocol.KindTxn:
		return VisitRanges(request.Txn, a.CheckRead, a.checkWrite)
	case protocol.KindClaim, protocol.KindMoveDeadJobs:
		return a.authorizeClaim(request)
	case protocol.KindDelayJob:
		return a.authorizeDelay(request)
	case protocol.KindUploadOutbox: // each write has the grants of its signer; an upstream limits its leaves
		if !a.Sender.Role.IsFullReplica() {
			return protocol.Errorf(protocol.CodePermissionDenied, "%s %q may not pass an upload on",
				a.Sender.Role, a.Sender.Name)
		}
	case protocol.KindGetStateHash:
		for _, prefix := range request.Prefixes {
			if err := a.CheckRead(protocol.NewPrefixRange([]byte(prefix))); err != nil {
				return err
			}
		}
	case protocol.KindChangeMembers:
		return a.authorizeMemberChange(request.MemberChange)
	case protocol.KindCompact, protocol.KindTransferLeader, protocol.KindDeclareLost,
		protocol.KindCreateToken, protocol.KindRevokeToken, protocol.KindListTokens,
		protocol.KindRegisterArchive, protocol.KindDropArchive,
		protocol.KindSetRetention, protocol.KindRaiseFloor, protocol.KindHoldVoters:
		return a.checkAdmin()
	case protocol.KindOpenSession, protocol.KindCloseSession, protocol.KindGrantLease, protocol.KindRenewLease, protocol.KindRevokeLease:
		isWriter := func(member *membership.Member) bool { return member.IsAdmin() || len(member.Write) > 0 }
		if denied := a.findDenied(isWriter); denied != nil && !request.IsBarrier() {
			return protocol.Errorf(protocol.CodePermissionDenied, "%s %q has no write grant", denied.Role, denied.Name)
		}
	}
	return nil
}

func (a *Access) checkAdmin() error {
	if denied := a.findDenied((*membership.Member).IsAdmin); denied != nil {
		return protocol.Errorf(protocol.CodePermissionDenied, "%s %q is not an admin", denied.Role, denied.Name)
	}
	return nil
}

// VisitRanges calls onRead and onWrite for every range that either branch of txn
// can read or write, and returns the first error.
func VisitRanges(txn *protocol.Txn, onRead, onWrite func(protocol.KeyRange) error) error {
	for index := range txn.Compares {
		if err := onRead(txn.Compares[index].KeyRange); err != nil {
			return err
		}
	}
	for _, branch := range [][]protocol.Operation{txn.Then, txn.Else} {
		for index := range branch {
			var err error
			switch operation := &branch[index]; operation.Kind {
			case protocol.OperationTxn:
				err = VisitRanges(operation.Txn, onRead, onWrite)
			case protocol.OperationRange:
				err = onRead(operation.KeyRange)
			default:
				// A put that keeps a value or lease fails for a missing key, which a failing transaction would hide.
				isRead := operation.PreviousValue || operation.KeepValue || operation.KeepLease
				if err = onWrite(operation.KeyRange); err == nil && isRead {
					err = onRead(operation.KeyRange)
				}
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
