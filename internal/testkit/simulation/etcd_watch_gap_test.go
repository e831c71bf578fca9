package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

const gapKey = leafPrefix + "route"

// runWithShortLeafLog runs script with a leaf whose log lacks the first of putIndexes, the puts of gapKey.
// The voters have them all if keepsWholeLog is set.
func runWithShortLeafLog(
	t *testing.T, keepsWholeLog bool, script func(c *cluster, leaf *machine, putIndexes []uint64),
) {
	spec := describeNode("leaf", membership.RoleLeaf, "B")
	spec.Member.Read = membership.Prefixes{leafPrefix}
	chosen := settings{VoterCount: 3, RetentionBytes: 64 << 10, KeepsWholeLog: keepsWholeLog}
	runScript(t, chosen, []node.MemberSpec{spec}, func(t *testing.T, c *cluster) {
		leaf := c.listMachines(membership.RoleLeaf)[0]
		leaf.editConfig(func(config *node.Config) { config.RetentionBytes = chosen.RetentionBytes })
		killMachines(leaf)
		restartMachines(leaf)
		var putIndexes []uint64
		for range 100 {
			logIndex, err := c.admin.Put(t.Context(), gapKey, newIncompressibleValue(8<<10))
			require.NoError(t, err)
			putIndexes = append(putIndexes, logIndex)
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		script(c, leaf, putIndexes)
	})
}

func watchGapKey(c *cluster, server *machine, startIndex uint64) pb.Watch_WatchClient {
	request := &pb.WatchCreateRequest{Key: []byte(gapKey), StartRevision: int64(startIndex)}
	stream, _ := createEtcdWatch(c.t, c.openEtcdConnection(server), request)
	return stream
}

func receiveRevisions(t *testing.T, stream pb.Watch_WatchClient, eventCount int) (revisions []uint64) {
	for len(revisions) < eventCount {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.False(t, response.Canceled, "compacted at revision %d", response.CompactRevision)
		for _, event := range response.Events {
			revisions = append(revisions, uint64(event.Kv.ModRevision))
		}
	}
	return revisions
}

func TestEtcdWatchGetsTheRangeThatItsNodeLacksFromTheVoters(t *testing.T) {
	runWithShortLeafLog(t, true, func(c *cluster, leaf *machine, putIndexes []uint64) {
		stream := watchGapKey(c, leaf, putIndexes[0])
		require.Equal(c.t, putIndexes, receiveRevisions(c.t, stream, len(putIndexes)))
		nextIndex := c.requirePut(gapKey)
		require.Equal(c.t, []uint64{nextIndex}, receiveRevisions(c.t, stream, 1))
	})
}

func TestEtcdWatchAtAGapOfAnOfflineNodeIsUnavailable(t *testing.T) {
	runWithShortLeafLog(t, true, func(c *cluster, leaf *machine, putIndexes []uint64) {
		defer c.network.partition(getHosts(leaf), getHosts(c.listVoters()...))()
		response, err := watchGapKey(c, leaf, putIndexes[0]).Recv()
		require.Equal(c.t, codes.Unavailable, status.Code(err), "%d events, %v", len(response.GetEvents()), err)
	})
}

func TestEtcdWatchIsCompactedIfNoVoterHasItsStart(t *testing.T) {
	runWithShortLeafLog(t, false, func(c *cluster, leaf *machine, putIndexes []uint64) {
		for _, server := range []*machine{leaf, c.getLeader()} {
			response, err := watchGapKey(c, server, putIndexes[0]).Recv()
			require.NoError(c.t, err)
			require.Greater(c.t, uint64(response.CompactRevision), putIndexes[0])
			resumed := receiveRevisions(c.t, watchGapKey(c, server, uint64(response.CompactRevision)), 1)
			require.Equal(c.t, uint64(response.CompactRevision), resumed[0])
		}
	})
}

func TestEtcdWatchEndsBeforeAnEventWithoutItsPreviousValue(t *testing.T) {
	runScript(t, settings{VoterCount: 1, HistoryChanges: 4}, nil, func(t *testing.T, c *cluster) {
		var putIndexes []uint64
		for number := range 20 {
			logIndex, err := c.admin.Put(t.Context(), gapKey, fmt.Append(nil, number))
			require.NoError(t, err)
			putIndexes = append(putIndexes, logIndex)
		}
		connection := c.openEtcdConnection(c.getLeader())
		request := &pb.WatchCreateRequest{Key: []byte(gapKey), StartRevision: int64(putIndexes[0]), PrevKv: true}
		stream, _ := createEtcdWatch(t, connection, request)
		require.Equal(t, putIndexes[:1], receiveRevisions(t, stream, 1), "only the creation replaces nothing")
		cancelled, err := stream.Recv()
		require.NoError(t, err)
		require.True(t, cancelled.Canceled)

		request.StartRevision = cancelled.CompactRevision
		stream, _ = createEtcdWatch(t, connection, request)
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, cancelled.CompactRevision, response.Events[0].Kv.ModRevision)
		for _, event := range response.Events {
			require.Equal(t, event.Kv.ModRevision-1, event.PrevKv.GetModRevision())
		}
	})
}
