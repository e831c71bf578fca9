package rpc_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/rpc"
)

type sendFunc = func(*protocol.WatchResponse) error

// newWatchResponse returns a response at logIndex with one delete at modIndex for each byte of keys.
func newWatchResponse(logIndex, modIndex uint64, keys string) *protocol.WatchResponse {
	response := &protocol.WatchResponse{LogIndex: logIndex}
	for _, key := range []byte(keys) {
		keyValue := record.KeyValue{Key: []byte{key}, ModIndex: modIndex}
		change := record.Change{Kind: record.KindDelete, KeyValue: keyValue}
		response.Events = append(response.Events, protocol.WatchEvent{Change: change})
	}
	return response
}

// scriptWatches makes the n-th watch stream, on any node, send the n-th script. All but the last then fail.
func (c *fakeCluster) scriptWatches(scripts ...[]*protocol.WatchResponse) (streamCount *atomic.Int64) {
	streamCount = &atomic.Int64{}
	c.update(func() {
		c.serveWatch = func(_ *fakeNode, send sendFunc) error {
			number := int(streamCount.Add(1))
			for _, response := range scripts[min(number, len(scripts))-1] {
				if err := send(response); err != nil {
					return err
				}
			}
			if number < len(scripts) {
				return protocol.Errorf(protocol.CodeUnavailable, "stream %d ends", number)
			}
			return nil
		}
	})
	return streamCount
}

// listResponses returns each response of a watch from index 10 as its keys and log index.
func listResponses(t *testing.T, client *rpc.Client) (responses []string, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	request := &protocol.WatchRequest{StartIndex: 10, AllowsPartial: true}
	err = client.Watch(ctx, request, func(response *protocol.WatchResponse) error {
		var keys []byte
		for _, event := range response.Events {
			keys = append(keys, event.Key...)
		}
		responses = append(responses, fmt.Sprintf("%s@%d", keys, response.LogIndex))
		return nil
	})
	return responses, err
}

func TestWatchResumesWithinLogIndex(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		confirmation := newWatchResponse(9, 0, "")
		cluster.scriptWatches(
			[]*protocol.WatchResponse{confirmation, newWatchResponse(9, 10, "ab"), newWatchResponse(9, 10, "c")},
			[]*protocol.WatchResponse{confirmation, newWatchResponse(9, 10, "a"), newWatchResponse(9, 10, "bcd")},
			[]*protocol.WatchResponse{confirmation, newWatchResponse(10, 10, "abcde"), newWatchResponse(11, 12, "f")},
			[]*protocol.WatchResponse{newWatchResponse(11, 0, ""), newWatchResponse(12, 12, "fg")},
		)
		responses, err := listResponses(t, client)
		require.NoError(t, err)
		require.Equal(t, []string{"@9", "ab@9", "c@9", "d@9", "e@10", "f@11", "g@12"}, responses)
	})
}

func TestWatchReportsNoProgressBeforeItsStart(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.scriptWatches([]*protocol.WatchResponse{newWatchResponse(3, 0, ""), newWatchResponse(8, 0, "")})
		responses, err := listResponses(t, client)
		require.NoError(t, err)
		require.Empty(t, responses)
	})
}

func TestWatchDoesNotRetryOversizedResponse(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		oversized := newWatchResponse(10, 10, "a")
		oversized.Events[0].Value = make([]byte, protocol.MaxResponseMessageBytes)
		streamCount := cluster.scriptWatches([]*protocol.WatchResponse{newWatchResponse(9, 0, ""), oversized})
		_, err := listResponses(t, client)
		require.Equal(t, protocol.CodeTooLarge, protocol.GetCode(err), "%v", err)
		require.EqualValues(t, 1, streamCount.Load())
	})
}

func TestCompactedWatchNamesTheLowestAvailableIndex(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "leaf"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.update(func() {
			cluster.serveWatch = func(node *fakeNode, _ sendFunc) error {
				if node == cluster.leaf { // its few prefixes fill its log slowly
					return protocol.NewCompactedError(10, 20)
				}
				return protocol.NewCompactedError(10, 30)
			}
		})
		_, err := listResponses(t, client)
		require.Equal(t, protocol.NewCompactedError(10, 20), err)
	})
}

func TestWatchIsCompactedOnlyIfTheVotersLackItsStart(t *testing.T) {
	for name, test := range map[string]struct {
		unreachableNodes []string
		isServed         bool
	}{
		"the leader has a short log": {isServed: true},
		"the leader is unreachable":  {unreachableNodes: []string{"v0"}, isServed: true},
		"no voter is reachable":      {unreachableNodes: []string{"v0", "v1", "v2"}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithClient(t, rpc.Config{NodeName: "leaf"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
				requireSuccess(t, client, newRead(true))
				cluster.network.Partition([]string{"client"}, test.unreachableNodes)
				var hasReachedLeaf atomic.Bool // the watch has advanced to the start of the leaf's log
				cluster.update(func() {
					cluster.serveWatch = func(node *fakeNode, send sendFunc) error {
						switch {
						case node == cluster.voters[2]:
							hasReachedLeaf.Store(true)
							return send(&protocol.WatchResponse{LogIndex: 19})
						case node == cluster.leaf && hasReachedLeaf.Load():
							return nil
						}
						return protocol.NewCompactedError(10, 20)
					}
				})
				_, err := listResponses(t, client)
				if test.isServed {
					require.NoError(t, err)
				} else {
					require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err), "%v", err)
				}
			})
		})
	}
}
