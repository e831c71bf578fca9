package main

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// The sleeps only make the race likely. The assertion holds in any schedule.
func TestReadUntilATimeIncludesAWriteInFlight(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	writer, err := client.Open(c.configPath)
	require.NoError(t, err)
	defer writer.Close()
	auditor := c.addReader("auditor", "invoice/")
	for attempt := range 5 {
		_, err := writer.Append(t.Context(), "other", nil)
		require.NoError(t, err)
		leader, err := c.cluster.WaitForLeader(t.Context())
		require.NoError(t, err)
		followers := slices.DeleteFunc(c.cluster.FilterByRole(membership.RoleVoter),
			func(voter *devcluster.Node) bool { return voter == leader })
		for _, follower := range followers {
			require.NoError(t, follower.Pause())
		}
		time.Sleep(10 * time.Millisecond)
		topic, appended := fmt.Sprint("invoice/", attempt), make(chan error, 1)
		go func() {
			_, err := writer.Append(t.Context(), topic, nil)
			appended <- err
		}()
		time.Sleep(30 * time.Millisecond)
		boundary := time.Now().Format(time.RFC3339Nano)
		var earlier, messages bytes.Buffer
		reader := auditor.newCommand(t.Context(), "log", "read", topic, "--until", boundary)
		reader.Stdout, reader.Stderr = &earlier, &messages
		require.NoError(t, reader.Start())
		time.Sleep(150 * time.Millisecond)
		for _, follower := range followers {
			require.NoError(t, follower.Resume())
		}
		require.NoError(t, <-appended)
		require.NoError(t, reader.Wait(), "%s", &messages)
		require.NotContains(t, messages.String(), "cannot confirm")
		later, _ := c.run(0, "log", "read", topic, "--since", boundary)
		require.Contains(t, earlier.String()+later, topic)
	}
}

func TestReadUntilAFutureTimeWaitsOrSaysSo(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	endTime := time.Now().Add(time.Second)
	c.run(0, "log", "read", "--until", endTime.Format(time.RFC3339Nano))
	require.False(t, time.Now().Before(endTime), "the read has ended while a write could still precede --until")
	_, stderr := c.run(0, "log", "read", "--until", time.Now().Add(time.Hour).Format(time.RFC3339))
	require.Contains(t, stderr, "ahead of the leader's clock")
}
