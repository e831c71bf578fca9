package kv

import (
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// checkMembersUnchanged refuses an update that was derived from older entries of its members.
// It would undo the change in between, which may have revoked a key or a grant.
func (e *Evaluator) checkMembersUnchanged(request *protocol.Request) error {
	if request.Index == 0 {
		return nil
	}
	var current []membership.Member
	for _, updated := range request.MemberChange.Update {
		if member := e.members.FindByName(updated.Name); member != nil {
			current = append(current, *member)
		}
	}
	if membership.HashMembers(current) != request.Index {
		return protocol.Errorf(protocol.CodeMembershipRefused,
			"a member to update has changed since it was read; check it, and repeat the update with a new request ID")
	}
	return nil
}
