package transport_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/network/transport"
)

// The leaf is wakeable from its start, so no handshake tells it the version of the relay.
func TestWakeableLeafRegistersOnlyAtARelayOfVersion2(t *testing.T) {
	for _, relayVersion := range []version.Protocol{version.V2, version.V3} {
		for _, isRelayLate := range []bool{false, true} {
			t.Run(fmt.Sprintf("version=%d,late=%t", relayVersion, isRelayLate), func(t *testing.T) {
				runCluster(t, "voter1 relay1 leaf1", func(t *testing.T, c *cluster) {
					relay := c.nodes["relay1"]
					relay.config.MaxVersion = relayVersion
					voter := c.start("voter1")
					if !isRelayLate {
						c.start("relay1")
					}
					time.Sleep(3 * time.Second)
					leaf := c.start("leaf1")
					leaf.SetWakeable(true)
					defer leaf.connect(t, voter, transport.StreamFeed).Close()
					time.Sleep(30 * time.Second)
					c.startAll()
					time.Sleep(30 * time.Second)
					isRegistered := len(relay.listConnections(leaf, "control")) > 0
					require.Equal(t, relayVersion == version.V2, isRegistered)
				})
			})
		}
	}
}
