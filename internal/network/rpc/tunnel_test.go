package rpc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/service"
)

// startTunnelCluster returns a cluster that allows tunnels, and a client that is connected to every voter.
func startTunnelCluster(t *testing.T, config rpc.Config) (*fakeCluster, *rpc.Client) {
	c := startFakeCluster(t)
	c.update(func() { c.clusterVersion = version.V2 })
	for _, name := range []string{"v1", "v2"} { // in the leader's site
		c.network.SetDelay(name, "v0", 0)
		c.network.SetDelay("v0", name, 0)
	}
	client := c.newClient(config)
	requireSuccess(t, client, newPut("first"))
	time.Sleep(time.Second)
	return c, client
}

// holdWrites makes the leader keep its writes unanswered, and returns the function that lists them.
func (c *fakeCluster) holdWrites() (listHeld func() []doneFunc) {
	var held []doneFunc
	c.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
		if request.Kind != protocol.KindTxn {
			return false
		}
		held = append(held, done)
		return true
	})
	return func() (listed []doneFunc) {
		c.update(func() { listed = held })
		return listed
	}
}

// startLoss makes the client see frequent loss on its link to the leader, and then ends the loss.
func (c *fakeCluster) startLoss(client *rpc.Client) {
	c.network.SetLoss("client", "v0", 0.05)
	require.Empty(c.t, submitPuts(c.t, client, 0, 500, 10*time.Millisecond)())
	c.network.SetLoss("client", "v0", 0)
	require.Empty(c.t, submitPuts(c.t, client, 500, 550, 10*time.Millisecond)())
}

func submitPut(t *testing.T, client *rpc.Client) <-chan error {
	result := make(chan error, 1)
	client.Submit(t.Context(), newPut("key"), func(_ *protocol.Response, err error) { result <- err })
	return result
}

func TestLeaderSeesTheClientBehindATunnel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, client := startTunnelCluster(t, rpc.Config{})
		c.network.Partition([]string{"client"}, []string{"v0"})
		requireSuccess(t, client, newPut("second"))
		var caller service.Caller
		c.update(func() { caller = c.voters[0].lastCaller })
		require.Equal(t, c.clientKey.Public(), caller.Key)
		require.Equal(t, []string{"first", "second"}, c.listAppliedKeys())
	})
}

func TestClientOfAnEarlierVersionWritesThroughATunnel(t *testing.T) {
	for _, clientVersion := range []version.Protocol{version.V2, version.V3} {
		synctest.Test(t, func(t *testing.T) {
			c := startFakeCluster(t)
			c.clientVersion = clientVersion
			c.update(func() { c.clusterVersion = version.V4 })
			client := c.newClient(rpc.Config{})
			requireSuccess(t, client, newPut("first"))
			c.network.Partition([]string{"client"}, []string{"v0"})
			requireSuccess(t, client, newPut("second"))
			var caller service.Caller
			c.update(func() { caller = c.voters[0].lastCaller })
			require.Equal(t, clientVersion == version.V2, caller.IsVersion2)
			require.Equal(t, []string{"first", "second"}, c.listAppliedKeys())
		})
	}
}

func TestOnlyAVoterMaySpeakForAMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFakeCluster(t)
		isServed := func(sender *fakeNode, named []byte) bool {
			stream, err := sender.transport.OpenStream(t.Context(), c.voters[0].key, transport.StreamTunnelExit)
			require.NoError(t, err)
			defer stream.Close()
			require.NoError(t, stream.WriteFrame(protocol.FrameTunnel, named))
			require.NoError(t, stream.Flush())
			_, _, err = stream.ReadFrame()
			return err == nil
		}
		member, stranger := c.clientKey.Public(), identity.GeneratePrivateKey().Public()
		require.True(t, isServed(c.voters[1], member[:]))
		require.False(t, isServed(c.leaf, member[:]))
		require.False(t, isServed(c.voters[1], stranger[:]))
		require.False(t, isServed(c.voters[1], member[:5]))
	})
}

func TestSlowLeaderGetsEachWriteOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, client := startTunnelCluster(t, rpc.Config{})
		listHeld := c.holdWrites()
		result := submitPut(t, client)
		time.Sleep(3 * time.Second)
		require.Len(t, listHeld(), 1)
		listHeld()[0](&protocol.Response{}, nil)
		require.NoError(t, <-result)
	})
}

func TestLongWriteOnASlowUplinkIsSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, client := startTunnelCluster(t, rpc.Config{})
		c.network.SetUplink("client", 1<<20)
		start := time.Now()
		requireSuccess(t, client, newPut("long", make([]byte, 1<<20)...))
		time.Sleep(time.Millisecond)
		require.Less(t, time.Since(start)+c.network.GetQueueDelay("client", "v0"), 1500*time.Millisecond)
	})
}

func TestWriteIsNotAppliedOnlyIfEveryCopyIsRefused(t *testing.T) {
	refusal := protocol.Errorf(protocol.CodeQuotaExceeded, "refused")
	cases := map[string]struct {
		settleOther  func(c *fakeCluster, done doneFunc)
		expectedCode protocol.Code
	}{
		"the other is refused": {
			settleOther: func(_ *fakeCluster, done doneFunc) { done(nil, refusal) }, expectedCode: refusal.Code,
		},
		"the other applies": {settleOther: func(_ *fakeCluster, done doneFunc) { done(&protocol.Response{}, nil) }},
		"the other is lost": {
			settleOther: func(c *fakeCluster, _ doneFunc) {
				c.voters[0].setIntercept(func(_ *protocol.Request, done doneFunc) bool { done(nil, refusal); return true })
				c.network.BlackHole("client") // after a reset, a connection with traffic would resume
			},
			expectedCode: protocol.CodeUnknownOutcome,
		},
	}
	for name, chosen := range cases {
		for refusedIndex := range 2 {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c, client := startTunnelCluster(t, rpc.Config{})
					c.startLoss(client)
					listHeld := c.holdWrites()
					result := submitPut(t, client)
					time.Sleep(100 * time.Millisecond)
					held := listHeld()
					require.Len(t, held, 2)
					held[refusedIndex](nil, refusal)
					time.Sleep(100 * time.Millisecond)
					require.Empty(t, result)
					chosen.settleOther(c, held[1-refusedIndex])
					require.Equal(t, chosen.expectedCode, protocol.GetCode(<-result))
				})
			})
		}
	}
}

func TestCopiesNeedLossAndNoQueue(t *testing.T) {
	countAttempts := func(t *testing.T, c *fakeCluster, client *rpc.Client) int {
		listHeld := c.holdWrites()
		submitPut(t, client)
		time.Sleep(100 * time.Millisecond)
		c.voters[0].setIntercept(nil)
		return len(listHeld())
	}
	t.Run("no loss", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c, client := startTunnelCluster(t, rpc.Config{})
			require.Empty(t, submitPuts(t, client, 0, 200, 10*time.Millisecond)())
			require.Equal(t, 1, countAttempts(t, c, client))
		})
	})
	t.Run("a short burst of loss", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c, client := startTunnelCluster(t, rpc.Config{})
			c.network.SetLoss("client", "v0", 0.2)
			require.Empty(t, submitPuts(t, client, 0, 30, 10*time.Millisecond)())
			c.network.SetLoss("client", "v0", 0)
			require.Empty(t, submitPuts(t, client, 30, 200, 10*time.Millisecond)())
			require.Equal(t, 1, countAttempts(t, c, client))
		})
	})
	t.Run("spread", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c, client := startTunnelCluster(t, rpc.Config{LossRemedy: rpc.LossSpread})
			c.startLoss(client)
			require.Equal(t, 1, countAttempts(t, c, client))
		})
	})
	t.Run("an uplink that copies would fill", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c, client := startTunnelCluster(t, rpc.Config{})
			c.startLoss(client)
			const writeCount = 500
			attemptCount := 0
			c.voters[0].setIntercept(func(*protocol.Request, doneFunc) bool { attemptCount++; return false })
			c.network.SetUplink("client", 150<<10) // enough for the writes, but not for their copies
			for range writeCount {
				client.Submit(t.Context(), newPut("key", newIncompressibleValue(1<<10)...), func(*protocol.Response, error) {})
				time.Sleep(10 * time.Millisecond)
				require.Less(t, c.network.GetQueueDelay("client", "v0"), 200*time.Millisecond)
			}
			c.update(func() {
				require.Greater(t, attemptCount, writeCount)
				require.Less(t, attemptCount, writeCount*3/2)
			})
		})
	})
}
