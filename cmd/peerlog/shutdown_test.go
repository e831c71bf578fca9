package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestLeaderExitsCleanlyWhenItsHandoverTimesOut(t *testing.T) {
	configure := func(_ *membership.Member, config *node.Config) { config.ElectionTimeout.Duration = 2 * time.Second }
	c := startCommandLine(t, devcluster.Options{Voters: 2, ConfigureNode: configure})
	c.run(0, "put", "a", "1")
	leader, successor := c.cluster.Nodes[0], c.cluster.Nodes[1]
	status, err := successor.GetStatus(t.Context())
	require.NoError(t, err)
	if status.IsLeader {
		leader, successor = successor, leader
	}
	require.NoError(t, successor.Pause())
	require.NoError(t, leader.Stop())
}
