package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestUpdateFromAnOlderEntryCannotUndoARevocation(t *testing.T) {
	f := newFixture(t)
	makeUpdate := func(id, name string, edit func(*membership.Member)) *protocol.Request {
		members := []membership.Member{*f.replica.Members().FindByName(name)}
		request := &protocol.Request{Kind: protocol.KindChangeMembers, Index: membership.HashMembers(members)}
		edit(&members[0])
		request.MemberChange = &protocol.MemberChange{Update: members}
		return withID(protocol.RequestID{Name: id}, request)
	}
	revoke := func(member *membership.Member) { member.Write = nil }
	move := func(member *membership.Member) { member.Site = "B" }
	outdated, unrelated := makeUpdate("move", "truck", move), makeUpdate("other", "truck2", move)

	first := f.mustEvaluate(makeUpdate("revoke", "truck", revoke))
	f.commit()
	f.requireRefusal(protocol.CodeMembershipRefused, outdated)
	f.mustEvaluate(unrelated)
	f.commit()
	require.Empty(t, f.replica.Members().FindByName("truck").Write)
	repeated := f.mustEvaluate(makeUpdate("revoke", "truck", revoke))
	require.Equal(t, first.LogIndex, repeated.LogIndex, "a repeated command has read the member again")
}
