package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// One value needs 4 s of the link, which is longer than a copy with no leader may go without progress.
func TestMajorityResumesAfterACopyOnASlowLink(t *testing.T) {
	runScript(t, settings{VoterCount: 3, TailBytes: 8 << 10}, nil, func(t *testing.T, c *cluster) {
		const valueBytes = 1_000_000
		others := slices.DeleteFunc(c.listVoters(), func(voter *machine) bool { return voter == c.getLeader() })
		lagging := others[0]
		lagging.kill()
		for number := range 3 {
			_, err := c.admin.Put(t.Context(), fmt.Sprint("photo/", number), newIncompressibleValue(valueBytes))
			require.NoError(t, err)
		}
		time.Sleep(5 * time.Second) // the leader's tail drops the values
		others[1].kill()
		c.limitConnections(lagging.host, valueBytes/4)
		lagging.restart()
		c.requireWithin(time.Minute, "a write", func(ctx context.Context) error {
			_, err := c.admin.Put(ctx, "after", nil)
			return err
		})
	})
}
