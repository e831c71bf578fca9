package rpc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/projection"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// The voters announce no new version, because the second change does not affect the client.
func TestClientCompletesTheNewerListOfALeaf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		narrow, leaf := *cluster.members.FindByName("client"), *cluster.members.FindByName("leaf")
		narrow.Read, leaf.Read = membership.Prefixes{"truck/"}, membership.Prefixes{"truck/1/"}
		other := membership.Member{
			Name: "other", Key: identity.Key{1}, Role: membership.RoleLeaf, Read: membership.Prefixes{"truck/2/"},
		}
		first, err := cluster.members.Edit(nil, []membership.Member{narrow, leaf}, []membership.Member{other})
		require.NoError(t, err)
		added := membership.Member{Name: "added", Key: identity.Key{2}, Role: membership.RoleClient, Read: leaf.Read}
		second, err := first.Edit(nil, nil, []membership.Member{added})
		require.NoError(t, err)
		tracker := &projection.Tracker{}
		setVoterLists := func(list *membership.List) {
			tracker.Add(list)
			for _, voter := range cluster.voters {
				voter.projections.Store(tracker)
				voter.ownMembers.Store(list)
			}
		}
		setVoterLists(first)
		client := cluster.newSeededClient(rpc.Config{NodeName: "other", NodeOnly: true}, cluster.voters[0], cluster.leaf)
		checkNameIsKnown := func() {
			_, err := client.Execute(t.Context(), newRead(true))
			require.ErrorContains(t, err, "node other is unreachable")
		}
		for _, node := range append(cluster.voters[:3:3], cluster.leaf) {
			_, err = client.OnNode(node.key).Execute(t.Context(), newRead(true))
			require.NoError(t, err)
		}
		checkNameIsKnown()

		setVoterLists(second)
		cluster.leaf.ownMembers.Store(projection.Project(second, leaf.Key))
		time.Sleep(time.Second)
		checkNameIsKnown()
	})
}
