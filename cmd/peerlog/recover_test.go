package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/recoverer"
)

// killNodes returns once no running node sees a leader.
func (c commandLine) killNodes(names ...string) {
	for _, name := range names {
		c.cluster.FindByName(name).Kill()
	}
	for _, running := range c.cluster.Nodes {
		if running.IsRunning() {
			waitForNodeStatus(c.t, running, func(status node.Status) bool {
				hasFeed := status.Role != membership.RoleVoter && status.Feed != nil && status.Feed.StalenessSeconds < 3
				return status.Leader == "" && (!hasFeed || status.Feed.StalenessSeconds < 0)
			})
		}
	}
}

func (c commandLine) startNodes(names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.cluster.FindByName(name).Start())
	}
}

// waitForStorage returns once the node called name answers, which needs no quorum.
func (c commandLine) waitForStorage(name string) {
	waitForNodeStatus(c.t, c.cluster.FindByName(name), func(status node.Status) bool { return status.LastEntry != nil })
}

// waitForSuccession returns the diverged replicas of the node called name, once it is ready in that succession.
func (c commandLine) waitForSuccession(name string, number uint64) (divergedReplicas []string) {
	waitForNodeStatus(c.t, c.cluster.FindByName(name), func(status node.Status) bool {
		if status.Succession == nil || status.Succession.Number != number {
			return false
		}
		divergedReplicas = status.Succession.DivergedReplicas
		return status.IsReady
	})
	return divergedReplicas
}

func (c commandLine) requireRetired(name string) {
	voter := c.cluster.FindByName(name)
	require.NoError(c.t, voter.Start())
	voter.AllowExit()
	require.Eventually(c.t, func() bool { return !voter.IsRunning() }, time.Minute, 20*time.Millisecond)
	require.Contains(c.t, voter.ReadLogTail(), "has replaced this voter's cluster")
}

func TestRecoverContinuesTheNewestLog(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Followers: 1, Leaves: 1, Relays: 1})
	c.requireFailure(1, "sees a leader", "recover", "--yes")
	c.run(0, "log", "append", "truck/1/log", "early")
	c.run(0, "wait", "voter-3", "leaf-1")
	require.NoError(t, c.cluster.FindByName("voter-3").Stop())
	require.NoError(t, c.cluster.FindByName("leaf-1").Stop())
	c.run(0, "log", "append", "truck/1/log", "late")
	c.run(0, "put", "truck/1/route", "Turin")
	c.run(0, "wait", "follower-1")
	c.killNodes("voter-1", "voter-2")
	c.startNodes("voter-3")
	c.waitForStorage("voter-3")

	c.requireFailure(1, "pass --stopped voter-1,voter-2", "recover", "--yes")
	c.requireFailure(1, `"voter-3", which is running`, "recover", "--yes", "--stopped=voter-1,voter-2,voter-3")
	c.withStdin("yes\n").requireFailure(1, "nothing was changed", "recover", "--stopped=voter-1,voter-2")
	var proposal recoverer.Proposal
	c.withStdin("recover\n").runJSON(0, &proposal, "recover", "--stopped=voter-1,voter-2")
	require.NotZero(t, proposal.CommittedLogIndex)
	require.Equal(t, proposal.OldLogIndex, proposal.CommittedLogIndex, "a follower has only committed entries")
	require.Equal(t, []string{"voter-3"}, proposal.Voters)
	require.Equal(t, "follower-1", proposal.Source)
	require.True(t, proposal.MayLoseWrites)

	c.requireOutput("Turin\n", "get", "truck/1/route")
	c.startNodes("leaf-1")
	for _, name := range []string{"voter-3", "follower-1", "leaf-1", "relay-1"} {
		require.Empty(t, c.waitForSuccession(name, 1), name)
	}
	c.requireOutput("Turin\n", "get", "truck/1/route", "--node", "leaf-1")
	c.run(0, "log", "append", "truck/1/log", "new")
	for _, name := range []string{"voter-3", "follower-1", "leaf-1"} {
		stdout, stderr := c.run(1, "log", "read", "truck/1/log", "--node", name)
		require.Regexp(t, `(?s)early.*late.*new`, stdout, name)
		gap := fmt.Sprint("log index 5 is compacted; the oldest available index is ", proposal.LogIndex)
		require.Contains(t, stderr, gap, name)
	}
	c.run(0, "verify")
	c.run(0, "backup", filepath.Join(t.TempDir(), "file.backup"))
	c.requireRetired("voter-1")
}

