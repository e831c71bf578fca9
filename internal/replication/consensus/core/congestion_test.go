package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
)

func TestStarvedLeaderDoesNotTakeItsLinksForFull(t *testing.T) {
	for name, isStarved := range map[string]bool{"starved": true, "full links": false} {
		t.Run(name, func(t *testing.T) {
			c := startTimedCluster(t, "7 0", nil)
			c.writeInterval = tick
			isCongested := true
			c.GetLinkConditions = func(from, _ *coretest.Voter) (bool, bool) { return isCongested && from.ID == 1, false }
			pattern := repeatFaults(faults{isStopped: isStarved}, 90, 100)
			c.runFaults(3*time.Second, onVoters(pattern, 1, 2, 3, 4, 5, 6, 7))
			isCongested = false
			c.runFaults(time.Second, onVoters(pattern))

			hasForwarded, deliver := false, c.Filter
			c.Filter = func(envelope coretest.Envelope) bool {
				hasForwarded = hasForwarded || envelope.Message.Flags.Has(core.FlagForwarded)
				return deliver(envelope)
			}
			c.runFaults(500*time.Millisecond, onVoters(pattern))
			require.Empty(t, c.causes)
			require.Equal(t, !isStarved, hasForwarded)
		})
	}
}

func TestLeaderKeepsItsForwardersThroughAPause(t *testing.T) {
	c := startTimedCluster(t, "7 0", nil)
	c.writeInterval = tick
	noFaults := func(*timedMachine, time.Duration) faults { return faults{} }
	c.GetLinkConditions = func(from, _ *coretest.Voter) (bool, bool) { return from.ID == 1, false }
	c.runFaults(3*time.Second, noFaults)
	c.GetLinkConditions = nil
	c.runFaults(700*time.Millisecond, onVoters(repeatFaults(faults{isStopped: true}, 90, 100), 1, 2, 3, 4, 5, 6, 7))
	c.runFaults(200*time.Millisecond, noFaults)

	routes := c.recordRoutes(isForwarded)
	c.runFaults(200*time.Millisecond, noFaults)
	require.Len(t, routes, 6, "each site has a link to its forwarder, and one from it")
}
