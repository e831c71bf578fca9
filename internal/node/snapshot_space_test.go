package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/replication/feed"
)

// outdatedKeyCount keys take over half of a disk of tightDiskBytes.
const outdatedKeyCount = 13 * putsPerMiB / 2

// outdateNode stops v with the keys in its state, and overwrites them until the floor has passed its log.
func (c *testCluster) outdateNode(v *testVoter) {
	c.setRetention(1 << 20)
	c.putRandomKeys(outdatedKeyCount)
	c.waitForCatchUp(v)
	time.Sleep(2 * time.Second) // for cleaning
	logIndex := c.getStatus(v).LogIndex
	require.NoError(c.t, v.stop())
	c.putRandomKeys(outdatedKeyCount)
	for _, other := range c.listOthers(v) {
		c.waitForStatus([]*testVoter{other}, func(status Status) bool { return status.OldestLogIndex > logIndex+1 })
		require.NoError(c.t, other.stop()) // a leader also has recent entries in memory
		c.start(other)
		c.waitForLeader(c.listOthers(v))
	}
}

func countReplacements(v *testVoter) int {
	return strings.Count(v.readLog(), "replacing the outdated data")
}

func TestVoterKeepsItsStateIfASnapshotDoesNotFitBesideIt(t *testing.T) {
	diskSizes := [3]int64{8 * tightDiskBytes, 8 * tightDiskBytes, tightDiskBytes}
	runOnDisks(t, diskSizes, func(t *testing.T, c *testCluster, _ limitedDisks) {
		outdated := c.voters[2]
		c.outdateNode(outdated)

		c.start(outdated)
		c.waitForStatus([]*testVoter{outdated}, func(status Status) bool {
			return status.Feed != nil && status.Feed.State == feed.StateDiskFull
		})
		time.Sleep(40 * time.Second)
		require.Zero(t, countReplacements(outdated))
	})
}

func TestStandbyReplacesItsStateOnlyByASnapshotThatFits(t *testing.T) {
	runWithFeedServer(t, true, tightDiskBytes, func(t *testing.T, c *testCluster, standby *testVoter) {
		c.outdateNode(standby)
		c.putRandomKeys(outdatedKeyCount * 3 / 2)
		c.start(standby)
		time.Sleep(40 * time.Second)
		require.Zero(t, countReplacements(standby))

		c.mustExecute(c.waitForLeader(c.voters), makePrefixDeletion("key/"))
		c.putRandomKeys(outdatedKeyCount)
		c.waitForCatchUp(standby)
		require.Equal(t, 1, countReplacements(standby))
		require.Len(t, c.readModIndexes(standby), outdatedKeyCount)
	})
}

func makePrefixDeletion(prefix string) *protocol.Request {
	return makeTxn(protocol.Operation{Kind: protocol.OperationDelete, KeyRange: protocol.NewPrefixRange([]byte(prefix))})
}
