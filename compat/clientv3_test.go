package compat

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

// TestSyncedClientSurvivesNodeLoss checks that a client that knew one node
// learns the others, and that its watch and lease continue on them.
func TestSyncedClientSurvivesNodeLoss(t *testing.T) {
	for _, signal := range []os.Signal{syscall.SIGTERM, os.Kill} {
		t.Run(signal.String(), func(t *testing.T) {
			ctx, peerlog := newContext(t), startPeerlog(t, cluster.PeerlogOptions{})
			leader, others := waitForLeader(t, peerlog)
			client, writer := newClient(t, leader.EtcdAddress), newClient(t, others[0].EtcdAddress)
			watch := client.Watch(ctx, "key", clientv3.WithRev(1), clientv3.WithCreatedNotify())
			require.True(t, (<-watch).Created)
			lease, err := client.Grant(ctx, 6)
			require.NoError(t, err)
			renewals, err := client.KeepAlive(ctx, lease.ID)
			require.NoError(t, err)
			require.NotNil(t, <-renewals)

			require.NoError(t, client.Sync(ctx))
			var expected []string
			for _, endpoint := range peerlog.GetEndpoints() {
				expected = append(expected, "http://"+endpoint)
			}
			require.ElementsMatch(t, expected, client.Endpoints())

			const putCount = 200
			for index := range putCount {
				if index == putCount/2 {
					require.NoError(t, peerlog.Signal(leader, signal))
				}
				_, err := writer.Put(ctx, "key", fmt.Sprint(index), clientv3.WithLease(lease.ID))
				require.NoError(t, err, "a voter retries a forwarded write across the leader change")
			}
			for index := 0; index < putCount; {
				response, ok := <-watch
				require.True(t, ok)
				require.NoError(t, response.Err())
				for _, event := range response.Events {
					require.Equal(t, fmt.Sprint(index), string(event.Kv.Value))
					index++
				}
			}
			for len(renewals) > 0 {
				<-renewals
			}
			require.NotNil(t, <-renewals)
		})
	}
}

func TestWatchFeatures(t *testing.T) {
	ctx := newContext(t)
	client := newClient(t, startPeerlog(t, cluster.PeerlogOptions{Voters: 1}).GetEndpoints()...)
	whole := client.Watch(ctx, "large/", clientv3.WithPrefix(), clientv3.WithFilterPut(), clientv3.WithPrevKV(), clientv3.WithFragment())
	idle := client.Watch(ctx, "idle")
	value := strings.Repeat("x", 1<<20)
	for index := range 5 {
		_, err := client.Put(ctx, fmt.Sprint("large/", index), value)
		require.NoError(t, err)
	}
	deleted, err := client.Delete(ctx, "large/", clientv3.WithPrefix())
	require.NoError(t, err)
	events := (<-whole).Events
	require.Len(t, events, 5, "the client joins the fragments of one revision")
	require.Equal(t, value, string(events[4].PrevKv.Value))

	require.NoError(t, client.RequestProgress(ctx))
	for _, watch := range []clientv3.WatchChan{whole, idle} {
		response := <-watch
		require.True(t, response.IsProgressNotify())
		require.Equal(t, deleted.Header.Revision, response.Header.Revision)
	}

	_, err = client.Compact(ctx, 4)
	require.NoError(t, err)
	response := <-client.Watch(ctx, "idle", clientv3.WithRev(3))
	require.ErrorIs(t, response.Err(), rpctypes.ErrCompacted)
	require.EqualValues(t, 4, response.CompactRevision)
}
