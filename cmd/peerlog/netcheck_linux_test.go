package main

import (
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netcheck"
)

// checkPaths runs netcheck on a changed copy of config, and returns the paths by address.
func (c commandLine) checkPaths(
	expectedCode int, config node.Config, change func(*node.Config),
) map[string]netcheck.Path {
	c.t.Helper()
	change(&config)
	path := filepath.Join(c.t.TempDir(), node.NodeConfigName)
	require.NoError(c.t, config.Save(path))
	var report netcheck.Report
	c.runJSON(expectedCode, &report, "netcheck", "--config", path)
	paths := map[string]netcheck.Path{}
	for _, checked := range report.Paths {
		paths[checked.Address] = checked
	}
	return paths
}

func TestNetcheckAndOfflineErrorsNameTheRemedy(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Relays: 1})
	voter, relay := c.cluster.Nodes[0], c.cluster.Nodes[1]
	directory := t.TempDir()
	token, _ := c.run(0, "member", "token", "--role", "leaf", "--read", "truck/{name}/", "--write", "truck/{name}/")
	c.run(0, "join", token, "--name", "7", "--dir", directory)
	c.run(0, "put", "truck/7/route", "Lyon")
	configPath := filepath.Join(directory, "7", node.NodeConfigName)
	startLeaf := func(markerName string) (stop func()) {
		process, _ := c.start("node", "--config", configPath, "--http-address", "off",
			"--marker-file", filepath.Join(directory, markerName))
		stop = func() { _, _ = process.Process.Kill(), process.Wait() }
		t.Cleanup(stop)
		return stop
	}
	stopLeaf := startLeaf("marker")
	c.run(0, "wait", "7")
	config, err := node.LoadConfig(configPath)
	require.NoError(t, err)

	webServer := httptest.NewTLSServer(nil)
	defer webServer.Close()
	webAddress, closedAddress := webServer.Listener.Addr().String(), reserveAddress(t)
	paths := c.checkPaths(0, config, func(config *node.Config) {
		config.Seeds = append(config.Seeds, transport.Seed{
			Key: identity.Key{1}, Role: client.RoleRelay,
			Addresses: []string{webAddress, "wss://" + webAddress, closedAddress, "wss://" + relay.Addresses[0]},
		})
	})
	for _, address := range []string{voter.Addresses[0], relay.Addresses[0]} {
		require.Equal(t, new(true), paths[address].HasQuorum, paths[address].Error)
	}
	require.True(t, paths["local socket"].IsUsable)
	for address, expected := range map[string]string{
		webAddress:                    "needs a wss:// address",
		"wss://" + webAddress:         "HTTP 404 Not Found instead of a WebSocket",
		closedAddress:                 "cannot connect: connection refused",
		"wss://" + relay.Addresses[0]: "wrong key",
	} {
		require.Contains(t, paths[address].Error+paths[address].Advice, expected)
	}
	strangerKeyPath := filepath.Join(directory, "stranger.pem")
	c.run(0, "keygen", strangerKeyPath)
	for expected, change := range map[string]func(*node.Config){
		"Check cluster_id": func(config *node.Config) { config.ClusterID[0]++ },
		"Check key_file":   func(config *node.Config) { config.KeyFile = strangerKeyPath },
		"Check dial_proxy": func(config *node.Config) { config.DialProxy = "http://" + closedAddress },
	} {
		require.Contains(t, c.checkPaths(exitFailure, config, change)[relay.Addresses[0]].Advice, expected)
	}

	voter.Kill()
	stdout, _ := c.run(exitFailure, "netcheck", "--config", configPath)
	require.Regexp(t, relay.Addresses[0]+" +no quorum behind it", stdout)
	require.Contains(t, stdout, "This machine's network works")
	require.NotContains(t, stdout, "firewall")
	relay.Kill()
	application := c
	application.configPath = filepath.Join(directory, "7-app", node.ClientConfigName)
	stdout, _ = application.run(exitFailure, "ping", relay.Name, "--retry-timeout", "500ms")
	require.Regexp(t, relay.Addresses[0]+" +cannot connect", stdout)
	_, stderr := application.run(exitFailure, "get", "truck/7/route", "--retry-timeout", "500ms")
	require.Contains(t, stderr, "pass --node 7 --local")
	require.Contains(t, stderr, "peerlog netcheck")
	require.LessOrEqual(t, strings.Count(stderr, "\n"), 3)

	application.requireFailure(exitNotApplied, "pass --node 7 --queue",
		"put", "truck/7/a", "b", "--retry-timeout", "500ms")
	application.run(0, "put", "truck/7/a", "b", "--node", "7", "--queue")

	stopLeaf()
	startLeaf("marker-after-reboot")
	require.EventuallyWithT(t, func(collected *assert.CollectT) {
		_, stderr := application.run(exitFailure, "get", "truck/7/route", "--node", "7", "--local",
			"--retry-timeout", "500ms")
		require.Contains(collected, stderr, "trust_disk_offline")
	}, time.Minute, time.Millisecond)
}
