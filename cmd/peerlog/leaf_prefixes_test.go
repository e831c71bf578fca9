package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestLeafKeepsItsEventsWhenItsPrefixesChange(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Leaves: 1})
	c.run(0, "log", "append", "truck/1/delivered", "job-1")
	c.run(0, "log", "append", "depot/opened", "depot-1")
	for _, added := range [][]string{{"--read", "depot/"}, nil} {
		c.run(0, append([]string{"member", "update", "leaf-1", "--read", "truck/1/"}, added...)...)
		var written writeJSON
		c.runJSON(0, &written, "put", "truck/1/state", "idle")
		require.NoError(t, devcluster.WaitForLogIndex(t.Context(), written.LogIndex, c.cluster.Nodes...))
		prefixes := []string{"truck/1/", "depot/"}[:1+len(added)/2]
		for _, prefix := range prefixes {
			arguments := []string{"log", "read", prefix, "--through-index", fmt.Sprint(written.LogIndex)}
			expected, _ := c.run(0, append(arguments, "--node", "voter-1")...)
			require.Contains(t, expected, "\tappend\t")
			c.requireOutput(expected, append(arguments, "--node", "leaf-1")...)
		}
	}
}
