package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
)

func TestRangeAboveTheLimitIsDeletedInSteps(t *testing.T) {
	const keyCount = 1000
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		voter := c.getLeader()
		voter.editConfig(func(config *node.Config) { config.MaxChangedKeys = 100 })
		voter.kill()
		time.Sleep(time.Second)
		voter.restart()
		c.requirePut("big0") // the first key after the prefix
		var puts client.Txn
		for number := range keyCount {
			puts.Then = append(puts.Then, client.OpPut(fmt.Sprint("big/", number), nil))
		}
		_, err := c.admin.Txn(t.Context(), puts)
		require.NoError(t, err)

		_, err = c.admin.DeleteRange(t.Context(), client.Prefix("big/"))
		require.ErrorIs(t, err, client.ErrTooLarge)
		deleted, err := c.admin.DeleteInSteps(t.Context(), client.Prefix("big/"))
		require.NoError(t, err)
		require.EqualValues(t, keyCount, deleted.Count)
		remainingCount, _, err := c.admin.Count(t.Context(), client.Prefix("big"))
		require.NoError(t, err)
		require.EqualValues(t, 1, remainingCount)
	})
}
