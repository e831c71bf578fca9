package main

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

type loggedEvent struct {
	LogIndex                        uint64 `json:"log_index"`
	Type, Key, Writer, Action, Name string
	Time                            time.Time
	Before, After                   *client.Member
}

func readLoggedEvents(t *testing.T, arguments ...string) (events []loggedEvent) {
	t.Helper()
	var stdout, stderr strings.Builder
	code := runCommand(t.Context(), append([]string{"log", "read", "--json"}, arguments...), nil, &stdout, &stderr)
	require.Zero(t, code, stderr.String())
	for line := range strings.Lines(stdout.String()) {
		var event loggedEvent
		require.NoError(t, json.Unmarshal([]byte(line), &event))
		events = append(events, event)
	}
	return events
}

func TestLogShowsWritersTimesAndMemberChanges(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{Voters: 1, Followers: 1, Leaves: 1})
	admin, directory := "--config="+cluster.GetClientConfigPath("A"), t.TempDir()
	checkCommand(t, 0, "member", "add", admin, "billing", "--role=client", "--read=", "--write=truck/", "--dir", directory)
	billing := "--config=" + filepath.Join(directory, "billing", node.ClientConfigName)
	checkCommand(t, 0, "put", admin, "truck/1/route", "north")
	first := readLoggedEvents(t, admin, "truck/1/")[0]
	since := first.Time.Add(time.Millisecond)
	time.Sleep(time.Until(since))
	checkCommand(t, 0, "log", "append", billing, "truck/1/invoice", "42")
	checkCommand(t, 0, "member", "update", admin, "billing", "--clear=write")

	for _, name := range []string{"voter-1", "follower-1", "leaf-1"} {
		events := readLoggedEvents(t, admin, "--node", name, "truck/1/")
		require.Len(t, events, 2, name)
		require.Equal(t, first, events[0], name)
		require.Equal(t, []string{"client-a", "billing"}, []string{events[0].Writer, events[1].Writer}, name)
		later := readLoggedEvents(t, admin, "--node", name, "truck/1/", "--since", since.Format(jsonform.TimeLayout))
		require.Equal(t, events[1:], later, name)
		earlier := readLoggedEvents(t, admin, "--node", name, "truck/1/", "--until", since.Format(jsonform.TimeLayout))
		require.Equal(t, events[:1], earlier, name)
	}
	require.Empty(t, readLoggedEvents(t, admin, "--since", "2999-01-01T00:00:00Z"))
	require.Contains(t, checkCommand(t, exitUsage, "log", "read", admin, "--since", "2027-01-01 09:00"), "with its zone")

	changes := readLoggedEvents(t, admin, "--members")
	require.Len(t, changes, 2)
	update := changes[1]
	require.Equal(t, []string{"update", "billing", "client-a"}, []string{update.Action, update.Name, update.Writer})
	require.EqualValues(t, []string{"truck/"}, update.Before.Write)
	require.Empty(t, update.After.Write)
	require.Contains(t, checkCommand(t, 0, "log", "read", admin, "--members"), `grants read="" write="truck/" -> read=""`)

	whole := readLoggedEvents(t, admin, "--since", "1h")
	require.Len(t, whole, int(update.LogIndex)-1, "an admin sees every log index")
	require.Equal(t, whole, readLoggedEvents(t, admin, "--since", "7d", "--until", "2999-01-01T00:00:00Z"))
	require.Empty(t, readLoggedEvents(t, admin, "--since", "7d", "--until", "6d"))
	require.Empty(t, readLoggedEvents(t, admin, "--until", "0001-01-01T00:00:00Z"))
	require.Len(t, readLoggedEvents(t, billing), 2)
	require.Contains(t, checkCommand(t, exitFailure, "log", "read", billing, "--members"), "not an admin")
}
