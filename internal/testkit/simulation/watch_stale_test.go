package simulation

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func TestProgressOfACutOffNodeIsStale(t *testing.T) {
	spec := describeNode("leaf", membership.RoleLeaf, "B")
	spec.Member.Read = membership.Prefixes{leafPrefix}
	runScript(t, settings{VoterCount: 3}, []node.MemberSpec{spec}, func(t *testing.T, c *cluster) {
		c.requirePut(registerKeys[0])
		for _, watched := range []*machine{c.listMachines(membership.RoleLeaf)[0], c.getLeader()} {
			c.requireKeyOn(registerKeys[0], watched)
			config := c.clientConfig
			config.Node, config.NodeOnly = watched.name, true
			reader := c.openClient("reader-of-"+watched.name, "B", config)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			next, stop := iter.Pull2(reader.WatchBatches(ctx, client.Prefix(leafPrefix), client.WithProgress(time.Second)))
			defer stop()
			waitForBatch := func(isStale bool) {
				for {
					batch, err, _ := next()
					require.NoError(t, err, "no batch from %s has IsStale %v", watched.name, isStale)
					if batch.IsStale == isStale {
						require.Equal(t, isStale, batch.IsOffline)
						return
					}
				}
			}
			waitForBatch(false)
			heal := c.network.isolate(watched.host, reader.host)
			waitForBatch(true)
			heal()
			waitForBatch(false)
		}
	})
}

func TestProgressOfALaggingVoterIsStale(t *testing.T) {
	const batchCount = 12
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		c.requirePut(registerKeys[0])
		voters := c.listMachines(membership.RoleVoter)
		watched := voters[0]
		if watched == c.getLeader() {
			watched = voters[1]
		}
		c.requireKeyOn(registerKeys[0], watched)
		config := c.clientConfig
		config.Node, config.NodeOnly = watched.name, true
		reader := c.openClient("reader", "B", config)
		next, stop := iter.Pull2(reader.WatchBatches(t.Context(), client.Prefix("idle/"), client.WithProgress(time.Second)))
		defer stop()
		defer addDiskFault([]*machine{watched}, int64(20*time.Second), getExtraSyncDelay)()
		var batch client.Batch
		for range batchCount {
			c.requirePut(registerKeys[0])
			var err error
			batch, err, _ = next()
			require.NoError(t, err)
		}
		require.True(t, batch.IsStale)
		require.False(t, batch.IsOffline)
	})
}
