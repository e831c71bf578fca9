package transport_test

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

// waitForExit reports whether n has evidence that target has exited at any time within timeout.
func (n *node) waitForExit(target *node, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if n.HasExited(target.key) {
			return true
		}
	}
	return false
}

func TestCrashIsEvidenceOfExitUntilRestart(t *testing.T) {
	runCluster(t, "voter1 voter2 relay1", func(t *testing.T, c *cluster) {
		process := c.network.Host("voter2").StartProcess()
		witness, target := c.nodes["voter1"], c.nodes["voter2"]
		target.config.Network = process
		c.startAll()
		require.False(t, witness.waitForExit(target, 3*time.Second))
		process.Kill()
		require.True(t, witness.waitForExit(target, 60*time.Millisecond))

		target.stop()
		target.config.Network = c.network.Host("voter2")
		c.start("voter2")
		witness.reconnect(t, target, transport.StreamRaftAppend)
		require.False(t, witness.HasExited(target.key))
	})
}

func TestNetworkFaultsAreNoEvidenceOfExit(t *testing.T) {
	for name, inject := range map[string]func(*cluster){
		"resets":    func(c *cluster) { c.network.Reset("voter2") },
		"isolation": func(c *cluster) { c.network.Isolate("voter2") },
		"roaming with resets": func(c *cluster) {
			c.network.Reset("voter2")
			c.network.Roam("voter2", "elsewhere")
		},
		"resets after a move from an address that now refuses": func(c *cluster) {
			c.network.Roam("voter2", "elsewhere")
			c.nodes["voter2"].NotifyNetworkChange([]string{"elsewhere:1"})
			time.Sleep(5 * time.Second)
			c.network.Host("voter2") // another machine takes the address
			c.network.Reset("elsewhere")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, "voter1 voter2 relay1", func(t *testing.T, c *cluster) {
				c.startAll()
				time.Sleep(3 * time.Second)
				inject(c)
				require.False(t, c.nodes["voter1"].waitForExit(c.nodes["voter2"], 10*time.Second))
			})
		})
	}
}

func TestSOCKSProxyPassesOnOnlyRefusalOfDestination(t *testing.T) {
	// A bound socket that does not listen refuses connections, and keeps other programs off its port.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	bound, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer bound.Close()
	refusingAddress := bound.LocalAddr().String()

	network := netproxy.New()
	defer network.Close()
	dialer, err := network.AddHost(netproxy.HostConfig{Name: "dialer"})
	require.NoError(t, err)
	acceptor, err := network.AddHost(netproxy.HostConfig{Name: "acceptor", ListenAddress: refusingAddress})
	require.NoError(t, err)
	_, err = transport.NewProxyNetwork(dialer.ProxyAddress()).Dial(t.Context(), acceptor.Address())
	require.ErrorIs(t, err, syscall.ECONNREFUSED)

	_, err = transport.NewProxyNetwork(refusingAddress).Dial(t.Context(), acceptor.Address())
	require.ErrorContains(t, err, "refuses connections")
	require.NotErrorIs(t, err, syscall.ECONNREFUSED)
}
