package backfill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestGuardFindsTheVoterWithTheLongestRetention(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder := c.voters[2]
		requireLongestLog := func(expected bool, removed *testNode, remaining ...*testNode) {
			t.Helper()
			var keys []identity.Key
			for _, voter := range remaining {
				keys = append(keys, voter.member.Key)
			}
			for _, leader := range []*testNode{removed, remaining[0]} {
				guard := NewGuard(leader.filler)
				guard.SurveyRemovedVoter(t.Context(), removed.member.Key, keys)
				require.Equal(t, expected, guard.HasLongestLog(removed.member.Key), "leader %s", leader.member.Name)
			}
		}
		c.addVersion2Entry()
		c.appendEvents(4000, holder)
		c.startNodes(holder)
		c.startFromSnapshot(c.voters[0], holder, 256<<10)
		c.appendEvents(200, holder)
		c.startFromSnapshot(c.voters[1], holder, 256<<10)
		require.NotEqual(t, c.voters[0].ListRanges()[0].AfterIndex, c.voters[1].ListRanges()[0].AfterIndex)
		requireLongestLog(false, c.voters[0], c.voters[1])
		requireLongestLog(false, c.voters[1], c.voters[0])
		requireLongestLog(true, holder, c.voters[:2]...)

		c.restartWithRetention(c.voters[1], 8<<20) // less than the holder's, but enough for its log
		requireLongestLog(false, holder, c.voters[:2]...)
	})
}
