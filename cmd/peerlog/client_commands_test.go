package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

// commandLine runs the real binary against a cluster of real processes.
type commandLine struct {
	t          *testing.T
	cluster    *devcluster.Cluster
	configPath string
	stdin      string
}

func startCommandLine(t *testing.T, options devcluster.Options) commandLine {
	t.Parallel()
	cluster := clustertest.Start(t, options)
	return commandLine{t: t, cluster: cluster, configPath: cluster.GetClientConfigPath("A")}
}

func (c commandLine) withStdin(stdin string) commandLine {
	c.stdin = stdin
	return c
}

func (c commandLine) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	executable := clustertest.BuildExecutable(c.t)
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Env = append(os.Environ(), "PEERLOG_CONFIG="+c.configPath, "PEERLOG="+executable)
	command.Stdin = strings.NewReader(c.stdin)
	return command
}

// run checks the exit code, and returns the standard output and the standard error.
func (c commandLine) run(expectedCode int, arguments ...string) (stdout, stderr string) {
	c.t.Helper()
	var output, errorOutput bytes.Buffer
	command := c.newCommand(c.t.Context(), arguments...)
	command.Stdout, command.Stderr = &output, &errorOutput
	err := command.Run()
	require.Equal(c.t, expectedCode, command.ProcessState.ExitCode(), "peerlog %q: %v\n%s%s", arguments, err, &output, &errorOutput)
	return output.String(), errorOutput.String()
}

func (c commandLine) requireOutput(expected string, arguments ...string) {
	c.t.Helper()
	stdout, _ := c.run(0, arguments...)
	require.Equal(c.t, maskTimes(expected), maskTimes(stdout))
}

var eventTimePattern = regexp.MustCompile(`\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z`)

func maskTimes(text string) string { return eventTimePattern.ReplaceAllString(text, "TIME") }

func (c commandLine) requireFailure(expectedCode int, expectedMessage string, arguments ...string) {
	c.t.Helper()
	_, stderr := c.run(expectedCode, arguments...)
	require.Contains(c.t, stderr, expectedMessage)
}

func (c commandLine) runJSON(expectedCode int, result any, arguments ...string) {
	c.t.Helper()
	stdout, _ := c.run(expectedCode, append(arguments, "--json")...)
	require.NoError(c.t, json.Unmarshal([]byte(stdout), result), stdout)
}

// start starts a command that runs until it is stopped, and returns a reader of its lines.
func (c commandLine) start(arguments ...string) (command *exec.Cmd, readLine func() string) {
	command = c.newCommand(c.t.Context(), arguments...)
	stdout, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	lines := bufio.NewReader(stdout)
	return command, func() string {
		line, err := lines.ReadString('\n')
		require.NoError(c.t, err)
		return strings.TrimSuffix(line, "\n")
	}
}

