package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPingReportsEachRoute(t *testing.T) {
	runCluster(t, "voter1 relay1 leaf1", func(t *testing.T, c *testCluster) {
		leaf, relay := c.nodes["leaf1"].key, c.nodes["relay1"].key
		c.collectView("client1")
		c.network.SetNAT("leaf1", true)
		result, err := Ping(t.Context(), c.nodes["client1"].Transport, leaf)
		require.NoError(t, err)
		require.Equal(t, []Route{{Address: "leaf1:1", Error: "no reply"}, {Relay: relay, HandshakeDuration: result.Routes[1].HandshakeDuration}}, result.Routes)
		require.Equal(t, []any{"", relay, 4 * oneWayDelay}, []any{result.Error, result.Relay, result.RTT})

		// A node behind NAT dials a voter back.
		result, err = PingFrom(t.Context(), c.nodes["client1"].Transport, c.nodes["voter1"].key, leaf)
		require.NoError(t, err)
		require.Equal(t, "no reply", result.Routes[0].Error)
		require.Empty(t, result.Error)
		require.Zero(t, result.Relay)

		c.network.SetNAT("leaf1", false)
		result, err = Ping(t.Context(), c.nodes["client1"].Transport, leaf)
		require.NoError(t, err)
		require.Equal(t, Route{Address: "leaf1:1", HandshakeDuration: 2 * oneWayDelay}, result.Routes[0])

		c.nodes["leaf1"].stop()
		time.Sleep(time.Second)
		result, err = Ping(t.Context(), c.nodes["client1"].Transport, leaf)
		require.NoError(t, err)
		require.Contains(t, result.Routes[0].Error, "refused")
		require.Contains(t, result.Routes[1].Error, "not registered at this relay")
		require.Equal(t, "no route works", result.Error)
	})
}

func TestPingFromNeedsTheAdminGrant(t *testing.T) {
	runCluster(t, "voter1 leaf1", func(t *testing.T, c *testCluster) {
		_, err := PingFrom(t.Context(), c.nodes["client2"].Transport, c.nodes["voter1"].key, c.nodes["leaf1"].key)
		require.ErrorContains(t, err, "is not an admin")
	})
}
