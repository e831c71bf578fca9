package membership

import "github.com/delvane/peerlog/internal/base/identity"

// A process of protocol version 2 refuses a list above either of these limits.
const (
	MaxVersion2Members      = 20_000
	maxVersion2EncodedBytes = 4 << 20
)

// FitsVersion2 reports whether a process of protocol version 2 accepts l.
func (l *List) FitsVersion2() bool {
	return len(l.members) <= MaxVersion2Members && l.getEncodedBytes() <= maxVersion2EncodedBytes
}

// SelectVersion2AdmissionList returns the list by which receiver, a process of protocol version 2, may admit its peers.
// It returns nil for a full replica or a relay that cannot hold l: with a partial list, that node would tell each
// omitted member that it was removed.
func (l *List) SelectVersion2AdmissionList(receiver identity.Key) *List {
	member := l.FindByKey(receiver)
	acceptsPartialList := member != nil && (member.Role == RoleLeaf || member.Role == RoleClient)
	if !acceptsPartialList && !l.FitsVersion2() {
		return nil
	}
	return l.ReduceToVersion2(receiver)
}

// ReduceToVersion2 returns l if it FitsVersion2, and otherwise a partial list that does. That has the voters, then
// receiver and the members of every partial list, and then as many of the others as fit.
func (l *List) ReduceToVersion2(receiver identity.Key) *List {
	if l.FitsVersion2() {
		return l
	}
	isSelected := make(map[*Member]bool, MaxVersion2Members)
	freeBytes := maxVersion2EncodedBytes - len(l.appendHeader(nil))
	var encoded []byte
	for _, hasPriority := range []func(*Member) bool{
		func(member *Member) bool { return member.Role == RoleVoter },
		func(member *Member) bool { return member.Key == receiver || member.IsInEveryList() },
		func(*Member) bool { return true },
	} {
		for _, member := range l.members {
			if len(isSelected) == MaxVersion2Members || !hasPriority(member) || isSelected[member] {
				continue
			}
			if encoded = member.Append(encoded[:0]); len(encoded) <= freeBytes || member.Role == RoleVoter {
				isSelected[member], freeBytes = true, freeBytes-len(encoded)
			}
		}
	}
	var selected []*Member
	for _, member := range l.members {
		if isSelected[member] {
			selected = append(selected, member)
		}
	}
	return l.Select(selected)
}
