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
		c.waitUntil(10*time.Second, "the voter follows a lagging one", func() bool {
			return !catchUp.GetStatus().Upstream.IsZero()
		})
		current.start()
		c.checkConverges(20*time.Second, node)
	})
}

// A voter with no leader cancels its copy after 1.5 s without progress, which is less than minResumeDelay.
func TestRestartedCopyGivesUpASnapshotThatNoVoterCanResume(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		leader, sender, node := c.addNode(voter, "A"), c.addNode(voter, "B"), c.addNode(voter, "B")
		leader.retentionBytes, sender.retentionBytes = 1<<20, 1<<20
		c.useFastDisks()
		c.start()
		node.isCutOff.Store(true)
		c.preload("big", 6<<20)
		sender.compactLog()
		leader.compactLog()
		c.limitDownlink(node, 2<<20)
		catchUp := NewCatchUp(CatchUpConfig{Transport: node.transport, Log: node.log, Store: node.store, Logger: quietLogger})
		copyBriefly := func() {
			ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
			defer cancel()
			require.ErrorIs(t, catchUp.Run(ctx, CatchUpHooks{}), context.DeadlineExceeded)
		}
		var stagedIndex uint64
		c.waitUntil(10*time.Second, "a snapshot is staged", func() bool {
			copyBriefly()
			stagedIndex, _ = node.store.GetStagedProgress()
			return stagedIndex > 0
		})
		sender.stop()
		leader.stop() // which ends any hold of its log
		leader.start()
		c.preload("big", 2<<20)
		require.Greater(t, leader.compactLog(), stagedIndex)
		c.waitUntil(time.Minute, "the voter catches up", func() bool {
			copyBriefly()
			return node.store.Position().RaftIndex == c.lastIndex.Load()
		})
	})
}
