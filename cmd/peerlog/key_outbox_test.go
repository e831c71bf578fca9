package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestKeyRotationFlushesEachListedLeaf(t *testing.T) {
	config := client.Config{Nodes: map[string]client.Seed{
		"truck-7": {Role: client.RoleLeaf}, "depot": {Role: client.RoleFollower},
		client.LocalNodePrefix + "truck-7": {Role: client.RoleLeaf}, "truck-8": {Role: client.RoleLeaf},
	}}
	require.ElementsMatch(t, []string{"truck-7", "truck-8"}, listOwnLeaves(&config))
}
