package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
)

func TestOnlyTheVotersThatCompleteTheQuorumAcknowledgeEachEntry(t *testing.T) {
	c := startTimedCluster(t, "7 0", nil)
	c.placeInReferenceSites()
	c.writeInterval = time.Hour
	noFaults := func(*timedMachine, time.Duration) faults { return faults{} }
	c.runFaults(time.Second, noFaults)

	ackCounts := map[int]int{}
	delay := c.Filter
	c.Filter = func(envelope coretest.Envelope) bool {
		if envelope.Message.Kind == core.KindAppendResponse {
			ackCounts[envelope.From.ID]++
		}
		return true
	}
	c.run(t, "write a\nwrite b\nwrite c") // within one reading of the clock
	require.Equal(t, map[int]int{2: 3, 5: 3, 4: 1, 7: 1, 3: 1, 6: 1}, ackCounts)

	c.Filter = delay
	acknowledged := c.recordRoutes(func(message *core.Message) bool {
		return message.Kind == core.KindAppendResponse && message.Index == uint64(len(c.Voters[0].Entries))
	})
	c.runFaults(tick, noFaults)
	for _, voterID := range []int{3, 4, 6, 7} {
		require.True(t, acknowledged[[2]int{voterID, 1}], "voter %d sends its last acknowledgement on a tick", voterID)
	}
}