func TestRecoverFromABackupKeepsNewerReplicas(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Followers: 1, Leaves: 1, Relays: 1})
	file, follower := filepath.Join(t.TempDir(), "file.backup"), c.cluster.FindByName("follower-1")
	stolenKey := identity.GeneratePrivateKey().Public().String()
	c.run(0, "member", "add", "stolen", "--role=client", "--read=", "--key", stolenKey)
	c.run(0, "put", "truck/1/route", "Bern")
	c.run(0, "log", "append", "truck/1/log", "early")
	c.run(0, "backup", file)
	c.run(0, "member", "remove", "stolen")
	c.run(0, "put", "truck/1/route", "Turin")
	c.run(0, "wait", "follower-1", "leaf-1")
	voterNames := []string{"voter-1", "voter-2", "voter-3"}
	c.killNodes(voterNames...)
	for _, name := range voterNames {
		require.NoError(t, os.RemoveAll(c.cluster.FindByName(name).DataDirectory))
	}
	// Otherwise the voters would copy the follower's data.
	require.NoError(t, follower.Stop())
	c.startNodes(voterNames...)
	for _, name := range voterNames {
		c.waitForStorage(name)
	}

	arguments := []string{"recover", "--yes", "--from", file}
	c.requireFailure(exitUsage, "only relay-1 has a member list", arguments...)
	arguments = append(arguments, "--members-from=relay-1")
	c.requireFailure(1, "pass --as-voter", arguments...)
	arguments = append(arguments, "--as-voter", c.cluster.FindByName("voter-1").ConfigPath)
	c.run(0, append(arguments, "--ignore-other-survivors")...) // leaf-1 runs, and has the put of Turin

	c.requireOutput("Bern\n", "get", "truck/1/route")
	stdout, _ := c.run(0, "member", "list")
	require.NotContains(t, stdout, "stolen")
	stdout, _ = c.run(0, "log", "read", "truck/1/log")
	require.Contains(t, stdout, "early")
	c.startNodes("follower-1")
	require.Len(t, c.waitForSuccession("leaf-1", 1), 1)
	kept := c.waitForSuccession("follower-1", 1)
	require.Equal(t, []string{filepath.Join(follower.DataDirectory, "diverged-1")}, kept)
	c.requireOutput("Bern\n", "get", "truck/1/route", "--node", "leaf-1", "--local")
	c.waitForOutput(`follower-1.*keeps writes that a recovery has lost`, "status")

	// These are the steps of docs/recovery.md.
	rescued := t.TempDir()
	ownerPath := filepath.Join(follower.DataDirectory, "owner.json")
	require.NoError(t, os.Link(ownerPath, filepath.Join(rescued, "owner.json")))
	require.NoError(t, os.Rename(kept[0], filepath.Join(rescued, "replica")))
	command := c.newCommand(t.Context(), "backup", "--json", "--from-node", follower.ConfigPath, file+".lost")
	command.Env = append(command.Env, "PEERLOG_DATA_DIR="+rescued)
	output, err := command.Output()
	require.NoError(t, err)
	var summary struct {
		LogIndex uint64 `json:"log_index"`
	}
	require.NoError(t, json.Unmarshal(output, &summary))
	require.Equal(t, uint64(6), summary.LogIndex, "the log index of the put of Turin")
	require.Empty(t, c.waitForSuccession("follower-1", 1))
}

