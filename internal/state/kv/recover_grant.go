package kv

import (
	"bytes"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// authorizeMemberChange requires an admin for change. While a member has the recover grant, a step that adds, changes
// or removes a holder requires a holder instead. Otherwise any admin could take the grant, and replace the cluster.
func (a *Access) authorizeMemberChange(change *protocol.MemberChange) error {
	// Only the leader sets Enrolment, and such a change replaces a holder's key only on that key's signed request.
	if change == nil || change.Enrolment != nil {
		return a.checkAdmin()
	}
	holderName, otherCount := findChangedHolder(a.members, change)
	if holderName == "" || !hasRecoverHolder(a.members) {
		return a.checkAdmin()
	}
	if denied := a.findDenied(func(member *membership.Member) bool { return member.Recover }); denied != nil {
		return protocol.Errorf(protocol.CodePermissionDenied,
			"%s %q lacks the recover grant, and only a member that has it may give it, or change or remove %q",
			denied.Role, denied.Name, holderName)
	}
	if otherCount > 0 {
		return a.checkAdmin()
	}
	return nil
}

// findChangedHolder returns the name of a member that change alters, and that has the recover grant before or after it.
// otherCount is the number of the other members that change names.
func findChangedHolder(members *membership.List, change *protocol.MemberChange) (holderName string, otherCount int) {
	visit := func(name string, before, after *membership.Member) {
		isHolder := before != nil && before.Recover || after != nil && after.Recover
		isUnchanged := before != nil && after != nil && bytes.Equal(before.Append(nil), after.Append(nil))
		if isHolder && !isUnchanged {
			holderName = name
		} else {
			otherCount++
		}
	}
	for _, name := range change.Remove {
		visit(name, members.FindByName(name), nil)
	}
	for _, updated := range change.Update {
		visit(updated.Name, members.FindByName(updated.Name), &updated)
	}
	for _, added := range change.Add {
		visit(added.Name, nil, &added)
	}
	return holderName, otherCount
}

func hasRecoverHolder(members *membership.List) bool {
	for member := range members.All() {
		if member.Recover {
			return true
		}
	}
	return false
}