func TestKeyCommands(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Leaves: 1})
	c.requireOutput("committed at log index 2\n", "put", "truck/1/a", "north")
	c.withStdin("\xff\x00\n").requireOutput(`{"log_index":3,"request_id":"binary"}`+"\n", "put", "truck/1/b", "--json", "--request-id", "binary")
	c.withStdin("\xff\x00\n").requireOutput("committed at log index 3\n", "put", "truck/1/b", "-", "--request-id", "binary")
	c.withStdin("\xff\x00\n").requireOutput(`{"log_index":3,"request_id":"binary","is_replay":true}`+"\n",
		"put", "truck/1/b", "--json", "--request-id", "binary")
	c.requireFailure(6, "different request", "put", "truck/1/b", "other", "--request-id", "binary")
	c.requireOutput("\xff\x00\n", "get", "truck/1/b", "--raw")
	c.requireOutput("north\n", "get", "truck/1/a", "--node", "leaf-1", "--local", "--min-index", "3")
	c.requireOutput("truck/1/a\tnorth\ntruck/1/b\t\"\\xff\\x00\\n\"\n", "get", "--prefix", "truck/")
	c.requireOutput(`{"log_index":3,"keys":[{"key":"truck/1/b","value_base64":"/wAK","create_index":3,"mod_index":3,"version":1}]}`+"\n",
		"get", "--prefix", "", "--descending", "--limit", "1", "--json")
	c.requireOutput("1\n", "get", "truck/", "--end", "truck/1/b", "--count-only")
	c.requireFailure(3, "key not found", "get", "truck/1/b", "--at-index", "2")
	c.requireFailure(1, "does not hold", "get", "truck/2/a", "--node", "leaf-1")
	c.requireFailure(3, "compare failed", "put", "truck/1/a", "south", "--if-missing")
	c.requireOutput("committed at log index 4\n", "put", "truck/1/a", "south", "--if-mod-index", "2", "--if-value", "north")
	c.withStdin(strings.Repeat("v", 2<<20)).requireFailure(4, "above the limit", "put", "large")

	claim := c.withStdin("\ufeff" + `{"if": [{"key": "owner", "version": 0}], "then": [{"op": "put", "key": "owner", "value": "7"}], "else": [{"op": "get", "key": "owner"}]}`)
	claim.requireOutput("ran \"then\" at log index 5\n", "txn")
	stdout, _ := claim.run(3, "txn")
	require.Equal(t, "ran \"else\" at log index 5\nowner\t7\n", stdout)

	watch, readEvent := c.start("watch", "--prefix", "truck/1/", "--from-index", "4", "--node", "leaf-1")
	require.Equal(t, "4\tput\ttruck/1/a\tsouth\tTIME\tclient-a", maskTimes(readEvent()))
	c.requireOutput("committed at log index 6\n", "log", "append", "truck/1/done", "42")
	c.requireOutput("deleted 2 at log index 7\n", "del", "--prefix", "truck/")
	require.Equal(t, "7\tdelete\ttruck/1/a\t\tTIME\tclient-a", maskTimes(readEvent()))
	require.NoError(t, watch.Process.Signal(os.Interrupt))
	require.NoError(t, watch.Wait())
	c.requireFailure(3, "key not found", "del", "truck/1/a")
	c.requireOutput("5\tput\towner\t7\tTIME\tclient-a\n", "log", "read", "owner")
	c.requireOutput(`{"log_index":6,"cursor":"7","type":"append","key":"truck/1/done","value":"42","mod_index":6,`+
		`"time":"TIME","writer":"client-a"}`+"\n",
		"log", "follow", "--from-index", "6", "--limit", "1", "--json")

	c.requireFailure(2, "--all", "del", "--prefix", "")
	c.requireFailure(2, "expected KEY=TOKEN", "put", "k", "v", "--guard", "")
	c.requireFailure(2, "--request-id is empty", "put", "k", "v", "--request-id", "")
	c.withStdin(`{"then": [{"op": "put", "key": "k"}]}`).requireFailure(2, `then[0]: expected exactly one of "value"`, "txn")
}

func TestLeaseAndLockCommands(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	stdout, _ := c.run(0, "lease", "grant", "5m")
	id := strings.TrimSpace(stdout)
	c.run(0, "put", "online", "yes", "--lease", id)
	c.requireOutput("renewed lease "+id+" for 5m0s\n", "lease", "renew", id)
	c.requireOutput(id+"\n", "lease", "list")
	var lease leaseJSON
	c.runJSON(0, &lease, "lease", "get", id)
	require.Equal(t, "online", *lease.Keys[0].Key)
	c.run(0, "lease", "revoke", id)
	c.run(3, "lease", "get", id)
	c.run(3, "get", "online")

	holder, readGuard := c.start("lock", "dock", "--ttl", "1m")
	guard := readGuard()
	c.run(0, "put", "state", "loading", "--guard", guard)
	c.requireFailure(1, "executable file not found", "lock", "dock", "--", "no-such-command")
	c.requireFailure(4, "not acquired within", "lock", "dock", "--wait", "100ms")
	require.NoError(t, holder.Process.Signal(os.Interrupt))
	require.NoError(t, holder.Wait())
	c.run(3, "put", "state", "stale", "--guard", guard)
	c.run(7, "lock", "dock", "--", "sh", "-c", `"$PEERLOG" put state empty --guard "$PEERLOG_LOCK_GUARD" && exit 7`)
	c.requireFailure(137, "sh: signal: killed", "lock", "dock", "--", "sh", "-c", "kill -9 $$")
	c.run(0, "put", "truck/7/route", "north")
	c.requireFailure(4, `key "truck/7/route" has no lease`, "lock", "truck/7", "--", "true")
	c.requireOutput("", "lease", "list")
	c.requireFailure(1, `lost lock "dock"`, "lock", "dock", "--ttl", "3s", "--", "sh", "-c", `"$PEERLOG" lease revoke $("$PEERLOG" lease list) && exec sleep 60`)
}

