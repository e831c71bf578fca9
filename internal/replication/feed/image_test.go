package feed

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
)

func TestNewFollowersCopyOneImageOfAFollower(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		voter, source := c.addNode(membership.RoleVoter, ""), c.addNode(membership.RoleFollower, "")
		depots := c.addNodes(3, membership.RoleFollower)
		voter.maxChildren, source.minImageBytes, depots[0].maxVersion = new(1), 1, version.V2
		for _, depot := range depots {
			depot.maxChildren = new(0)
		}
		c.start(depots...)
		c.preload("static/", 4<<20)
		c.checkConverges(time.Minute, source)
		countFiles := func() int {
			names, err := source.disk.List("state")
			require.NoError(t, err)
			return len(names)
		}
		fileCount, stopLoad := countFiles(), c.startLoad(10*time.Millisecond, 3, 100)
		for _, depot := range depots {
			depot.start()
		}
		c.waitForIndex(time.Minute, c.lastIndex.Load(), depots...)
		require.Greater(t, countFiles(), fileCount, "the source has no image")
		stopLoad()
		c.checkConverges(time.Minute, depots...)
	})
}

func TestFollowerIsNotTooSlowWhileItsUpstreamBuildsASpool(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		voter, source, depot := c.addNode(voter, ""), c.addNode(follower, ""), c.addNode(follower, "")
		spoolReleased := make(chan struct{})
		voter.maxChildren, source.minImageBytes, source.retentionBytes = new(1), 1, 1<<30
		source.observeDisk = func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && bytes.Contains(debug.Stack(), []byte("(*ValueSpool).")) {
				<-spoolReleased
			}
			return nil
		}
		releaseSpool := sync.OnceFunc(func() { close(spoolReleased) })
		defer releaseSpool()
		c.useFastDisks()
		c.start(depot)
		for batch := range 1000 {
			keys := make([]string, 64)
			for index := range keys {
				keys[index] = fmt.Sprint("static/", index, "/", batch) // values in key order need no spool
			}
			c.waitForIndex(time.Minute, c.put(1000, keys...), source) // a snapshot would sort the values
		}
		c.checkConverges(time.Minute, source)
		stopLoad := c.startLoad(10*time.Millisecond, 3, 50_000) // above the 4 chunks/s that precede the spool
		defer stopLoad()
		depot.start()
		c.waitUntil(10*time.Second, "the snapshot begins", func() bool { return getDoneBytes(depot) > 0 })
		for range 125 {
			time.Sleep(100 * time.Millisecond)
			status := depot.subscriber.GetStatus()
			require.Equal(t, StateSnapshot, status.State)
			require.False(t, status.CatchUp.IsTooSlow)
		}
		releaseSpool()
		c.waitForIndex(time.Minute, c.lastIndex.Load(), depot)
	})
}
