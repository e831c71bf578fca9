package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const missedValueBytes = 1_000_000

// stopVoterAndWrite returns a stopped voter that must copy when it returns, and the other one that does not lead.
func (c *cluster) stopVoterAndWrite(valueBytes int) (lagging, other *machine) {
	others := slices.DeleteFunc(c.listVoters(), func(voter *machine) bool { return voter == c.getLeader() })
	others[0].kill()
	for number := range 3 {
		_, err := c.admin.Put(c.t.Context(), fmt.Sprint("photo/", number), newIncompressibleValue(valueBytes))
		require.NoError(c.t, err)
	}
	time.Sleep(5 * time.Second) // the leader's tail drops the values
	return others[0], others[1]
}

func (c *cluster) requireWriteWithin(timeout time.Duration) {
	c.requireWithin(timeout, "a write", func(ctx context.Context) error {
		_, err := c.admin.Put(ctx, "after", nil)
		return err
	})
}

// One value needs 4 s of the link, which is longer than a copy with no leader may go without progress.
func TestMajorityResumesAfterACopyOnASlowLink(t *testing.T) {
	runScript(t, settings{VoterCount: 3, TailBytes: 8 << 10}, nil, func(_ *testing.T, c *cluster) {
		lagging, other := c.stopVoterAndWrite(missedValueBytes)
		other.kill()
		c.limitConnections(lagging.host, missedValueBytes/4)
		lagging.restart()
		c.requireWriteWithin(time.Minute)
	})
}

func TestMajorityResumesAfterACopyOnATruckLink(t *testing.T) {
	for name, hasResets := range map[string]bool{"steady": false, "with resets": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings{VoterCount: 3, TailBytes: 8 << 10}, nil, func(_ *testing.T, c *cluster) {
				lagging, other := c.stopVoterAndWrite(longMessageBytes)
				other.kill()
				c.limitConnections(lagging.host, slowLinkRate)
				if hasResets {
					c.resetRegularly(lagging.host)
				}
				lagging.restart()
				c.requireWriteWithin(4 * time.Minute) // the values need up to 75 s
			})
		})
	}
}

func TestCopyLeavesASourceWithAHungDisk(t *testing.T) {
	runScript(t, settings{VoterCount: 3, TailBytes: 8 << 10}, nil, func(_ *testing.T, c *cluster) {
		lagging, hung := c.stopVoterAndWrite(missedValueBytes)
		hung.kill() // so that it no longer has the values in memory
		hung.restart()
		time.Sleep(2 * time.Second)
		defer stallDisks(hung)()
		hung.readStallCount.Add(1)
		defer hung.readStallCount.Add(-1)
		lagging.restart()
		c.requireWriteWithin(time.Minute)
	})
}