func TestInterruptedBenchPrintsNoResult(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	var stdout, stderr bytes.Buffer
	bench := c.newCommand(t.Context(), "bench", "--rate", "50", "--duration", "10m", "--keys", "1000", "--json")
	bench.Stdout, bench.Stderr = &stdout, &stderr
	require.NoError(t, bench.Start())
	c.run(0, "watch", "--prefix", "bench/", "--from-index", "1", "--limit", "50")
	require.NoError(t, bench.Process.Signal(os.Interrupt))
	require.Error(t, bench.Wait())
	require.Empty(t, stdout.String())
	require.Contains(t, stderr.String(), "the run has no result: interrupt signal received")
}

func TestMemberCommands(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	getMember := func(name string) client.Member {
		var list client.MemberList
		c.runJSON(0, &list, "member", "list")
		index := slices.IndexFunc(list.Members, func(member client.Member) bool { return member.Name == name })
		require.GreaterOrEqual(t, index, 0, "no member %s", name)
		return list.Members[index]
	}
	newKey := func() identity.Key { return identity.GeneratePrivateKey().Public() }
	var file strings.Builder
	for number := range 300 {
		fmt.Fprintf(&file, "[[members]]\r\nname = 'truck-%d'\r\nkey = '%s'\r\nrole = 'leaf'\r\nread = ['truck/%[1]d/']\r\nwrite = ['w']\r\n", number, newKey())
	}
	path := filepath.Join(t.TempDir(), "trucks.toml")
	require.NoError(t, os.WriteFile(path, []byte(file.String()), 0o600))
	c.requireOutput("added 300; the member list is at version 2\n", "member", "add", "--file", path)
	replacement := newKey()
	c.run(0, "member", "update", "truck-7", "--key", replacement.String(), "--clear", "write")
	require.Equal(t, client.Member{Name: "truck-7", Key: replacement, Role: client.RoleLeaf, Read: client.Prefixes{"truck/7/"}}, getMember("truck-7"))
	c.run(0, "member", "remove", "--file", path)
	c.requireFailure(4, "no member has the name", "member", "remove", "truck-7")
	c.requireFailure(4, "add the replacement", "member", "remove", "voter-1")

	voter, err := c.cluster.AddNode(membership.Member{Name: "voter-4", Role: membership.RoleVoter, Site: "A"})
	require.NoError(t, err)
	c.run(0, "member", "add", "voter-4", "--role", "voter", "--key", voter.Key.String(), "--address", voter.Addresses[0])
	require.True(t, getMember("voter-4").Learner)
	require.NoError(t, voter.Start())
	for deadline := time.Now().Add(time.Minute); getMember("voter-4").Learner; {
		require.True(t, time.Now().Before(deadline), "the learner was not promoted")
	}
	c.run(0, "wait", "voter-4") // for its backfill, without which the removal is refused
	c.run(0, "member", "move-leader", "voter-4")
	c.run(0, "member", "remove", "voter-1")
	removed := c.cluster.FindByName("voter-1")
	<-removed.Exited()
	require.ErrorContains(t, removed.CheckNotCrashed(), "removed from the cluster")
	c.cluster.Nodes = slices.DeleteFunc(c.cluster.Nodes, func(node *devcluster.Node) bool { return node == removed })
	// The new voter's address is enough.
	config, err := client.LoadConfig(c.cluster.GetClientConfigPath("A"))
	require.NoError(t, err)
	config.Seeds = []client.Seed{{Key: voter.Key, Role: client.RoleVoter, Addresses: voter.Addresses}}
	require.NoError(t, config.Save(c.cluster.GetClientConfigPath("A")))
	c.run(0, "put", "k", "v")
}

