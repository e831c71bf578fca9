//go:build unix

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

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

func TestLockCommandsWithOneRequestIDRunOnce(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	first, readFirst := c.start("lock", "dock", "--ttl", "1h", "--request-id", "planner")
	firstGuard := readFirst()
	c.run(exitNotApplied, "lock", "dock", "--ttl", "1h", "--request-id", "planner", "--try", "--", "true")
	c.run(exitNotApplied, "lock", "dock", "--request-id", "other", "--try", "--", "true")
	c.run(0, "put", "plan", "first", "--guard", firstGuard)
	require.NoError(t, first.Process.Signal(os.Interrupt))
	require.NoError(t, first.Wait())

	stdout, _ := c.run(exitRequestIDConflict, "lock", "dock", "--request-id", "planner", "--", "echo", "ran")
	require.Empty(t, stdout)
	c.requireOutput("ran\n", "lock", "dock", "--request-id", "other", "--try", "--", "echo", "ran")
}

// The processes of the command share one pipe, so its end shows that they are all gone.
func TestNoProcessOfTheCommandOutlivesTheLock(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	for name, script := range map[string]string{
		"killed": `trap '' TERM; sleep 90 & "$PEERLOG" put started yes; read -r id; kill -KILL $id; wait`,
		"exited": `sleep 90 &`,
	} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		holder := c.newCommand(t.Context(), "lock", name, "--", "sh", "-c", "echo running; "+script)
		holder.Stdin, holder.Stdout = nil, writer
		stdin, err := holder.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, holder.Start())
		_, _ = fmt.Fprintln(stdin, holder.Process.Pid) // fails if the command has exited
		require.NoError(t, writer.Close())
		require.NoError(t, reader.SetReadDeadline(time.Now().Add(time.Minute)))
		output, err := io.ReadAll(reader)
		require.NoError(t, err, name)
		require.Contains(t, string(output), "running")
		require.Equal(t, name == "killed", holder.Wait() != nil)
	}
}

func TestCommandOfALostLockGetsNoFullKillDelay(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	const script = `trap '' TERM; "$PEERLOG" del --prefix dock/ > /dev/null; sleep 4; echo survived`
	stdout, _ := c.run(exitFailure, "lock", "dock", "--", "sh", "-c", script)
	require.Empty(t, stdout)
}

func TestLockJSONKeepsANameThatIsNotUTF8(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	holder, readLine := c.start("lock", "dock/K\xf6ln", "--json")
	var printed struct {
		Guard []byte `json:"guard_base64"`
	}
	require.NoError(t, json.Unmarshal([]byte(readLine()), &printed))
	c.run(0, "put", "state", "loading", "--guard", string(printed.Guard))
	require.NoError(t, holder.Process.Signal(os.Interrupt))
	require.NoError(t, holder.Wait())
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
