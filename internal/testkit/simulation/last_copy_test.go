package simulation

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/testkit/chaos"
)

func (c *cluster) overwriteKey(valueBytes, count int) {
	for range count {
		value := make([]byte, valueBytes)
		_, _ = rand.Read(value) // never fails
		c.requireWithin(recoveryLimit, "put", func(ctx context.Context) error {
			_, err := c.admin.Put(ctx, "overwritten", value)
			return err
		})
	}
}

// The voter with the last copy of an event has synced it, and has not stored the commit index that covers it.
func TestSnapshotInstallKeepsTheLastCopyOfAnAcknowledgedEvent(t *testing.T) {
	chosen := settings{VoterCount: 3, TailBytes: 8 << 10, KeepsWholeLog: true}
	runScript(t, chosen, nil, func(t *testing.T, c *cluster) {
		erased := c.getLeader()
		others := exclude(c.listVoters(), erased)
		holder, lagging := others[0], others[1]
		lagging.kill()
		c.overwriteKey(1<<20, 17) // a snapshot is then smaller than the backlog
		c.overwriteKey(1, 1)
		time.Sleep(11 * time.Second)
		require.NoError(t, chaos.AppendRecorded(t.Context(), c.admin.Client, &c.appends, leafPrefix, 1))
		holder.kill()

		// The backfill begins with the oldest entries, and the throttle keeps it from reaching the event.
		heal := c.network.impose(getHosts(erased), getHosts(lagging), conditions{throttleCount: 1})
		lagging.restart()
		c.overwriteKey(4<<10, 16) // more than the tail, so the holder cannot catch up through Raft
		status, err := c.fetchStatus(t.Context(), lagging)
		require.NoError(t, err)
		require.False(t, status.Backfill.IsComplete)
		erased.kill()
		heal()
		erased.replaceDisk(vfs.NewMem(), false)
		restartMachines(holder, erased)
		c.requirePut("later")
		require.True(t, c.verifyEvents())
	})
}