func TestStatusVerifyAndOutcomesUnderFaults(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Followers: 1, Leaves: 1, Relays: 1})
	c.run(0, "put", "truck/1/a", "v")
	c.run(0, "put", "other", "v")
	stdout, _ := c.run(0, "status")
	require.Regexp(t, `(?m)^voter-\d +voter +\w +leader `, stdout)
	var status client.NodeStatus
	c.runJSON(0, &status, "status", "--node", "leaf-1", "--min-index", "3")
	require.Equal(t, client.RoleLeaf, status.Role)
	require.EqualValues(t, 3, status.LogIndex)
	stdout, _ = c.run(0, "verify")
	require.Regexp(t, `(?s)follower-1 +follower +match +2 .*leaf-1 +leaf +match +1 .*\nmatch at log index 3\n$`, stdout)

	c.cluster.FindByName("follower-1").Kill()
	stdout, _ = c.run(5, "verify", "--retry-timeout", "2s")
	require.Regexp(t, `(?s)follower-1 +follower +unknown .*\nunknown at log index 3\n$`, stdout)

	// The leader cannot commit, so a write that it has accepted is unknown, and a later one is refused.
	leader, err := c.cluster.WaitForLeader(t.Context())
	require.NoError(t, err)
	others := slices.DeleteFunc(c.cluster.FilterByRole(membership.RoleVoter), func(voter *devcluster.Node) bool { return voter == leader })
	for _, voter := range others {
		require.NoError(t, voter.Pause())
	}
	var message bytes.Buffer
	first := c.newCommand(t.Context(), "put", "uncertain", "v", "--retry-timeout", "1s")
	first.Stderr = &message
	require.Error(t, first.Run())
	c.requireFailure(4, "not applied", "put", "refused", "v", "--retry-timeout", "1s")
	c.requireFailure(1, "no reachable node is the leader", "status", "--retry-timeout", "1s")
	for _, voter := range others {
		require.NoError(t, voter.Resume())
	}
	if first.ProcessState.ExitCode() == exitUnknownOutcome {
		id := regexp.MustCompile(`--request-id (\S+)`).FindStringSubmatch(message.String())[1]
		c.requireOutput("committed at log index 4\n", "put", "uncertain", "v", "--request-id", id, "--retry-timeout", "1m")
	} else { // the leader had stepped down before the command connected
		require.Equal(t, exitNotApplied, first.ProcessState.ExitCode(), message.String())
		c.run(3, "get", "uncertain", "--retry-timeout", "1m")
	}
	c.run(3, "get", "refused", "--retry-timeout", "1m")
}

func TestLocalReadsWithoutVoters(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1, Leaves: 1, Relays: 1})
	c.run(0, "put", "truck/1/a", "v")
	readFromEachNode := func() {
		for _, node := range []string{"follower-1", "leaf-1", c.cluster.FindByName("leaf-1").Key.String()} {
			stdout, _ := c.run(0, "get", "truck/1/a", "--local", "--min-index", "2", "--node", node, "--retry-timeout", "1m")
			require.Equal(t, "v", strings.TrimSpace(stdout))
		}
	}
	readFromEachNode()
	voter := c.cluster.FindByName("voter-1")
	require.NoError(t, voter.Pause())
	readFromEachNode()
	voter.Kill()
	readFromEachNode()
	c.run(1, "get", "truck/1/a", "--node", "follower-1", "--retry-timeout", "1s")
	c.requireFailure(4, "not applied", "put", "refused", "v", "--node", "leaf-1", "--retry-timeout", "1s")
}

func TestUsageErrors(t *testing.T) {
	t.Setenv("PEERLOG_CONFIG", "")
	for commandText, expected := range map[string]string{
		"bogus": "unknown command", "member": "needs a subcommand", "lease bogus": "unknown command", "put": "KEY is missing",
		"get a b": `unexpected argument "b"`, "get a --bogus": "unknown flag", "get a --prefix --end b": "none of the others",
		"member add a --role votr": "unknown role", "get a": "PEERLOG_CONFIG", "lock -- true": "NAME is missing",
		"dev": "--dir is required", "backup -": "expected a path",
	} {
		var stderr bytes.Buffer
		require.Equal(t, exitUsage, runCommand(t.Context(), strings.Fields(commandText), nil, io.Discard, &stderr), commandText)
		require.Contains(t, stderr.String(), expected)
	}
}
