package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// testTruck is a leaf with no write grant. application has the generated configuration of its client.
type testTruck struct {
	admin, application commandLine
	directory          string
	stopLeaf           func()
}

func startTruck(t *testing.T, voterCount int) *testTruck {
	k := &testTruck{admin: startCommandLine(t, devcluster.Options{Voters: voterCount}), directory: t.TempDir()}
	k.admin.run(0, "put", "truck/7/route", "Lyon")
	k.admin.run(0, "member", "add", "truck-7", "--role", "leaf", "--read", "truck/7/", "--dir", k.directory)
	k.admin.run(0, "member", "add", "truck-7-app", "--role", "client", "--read", "truck/7/", "--write", "truck/7/",
		"--dir", k.directory)
	k.application = k.admin
	k.application.configPath = filepath.Join(k.directory, "truck-7-app", node.ClientConfigName)
	k.startLeaf()
	k.runOnLeaf(0, "get", "truck/7/route", "--local") // waits until the leaf has caught up
	return k
}

func (k *testTruck) getLeafConfigPath() string {
	return filepath.Join(k.directory, "truck-7", node.NodeConfigName)
}

func (k *testTruck) startLeaf() {
	leaf, _ := k.admin.start("node", "--config", k.getLeafConfigPath(), "--http-address", "off",
		"--marker-file", filepath.Join(k.admin.t.TempDir(), "marker"))
	k.stopLeaf = sync.OnceFunc(func() {
		_ = leaf.Process.Kill()
		_ = leaf.Wait()
	})
	k.admin.t.Cleanup(k.stopLeaf)
}

func (k *testTruck) runOnLeaf(expectedCode int, arguments ...string) (stdout, stderr string) {
	k.admin.t.Helper()
	return k.application.run(expectedCode, append(arguments, "--node", "truck-7", "--retry-timeout", "30s")...)
}

func TestOutboxCommands(t *testing.T) {
	k := startTruck(t, 1)
	k.admin.requireFailure(exitNotApplied, "no node is selected", "put", "key", "value", "--queue")
	k.admin.requireFailure(exitNotApplied, "the selected node is none", "put", "key", "value", "--queue", "--node=voter-1")
	stopNodes(t, k.admin.cluster)
	k.stopLeaf()
	k.startLeaf() // as after a reboot, it serves no read

	stdout, _ := k.runOnLeaf(0, "put", "truck/7/state", "loaded", "--queue")
	require.Regexp(t, `^queued as \d+\.1\n$`, stdout)
	k.runOnLeaf(0, "put", "truck/7/route", "Nice", "--if-missing", "--queue")
	for range 2 {
		k.runOnLeaf(0, "log", "append", "truck/7/scan", "parcel-1", "--queue", "--request-id", "parcel-1")
	}
	k.runOnLeaf(0, "del", "truck/7/route", "--queue")
	k.application = k.application.withStdin(`{"then": [{"op": "put", "key": "truck/7/state", "value": "done"}]}`)
	k.runOnLeaf(0, "txn", "--queue")
	_, stderr := k.runOnLeaf(exitNotApplied, "put", "depot/1", "value", "--queue")
	require.Contains(t, stderr, `may not write key "depot/1"`)
	stdout, _ = k.runOnLeaf(0, "outbox", "list")
	require.Equal(t, 6, strings.Count(stdout, "\tpending\n"), stdout)
	_, stderr = k.runOnLeaf(1, "outbox", "flush", "--timeout", "100ms")
	require.Contains(t, stderr, "6 pending and 0 rejected writes")

	k.admin.startNodes("voter-1")
	k.runOnLeaf(exitNoMatch, "outbox", "flush")
	k.admin.requireOutput("done\n", "get", "truck/7/state")
	k.admin.run(exitNoMatch, "get", "truck/7/route")
	stdout, _ = k.admin.run(0, "log", "read", "truck/7/scan", "--json")
	require.Regexp(t, `^.*"parcel-1".*"writer":"truck-7-app","queued_at":"2.*\n$`, stdout)

	var rejected struct {
		ID, State, Error string
		Txn              json.RawMessage
	}
	stdout, _ = k.runOnLeaf(0, "outbox", "list", "--rejected", "--json")
	require.NoError(t, json.Unmarshal([]byte(stdout), &rejected))
	require.Equal(t, []string{"rejected", "compare failed"}, []string{rejected.State, rejected.Error})
	k.application = k.application.withStdin(string(rejected.Txn))
	k.runOnLeaf(0, "txn", "--queue")
	k.runOnLeaf(0, "outbox", "dismiss", rejected.ID)
	k.runOnLeaf(exitNoMatch, "outbox", "dismiss", rejected.ID)
	k.runOnLeaf(0, "outbox", "flush")
	k.admin.requireOutput("Nice\n", "get", "truck/7/route")
}