func TestRecoverRefusesToDropReachableWritesAndRevocations(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Relays: 1})
	file, survivor := filepath.Join(t.TempDir(), "file.backup"), c.cluster.FindByName("voter-3")
	c.run(0, "backup", file)
	c.run(0, "put", "route", "Turin")
	c.run(0, "wait", survivor.Name)
	require.NoError(t, survivor.Stop())
	var list client.MemberList
	c.runJSON(0, &list, "member", "remove", "client-b")
	relay := c.cluster.FindByName("relay-1")
	waitForNodeStatus(t, relay, func(status node.Status) bool { return status.MembersVersion == list.Version })
	c.killNodes("voter-1", "voter-2")
	c.startNodes(survivor.Name)
	c.waitForStorage(survivor.Name)

	arguments := []string{"recover", "--yes", "--stopped=voter-1,voter-2"}
	c.requireFailure(exitUsage, "remove client-b", arguments...)
	// The survivor has missed the removal of this key, and the relay has not.
	removed := c
	removed.configPath = c.cluster.GetClientConfigPath("B")
	removed.requireFailure(1, "relay-1 says that this key was removed", arguments...)
	arguments = append(arguments, "--members-from=relay-1", "--from", file)
	c.requireFailure(1, "these nodes have newer data: voter-3", arguments...)
	c.run(0, append(arguments, "--ignore-other-survivors")...)
	c.requireFailure(3, "key not found", "get", "route")
	require.Len(t, c.waitForSuccession(survivor.Name, 1), 1)
	stdout, _ := c.run(0, "member", "list")
	require.NotContains(t, stdout, "client-b")
}

// growSoleVoter adds two voters, and leaves "Bern" in the key route.
func (c commandLine) growSoleVoter() {
	t := c.t
	directory := t.TempDir()
	var content string
	// An outgoing connection could take an ephemeral port before the voter listens on it.
	addresses, release, err := devcluster.ReserveAddresses(2)
	require.NoError(t, err)
	t.Cleanup(release)
	for index, name := range []string{"added-1", "added-2"} {
		content += fmt.Sprintf("[[members]]\nname = %q\nrole = 'voter'\naddresses = [%q]\n", name, addresses[index])
	}
	path := filepath.Join(directory, "voters.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	c.run(0, "put", "route", "Turin")

	arguments := []string{"recover", "--yes", "--add-voters", path, "--dir", directory}
	c.requireFailure(1, "the new voter added-1 is not running", arguments...)
	c.run(0, "put", "route", "Bern")
	for _, name := range []string{"added-1", "added-2"} {
		voter := c.newCommand(t.Context(), "node", "--config", filepath.Join(directory, name, node.NodeConfigName),
			"--http-address=off", "--marker-file", filepath.Join(directory, name+".marker"))
		require.NoError(t, voter.Start())
		t.Cleanup(func() { _ = voter.Wait() }) // the test's context has killed it
	}
	var proposal recoverer.Proposal
	require.Eventually(t, func() bool {
		output, err := c.newCommand(t.Context(), append(arguments, "--json")...).Output()
		return err == nil && json.Unmarshal(output, &proposal) == nil
	}, time.Minute, 100*time.Millisecond)
	require.False(t, proposal.MayLoseWrites)
}

func TestRecoverGrowsASoleVoter(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1})
	c.growSoleVoter()
	require.Empty(t, c.waitForSuccession("follower-1", 1))

	c.run(0, "get", "route") // the client's cache now has the added voters
	c.cluster.FindByName("voter-1").Kill()
	c.requireOutput("Bern\n", "get", "route")
	c.run(0, "put", "route", "Basel")
	c.run(0, "lock", "dock", "--try", "--", "true") // no write was lost, so there is no embargo
}

func TestImageOfASoleVoterJoinsTheSuccessor(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	voter, image := c.cluster.FindByName("voter-1"), filepath.Join(t.TempDir(), "image")
	c.run(0, "put", "route", "Oslo")
	require.NoError(t, voter.Stop())
	require.NoError(t, os.CopyFS(image, os.DirFS(voter.DataDirectory)))
	c.startNodes(voter.Name)
	c.run(0, "wait")
	c.growSoleVoter()

	voter.Kill()
	require.NoError(t, errors.Join(os.RemoveAll(voter.DataDirectory), os.Remove(voter.MarkerPath)))
	require.NoError(t, os.Rename(image, voter.DataDirectory))
	c.startNodes(voter.Name)
	stale := c
	stale.configPath = c.cluster.GetClientConfigPath("B") // it knows only the first voter
	var output []byte
	require.Eventually(t, func() bool {
		var err error
		output, err = stale.newCommand(t.Context(), "get", "route").Output()
		return err == nil
	}, time.Minute, 100*time.Millisecond)
	require.Equal(t, "Bern\n", string(output))
}

