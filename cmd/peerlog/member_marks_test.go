package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestUpdateOfVersion2KeepsTheMarks(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.run(0, "member", "add", "standby", "--role=follower", "--feed-server", "--standby-voter", "--site=a",
		"--address=127.77.0.9:4", "--dir", t.TempDir())
	old := c.openClientOfVersion2()
	getStandby := func() membership.Member {
		response, err := old.Execute(t.Context(), &protocol.Request{Kind: protocol.KindListMembers})
		require.NoError(t, err)
		return *response.Members.FindByName("standby")
	}
	expected := getStandby()
	expected.Write = membership.Prefixes{"depot/"}
	unmarked := expected // as version 2 sends it after replacing the write prefixes
	unmarked.FeedServer, unmarked.StandbyVoter = false, false
	_, err := old.Execute(t.Context(), &protocol.Request{
		Kind: protocol.KindChangeMembers, MemberChange: &protocol.MemberChange{Update: []membership.Member{unmarked}},
	})
	require.NoError(t, err)
	require.Equal(t, expected, getStandby())
}

func TestRemovedMarkOfALearnerIsAChange(t *testing.T) {
	learner := client.Member{Name: "standby", Role: client.RoleVoter, RaftID: 4, Learner: true, StandbyVoter: true}
	updated := learner
	_, isChanged := diffMember(learner, updated)
	require.False(t, isChanged)
	updated.StandbyVoter = false
	_, isChanged = diffMember(learner, updated)
	require.True(t, isChanged)
}
