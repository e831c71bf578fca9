package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/delvane/peerlog/client"
)

func TestObserveReportsEveryLeaderAcrossAChangeOfPrefixes(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, _, leaf *machine) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		put := func(number int) { c.requirePut(fmt.Sprint("app/chief/", number)) }
		remove := func(number int) {
			_, err := c.admin.Txn(ctx, client.Txn{Then: []client.Op{client.OpDelete(fmt.Sprint("app/chief/", number))}})
			require.NoError(t, err)
		}
		put(9)
		put(7)
		description := &grpc.StreamDesc{ServerStreams: true}
		stream, err := c.openEtcdConnection(leaf).NewStream(ctx, description, "/v3electionpb.Election/Observe")
		require.NoError(t, err)
		// KeyValue and PutResponse have the wire formats of v3electionpb's LeaderRequest and LeaderResponse.
		require.NoError(t, stream.SendMsg(&mvccpb.KeyValue{Key: []byte("app/chief")}))
		requireLeader := func(number int) {
			var response pb.PutResponse
			require.NoError(t, stream.RecvMsg(&response))
			require.Equal(t, fmt.Sprint("app/chief/", number), string(response.PrevKv.Key))
		}
		requireLeader(9)

		heal := c.network.isolate(leaf.host)
		widened := leaf.member
		widened.Read = []string{"app/", "other/"}
		_, err = c.admin.ChangeMembers(ctx, client.MemberChange{Update: []client.Member{widened}})
		require.NoError(t, err)
		put(8) // withdraws before its turn
		put(5)
		for _, number := range []int{8, 9, 7, 5} {
			remove(number)
		}
		put(3)
		remove(3)
		put(1)
		heal()
		for _, number := range []int{7, 5, 3, 1} {
			requireLeader(number)
		}
	})
}
