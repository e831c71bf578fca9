package rpc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/network/rpc"
)

// measureVoterConnections counts the client's connections to the voters, and their bytes.
func (c *fakeCluster) measureVoterConnections() (connectionCount int, byteCount uint64) {
	for _, voter := range c.voters {
		for _, peer := range voter.transport.GetPeers() {
			if peer.Key != c.clientKey.Public() {
				continue
			}
			for _, connection := range peer.Connections {
				connectionCount++
				byteCount += connection.SentBytes + connection.ReceivedBytes
			}
		}
	}
	return connectionCount, byteCount
}

func TestClientOfATruckSendsNothingBetweenItsRequests(t *testing.T) {
	for name, test := range map[string]struct {
		config rpc.Config
		delay  time.Duration
	}{
		"metered":   {config: rpc.Config{IsMetered: true}, delay: time.Second},
		"of a leaf": {config: rpc.Config{NodeName: "leaf"}, delay: 21 * time.Second},
		"on a leaf": {config: rpc.Config{IsOnLeaf: true}, delay: 21 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startFakeCluster(t)
				client := c.newClient(test.config)
				requireSuccess(t, client, newPut(1))
				time.Sleep(test.delay)
				_, startBytes := c.measureVoterConnections()
				time.Sleep(time.Minute)
				connectionCount, endBytes := c.measureVoterConnections()
				require.Equal(t, len(c.voters), connectionCount)
				require.Equal(t, startBytes, endBytes)

				c.network.BlackHole("client")
				startTime := time.Now()
				requireSuccess(t, client, newPut(2))
				require.Less(t, time.Since(startTime), 1500*time.Millisecond)

				time.Sleep(6 * time.Minute)
				connectionCount, _ = c.measureVoterConnections()
				require.Zero(t, connectionCount)
				requireSuccess(t, client, newPut(3))
			})
		})
	}
}

func TestVotersCloseTheQuietConnectionsOfAClientThatHasVanished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFakeCluster(t)
		requireSuccess(t, c.newClient(rpc.Config{IsMetered: true}), newPut(1))
		time.Sleep(time.Second)
		c.network.Isolate("client")
		time.Sleep(6 * time.Minute)
		connectionCount, _ := c.measureVoterConnections()
		require.Zero(t, connectionCount)
	})
}

func TestMeteredClientDialsOnlyTheLeaderUntilThatFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFakeCluster(t)
		client, host := c.newClient(rpc.Config{IsMetered: true}), c.network.Host("client")
		requireSuccess(t, client, newPut(0))
		time.Sleep(time.Second)
		startCount := host.GetDialCount()
		for number := range 6 {
			time.Sleep(time.Minute)
			requireSuccess(t, client, newPut(number))
		}
		require.Equal(t, startCount, host.GetDialCount())

		time.Sleep(5 * time.Minute)
		requireSuccess(t, client, newPut(7))
		require.Equal(t, startCount+1, host.GetDialCount())

		c.network.Isolate(c.voters[0].name)
		c.elect(c.voters[2], c.voters[1:]...)
		requireSuccess(t, client, newPut(8))
	})
}