func TestOfflineLeafAdoptsTwoSuccessionsOfAnUnknownSigner(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Leaves: 1})
	require.NoError(t, c.cluster.FindByName("leaf-1").Stop())
	directory := t.TempDir()
	path := filepath.Join(directory, "members.toml")
	require.NoError(t, os.WriteFile(path, []byte("[[members]]\nname = 'safe'\nrole = 'client'\nrecover = true"), 0o600))
	c.run(0, "member", "add", "--file", path, "--dir", directory)
	c.run(0, "put", "truck/1/route", "Turin")
	c.run(0, "wait")
	safe := c
	safe.configPath = filepath.Join(directory, "safe", node.ClientConfigName)

	// A majority of voters is running, but two of the three have lost their disks.
	c.killNodes("voter-1", "voter-2")
	require.NoError(t, os.RemoveAll(c.cluster.FindByName("voter-2").DataDirectory))
	c.startNodes("voter-2")
	c.waitForStorage("voter-2")
	c.requireFailure(1, "lacks the recover grant", "recover", "--yes", "--stopped=voter-1")
	var proposal recoverer.Proposal
	safe.runJSON(0, &proposal, "recover", "--yes", "--stopped=voter-1")
	require.Equal(t, []string{"voter-2", "voter-3"}, proposal.Voters)
	c.run(0, "put", "truck/1/route", "Bern")
	c.killNodes("voter-3")
	safe.run(0, "recover", "--yes", "--stopped=voter-3")

	c.startNodes("leaf-1")
	require.Empty(t, c.waitForSuccession("leaf-1", 2))
	c.run(0, "wait", "leaf-1")
	c.requireOutput("Bern\n", "get", "truck/1/route", "--node", "leaf-1", "--local")
	c.requireRetired("voter-1")
	c.requireRetired("voter-3")

	// A member that is added now gets the first cluster_id, and only the last voter as its seed.
	c.run(0, "member", "add", "late", "--role=client", "--read=", "--dir", directory)
	lateConfigPath := filepath.Join(directory, "late", node.ClientConfigName)
	c.requireOutput("Bern\n", "get", "truck/1/route", "--config", lateConfigPath)
}

func TestSupersedeEndsASecondSuccessor(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	first, second := c.cluster.FindByName("voter-1"), c.cluster.FindByName("voter-2")
	other := c
	other.configPath = c.cluster.GetClientConfigPath("B")
	c.killNodes("voter-2", "voter-3")
	c.run(0, "recover", "--yes", "--stopped=voter-2,voter-3")
	c.run(0, "put", "owner", "first")
	require.NoError(t, first.Stop())
	c.startNodes(second.Name)
	c.waitForStorage(second.Name)
	var conflicting recoverer.Proposal
	other.runJSON(0, &conflicting, "recover", "--yes", "--stopped=voter-1,voter-3")
	other.run(0, "put", "owner", "second")
	c.startNodes(first.Name)
	c.waitForSuccession(first.Name, 1)
	c.requireOutput("first\n", "get", "owner")
	other.requireOutput("second\n", "get", "owner")

	second.AllowExit()
	c.run(0, "recover", "--yes", "--supersede", conflicting.ID.String())
	require.Eventually(t, func() bool { return !second.IsRunning() }, time.Minute, 20*time.Millisecond)
	require.Contains(t, second.ReadLogTail(), "has replaced this voter's cluster")
	other.requireOutput("first\n", "get", "owner")
}

func isRetired(status node.Status) bool {
	return strings.Contains(status.Problem, "has retired its cluster")
}

// interruptRecovery kills the first three of five voters, and runs `peerlog recover` until voter-4 has retired.
// voter-5 is killed before it can.
func (c commandLine) interruptRecovery() (arguments []string) {
	t := c.t
	c.killNodes("voter-1", "voter-2", "voter-3")
	arguments = []string{"recover", "--stopped=voter-1,voter-2,voter-3"}
	interrupted := c.newCommand(t.Context(), arguments...)
	interrupted.Stdin = nil
	answer, err := interrupted.StdinPipe()
	require.NoError(t, err)
	prompt, err := interrupted.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, interrupted.Start())
	_, err = bufio.NewReader(prompt).ReadString('"') // the survey has ended
	require.NoError(t, err)
	c.cluster.FindByName("voter-5").Kill()
	_, err = io.WriteString(answer, "recover\n")
	require.NoError(t, err)
	waitForNodeStatus(t, c.cluster.FindByName("voter-4"), isRetired)
	c.waitForEndorsements("voter-4", 1)
	require.NoError(t, interrupted.Process.Kill())
	require.Error(t, interrupted.Wait())
	return arguments
}

