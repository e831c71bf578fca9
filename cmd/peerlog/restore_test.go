package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

// checkCommand runs a command line, checks its exit code and returns its output and error text.
func checkCommand(t *testing.T, expectedCode int, arguments ...string) string {
	t.Helper()
	var output bytes.Buffer
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	code := runCommand(ctx, arguments, strings.NewReader(""), &output, &output)
	require.Equal(t, expectedCode, code, "%q: %s", arguments, &output)
	return output.String()
}

// startRestoredCluster runs the nodes in directory with the keys of old, and returns an admin's config file.
func startRestoredCluster(t *testing.T, directory string, old *devcluster.Cluster, nodes []*devcluster.Node) (configPath string, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	var config node.Config
	for _, member := range nodes {
		oldConfig, err := node.LoadConfig(member.ConfigPath)
		require.NoError(t, err)
		path := node.GetConfigPath(directory, &member.Member)
		config, err = node.LoadConfig(path)
		require.NoError(t, err)
		config.KeyFile, config.MarkerFile = oldConfig.KeyFile, filepath.Join(filepath.Dir(path), "marker")
		require.NoError(t, config.Save(path))
		running.Go(func() {
			if code := runCommand(ctx, []string{"node", "--config", path}, nil, io.Discard, t.Output()); code != 0 {
				t.Errorf("%s exited with code %d", member.Name, code)
			}
		})
	}
	admin, err := client.LoadConfig(old.GetClientConfigPath("A"))
	require.NoError(t, err)
	admin.ClusterID, admin.RetryTimeout.Duration, configPath = config.ClusterID, 30*time.Second, filepath.Join(directory, "admin.toml")
	require.NoError(t, admin.Save(configPath))
	return configPath, stop
}

// stopNodes keeps the cluster's ports reserved, so that restored nodes can use them.
func stopNodes(t *testing.T, cluster *devcluster.Cluster) {
	for _, member := range cluster.Nodes {
		require.NoError(t, member.Stop())
	}
}

func TestBackupAndRestore(t *testing.T) {
	old := clustertest.Start(t, devcluster.Options{Voters: 3, Followers: 1})
	directory, oldConfig := t.TempDir(), "--config="+old.GetClientConfigPath("A")
	file, survivor := filepath.Join(directory, "file.backup"), old.FilterByRole(membership.RoleVoter)[1]
	checkCommand(t, 0, "put", oldConfig, "before", "1")
	checkCommand(t, 0, "log", "append", oldConfig, "topic", "kept")
	appended := checkCommand(t, 0, "log", "read", oldConfig, "topic")
	checkCommand(t, 0, "backup", oldConfig, "--node=follower-1", file)
	require.Contains(t, checkCommand(t, 1, "backup", oldConfig, file), "already exists")
	require.Contains(t, checkCommand(t, 0, "backup", "--verify", file), "appended events: 1, log indexes 2 to 3")
	checkCommand(t, 0, "put", oldConfig, "after", "2")
	checkCommand(t, 0, "get", oldConfig, "--node="+survivor.Name, "after")
	require.Contains(t, checkCommand(t, 1, "restore", "--from-node", survivor.ConfigPath, "--dir", filepath.Join(directory, "none")), "in use")
	stopNodes(t, old)

	content, err := os.ReadFile(file)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file+".cut", content[:len(content)-1], 0o600))
	const keepMembers = "--keep-backup-members"
	output := checkCommand(t, 1, "restore", "--from", file+".cut", keepMembers, "--dir", filepath.Join(directory, "none"))
	require.Contains(t, output, "truncated")
	leftovers, err := filepath.Glob(filepath.Join(directory, "none*"))
	require.NoError(t, err)
	require.Empty(t, leftovers)

	highestIndex := uint64(4)
	for number, test := range []struct {
		source           string
		expectedGetAfter int
	}{{"--from=" + file, exitNoMatch}, {"--from=" + file, exitNoMatch}, {"--from-node=" + survivor.ConfigPath, 0}} {
		restored := filepath.Join(directory, strconv.Itoa(number))
		var result restoreResult
		output := checkCommand(t, 0, "restore", "--json", test.source, keepMembers,
			"--ignore-other-survivors", "--dir", restored)
		_, fields, _ := strings.Cut(output, "{") // a slow restore prints its progress first
		require.NoError(t, json.Unmarshal([]byte("{"+fields), &result))
		require.Greater(t, result.LogIndex, highestIndex)

		configPath, stop := startRestoredCluster(t, restored, old, old.Nodes)
		config := "--config=" + configPath
		require.Contains(t, checkCommand(t, 0, "get", config, "--node=follower-1", "before"), "1")
		require.Contains(t, checkCommand(t, 0, "log", "read", config, "topic"), appended)
		sinceOutput := checkCommand(t, 1, "log", "read", config, "topic", "--events-only", "--since=1h")
		require.Contains(t, sinceOutput, appended)
		require.Contains(t, sinceOutput, strconv.FormatUint(result.LogIndex, 10), "the gap names the next index")
		checkCommand(t, test.expectedGetAfter, "get", config, "after")
		checkCommand(t, 0, "put", config, "new", "3")
		highestIndex = result.LogIndex + 1
		checkCommand(t, 0, "get", config, "--node=follower-1", "--local", "--min-index", strconv.FormatUint(highestIndex, 10), "new")
		require.Contains(t, checkCommand(t, 1, "watch", config, "before", "--from-index=3"), "compacted")
		require.Contains(t, checkCommand(t, 1, "get", oldConfig, "--retry-timeout=2s", "before"), "cluster")
		stop()
	}
}
