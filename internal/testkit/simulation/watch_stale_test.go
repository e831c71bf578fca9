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
