//go:build unix

package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestLostLockStopsTheProcessGroup(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	const script = `(trap 'echo grandchild stopped; exit' TERM; echo started; while :; do sleep 0.1; done) & wait`
	holder, readLine := c.start("lock", "dock", "--ttl", "1h", "--", "sh", "-c", script)
	require.Equal(t, "started", readLine())
	c.run(0, "del", "--prefix", "dock/")
	require.Equal(t, "grandchild stopped", readLine())
	require.EqualError(t, holder.Wait(), "exit status 1")
	c.requireOutput("", "lease", "list")
}

func TestLockCommandsWithOneRequestIDDoNotShareAToken(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	first, readFirst := c.start("lock", "dock", "--ttl", "1h", "--request-id", "planner")
	firstGuard := readFirst()
	second, readSecond := c.start("lock", "dock", "--ttl", "1h", "--request-id", "planner")
	secondGuard := readSecond()
	require.EqualError(t, first.Wait(), "exit status 1")
	c.run(3, "put", "plan", "old", "--guard", firstGuard)
	c.run(0, "put", "plan", "new", "--guard", secondGuard)
	require.NoError(t, second.Process.Signal(os.Interrupt))
	require.NoError(t, second.Wait())
}

func TestLockNamesItsBlockerAndKeepLeaseKeepsIt(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	stdout, _ := c.run(0, "lease", "grant", "1h")
	lease := strings.TrimSpace(stdout)
	c.run(0, "put", "truck/9/online", "yes", "--lease", lease)
	c.requireFailure(4, `blocked by key "truck/9/online" of lease `+lease, "lock", "truck/9", "--wait", "100ms")
	c.requireFailure(4, `held by key "truck/9/online"`, "lock", "truck/9", "--try")

	c.run(0, "put", "truck/9/online", "busy", "--keep-lease")
	c.withStdin(`{"then": [{"op": "put", "key": "truck/9/online", "value": "idle", "keep_lease": true}]}`).run(0, "txn")
	c.run(2, "put", "truck/9/online", "busy", "--keep-lease", "--lease", lease)
	c.run(0, "lease", "revoke", lease)
	c.run(3, "put", "truck/9/online", "late", "--keep-lease")
	stdout, _ = c.run(0, "lock", "truck/9", "--try", "--value", "depot-2", "--",
		"sh", "-c", `"$PEERLOG" get "${PEERLOG_LOCK_GUARD%=*}"`)
	require.Contains(t, stdout, "depot-2")
}
