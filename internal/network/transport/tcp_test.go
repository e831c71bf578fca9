package transport_test

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/relay"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/testkit/race"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

// startLoopbackCluster starts a relay and a voter on real sockets. It returns
// the voter and the configuration of a client.
func startLoopbackCluster(t testing.TB) (*node, transport.Config) {
	clientKey, voterKey := identity.GeneratePrivateKey(), identity.GeneratePrivateKey()
	config := transport.Config{ClusterID: identity.NewClusterID(), Seeds: []transport.Seed{
		{Key: clientKey.Public(), Role: membership.RoleClient}, {Key: voterKey.Public(), Role: membership.RoleVoter},
	}}
	start := func(key identity.PrivateKey, role membership.Role) *node {
		config.PrivateKey, config.Role, config.ListenAddress = key, role, "127.0.0.1:0"
		started, err := transport.New(config)
		require.NoError(t, err)
		require.NoError(t, started.Start())
		config.Seeds = append(config.Seeds, transport.Seed{Key: key.Public(), Role: role, Addresses: []string{started.ListenAddress()}})
		created := &node{Transport: started, key: key.Public()}
		t.Cleanup(created.stop)
		return created
	}
	relayNode := start(identity.GeneratePrivateKey(), membership.RoleRelay)
	var err error
	relayNode.relay, err = relay.New(relayNode.Transport, relay.Config{})
	require.NoError(t, err)
	voter := start(voterKey, membership.RoleVoter)
	voter.Handle(transport.StreamRequest, echoFrames)
	require.Eventually(t, func() bool { return relayNode.getPath(voter) == transport.PathDirect }, time.Minute, time.Millisecond)
	config.PrivateKey, config.Role, config.ListenAddress = clientKey, membership.RoleClient, ""
	return voter, config
}

func startClient(t testing.TB, config transport.Config) *node {
	client, err := transport.New(config)
	assert.NoError(t, err)
	assert.NoError(t, client.Start())
	return &node{Transport: client}
}

// countDescriptors returns 0 on a system without /proc.
func countDescriptors() int {
	entries, _ := os.ReadDir("/proc/self/fd")
	return len(entries)
}

// Each cycle is a new client process that connects, directly or relayed, leaves a stream open and exits.
func TestConnectionCyclesLeakNothing(t *testing.T) {
	const workerCount = 8
	// The timeout of one end can reach the other as a closed connection, so only its duration identifies it.
	const minTimeout = 150 * time.Millisecond
	cycleCount := 10_000
	if testing.Short() || race.IsEnabled || runtime.GOMAXPROCS(0) < 8 { // the full count needs 20 s of CPU
		cycleCount = 1000
	}
	// Admission limits each voter's handshake rate, so each worker has its own cluster.
	voters, configs := make([]*node, workerCount), make([]transport.Config, workerCount)
	for index := range workerCount {
		voters[index], configs[index] = startLoopbackCluster(t)
		configs[index].RelayOnly = index%4 == 0
	}
	// Each voter may have yet to start the writer of its relay connection. TestMain checks that none outlives Close.
	goroutineCount, descriptorCount := runtime.NumGoroutine()+workerCount, countDescriptors()
	var workers sync.WaitGroup
	var failureCount atomic.Int64
	for index, voter := range voters {
		workers.Go(func() {
			for range cycleCount / workerCount {
				client, startTime := startClient(t, configs[index]), time.Now()
				if _, err := client.tryConnect(voter, transport.StreamRequest); err != nil {
					t.Log(err)
					assert.GreaterOrEqual(t, time.Since(startTime), minTimeout, "a failure that is no timeout: %v", err)
					failureCount.Add(1)
				}
				client.stop()
			}
		})
	}
	workers.Wait()
	// A dial can time out while the machine is starved, and must leak nothing either.
	require.LessOrEqual(t, failureCount.Load(), int64(cycleCount/100), "failed dials")
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		var err error
		if count := runtime.NumGoroutine(); count > goroutineCount {
			err = fmt.Errorf("%d goroutines are running, expected at most %d", count, goroutineCount)
		}
		if count := countDescriptors(); count > descriptorCount {
			err = fmt.Errorf("%d descriptors are open, expected %d", count, descriptorCount)
		}
		for _, voter := range voters {
			if peers := voter.GetPeers(); len(peers) != 1 {
				err = fmt.Errorf("voter has %d peers, expected only the relay", len(peers))
			}
		}
		if err == nil {
			return
		}
		require.True(t, time.Now().Before(deadline), "%v", err)
	}
}

