package fleet

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A node of version 2 gives the list of a reply to its transport, which tells each omitted leaf that it was removed.
func TestFollowerAndRelayOfVersion2GetNoPartialMemberList(t *testing.T) {
	follower, relay, admin := identity.Key{2}, identity.Key{3}, identity.Key{4}
	small, err := membership.NewList([]membership.Member{
		{Name: "voter", Key: identity.Key{1}, Role: membership.RoleVoter},
		{Name: "follower", Key: follower, Role: membership.RoleFollower},
		{Name: "relay", Key: relay, Role: membership.RoleRelay},
		{Name: "admin", Key: admin, Role: membership.RoleClient, Admin: true},
	})
	require.NoError(t, err)
	var leaves []membership.Member
	for number := range membership.MaxVersion2Members {
		key := identity.Key{5, byte(number), byte(number >> 8)}
		leaves = append(leaves, membership.Member{Name: fmt.Sprint("leaf", number), Key: key, Role: membership.RoleLeaf})
	}
	large, err := small.Edit(nil, nil, leaves)
	require.NoError(t, err)

	server := &Server{}
	for _, node := range []identity.Key{follower, relay} {
		require.Equal(t, small.GetIdentity(), server.projectMembers(small, node, version.V2).GetIdentity())
		require.Zero(t, server.projectMembers(large, node, version.V2).GetIdentity())
		require.Equal(t, large.GetIdentity(), server.projectMembers(large, node, version.V3).GetIdentity())
	}
	require.Equal(t, membership.MaxVersion2Members, server.projectMembers(large, admin, version.V2).Len())
}