func requireScans(t *testing.T, output string, expected ...string) {
	var values []string
	for line := range strings.Lines(output) {
		var event struct{ Value string }
		if json.Unmarshal([]byte(line), &event) == nil {
			values = append(values, event.Value)
		}
	}
	require.Equal(t, expected, values, output)
}

func TestOutboxSurvivesASuccession(t *testing.T) {
	k := startTruck(t, 3)
	k.runOnLeaf(0, "log", "append", "truck/7/scan", "before", "--queue")
	k.runOnLeaf(0, "outbox", "flush")
	k.admin.run(0, "wait", "voter-3")
	k.admin.killNodes("voter-1", "voter-2")
	k.runOnLeaf(0, "log", "append", "truck/7/scan", "during", "--queue")
	k.stopLeaf() // it has saved no progress, so it uploads both again

	k.admin.run(0, "recover", "--yes", "--stopped=voter-1,voter-2")
	k.startLeaf()
	k.runOnLeaf(0, "outbox", "flush")
	stdout, _ := k.admin.run(1, "log", "read", "truck/7/scan", "--json") // it reports the gap
	requireScans(t, stdout, "before", "during")
}

func TestOutboxMovesToARestoredCluster(t *testing.T) {
	k := startTruck(t, 1)
	file, restored := filepath.Join(k.directory, "file.backup"), filepath.Join(k.directory, "restored")
	k.runOnLeaf(0, "log", "append", "truck/7/scan", "before", "--queue")
	k.runOnLeaf(0, "outbox", "flush")
	k.admin.run(0, "backup", file)
	stopNodes(t, k.admin.cluster)
	k.runOnLeaf(0, "log", "append", "truck/7/scan", "during", "--queue")
	k.stopLeaf()

	checkCommand(t, 0, "restore", "--from", file, "--keep-backup-members", "--ignore-other-survivors", "--dir", restored)
	adminPath, _ := startRestoredCluster(t, restored, k.admin.cluster, k.admin.cluster.Nodes)
	adminConfig, err := client.LoadConfig(adminPath)
	require.NoError(t, err)
	// These are the steps of docs/trucks.md.
	leafConfig, err := node.LoadConfig(k.getLeafConfigPath())
	require.NoError(t, err)
	oldOutbox := filepath.Join(leafConfig.DataDirectory, "outbox")
	leafConfig.ClusterID, leafConfig.DataDirectory = adminConfig.ClusterID, t.TempDir()
	require.NoError(t, os.Rename(oldOutbox, filepath.Join(leafConfig.DataDirectory, "outbox")))
	require.NoError(t, leafConfig.Save(k.getLeafConfigPath()))
	k.startLeaf()
	applicationConfig, err := client.LoadConfig(k.application.configPath)
	require.NoError(t, err)
	applicationConfig.ClusterID = adminConfig.ClusterID
	require.NoError(t, applicationConfig.Save(k.application.configPath))

	k.runOnLeaf(0, "outbox", "flush")
	requireScans(t, checkCommand(t, 0, "log", "read", "truck/7/scan", "--json", "--config", adminPath), "before", "during")
}

func TestKeyRotationsRejectNoQueuedWrite(t *testing.T) {
	k := startTruck(t, 1)
	stopNodes(t, k.admin.cluster)
	k.runOnLeaf(0, "log", "append", "truck/7/scan", "old key", "--queue")
	k.application.requireFailure(1, "still queued on truck-7", "key", "rotate", "--retry-timeout", "5s")
	k.admin.startNodes("voter-1")
	k.application.run(0, "key", "rotate")
	k.runOnLeaf(0, "outbox", "flush")

	stopNodes(t, k.admin.cluster)
	k.runOnLeaf(0, "log", "append", "truck/7/scan", "new key", "--queue")
	k.stopLeaf()
	k.admin.startNodes("voter-1")
	k.admin.run(0, "key", "rotate", "--config", k.getLeafConfigPath())
	k.startLeaf()
	k.runOnLeaf(0, "outbox", "flush")
	stdout, _ := k.admin.run(0, "log", "read", "truck/7/scan", "--json")
	requireScans(t, stdout, "old key", "new key")
}
