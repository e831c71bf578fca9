package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func TestFollowerWithASteadyLagConfirmsAFixedTime(t *testing.T) {
	spec := describeNode("depot", membership.RoleFollower, "B")
	runScript(t, settings{VoterCount: 1}, []node.MemberSpec{spec}, func(t *testing.T, c *cluster) {
		depot := c.listMachines(membership.RoleFollower)[0]
		c.requireKeyOn("initial", depot)
		defer addDiskFault([]*machine{depot}, int64(8*time.Second), getFixedSyncDelay)()
		defer c.startPutLoop()()
		time.Sleep(20 * time.Second)

		writtenIndex, startTime := c.requirePut("awaited"), time.Now()
		c.requireWithin(time.Minute, "the depot confirms the start time", func(ctx context.Context) error {
			return c.admin.ConfirmCurrent(ctx, depot.member.Key, time.Since(startTime))
		})
		require.Greater(t, time.Since(startTime), 3*time.Second, "the lag must exceed the timeout of one read")
		status, err := c.fetchStatus(t.Context(), depot)
		require.NoError(t, err)
		require.GreaterOrEqual(t, status.LogIndex, writtenIndex)
	})
}

func (c *cluster) startPutLoop() (stop func()) {
	loop := startBlockingLoop(50*time.Millisecond, func(int) error {
		_, err := c.admin.Put(c.t.Context(), "steady", nil)
		return err
	})
	return func() { loop.stop(c.t, "steady put") }
}
