package feed

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

// capturePreamble returns the first bytes of a dial to target.
func (c *testCluster) capturePreamble(target *testNode) []byte {
	listener, err := c.network.Host("recorder").Listen("recorder:1")
	require.NoError(c.t, err)
	defer listener.Close()
	dialer, err := transport.New(transport.Config{
		PrivateKey: identity.GeneratePrivateKey(), ClusterID: c.clusterID, Role: membership.RoleClient,
		Seeds:   []transport.Seed{{Key: target.Key, Role: membership.RoleVoter, Addresses: []string{"recorder:1"}}},
		Network: c.network.Host("dialer"), Logger: quietLogger,
	})
	require.NoError(c.t, err)
	require.NoError(c.t, dialer.Start())
	var dial sync.WaitGroup
	defer dial.Wait()
	defer dialer.Close()
	dial.Go(func() { _, _ = dialer.OpenStream(c.t.Context(), target.Key, transport.StreamFeed) })
	conn, err := listener.Accept()
	require.NoError(c.t, err)
	defer conn.Close()
	preamble := make([]byte, 4<<10)
	byteCount, err := conn.Read(preamble)
	require.NoError(c.t, err)
	return preamble[:byteCount]
}

// startHandshakeLoad begins 1,000 handshakes a second with target, as a fleet on slow links does after an outage.
func (c *testCluster) startHandshakeLoad(target *testNode) (stop func()) {
	preamble := c.capturePreamble(target)
	ctx, cancel := context.WithCancel(context.Background())
	var dials sync.WaitGroup
	dials.Go(func() {
		for syncutil.Sleep(ctx, time.Millisecond) == nil {
			dials.Go(func() {
				conn, err := c.network.Host("fleet").Dial(ctx, target.Addresses[0])
				if err != nil {
					return
				}
				defer conn.Close()
				defer context.AfterFunc(ctx, func() { conn.Close() })()
				_, _ = conn.Write(preamble)
				_, _ = io.Copy(io.Discard, conn) // until target refuses or abandons the handshake
			})
		}
	})
	return func() {
		cancel()
		dials.Wait()
	}
}

func TestBusyFeedServerSendsNoLeafToTheVoters(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNodes(3, voter, testSites...)
		c.addNodes(1, membership.RoleRelay, testSites...)
		server, leaves := c.addFeedServers(1)[0], c.addNodes(12, leaf, testSites...)
		isOnServer := func(node *testNode) bool { return node.findUpstream() == server }
		areAllOnServer := func() bool {
			return !slices.ContainsFunc(leaves, func(node *testNode) bool { return !isOnServer(node) })
		}
		c.start()
		c.waitUntil(time.Minute, "the leaves are on the feed server", areAllOnServer)
		for _, node := range leaves {
			node.stop()
		}
		stopLoad := c.startHandshakeLoad(server)
		defer stopLoad()
		time.Sleep(500 * time.Millisecond)
		for _, node := range leaves {
			node.start()
		}
		wasBusy := false
		requireNoFallback := func() {
			for _, node := range leaves {
				peer, _ := node.transport.GetPeer(server.Key)
				wasBusy = wasBusy || peer.IsBusy
				require.True(t, node.findUpstream() == nil || isOnServer(node), "%s has fallen back", node.Name)
			}
		}
		for endTime := time.Now().Add(5 * fallbackDelay); time.Now().Before(endTime); time.Sleep(testDelay) {
			requireNoFallback()
		}
		require.True(t, wasBusy, "the feed server has refused no handshake of a leaf")
		stopLoad()
		c.waitUntil(time.Minute, "the leaves are on the feed server again", func() bool {
			requireNoFallback()
			return areAllOnServer()
		})
	})
}
