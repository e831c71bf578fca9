package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func TestLeafReadsReflectEarlierResultsUnlessOffline(t *testing.T) {
	spec := describeNode("leaf", membership.RoleLeaf, "B")
	spec.Member.Read = membership.Prefixes{leafPrefix}
	runScript(t, settings{VoterCount: 3}, []node.MemberSpec{spec}, func(t *testing.T, c *cluster) {
		leaf, config, key := c.listMachines(membership.RoleLeaf)[0], c.clientConfig, registerKeys[0]
		config.Node = leaf.name
		truck := c.openClient("truck", "B", config)
		c.requirePut(key)
		c.requireKeyOn(key, leaf)
		for _, timeout := range []time.Duration{100 * time.Millisecond, time.Second, time.Minute} {
			for number := range 5 {
				expected := fmt.Append(nil, timeout, number)
				_, err := truck.Put(t.Context(), key, expected)
				require.NoError(t, err)
				actual, err := truck.Get(t.Context(), key, client.Local())
				require.NoError(t, err)
				require.Equal(t, expected, actual.Value)
			}

			heal := c.network.partition(getHosts(leaf), getHosts(c.listVoters()...))
			writtenIndex, err := truck.Put(t.Context(), "unrelated", nil)
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, err = truck.Get(ctx, key, client.Local())
			cancel()
			require.NoError(t, err, "timeout %v", timeout)
			heal()
			c.requireWithin(time.Minute, "the leaf catches up", func(ctx context.Context) error {
				_, err := truck.Get(ctx, key, client.Local(), client.MinIndex(writtenIndex))
				return err
			})
		}
	})
}