// routeThroughProxy makes a client reach the voter over a path with the given round trip.
func routeThroughProxy(t testing.TB, voter *node, config *transport.Config, rtt time.Duration) {
	network := netproxy.New()
	t.Cleanup(network.Close)
	voterHost, err := network.AddHost(netproxy.HostConfig{Name: "voter", ListenAddress: voter.ListenAddress()})
	require.NoError(t, err)
	clientHost, err := network.AddHost(netproxy.HostConfig{Name: "client"})
	require.NoError(t, err)
	network.AddRules(netproxy.Rule{From: netproxy.AnyHost, To: netproxy.AnyHost, Delay: rtt / 2})
	config.Network = transport.NewProxyNetwork(clientHost.ProxyAddress())
	config.Seeds = []transport.Seed{{Key: voter.key, Role: membership.RoleVoter, Addresses: []string{voterHost.Address()}}}
}

func TestDialThroughSOCKS(t *testing.T) {
	voter, config := startLoopbackCluster(t)
	routeThroughProxy(t, voter, &config, 0)
	client := startClient(t, config)
	defer client.stop()
	client.reconnect(t, voter, transport.StreamRequest)
}

func runOnEachPath(b *testing.B, benchmark func(b *testing.B, client, voter *node)) {
	for _, path := range []string{transport.PathDirect, transport.PathRelayed, "30ms"} {
		b.Run(path, func(b *testing.B) {
			voter, config := startLoopbackCluster(b)
			config.RelayOnly = path == transport.PathRelayed
			if path == "30ms" {
				routeThroughProxy(b, voter, &config, 30*time.Millisecond)
			}
			client := startClient(b, config)
			defer client.stop()
			b.ReportAllocs()
			benchmark(b, client, voter)
		})
	}
}

func BenchmarkThroughput(b *testing.B) {
	for _, test := range []struct {
		frameBytes int
		isPaced    bool
	}{{1 << 10, false}, {64 << 10, false}, {1 << 20, false}, {64 << 10, true}} {
		b.Run(fmt.Sprintf("%dKiB/paced=%t", test.frameBytes>>10, test.isPaced), func(b *testing.B) {
			runOnEachPath(b, func(b *testing.B, client, voter *node) {
				voter.Handle(transport.StreamFeed, func(stream *transport.Stream) {
					for frameType, _, err := stream.ReadFrame(); err == nil && frameType == 1; frameType, _, err = stream.ReadFrame() {
					}
				})
				stream, err := client.OpenStream(b.Context(), voter.key, transport.StreamFeed)
				require.NoError(b, err)
				stream.SetPaced(test.isPaced)
				payload := make([]byte, test.frameBytes)
				b.SetBytes(int64(len(payload)))
				b.ResetTimer()
				for range b.N {
					if err := stream.WriteFrame(1, payload); err != nil {
						b.Fatal(err)
					}
				}
				require.NoError(b, stream.WriteFrame(2))
				require.NoError(b, stream.Flush())
				<-stream.Done()
				b.StopTimer()
			})
		})
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	runOnEachPath(b, func(b *testing.B, client, voter *node) {
		stream, err := client.tryConnect(voter, transport.StreamRequest)
		require.NoError(b, err)
		for b.Loop() {
			if err := exchangeFrame(stream); err != nil {
				b.Fatal(err)
			}
		}
	})
}
