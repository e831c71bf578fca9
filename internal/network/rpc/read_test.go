package rpc_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestReadsLeaveASilentNodeUnlessPinned(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "leaf"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		require.Equal(t, "leaf", string(requireSuccess(t, client, newRead(false)).Status))
		cluster.network.Isolate("leaf")
		start := time.Now()
		require.Equal(t, "v0", string(requireSuccess(t, client, newRead(false)).Status))
		require.Less(t, time.Since(start), 1100*time.Millisecond)

		_, err := client.OnNode(cluster.leaf.key).Execute(t.Context(), newRead(false))
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
		require.ErrorContains(t, err, "node leaf")

		cluster.network.Heal()
		for string(requireSuccess(t, client, newRead(false)).Status) != "leaf" {
			require.Less(t, time.Since(start), time.Minute)
		}
	})
}

func TestFirstRequestReachesANodeThatIsNotASeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		for _, isPinned := range []bool{false, true} {
			client := cluster.newClient(rpc.Config{Node: cluster.leaf.key, NodeOnly: isPinned})
			require.Equal(t, "leaf", string(requireSuccess(t, client, newRead(true)).Status))
		}
	})
}

func TestNodeNameIsResolvedDespiteALaggingSeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		members := slices.Clone(cluster.members.Members())
		members[len(members)-1].Name = "renamed"
		newer, err := cluster.members.Replace(members)
		require.NoError(t, err)
		cluster.voters[0].ownMembers.Store(newer)
		client := cluster.newClient(rpc.Config{NodeName: "renamed", NodeOnly: true})
		require.Equal(t, "leaf", string(requireSuccess(t, client, newRead(true)).Status))
	})
}

func TestUnknownNodeNameIsRefused(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "v9"}, func(t *testing.T, _ *fakeCluster, client *rpc.Client) {
		_, err := client.Execute(t.Context(), newRead(false))
		require.ErrorContains(t, err, `has the name "v9"`)
	})
}

func TestManyLargeResponsesArrive(t *testing.T) {
	runWithClient(t, rpc.Config{RetryTimeout: time.Minute}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		const readCount = 20
		large := &protocol.Response{Status: make([]byte, 4<<20)}
		cluster.voters[0].setIntercept(func(_ *protocol.Request, done doneFunc) bool {
			done(large, nil)
			return true
		})
		results := make(chan error)
		for range readCount {
			go func() {
				response, err := client.Execute(t.Context(), newRead(true))
				if err == nil && len(response.Status) != len(large.Status) {
					err = errors.New("truncated response")
				}
				results <- err
			}()
		}
		for range readCount {
			require.NoError(t, <-results)
		}
	})
}

// collectEvents watches from index 2 through endIndex, checks that no index is skipped or repeated, and returns the node of each event.
func collectEvents(t *testing.T, client *rpc.Client, endIndex uint64) (nodes []string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, client.Watch(ctx, &protocol.WatchRequest{StartIndex: 2, EndIndex: endIndex}, func(response *protocol.WatchResponse) error {
		for _, event := range response.Events {
			require.Equal(t, uint64(len(nodes))+2, event.ModIndex)
			nodes = append(nodes, string(event.Value))
		}
		return nil
	}))
	require.Len(t, nodes, int(endIndex)-1)
	return nodes
}

func TestWatchResumesWithNoGapOrDuplicate(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		wait := submitPuts(t, client, 0, 600, 20*time.Millisecond)
		time.AfterFunc(time.Second, func() { cluster.network.Reset("client") })
		time.AfterFunc(2*time.Second, func() { cluster.network.Roam("client", "elsewhere") })
		time.AfterFunc(7*time.Second, func() {
			cluster.network.Isolate("v0")
			cluster.elect(cluster.voters[1], cluster.voters[1:]...)
		})
		nodes := collectEvents(t, client, 602)
		require.Empty(t, wait())
		require.NotEqual(t, nodes[0], nodes[len(nodes)-1])
	})
}

func TestWatchLeavesANodeThatIsCutOff(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "v2"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.update(func() { cluster.voters[2].stalledAt = 2 })
		requireSuccess(t, client, newPut("unseen by v2"))
		require.Equal(t, []string{"v2", "v0"}, collectEvents(t, client, 3))
	})
}

func TestWatchFallsBackFromAShortLogAndReturns(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "leaf"}, func(t *testing.T, _ *fakeCluster, client *rpc.Client) {
		wait := submitPuts(t, client, 0, 100, 100*time.Millisecond)
		nodes := collectEvents(t, client, 102)
		require.Empty(t, wait())
		require.Equal(t, []string{"v0", "v0"}, nodes[:2], "the leaf's log starts at index 4")
		require.Equal(t, slices.Repeat([]string{"leaf"}, len(nodes)-2), nodes[2:])
	})
}

func TestWatchEndsWithAnExplicitError(t *testing.T) {
	ignore := func(*protocol.WatchResponse) error { return nil }
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		request := &protocol.WatchRequest{StartIndex: 2}
		require.Equal(t, protocol.CodeCompacted, protocol.GetCode(client.OnNode(cluster.leaf.key).Watch(t.Context(), request, ignore)))

		withoutClient, err := cluster.members.Replace(slices.DeleteFunc(slices.Clone(cluster.members.Members()),
			func(member membership.Member) bool { return member.Role == membership.RoleClient }))
		require.NoError(t, err)
		time.AfterFunc(time.Second, func() {
			for _, node := range append(cluster.voters, cluster.leaf) {
				node.transport.SetMembers(withoutClient)
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(client.Watch(ctx, request, ignore)))
	})
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		time.AfterFunc(time.Second, func() { cluster.network.Isolate("client") })
		time.AfterFunc(4*rpc.DefaultRetryTimeout, client.Close)
		require.ErrorIs(t, client.Watch(t.Context(), &protocol.WatchRequest{StartIndex: 2}, ignore), rpc.ErrClosed)
	})
}
