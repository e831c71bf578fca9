package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestLeaseShowsItsOwnerAndEndsWithItsRemoval(t *testing.T) {
	admin := startCommandLine(t, devcluster.Options{Voters: 1})
	owner := admin
	owner.configPath = admin.cluster.GetClientConfigPath("B")
	stdout, _ := owner.run(0, "lease", "grant", "1h")
	id := strings.TrimSpace(stdout)
	owner.run(0, "put", "online", "yes", "--lease", id)

	var lease leaseJSON
	admin.runJSON(0, &lease, "lease", "get", id)
	require.Equal(t, "client-b", lease.Owner)
	admin.requireOutput(id+"\tclient-b\n", "lease", "list", "--owners")
	admin.run(0, "member", "remove", "client-b")
	admin.requireOutput("", "lease", "list", "--owners")
	admin.run(3, "get", "online")
}
