package rpc_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// setOnlyHolder lets serve handle the watches of v2, and makes the other nodes refuse them as compacted.
func (c *fakeCluster) setOnlyHolder(serve func(sendFunc) error) {
	c.update(func() {
		c.serveWatch = func(node *fakeNode, send sendFunc) error {
			if node == c.voters[2] {
				return serve(send)
			}
			return protocol.NewCompactedError(10, 20)
		}
	})
}

func sendOldLog(send sendFunc) error { return send(&protocol.WatchResponse{LogIndex: 19}) }

func TestWatchReachesTheOnlyHolderOnABadLink(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeCluster){
		"a slow dial": func(cluster *fakeCluster) {
			cluster.network.Reset("v2")
			time.Sleep(oneWayDelay)
			cluster.network.SetDelay("v2", "client", 500*time.Millisecond)
		},
		"a short outage": func(cluster *fakeCluster) {
			cluster.network.Isolate("v2")
			time.AfterFunc(3*time.Second, func() { cluster.network.Rejoin("v2") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
				cluster.setOnlyHolder(sendOldLog)
				injectFault(cluster)
				_, err := listResponses(t, client)
				require.NoError(t, err)
			})
		})
	}
}

func TestInterruptedHolderIsAskedAgain(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		var attemptCount atomic.Int32
		cluster.setOnlyHolder(func(send sendFunc) error {
			if attemptCount.Add(1) > 5 {
				return sendOldLog(send)
			}
			if err := send(&protocol.WatchResponse{LogIndex: 9}); err != nil {
				return err
			}
			time.Sleep(2 * time.Second)
			return protocol.Errorf(protocol.CodeUnavailable, "the backfill is pending")
		})
		_, err := listResponses(t, client)
		require.NoError(t, err)
	})
}

func TestCompactionSearchWaitsForTheMemberList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		cluster.setOnlyHolder(sendOldLog)
		cluster.memberListDelay = 2 * time.Second
		_, err := listResponses(t, cluster.newSeededClient(rpc.Config{}, cluster.voters[0]))
		require.NoError(t, err)
	})
}

func TestOutageOfTheClientIsNoCompaction(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.setOnlyHolder(func(send sendFunc) error {
			cluster.network.Isolate("client")
			return sendOldLog(send)
		})
		_, err := listResponses(t, client)
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err), "%v", err)
	})
}

func TestFailedVoterOnlyDelaysACompaction(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeCluster){
		"unreachable":     func(cluster *fakeCluster) { cluster.network.Isolate("v2") },
		"without storage": func(*fakeCluster) {},
	} {
		t.Run(name, func(t *testing.T) {
			runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
				cluster.setOnlyHolder(func(sendFunc) error { return protocol.Errorf(protocol.CodeUnavailable, "no storage") })
				injectFault(cluster)
				time.Sleep(3 * time.Second) // so that the client does not start on an unreachable node
				for _, maxDelay := range []time.Duration{6 * time.Second, 2 * time.Second} {
					startTime := time.Now()
					_, err := listResponses(t, client)
					require.Equal(t, protocol.CodeCompacted, protocol.GetCode(err), "%v", err)
					require.Less(t, time.Since(startTime), maxDelay)
				}
			})
		})
	}
}

const statusWithFloor = `{"retention": {"bytes": 1048576}}`

func TestSilentVoterMayHaveTheEventsUntilTheClusterHasAFloor(t *testing.T) {
	for name, test := range map[string]struct {
		status         string
		includesEvents bool
		expected       protocol.Code
	}{
		"protocol version 2": {status: `{}`, includesEvents: true, expected: protocol.CodeUnavailable},
		"no floor":           {status: `{"retention": {}}`, includesEvents: true, expected: protocol.CodeUnavailable},
		"a floor":            {status: statusWithFloor, includesEvents: true, expected: protocol.CodeCompacted},
		"a watch of keys":    {status: `{}`, expected: protocol.CodeCompacted},
	} {
		t.Run(name, func(t *testing.T) {
			runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
				cluster.setOnlyHolder(sendOldLog)
				for _, voter := range cluster.voters {
					voter.setIntercept(func(request *protocol.Request, done doneFunc) bool {
						if request.Kind == protocol.KindGetStatus {
							done(&protocol.Response{Status: []byte(test.status)}, nil)
						}
						return request.Kind == protocol.KindGetStatus
					})
				}
				cluster.network.Isolate("v2")
				time.Sleep(3 * time.Second) // so that the client does not start on an unreachable node
				request := &protocol.WatchRequest{StartIndex: 10, IncludeEvents: test.includesEvents}
				err := client.Watch(t.Context(), request, func(*protocol.WatchResponse) error { return nil })
				require.Equal(t, test.expected, protocol.GetCode(err), "%v", err)
				require.EqualValues(t, 20, protocol.ConvertError(err, 0).Index)
			})
		})
	}
}

func TestSlowStatusDoesNotHideACompaction(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		const statusDelay = rpc.DefaultRetryTimeout * 3 / 5
		cluster.setOnlyHolder(sendOldLog)
		for _, voter := range cluster.voters {
			voter.setIntercept(func(request *protocol.Request, done doneFunc) bool {
				if request.Kind == protocol.KindGetStatus {
					time.AfterFunc(statusDelay, func() { done(&protocol.Response{Status: []byte(statusWithFloor)}, nil) })
				}
				return request.Kind == protocol.KindGetStatus
			})
		}
		cluster.network.Isolate("v2")
		time.Sleep(3 * time.Second) // so that the client does not start on an unreachable node
		request := &protocol.WatchRequest{StartIndex: 10, IncludeEvents: true}
		err := client.Watch(t.Context(), request, func(*protocol.WatchResponse) error { return nil })
		require.Equal(t, protocol.CodeCompacted, protocol.GetCode(err), "%v", err)
	})
}
