package feed

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// Its prefix holds a small share of the stored bytes, and gets all of the writes.
func TestBusyLeafGetsASnapshotInPlaceOfItsReplay(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNode(voter, "")
		busy, quiet := c.addNode(leaf, "", "hot"), c.addNode(leaf, "", "quiet")
		c.useFastDisks()
		c.start()
		c.preload("cold", 4<<20)
		c.preload("quiet", 1<<20)
		c.checkConverges(10*time.Second, busy, quiet)
		busy.stop()
		quiet.stop()
		time.Sleep(time.Minute)
		for range 18 * 4 {
			c.preload("hot", 256<<10)
		}
		busy.start()
		quiet.start()
		c.checkConverges(10*time.Second, busy, quiet)
		require.Less(t, busy.getReceivedBytes(), uint64(1<<20))
		require.Equal(t, 1, busy.subscriber.GetStatus().SnapshotCount)
		require.Zero(t, quiet.subscriber.GetStatus().SnapshotCount)
	})
}

func TestLeafWithManyPrefixesGetsExactlyItsKeys(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		var prefixes []string
		for number := range 10_000 {
			prefixes = append(prefixes, fmt.Sprintf("p/%d/", 2*number))
		}
		c.addNode(voter, "")
		truck := c.addNode(leaf, "", prefixes...)
		c.start(truck)
		c.put(10, "p/0/a", "p/1/a", "p/19998/a")
		truck.start()
		c.checkConverges(5*time.Second, truck)
		c.put(10, "p/2/a", "p/3/a", "q")
		c.checkConverges(5*time.Second, truck)
		require.Len(t, listChanges(t, truck.log), 1)
	})
}

// fillableDisk reports no free space while isFull is set.
type fillableDisk struct {
	vfs.FS
	isFull *atomic.Bool
}

func (d fillableDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29}, nil
}

func TestSnapshotResumesAfterAFullDiskThatNoSampleShows(t *testing.T) {
	runTestForRoles(t, func(t *testing.T, c *testCluster, node *testNode) {
		c.useFastDisks()
		c.start(node)
		c.preload("truck/0/", 3<<20)
		var isFailing atomic.Bool
		node.observeDisk = func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		}
		node.start()
		time.Sleep(time.Millisecond)
		isFailing.Store(true)
		time.Sleep(time.Minute)
		status := node.subscriber.GetStatus()
		require.Equal(t, StateDiskFull, status.State)
		require.LessOrEqual(t, status.SubscriptionCount, 5, "the attempts must back off")
		isFailing.Store(false)
		c.checkConverges(time.Minute, node)
	})
}

func TestNodeWithAFullDiskSaysSoAndStopsDownloading(t *testing.T) {
	runTestForRoles(t, func(t *testing.T, c *testCluster, node *testNode) {
		c.useFastDisks()
		c.start(node)
		c.preload("truck/0/", 3<<20)
		node.observeDisk = func(operation errorfs.Op) error {
			if node.isDiskFull.Load() && operation.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		}
		node.start()
		time.Sleep(time.Millisecond)
		node.isDiskFull.Store(true)
		c.waitUntil(5*time.Second, "the node reports its disk", func() bool {
			return node.subscriber.GetStatus().State == StateDiskFull
		})
		time.Sleep(time.Minute)
		status := node.subscriber.GetStatus()
		require.Equal(t, 1, status.SubscriptionCount)
		require.Contains(t, status.Error, syscall.ENOSPC.Error())
		node.isDiskFull.Store(false)
		c.checkConverges(3*time.Second, node)

		node.stop()
		node.observeDisk = nil
		node.isDiskFull.Store(true)
		node.start()
		c.put(10, "truck/0/a")
		time.Sleep(time.Minute)
		status = node.subscriber.GetStatus()
		require.Equal(t, StateDiskFull, status.State)
		require.Zero(t, status.SubscriptionCount)
		node.isDiskFull.Store(false)
		c.checkConverges(3*time.Second, node)
	})
}

func TestIndexIntervalBoundsMessageRate(t *testing.T) {
	require.Equal(t, leafIndexInterval, getIndexInterval(1))
	require.Equal(t, 250*time.Millisecond, getIndexInterval(maxIndexMessageRate/4))
	require.Equal(t, heartbeatInterval, getIndexInterval(DefaultServerMaxLeaves))
}
