package etcdapi_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

func TestWatchOfLargeDelete(t *testing.T) {
	const keyCount = 140
	voter := clustertest.Start(t, devcluster.Options{Voters: 1}).Nodes[0]
	ctx, client := newContext(t), dial(t, voter)
	for index := range keyCount {
		require.NoError(t, client.put(ctx, fmt.Sprintf("a/%03d", index), 1<<20))
	}
	deleted, err := client.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("a/"), RangeEnd: []byte("a0")})
	require.NoError(t, err)
	revision := deleted.Header.Revision
	newRequest := func(id int64, allowsFragments bool) *pb.WatchRequest {
		return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
			Key: []byte("a/"), RangeEnd: []byte("a0"), StartRevision: revision,
			PrevKv: true, Fragment: allowsFragments, WatchId: id,
		}}}
	}

	t.Run("the fragments of one revision are consecutive", func(t *testing.T) {
		w := client.openWatch(t, ctx)
		require.NoError(t, w.Send(newRequest(1, true)))
		require.NoError(t, w.Send(newRequest(2, true)))
		eventCounts := map[int64]int{}
		for unfinishedID := int64(0); eventCounts[1]+eventCounts[2] < 2*keyCount; {
			response := w.receive()
			require.Contains(t, []int64{0, response.WatchId}, unfinishedID)
			for _, event := range response.Events {
				require.Equal(t, revision, response.Header.Revision)
				require.Equal(t, fmt.Sprintf("a/%03d", eventCounts[response.WatchId]), string(event.Kv.Key))
				require.Equal(t, 1<<20, len(event.PrevKv.Value))
				eventCounts[response.WatchId]++
			}
			require.Equal(t, !response.Created && eventCounts[response.WatchId] < keyCount, response.Fragment)
			if unfinishedID = 0; response.Fragment {
				unfinishedID = response.WatchId
			}
		}
	})

	t.Run("a watch without fragments is cancelled, and the stream stays", func(t *testing.T) {
		w := client.openWatch(t, ctx)
		require.True(t, w.exchange(newRequest(1, false)).Created)
		response := w.receive()
		require.True(t, response.Canceled)
		require.Equal(t, revision+1, response.CompactRevision)
		require.Contains(t, response.CancelReason, "fragments")
		require.False(t, w.create(&pb.WatchCreateRequest{Key: []byte("b")}).Canceled)
	})
}

func TestCompactHidesOlderRevisionsAndTheirValues(t *testing.T) {
	voter := clustertest.Start(t, devcluster.Options{Voters: 1}).Nodes[0]
	ctx, client := newContext(t), dial(t, voter)
	for range 3 { // revisions 2 to 4
		require.NoError(t, client.put(ctx, "a", 1))
	}
	_, err := client.Compact(ctx, &pb.CompactionRequest{Revision: 3})
	require.NoError(t, err)

	w := client.openWatch(t, ctx)
	w.create(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
	require.EqualValues(t, 3, w.receive().CompactRevision)
	w.create(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 3, PrevKv: true})
	events := w.receive().Events
	require.Nil(t, events[0].PrevKv)
	require.EqualValues(t, 3, events[1].PrevKv.ModRevision)
	_, err = client.Range(ctx, &pb.RangeRequest{Key: []byte("a"), Revision: 2})
	require.ErrorContains(t, err, "compacted")
}

func TestWatchFromFutureRevisionWaits(t *testing.T) {
	voter := clustertest.Start(t, devcluster.Options{Voters: 1}).Nodes[0]
	ctx, client := newContext(t), dial(t, voter)
	w := client.openWatch(t, ctx)
	require.False(t, w.create(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 5}).Canceled)
	for range 4 {
		require.NoError(t, client.put(ctx, "a", 1))
	}
	require.EqualValues(t, 5, w.receive().Events[0].Kv.ModRevision)
}
