package backfill

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestUnreadableHistoryIsNotADenial(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holders, erased := c.voters[:2], c.voters[2]
		c.appendEvents(20, holders...)
		c.appendEvents(1, c.follower)
		var isFailing atomic.Bool
		injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".history") {
				return syscall.EIO
			}
			return nil
		})
		isFailing.Store(true)
		for _, holder := range holders {
			holder.installFrom(c.follower)
			require.NoError(t, holder.CopyHistory(21, false, c.entries[21:]))
			holder.Reopen(t, errorfs.Wrap(holder.Options.FS, injector))
		}
		erased.installFrom(c.follower)
		c.startNodes(append(c.voters, c.follower)...)
		time.Sleep(time.Minute)
		for _, voter := range c.voters {
			status := voter.filler.GetStatus()
			require.False(t, status.IsComplete, voter.member.Name)
			require.Contains(t, status.Error, "delete it to continue")
			reply := querySourceRanges(t.Context(), c.follower.transport, voter.member.Key, rangeQuery{})
			require.NoError(t, reply.err)
			require.False(t, reply.isComplete, voter.member.Name)
		}

		isFailing.Store(false)
		for _, voter := range c.voters {
			voter.waitUntilComplete(5 * time.Minute)
			voter.requireEventsFrom(0)
		}
	})
}
