package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/network/transport"
)

func TestDuplicateKeyIsListedWithoutGapsWhileItsCopyDials(t *testing.T) {
	runCluster(t, "voter1 leaf1", func(t *testing.T, c *cluster) {
		voter, leaf := c.start("voter1"), c.start("leaf1")
		leaf.connect(t, voter, transport.StreamFeed)
		c.addNodeWithSameKey("leaf2", leaf)
		copied := c.start("leaf2")
		// Without a relay, the copy keeps dialing the voter in order to register there.
		hasDuplicate := func() bool { return len(voter.ListDuplicateKeys()) > 0 }
		require.Eventually(t, hasDuplicate, time.Minute, time.Second)
		for range 1500 {
			require.Equal(t, []identity.Key{leaf.key}, voter.ListDuplicateKeys())
			time.Sleep(100 * time.Millisecond) // simulated
		}
		copied.shutDown()
		time.Sleep(time.Minute)
		require.Empty(t, voter.ListDuplicateKeys())
	})
}
