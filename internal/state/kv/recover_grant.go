package kv

import (
	"bytes"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// authorizeMemberChange requires an admin, except from a holder of the recover grant that only gives that grant up.
// Nobody else could take it from a sole holder that is no admin.
func (a *Access) authorizeMemberChange(change *protocol.MemberChange) error {
	// Only the leader sets Enrolment. It may be a promoted standby, which is no admin.
	if change != nil && change.Enrolment != nil && a.Sender.Role == membership.RoleVoter {
		return nil
	}
	if change != nil && a.Sender == a.Principal && a.Principal.Recover && len(change.Update) == 1 &&
		len(change.Add)+len(change.Remove) == 0 {
		revoked := *a.Principal
		revoked.Recover = false
		if isEqualMember(&revoked, &change.Update[0]) {
			return nil
		}
	}
	return a.checkAdmin()
}

// checkRecoverGrant refuses a change that adds, alters or removes a holder of the recover grant, unless the caller is
// a holder or there is none. Otherwise any admin could take the grant, and replace the cluster. The check follows the
// lookup of the request ID, because the change that names the first holder would fail it when it is retried.
func (a *Access) checkRecoverGrant(change *protocol.MemberChange) error {
	// Only the leader sets Enrolment, and such a change replaces a holder's key only on that key's signed request.
	holderName := findChangedHolder(a.members, change)
	if change.Enrolment != nil || holderName == "" || !hasRecoverHolder(a.members) {
		return nil
	}
	if denied := a.findDenied(func(member *membership.Member) bool { return member.Recover }); denied != nil {
		return protocol.Errorf(protocol.CodePermissionDenied,
			"%s %q lacks the recover grant, and only a member that has it may give it, or change or remove %q",
			denied.Role, denied.Name, holderName)
	}
	return nil
}

func isEqualMember(first, second *membership.Member) bool {
	return bytes.Equal(first.Append(nil), second.Append(nil))
}

// findChangedHolder returns the name of a member that change alters, and that has the recover grant before or after it.
func findChangedHolder(members *membership.List, change *protocol.MemberChange) string {
	for _, name := range change.Remove {
		if before := members.FindByName(name); before != nil && before.Recover {
			return name
		}
	}
	for _, updated := range change.Update {
		before := members.FindByName(updated.Name)
		if before != nil && (before.Recover || updated.Recover) && !isEqualMember(before, &updated) {
			return updated.Name
		}
	}
	for _, added := range change.Add {
		if added.Recover {
			return added.Name
		}
	}
	return ""
}

func hasRecoverHolder(members *membership.List) bool {
	for member := range members.All() {
		if member.Recover {
			return true
		}
	}
	return false
}
