package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestClaimedJobReturnsUnlessItsKeyIsDeleted(t *testing.T) {
	cli := startCommandLine(t, devcluster.Options{Voters: 1})
	cli.run(3, "claim", "jobs/", "running/")
	cli.run(2, "claim", "jobs/", "running/", "--ttl", "1m", "--lease", "7")
	cli.run(0, "put", "jobs/7", "dock 3")
	var first jsonform.Claim
	cli.runJSON(0, &first, "claim", "jobs/", "running/", "--ttl", "1h")
	require.Equal(t, "dock 3", *first.Value)
	cli.run(0, "lease", "revoke", first.Lease.String())

	stdout, _ := cli.run(0, "lease", "grant", "1h")
	lease := strings.TrimSpace(stdout)
	stdout, _ = cli.run(0, "claim", "jobs/", "running/", "--lease", lease)
	guard := fmt.Sprint("running/7=", first.CreateIndex+2)
	require.Equal(t, []string{"running/7", guard, lease, "dock 3", ""}, strings.Split(stdout, "\n"))
	cli.run(3, "del", "running/7", "--guard", *first.Guard)
	cli.run(0, "del", "running/7", "--guard", guard)
	cli.run(0, "lease", "revoke", lease)
	cli.run(3, "claim", "jobs/", "running/")
}
