package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestLogReadContinuesWithinATransaction(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.run(0, "put", "job/1", "open")
	c.run(0, "put", "job/2", "open")
	c.run(0, "del", "--prefix", "job/")
	var actual []string
	cursor := ""
	for range 4 {
		var event struct{ Cursor, Type, Key string }
		c.runJSON(0, &event, "log", "read", "job/", "--cursor", cursor, "--limit", "1")
		actual, cursor = append(actual, event.Type+" "+event.Key), event.Cursor
	}
	require.Equal(t, []string{"put job/1", "put job/2", "delete job/1", "delete job/2"}, actual)
	c.requireOutput("", "log", "read", "job/", "--cursor", cursor)
	c.requireFailure(exitUsage, "is not the cursor of an event", "log", "read", "--cursor", "4.x")
}
