package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func newPastRead(logIndex uint64) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte("app/key"), Revision: int64(logIndex), Serializable: true}
}

// newPastReadTxn returns a transaction that reads at takenIndex, and in its other branch at otherIndex.
func newPastReadTxn(takenIndex, otherIndex uint64) *pb.TxnRequest {
	newBranch := func(logIndex uint64) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: newPastRead(logIndex)}}}
	}
	return &pb.TxnRequest{Success: newBranch(takenIndex), Failure: newBranch(otherIndex)}
}

func TestSerializableReadAtARevisionWaitsForALaggingNode(t *testing.T) {
	const futureIndex = 1 << 40
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, leaf *machine) {
		for _, replica := range []*machine{follower, leaf} {
			store := pb.NewKVClient(c.openEtcdConnection(replica))
			putWhileIsolated := func() uint64 {
				time.AfterFunc(500*time.Millisecond, c.network.isolate(replica.host))
				return c.requirePut("app/key")
			}
			logIndex := putWhileIsolated()
			response, err := store.Range(t.Context(), newPastRead(logIndex))
			require.NoError(t, err)
			require.EqualValues(t, logIndex, response.Kvs[0].ModRevision)

			logIndex = putWhileIsolated()
			result, err := store.Txn(t.Context(), newPastReadTxn(logIndex, futureIndex))
			require.NoError(t, err)
			require.EqualValues(t, logIndex, result.Responses[0].GetResponseRange().Kvs[0].ModRevision)

			_, err = store.Range(t.Context(), newPastRead(futureIndex))
			require.ErrorIs(t, err, rpctypes.ErrGRPCFutureRev)

			heal := c.network.isolate(replica.host)
			missedIndex := c.requirePut("app/key")
			_, err = store.Range(t.Context(), newPastRead(missedIndex))
			require.Equal(t, codes.Unavailable, status.Code(err), "%v", err)
			_, err = store.Txn(t.Context(), newPastReadTxn(logIndex, missedIndex))
			require.NoError(t, err)
			heal()
		}
	})
}
