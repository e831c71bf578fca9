package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

func TestFeedLoadsCountTheChildrenThatAreOnline(t *testing.T) {
	view := &View{Nodes: []*Node{
		{Name: "voter", Role: membership.RoleVoter, Health: HealthOK},
		{Name: "server", Role: membership.RoleFollower, Health: HealthOK, Upstream: "voter"},
		{Name: "depot", Role: membership.RoleFollower, Health: HealthOK, Upstream: "server"},
		{Name: "truck-1", Role: membership.RoleLeaf, Health: HealthCatchingUp, Upstream: "server"},
		{Name: "truck-2", Role: membership.RoleLeaf, Health: HealthOffline, Upstream: "server"},
		{Name: "truck-3", Role: membership.RoleLeaf, Health: HealthOK, Upstream: "voter"},
	}}
	var members []membership.Member
	for index, n := range view.Nodes {
		n.Key = identity.Key{byte(index + 1)}
		members = append(members, membership.Member{Name: n.Name, Key: n.Key, Role: n.Role, FeedServer: n.Name == "server"})
	}
	list, err := membership.NewList(members)
	require.NoError(t, err)
	view.addFeedLoads(list)
	require.Equal(t, [][]string{
		{"server", "live; feeds followers 1, leaves 1"},
		{"fallback", "the voters feed followers 0, leaves 1"},
	}, view.ListFeedLoads())
}
