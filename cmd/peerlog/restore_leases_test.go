package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestRestoreListsTheLeasesThatKeepKeys(t *testing.T) {
	c, directory := startCommandLine(t, devcluster.Options{Voters: 1}), t.TempDir()
	grantLease := func() string {
		output, _ := c.run(0, "lease", "grant", "1h")
		return strings.TrimSpace(output)
	}
	kept, ended, unused := grantLease(), grantLease(), grantLease()
	c.run(0, "put", "planner", "", "--lease", kept)
	c.run(0, "put", "dock/"+ended, "", "--lease", ended)
	path := filepath.Join(directory, "file.backup")
	c.run(0, "backup", path)

	// The running voter keeps logging the time of its leases.
	output, _ := c.run(0, "restore", "--from", path, "--dir", filepath.Join(directory, "restored"),
		"--ignore-other-survivors")
	require.Contains(t, output, kept+", for 3")
	require.NotContains(t, output, ended)
	require.NotContains(t, output, unused)
}
