package rpc_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/projection"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// The voters announce no new version, because the changes do not affect the client.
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

		list := first
		for number := range byte(len(cluster.voters) + 1) { // until the client must ask a voter for the second time
			added := membership.Member{
				Name: fmt.Sprint("added-", number), Key: identity.Key{2, number}, Role: membership.RoleClient, Read: leaf.Read,
			}
			list, err = list.Edit(nil, nil, []membership.Member{added})
			require.NoError(t, err)
			setVoterLists(list)
			cluster.leaf.ownMembers.Store(projection.Project(list, leaf.Key))
			time.Sleep(time.Second)
			checkNameIsKnown()
		}
	})
}