func TestInterruptedRecoveryIsRepeated(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 5})
	c.run(0, "put", "route", "Turin")
	c.run(0, "wait", "voter-4", "voter-5")
	arguments, retired := c.interruptRecovery(), c.cluster.FindByName("voter-4")

	retired.Kill()
	c.startNodes("voter-4", "voter-5")
	waitForNodeStatus(t, retired, isRetired)
	c.waitForStorage("voter-5")
	var proposal recoverer.Proposal
	c.runJSON(0, &proposal, append(arguments, "--yes")...)
	require.Equal(t, uint64(2), proposal.Number)
	require.Equal(t, []string{"voter-4", "voter-5"}, proposal.Voters)
	c.requireOutput("Turin\n", "get", "route")
}

func TestSuccessionEndsPendingWritesAndLocks(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	config, err := client.LoadConfig(c.configPath)
	require.NoError(t, err)
	config.RetryTimeout.Duration = time.Hour
	writer, err := client.New(config)
	require.NoError(t, err)
	defer writer.Close()
	lock, err := writer.Lock(t.Context(), "dock", time.Hour)
	require.NoError(t, err)
	leader, err := c.cluster.WaitForLeader(t.Context())
	require.NoError(t, err)
	other := c.cluster.Nodes[(slices.Index(c.cluster.Nodes, leader)+1)%3]
	other.Kill()
	require.NoError(t, leader.Pause())
	waitUntilStopped(t, leader.PID())
	result := make(chan error, 1)
	put := client.Txn{Then: []client.Op{client.OpPut("pending", nil)}}
	writer.TxnAsync(t.Context(), put, func(_ client.TxnResult, err error) { result <- err })
	time.Sleep(time.Second) // the attempt reaches the paused leader's socket
	c.killNodes(leader.Name)

	var proposal recoverer.Proposal
	c.runJSON(0, &proposal, "recover", "--yes", "--stopped", leader.Name+","+other.Name)
	err = <-result
	require.ErrorIs(t, err, client.ErrUnknownOutcome)
	require.ErrorContains(t, err, "replaced by succession 1")
	_, err = writer.Put(t.Context(), "later", nil)
	require.NoError(t, err)
	_, err = writer.Put(t.Context(), "guarded", nil, client.If(lock.Guard()))
	require.ErrorIs(t, err, client.ErrCompareFailed)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = writer.Lock(ctx, "dock", time.Minute)
	require.ErrorIs(t, err, context.DeadlineExceeded, "the old holder may act until its TTL has passed")
	// The leader may have replicated the write before its signal arrived. The successor must not apply it.
	if found, err := writer.Get(t.Context(), "pending"); !errors.Is(err, client.ErrKeyNotFound) {
		require.NoError(t, err)
		require.Less(t, found.ModIndex, proposal.LogIndex)
	}
}

func TestRecoverDeclaresVotersLostIfThatIsEnough(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 5})
	c.run(0, "put", "route", "Turin")
	c.killNodes("voter-1", "voter-2", "voter-3", "voter-4", "voter-5")
	for _, voter := range c.cluster.Nodes[1:] {
		require.NoError(t, os.Remove(voter.MarkerPath)) // a reboot
		require.NoError(t, voter.Start())
	}
	for _, voter := range c.cluster.Nodes[1:] {
		c.waitForStorage(voter.Name)
	}
	c.requireFailure(1, "nothing was changed", "recover")
	var declaration recoverer.Declaration
	c.runJSON(0, &declaration, "recover", "--yes")
	require.Equal(t, []string{"voter-1"}, declaration.LostVoters)
	c.requireOutput("committed at log index 3\n", "put", "route", "Bern")
}

// waitUntilStopped waits for each thread of the process, because one that has yet to get SIGSTOP can still commit.
func waitUntilStopped(t *testing.T, processID int) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", processID))
	require.NoError(t, err)
	for _, path := range paths {
		require.Eventually(t, func() bool {
			status, err := os.ReadFile(path)
			return err != nil || strings.Contains(string(status), "(stopped)")
		}, time.Minute, time.Millisecond)
	}
}
