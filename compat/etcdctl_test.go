package compat

import (
	"bufio"
	"context"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

func TestEtcdctl(t *testing.T) {
	ctx, peerlog := newContext(t), startPeerlog(t, cluster.PeerlogOptions{})
	newCommand := func(ctx context.Context, line string) *exec.Cmd {
		return exec.CommandContext(ctx, executables.Etcdctl, append([]string{"--endpoints", strings.Join(peerlog.GetEndpoints(), ",")}, strings.Fields(line)...)...)
	}
	run := func(line, input string) string {
		t.Helper()
		command := newCommand(ctx, line)
		command.Stdin = strings.NewReader(input)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "etcdctl %s: %s", line, output)
		return strings.Join(strings.Fields(string(output)), " ")
	}
	requireFailure := func(line, expected string) {
		t.Helper()
		output, err := newCommand(ctx, line).CombinedOutput()
		require.Error(t, err, "etcdctl %s: %s", line, output)
		require.Contains(t, string(output), expected)
	}
	// readLines returns the first lines of a command that does not exit.
	readLines := func(line string, count int) string {
		t.Helper()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		command := newCommand(ctx, line)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		var lines []string
		for scanner := bufio.NewScanner(output); len(lines) < count && scanner.Scan(); {
			lines = append(lines, scanner.Text())
		}
		cancel()
		require.Error(t, command.Wait(), "etcdctl %s exited by itself", line)
		return strings.Join(lines, " ")
	}

	require.Equal(t, "OK", run("put route/1 north", ""))
	require.Equal(t, "OK route/1 north", run("put route/1 south --prev-kv", ""))
	require.Equal(t, "OK", run("put route/2", "east"))
	require.Equal(t, "route/1 south", run("get route/1", ""))
	require.Equal(t, "route/1 north", run("get route/1 --rev 2", ""))
	require.Equal(t, "route/2 route/1", run("get route/ --prefix --keys-only --order DESCEND", ""))
	require.Equal(t, "route/1 south route/2 east", run("get route/ --prefix --stream", ""))
	txn := "value(\"route/1\") = \"south\"\n\nput route/1 west\n\nget route/1\n\n"
	require.Equal(t, "SUCCESS OK", run("txn", txn))
	require.Equal(t, "FAILURE route/1 west", run("txn", txn))
	require.Equal(t, "2", run("del route/ --prefix", ""))
	require.Equal(t, "PUT route/1 west DELETE route/1", readLines("watch route/1 --rev 4", 5))
	require.Equal(t, "compacted revision 4", run("compaction 4", ""))
	requireFailure("get route/1 --rev 3", "required revision has been compacted")

	lease := strings.Fields(run("lease grant 600", ""))[1]
	require.Equal(t, "OK", run("put presence here --lease "+lease, ""))
	require.Regexp(t, `granted with TTL\(600s\), remaining\(\d+s\), attached keys\(\[presence\]\)`, run("lease timetolive --keys "+lease, ""))
	require.Contains(t, run("lease keep-alive --once "+lease, ""), "keepalived with TTL(600)")
	require.Equal(t, "found 1 leases "+lease, run("lease list", ""))
	require.Contains(t, run("lease revoke "+lease, ""), "revoked")
	require.Empty(t, run("get presence", ""))

	require.Regexp(t, `^ETCD_LOCK_KEY=dock/[0-9a-f]+$`, "ETCD_LOCK_KEY="+run("lock dock printenv ETCD_LOCK_KEY", ""))
	require.Regexp(t, `^chief/[0-9a-f]+ depot-1$`, readLines("elect chief depot-1", 2))

	members, statuses := run("member list", ""), run("endpoint status --cluster", "")
	for _, node := range peerlog.Nodes {
		require.Contains(t, members, node.Name)
		require.Contains(t, statuses, node.EtcdAddress+", "+strings.TrimLeft(node.Key[:16], "0"))
	}
	require.Equal(t, 3, strings.Count(run("endpoint health --cluster", ""), "is healthy"))
	requireFailure("defrag", "Unimplemented")
	requireFailure("user list", "Unimplemented")
}
