package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/server/fleet"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// waitForOutput repeats a command until its output matches pattern.
func (c commandLine) waitForOutput(pattern string, arguments ...string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(attempt *assert.CollectT) {
		output, _ := c.newCommand(c.t.Context(), arguments...).CombinedOutput() // pattern decides
		require.Regexp(attempt, pattern, string(output))
	}, time.Minute, 250*time.Millisecond)
}

// withKeyOf returns a command line that has only the grants of one node.
func (c commandLine) withKeyOf(name string) commandLine {
	config, err := client.LoadConfig(c.configPath)
	require.NoError(c.t, err)
	config.KeyFile = filepath.Join(filepath.Dir(c.cluster.FindByName(name).ConfigPath), node.KeyFileName)
	c.configPath = filepath.Join(c.t.TempDir(), node.ClientConfigName)
	require.NoError(c.t, config.Save(c.configPath))
	return c
}

func TestStatusAndPing(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1, Leaves: 1, Relays: 1}) // the leaf is relay-only
	c.waitForOutput(`(?s)leader +voter-1, term.*1/1 voters, 1/1 relays, 1/1 followers, 1/1 leaves`+
		`.*\nrelay-1 +relay +A +live +- .*\nfollower-1 +follower +A +live +0 +\S+ +voter-1 +direct +\S+s .*\nleaf-1 +leaf +A +live +0 +\S+ +\S+-1 +relay-1 `, "status")
	leaf := c.cluster.FindByName("leaf-1")
	c.waitForOutput(`address +\S+ +ok.*\n +relay +relay-1 +ok.*\nReachable on a direct connection`, "ping", "follower-1")
	c.waitForOutput(`leaf-1 .* from voter-1\n.*not tried.*\n +relay +relay-1 +ok.*\nReachable through relay-1`, "ping", leaf.Key.ShortString(), "--from", "voter-1")
	c.requireFailure(1, `no member has the name or key "leaf-2"`, "ping", "leaf-2")

	stolen := c.withKeyOf("leaf-1")
	var view fleet.View
	stolen.runJSON(0, &view, "status")
	require.True(t, view.IsRestricted)
	require.Len(t, view.Nodes, 1)
	var status node.Status
	c.runJSON(0, &status, "status", "--node", "voter-1")
	require.NotEmpty(t, status.Peers)
	stolen.runJSON(0, &status, "status", "--node", "voter-1")
	require.Empty(t, status.Peers)

	leaf.Kill()
	c.waitForOutput(`(?s)0/1 leaves.*NOTE\nleaf-1 +leaf +A +offline [^\n]*\n$`, "status", "--problems")
	stdout, _ := c.run(1, "ping", "leaf-1")
	require.Regexp(t, `relay-1 +failed: .*\nNot reachable.*\nIts last report was \S+ ago: upstream \S+, path relay-1`, stdout)
}

func TestMonitoringEndpoints(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1, Leaves: 1, Relays: 1})
	c.run(0, "put", "peerlog-group/billing/config", `{"partitions": 1}`) // a group's metrics exist only with it
	c.run(0, "archive", "register", "records", "--member", "client-a")   // and so do an archive's
	c.waitForOutput(`billing`, "status")
	c.waitForOutput(`records`, "status")
	var exported []byte
	for _, n := range c.cluster.Nodes {
		for _, path := range []string{"/metrics", "/fleet/metrics"} {
			body, err := n.Fetch(t.Context(), path)
			require.NoError(t, err)
			exported = append(exported, body...)
		}
	}
	for _, path := range []string{"monitoring/alerts.yml", "monitoring/dashboard.json", "docs/operations.md"} {
		text, err := os.ReadFile(filepath.Join("../..", path))
		require.NoError(t, err)
		names := regexp.MustCompile(`peerlog_\w+`).FindAllString(string(text), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			assert.True(t, regexp.MustCompile(`(?m)^(# TYPE )?`+name+`[ {]`).Match(exported), "no node exports %s, which %s names", name, path)
		}
	}

	follower := c.cluster.FindByName("follower-1")
	_, err := follower.Fetch(t.Context(), "/readyz?max_staleness=soon")
	require.ErrorContains(t, err, "expected a positive duration")
	c.waitForOutput(`1/1 followers`, "status")
	c.cluster.FindByName("voter-1").Kill()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		_, err := follower.Fetch(t.Context(), "/readyz?max_staleness=1s")
		require.ErrorContains(attempt, err, "cannot confirm that it has the writes of 1s ago: ")
	}, time.Minute, 100*time.Millisecond)
	_, err = follower.Fetch(t.Context(), "/readyz?max_staleness=1h")
	require.NoError(t, err)
	body, err := follower.Fetch(t.Context(), "/fleet")
	require.NoError(t, err)
	var view fleet.View
	require.NoError(t, json.Unmarshal(body, &view))
	require.Len(t, view.Nodes, 4)
}
