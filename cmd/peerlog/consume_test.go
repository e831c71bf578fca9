package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestConsumeAppliesTheRepliesOfItsCommandOnce(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.run(0, "log", "append", "truck/7/done/1", "first")
	c.run(0, "log", "append", "truck/7/position", "elsewhere")
	consume := []string{"consume", "billing", "truck/*/done/", "--match", "--partitions", "2", "--", "sh", "-c"}
	c.requireFailure(exitFailure, "has ended: exit status 9", append(consume, "read event; exit 9")...)
	c.requireFailure(exitFailure, `unknown field "than"`, append(consume, `read event; echo '{"than": []}'; cat`)...)

	const bill = `while read event; do echo '{"then": [{"op": "append", "key": "invoice", "value": "due"}]}'; done`
	for _, expected := range []string{`^[^\n]+\n$`, `^([^\n]+\n){2}$`} {
		member, _ := c.start(append(consume, bill)...)
		c.waitForOutput(expected, "log", "read", "invoice")
		c.waitForOutput(`billing +1 +2/2 `, "status")
		require.NoError(t, member.Process.Signal(os.Interrupt))
		require.NoError(t, member.Wait())
		c.run(0, "log", "append", "truck/8/done/2", "later")
	}
	stdout, _ := c.run(0, "log", "read", "truck/*/done/", "--match")
	require.Regexp(t, `^([^\n]+/done/[^\n]+\n){3}$`, stdout)
	_, stderr := c.run(0, "log", "read", "truck/*/done/")
	require.Contains(t, stderr, "pass --match")

	c.run(0, "undo", "--prefix", "peerlog-group/", "--from-index", "1")
	c.run(0, "get", "peerlog-group/billing/config")
	c.run(0, "get", "peerlog-group/billing/cursors/1")
}

func TestStatusWarnsBeforeTheCursorOfAGroupExpires(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	waitForSettledFloor(t, c.cluster.Nodes[0])
	c.run(0, "retention", "set", "8MiB", "--force")
	c.run(0, "log", "append", "done/1", "first")
	member, readLine := c.start("consume", "audit", "done/", "--partitions", "1")
	require.Contains(t, readLine(), "first")
	require.NoError(t, member.Process.Signal(os.Interrupt))
	require.NoError(t, member.Wait())
	c.waitForOutput(`audit +0 +0/1 +\d+ +0% +no member`, "status", "--problems")

	for range 3 {
		c.putRandom(1 << 20)
	}
	c.waitForOutput(`audit .* 3\d% +a cursor expires`, "status", "--problems")
	c.exceedRetention(c.cluster.Nodes[0])
	c.waitForOutput(`"consumer_groups":\[{"name":"audit",.*"retention_used":1,"expired":true`, "status", "--json")
	c.requireFailure(exitFailure, "compacted", "consume", "audit", "done/", "--partitions", "1", "--from-oldest")

	c.run(0, "log", "append", "done/2", "retained")
	stdout, _ := c.run(0, "log", "follow", "done/", "--from-oldest", "--limit", "1")
	require.Contains(t, stdout, "retained")
	member, readLine = c.start("consume", "new", "done/", "--from-oldest")
	require.Contains(t, readLine(), "retained")
	require.NoError(t, member.Process.Signal(os.Interrupt))
	require.NoError(t, member.Wait())
}
