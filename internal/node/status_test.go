package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/replication/snapshot"
)

func TestFormatNote(t *testing.T) {
	status := Status{Feed: &feed.Status{
		State: feed.StateSnapshot, CatchUp: &snapshot.Progress{DoneBytes: 6e9, TotalBytes: 15e9, BytesPerSecond: 1.25e6, SecondsLeft: 7199.2},
	}}
	require.Equal(t, "snapshot 40% of 15 GB, 1.25 MB/s, 2h0m0s left", status.FormatNote())
	status.Feed = &feed.Status{State: feed.StateCatchingUp, CatchUp: &snapshot.Progress{BacklogBytes: 999_900, IsTooSlow: true}}
	require.Equal(t, "log replay, 1 MB behind, 0 B/s, too slow to catch up", status.FormatNote())
}

func TestLongOutageIsLoggedOnceAndElectionsWarnOfNothing(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		isolated := c.waitForLeader(c.voters)
		c.network.Isolate(isolated.name)
		time.Sleep(5 * notReadyWarningDelay)
		c.network.Heal()
		c.waitForLeader(c.voters)
		time.Sleep(time.Second)
		require.Regexp(t, `msg="not ready".*knows no leader; it cannot reach voter-\d, voter-\d`, isolated.readLog())
		require.Equal(t, 1, strings.Count(isolated.readLog(), "not ready"))
		require.Equal(t, 1, strings.Count(isolated.readLog(), "readiness restored"))
		for _, v := range c.listOthers(isolated) {
			require.NotContains(t, v.readLog(), "level=WARN")
		}
	})
}
