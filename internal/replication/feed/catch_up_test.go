package feed

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Without a quorum every voter is stale. Three are down, two have nothing new, and one has the missing entry.
func TestVoterLeavesExhaustedUpstreamAmongUnreachableVoters(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		voters := c.addNodes(7, voter)
		current, node := voters[0], voters[1]
		c.start()
		for _, lagging := range voters[1:] {
			lagging.isCutOff.Store(true)
		}
		c.put(10, "a")
		current.isCutOff.Store(true)
		for _, stopped := range append(voters[4:], current) {
			stopped.stop()
		}

		catchUp := NewCatchUp(CatchUpConfig{Transport: node.transport, Log: node.log, Store: node.store, Logger: quietLogger})
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() { result <- catchUp.Run(ctx, CatchUpHooks{}) }()
		defer func() {
			cancel()
			require.ErrorIs(t, <-result, context.Canceled)
		}()
		c.waitUntil(10*time.Second, "the voter follows a lagging one", func() bool { return !catchUp.GetStatus().Upstream.IsZero() })
		current.start()
		c.checkConverges(20*time.Second, node)
	})
}
