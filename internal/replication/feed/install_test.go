package feed

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

// compactVoters makes the logs of the voters start after the present entry.
func (c *testCluster) compactVoters() {
	lastIndex := c.lastIndex.Load()
	for range 40 {
		c.put(4<<10, "truck/0/filler")
	}
	for _, node := range c.nodes {
		if node.Role == voter {
			c.waitUntil(time.Minute, "the log is compacted", func() bool { return node.compactLog() > lastIndex })
		}
	}
}

func TestNodeKilledDuringAnInstallIsReadableOffline(t *testing.T) {
	runTestForRoles(t, func(t *testing.T, c *testCluster, node *testNode) {
		for _, source := range c.nodes[:3] {
			source.retentionBytes = 64 << 10
		}
		node.markerDisk = vfs.NewCrashableMem()
		c.start()
		c.checkConverges(5*time.Second, node)
		node.stop()
		c.compactVoters()

		type image struct{ disk, markerDisk *vfs.MemFS }
		var mutex sync.Mutex
		var images []image
		node.observeDisk = func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				// A killed process loses nothing that it has written.
				kill := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}
				images = append(images, image{disk: node.disk.CrashClone(kill), markerDisk: node.markerDisk.CrashClone(kill)})
			}
			return nil
		}
		node.start()
		c.checkConverges(10*time.Second, node)
		require.Equal(t, 1, node.subscriber.GetStatus().SnapshotCount)
		node.stop()

		c.network.Isolate(node.host)
		node.observeDisk = nil
		for number, killed := range images {
			node.disk, node.markerDisk = killed.disk, killed.markerDisk
			node.start()
			require.NoError(t, node.subscriber.CheckReadable(), "file operation %d of %d", number, len(images))
			node.stop()
		}
	})
}

func TestChildReplaysThroughHistoryUnlessAGapIntervenes(t *testing.T) {
	for name, hasGap := range map[string]bool{"gap": true, "no gap": false} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, c *testCluster) {
				source, full := c.addNode(voter, ""), storetest.NewReplica(t, store.Options{})
				node := c.addNode(follower, "")
				c.start()
				c.checkConverges(5*time.Second, node)
				node.stop()
				c.put(10, "a")
				source.isCutOff.Store(hasGap)
				c.put(10, "b")
				source.isCutOff.Store(false)
				require.NoError(t, full.Commit(c.entries))
				(&storetest.Replica{Store: source.store}).InstallFrom(t, full, snapshot.Everything, nil)
				baseIndex, _ := source.log.Base()
				require.Equal(t, c.lastIndex.Load(), baseIndex)
				c.put(10, "c")

				node.start()
				c.checkConverges(5*time.Second, node)
				require.Equal(t, hasGap, node.subscriber.GetStatus().SnapshotCount > 0)
			})
		})
	}
}
