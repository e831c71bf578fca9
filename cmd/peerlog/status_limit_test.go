package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/server/fleet"
)

func TestStatusLimitsOnlyTheLeaves(t *testing.T) {
	leaf, voter := &fleet.Node{}, &fleet.Node{}
	leaf.Role, voter.Role = membership.RoleLeaf, membership.RoleVoter
	listed := limitLeaves(append(slices.Repeat([]*fleet.Node{leaf}, 30_000), voter))
	require.Len(t, listed, maxListedLeaves+1)
	require.Same(t, voter, listed[maxListedLeaves])
}
