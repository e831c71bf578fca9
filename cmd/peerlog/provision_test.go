package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

// writeDocumentedMembers writes the member file of docs/configuration.md, with free ports.
func writeDocumentedMembers(t *testing.T, path string) {
	page, err := os.ReadFile("../../docs/configuration.md")
	require.NoError(t, err)
	_, members, _ := strings.Cut(string(page), "```toml")
	members, _, _ = strings.Cut(members, "```")
	documented := regexp.MustCompile(`127\.0\.0\.1:\d+`).FindAllString(members, -1)
	reserved, release, err := devcluster.ReserveAddresses(len(documented))
	require.NoError(t, err)
	t.Cleanup(release)
	for index, address := range documented {
		members = strings.Replace(members, `"`+address+`"`, fmt.Sprintf("%q", reserved[index]), 1)
	}
	require.NoError(t, os.WriteFile(path, []byte(members), 0o600))
}

// startNode runs a node until the test ends, and then requires a clean exit on SIGTERM.
func startNode(t *testing.T, subcommand, configPath string) {
	var log bytes.Buffer
	command := exec.Command(clustertest.BuildExecutable(t), subcommand, "--config", configPath, "--marker-file", configPath+".marker")
	command.Stderr = &log
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		if err := command.Wait(); err != nil || t.Failed() {
			t.Errorf("%s exited with %v; its log:\n%s", configPath, err, &log)
		}
	})
}

func TestDocumentedClusterCreation(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	c := commandLine{t: t, configPath: getPath("admin/client.toml")}
	writeDocumentedMembers(t, getPath("members.toml"))
	c.run(0, "init", "--members", getPath("members.toml"), "--dir", directory)
	c.requireFailure(exitFailure, "already exists", "init", "--members", getPath("members.toml"), "--dir", directory)
	c.requireFailure(exitFailure, "has no [[members]]", "init", "--members", os.DevNull, "--dir", directory)
	startNode(t, "node", getPath("voter-1/node.toml"))
	startNode(t, "relay", getPath("relay-1/node.toml"))
	startNode(t, "node", getPath("truck-7/node.toml"))
	c.run(0, "put", "truck/7/route", "Lyon", "--retry-timeout=1m")
	c.requireOutput("Lyon\n", "get", "truck/7/route", "--node=truck-7", "--retry-timeout=1m")

	require.NoError(t, os.Mkdir(getPath("truck-8"), 0o700))
	key, _ := c.run(0, "keygen", getPath("truck-8/key.pem"))
	c.requireOutput(key, "keygen", "--show", getPath("truck-8/key.pem"))
	c.requireFailure(exitFailure, "file exists", "keygen", getPath("truck-8/key.pem"))
	c.requireFailure(exitNotApplied, "two members have the name", "member", "add", "truck-7", "--role=leaf", "--dir", getPath("other"))
	require.NoFileExists(t, getPath("other/truck-7/node.toml"))
	c.run(0, "member", "add", "truck-8", "--role=leaf", "--read=truck/", "--key", strings.TrimSpace(key), "--dir", directory)
	c.requireFailure(exitFailure, "is not ready", "wait", "truck-8", "--timeout=1s")
	startNode(t, "node", getPath("truck-8/node.toml"))
	c.requireOutput("Lyon\n", "get", "truck/7/route", "--node=truck-8", "--retry-timeout=1m")

	c.run(0, "member", "add", "revoked", "--role=client", "--dir", directory)
	c.run(0, "member", "remove", "revoked")
	c.requireFailure(exitNotApplied, "needs a new directory", "member", "add", "revoked", "--role=leaf", "--dir", directory)

	c.requireFailure(exitFailure, "in use by another process", "node", "--config", getPath("voter-1/node.toml"))
	c.requireFailure(exitFailure, "expected relay", "relay", "--config", getPath("voter-1/node.toml"))
	c.requireFailure(exitFailure, "cannot run a node", "node")
	c.requireFailure(exitFailure, "needs a client's config file", "get", "key", "--config", getPath("voter-1/node.toml"))

	output, _ := c.run(0, "bench", "--rate=50", "--duration=1s", "--json")
	lines := strings.Split(strings.TrimSpace(output), "\n")
	var result map[string]float64
	require.NoError(t, json.Unmarshal([]byte(lines[len(lines)-1]), &result))
	for _, field := range []string{"writes_per_second", "p50_ms", "p99_ms", "p999_ms", "longest_ack_gap_ms"} {
		require.Positive(t, result[field], field)
	}
	require.Subset(t, result, map[string]float64{"errors": 0, "violations": 0})
}
