package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/server/fleet"
)

func TestRoleFollowsTheNewestList(t *testing.T) {
	self, others := identity.Key{9}, voterchain.Keys{{1}, {2}, {3}, {4}}
	newReply := func(version uint64, role membership.Role) fleet.RoleReply {
		return fleet.RoleReply{Voters: voterchain.VoterList{Version: version, Keys: others}, Role: role, ObeysFloor: true}
	}
	voterAt5, followerAt6, voterAt7 := newReply(5, membership.RoleVoter), newReply(6, membership.RoleFollower),
		newReply(7, membership.RoleVoter)
	voter, follower := newRoleRecord(membership.RoleVoter), newRoleRecord(membership.RoleFollower)
	demoted := roleRecord{role: membership.RoleFollower, obeysFloor: true, membersVersion: 6}
	restored := roleRecord{role: membership.RoleVoter, obeysFloor: true, membersVersion: 7}
	majority := roleReplies{self: voterAt5, {1}: followerAt6, {2}: followerAt6, {3}: followerAt6}
	half := roleReplies{self: followerAt6, {1}: followerAt6, {2}: followerAt6, {3}: voterAt5}
	for name, test := range map[string]struct {
		current  roleRecord
		replies  roleReplies
		expected error
	}{
		"no list":                {voter, roleReplies{self: {}}, nil},
		"new standby":            {follower, roleReplies{self: followerAt6}, roleChange{demoted}},
		"incomplete demotion":    {voter, half, nil},
		"complete demotion":      {voter, majority, roleChange{demoted}},
		"replay of an old list":  {demoted, roleReplies{self: voterAt5}, nil},
		"promotion":              {demoted, roleReplies{self: followerAt6, {1}: voterAt7}, roleChange{restored}},
		"majority with old list": {restored, majority, nil},
	} {
		require.Equal(t, test.expected, test.replies.findChange(test.current), name)
	}
}
