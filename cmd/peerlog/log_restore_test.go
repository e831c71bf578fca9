package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

func TestLogReadAfterRestorePrintsTheKeptMemberChanges(t *testing.T) {
	old := clustertest.Start(t, devcluster.Options{Voters: 1})
	directory, oldConfig := t.TempDir(), "--config="+old.GetClientConfigPath("A")
	file, restored := filepath.Join(directory, "file.backup"), filepath.Join(directory, "restored")
	key := identity.GeneratePrivateKey().Public().String()
	checkCommand(t, 0, "member", "add", oldConfig, "tenant", "--role=client", "--key", key)
	checkCommand(t, 0, "log", "append", oldConfig, "job/done", "between")
	checkCommand(t, 0, "member", "remove", oldConfig, "tenant")
	checkCommand(t, 0, "backup", oldConfig, file)
	stopNodes(t, old)
	checkCommand(t, 0, "restore", "--from", file, "--keep-backup-members", "--dir", restored)
	configPath, _ := startRestoredCluster(t, restored, old, old.Nodes)

	for flag, expected := range map[string][]string{
		"--limit=9":         {"2\tmember", "3\tappend", "4\tmember"},
		"--through-index=4": {"2\tmember", "3\tappend", "4\tmember"},
		"--limit=1":         {"2\tmember"},
		"--events-only":     {"3\tappend"},
	} {
		output := checkCommand(t, 0, "log", "read", "--config", configPath, flag)
		require.Equal(t, expected, regexp.MustCompile(`(?m)^\d\t\w+`).FindAllString(output, -1), "%s: %s", flag, output)
	}
}

func TestLogReadAfterRestoreNamesWhatIsMissing(t *testing.T) {
	old := clustertest.Start(t, devcluster.Options{Voters: 1})
	directory, oldConfig := t.TempDir(), "--config="+old.GetClientConfigPath("A")
	file, restored := filepath.Join(directory, "file.backup"), filepath.Join(directory, "restored")
	checkCommand(t, 0, "log", "append", oldConfig, "job/done", "before")
	checkCommand(t, 0, "put", oldConfig, "job/key", "omitted")
	checkCommand(t, 0, "backup", oldConfig, file)
	stopNodes(t, old)
	var result restoreResult
	output := checkCommand(t, 0, "restore", "--json", "--from", file, "--keep-backup-members", "--dir", restored)
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	configPath, _ := startRestoredCluster(t, restored, old, old.Nodes)
	config := "--config=" + configPath
	checkCommand(t, 0, "log", "append", config, "job/done", "after")

	gapNote := fmt.Sprintf("the events of log indexes 4 to %d are not retained", result.LogIndex-1)
	startNote := fmt.Sprintf("the log starts at index %d;", result.LogIndex)
	requireLines := func(expected []string, flags ...string) {
		output := checkCommand(t, 0, append([]string{"log", "read", config, "job/"}, flags...)...)
		lines := strings.Split(strings.TrimSpace(output), "\n")
		require.Len(t, lines, len(expected), output)
		for index, part := range expected {
			require.Contains(t, lines[index], part)
		}
	}
	requireLines([]string{"\tbefore", gapNote, startNote, "\tafter"})
	requireLines([]string{"\tbefore", gapNote, "\tafter"}, "--events-only")
	requireLines([]string{"\tbefore"}, "--limit=1")

	expectedError := fmt.Sprint("available index is ", result.LogIndex)
	require.Contains(t, checkCommand(t, 1, "log", "read", config, "--from-index=2"), expectedError)
	require.Contains(t, checkCommand(t, 1, "log", "read", config, "--from-index=2", "--events-only"), expectedError)
}
