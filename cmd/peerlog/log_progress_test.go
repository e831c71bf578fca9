package main

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestCursorOfAQuietTopicKeepsUpWithTheLog(t *testing.T) {
	c, opened := startWithShortHistory(t)
	c.run(0, "log", "append", "quiet/1", "one")
	_, readLine := c.start("log", "follow", "quiet/", "--from-index", "1", "--progress", "100ms", "--json")
	writeUntilCompacted(t, opened, 3)
	logIndex, err := opened.GetLogIndex(t.Context())
	require.NoError(t, err)
	var last jsonform.Progress
	for last.LogIndex < logIndex {
		require.NoError(t, json.Unmarshal([]byte(readLine()), &last))
	}
	require.Equal(t, "progress", last.Type)

	c.run(0, "log", "append", "quiet/2", "two")
	stdout, _ := c.run(0, "log", "follow", "quiet/", "--cursor", last.Cursor, "--limit", "1")
	require.Contains(t, stdout, "quiet/2")
	c.requireFailure(exitUsage, "must not be negative", "log", "follow", "--progress", "-1s")
}

func TestAgeIsMeasuredOnlyByTheLeadersClock(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Leaves: 1})
	opened, err := client.Open(c.configPath)
	require.NoError(t, err)
	defer opened.Close()
	logIndex, err := opened.Put(t.Context(), "truck/1/route", nil)
	require.NoError(t, err)
	now, err := opened.GetLeaderTime(t.Context())
	require.NoError(t, err)
	for event, err := range opened.FollowLog(t.Context(), client.Prefix(""), logIndex, client.ThroughIndex(logIndex)) {
		require.NoError(t, err)
		require.WithinRange(t, event.Time, now.Add(-time.Hour), now)
	}
	var since timeFlag
	require.NoError(t, since.Set("10m"))
	leaderTime := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
	require.Equal(t, leaderTime.Add(-10*time.Minute), since.getTime(leaderTime))

	arguments := []string{"log", "read", "truck/1/", "--since", "1h", "--node", "leaf-1", "--local"}
	c.run(0, "wait", "leaf-1")
	c.cluster.FindByName("voter-1").Kill()
	stdout, stderr := c.run(0, append(arguments, "--through-index", fmt.Sprint(logIndex))...)
	require.Contains(t, stdout, "truck/1/route")
	require.Contains(t, stderr, "by this machine's clock")
}
