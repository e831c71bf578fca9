package main

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func dialEtcd(t *testing.T, target *devcluster.Node) *grpc.ClientConn {
	connection, err := grpc.NewClient(target.EtcdAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func TestEtcdCompactAffectsOnlyTheEtcdAPI(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.run(0, "log", "append", "truck/1/delivered", "job-42")
	c.run(0, "put", "other", "old")
	c.run(0, "put", "other", "new")
	expected, _ := c.run(0, "log", "read", "truck/1/")
	require.Contains(t, expected, "job-42")

	_, err := pb.NewKVClient(dialEtcd(t, c.cluster.Nodes[0])).Compact(t.Context(), &pb.CompactionRequest{Revision: 4})
	require.NoError(t, err)
	c.requireOutput(expected, "log", "read", "truck/1/")
	c.requireOutput(expected, "log", "read", "--from-index", "2", "--events-only")
	c.requireOutput("old\n", "get", "other", "--at-index", "3")
}

func TestPreviousValueIsNeverOmittedSilently(t *testing.T) {
	configure := func(_ *membership.Member, config *node.Config) { config.HistoryChanges = 2 }
	c := startCommandLine(t, devcluster.Options{Voters: 1, ConfigureNode: configure})
	for index := range 8 {
		c.run(0, "put", "a", fmt.Sprint(index))
	}
	stdout, stderr := c.run(0, "log", "read", "--previous", "--json")
	lines := strings.Split(stdout, "\n")
	require.NotContains(t, lines[0], "previous")
	require.Contains(t, lines[1], `"previous_unavailable":true`)
	require.Contains(t, lines[7], `"previous":{`)
	require.Contains(t, stderr, "log index 3 replaced is no longer available")

	stdout, _ = c.run(0, "log", "read", "--previous")
	lines = strings.Split(stdout, "\n")
	require.Contains(t, lines[1], "\tprevious unavailable")
	require.Contains(t, lines[7], "\tprevious\ta\t6")
}

// addVoter adds and starts a voter with no data, which takes a snapshot.
func (c commandLine) addVoter(name string) *devcluster.Node {
	added, err := c.cluster.AddNode(membership.Member{Name: name, Role: membership.RoleVoter, Site: "A"})
	require.NoError(c.t, err)
	c.run(0, "member", "add", name, "--role", "voter", "--key", added.Key.String(), "--address", added.Addresses[0])
	require.NoError(c.t, added.Start())
	require.NoError(c.t, devcluster.WaitUntilReady(c.t.Context(), added))
	return added
}

// receiveEtcdEvents returns the first eventCount events of the key "a" from revision, as "type@revision".
func receiveEtcdEvents(t *testing.T, target *devcluster.Node, revision int64, eventCount int) (events []string) {
	stream, err := pb.NewWatchClient(dialEtcd(t, target)).Watch(t.Context())
	require.NoError(t, err)
	create := &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: revision}
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	for len(events) < eventCount {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.False(t, response.Canceled, "%v", response)
		for _, event := range response.Events {
			events = append(events, fmt.Sprintf("%v@%d", event.Type, event.Kv.ModRevision))
		}
	}
	return events
}

func TestNewNodesNeverReturnLessSilently(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	c.run(0, "put", "a", "1")
	c.run(0, "log", "append", "topic", "old")
	follower, err := c.cluster.AddNode(membership.Member{Name: "follower-1", Role: membership.RoleFollower, Site: "A"})
	require.NoError(t, err)
	c.run(0, "member", "add", "follower-1", "--role", "follower", "--key", follower.Key.String())
	var deleted writeJSON
	c.runJSON(0, &deleted, "del", "a")
	require.NoError(t, follower.Start())
	require.NoError(t, devcluster.WaitUntilReady(t.Context(), follower))
	revision := int64(deleted.LogIndex)
	deleteEvent := fmt.Sprint("DELETE@", revision)
	require.Equal(t, []string{deleteEvent}, receiveEtcdEvents(t, follower, revision, 1))

	expected, stderr := c.run(0, "log", "read")
	require.Contains(t, expected, "old")
	require.Empty(t, stderr)
	stdout, stderr := c.run(0, "log", "read", "--node", "follower-1")
	require.Equal(t, expected, stdout)
	require.Contains(t, stderr, fmt.Sprintf("follower-1 lacks a range before log index %d", revision))
	gap := fmt.Sprintf("continues only at index %d, and a voter has the part before it", revision)
	c.requireFailure(1, gap, "log", "read", "--node", "follower-1", "--from-index", "2")
	require.Equal(t, []string{"PUT@2", deleteEvent}, receiveEtcdEvents(t, follower, 2, 2))

	stdout, stderr = c.run(0, "log", "read", "--node", "follower-1", "--local")
	require.NotContains(t, stdout, "old")
	require.Contains(t, stdout, "delete")
	note := fmt.Sprintf("peerlog: the log starts at index %d; earlier changes are not retained\n", revision)
	require.Equal(t, note, stderr)
	stdout, stderr = c.run(0, "log", "read", "topic", "--node", "follower-1", "--local") // no retained change matches
	require.Empty(t, stdout)
	require.Equal(t, note, stderr)

	voter := c.addVoter("voter-4")
	require.Equal(t, []string{"PUT@2", deleteEvent}, receiveEtcdEvents(t, voter, 2, 2))
	c.requireOutput(expected, "log", "read", "--node", "voter-4", "--through-index", "5") // before voter-4 was added
}

func TestLogReadExplainsWaitOnce(t *testing.T) {
	var stderr strings.Builder
	command := newLogReadCommand()
	command.SetErr(&stderr)
	printer := eventPrinter{flags: eventFlags{endsWithinLog: true}, in: &invocation{command: command}, nextIndex: 7}
	for range 10 {
		printer.noteStall(client.Batch{LogIndex: 7})
	}
	require.Empty(t, stderr.String())
	for range 10 {
		printer.noteStall(client.Batch{LogIndex: 6})
	}
	require.Equal(t, "peerlog: waiting for log index 7, which the node has yet to copy from a peer\n", stderr.String())
}

func startShortRetentionCluster(t *testing.T) (c commandLine, voter, leaf *devcluster.Node) {
	configure := func(member *membership.Member, config *node.Config) {
		if member.Role == membership.RoleVoter {
			config.RetentionBytes = 16 << 20
		}
	}
	c = startCommandLine(t, devcluster.Options{Voters: 1, Leaves: 1, ConfigureNode: configure})
	return c, c.cluster.FindByName("voter-1"), c.cluster.FindByName("leaf-1")
}

// exceedRetention writes until voter has dropped its first log indexes.
func (c commandLine) exceedRetention(voter *devcluster.Node) {
	value := make([]byte, 1<<20)
	_, _ = rand.Read(value)
	for range 60 {
		c.withStdin(string(value)).run(0, "put", "positions")
	}
	waitForNodeStatus(c.t, voter, func(status node.Status) bool { return status.OldestLogIndex > 4 })
}

func TestLogReadPrintsTheEventsAfterAGapAndFails(t *testing.T) {
	c, voter, leaf := startShortRetentionCluster(t)
	c.run(0, "log", "append", "truck/1/event", "before")
	c.run(0, "wait", leaf.Name)
	require.NoError(t, leaf.Stop())
	c.exceedRetention(voter)
	require.NoError(t, leaf.Start())
	c.run(0, "log", "append", "truck/1/event", "after")
	c.run(0, "wait", leaf.Name)

	stdout, stderr := c.run(exitFailure, "log", "read", "truck/1/", "--node", leaf.Name)
	require.Regexp(t, `(?s)before.*after`, stdout)
	require.Contains(t, stderr, "log index 3 is compacted")

	_, stderr = c.run(exitFailure, "log", "read", "truck/1/unused", "--node", leaf.Name)
	require.NotContains(t, stderr, "the log starts")
	for _, prefix := range []string{"truck/1/", "truck/1/unused"} {
		_, stderr = c.run(exitFailure, "log", "read", prefix, "--events-only", "--node", leaf.Name)
		require.Contains(t, stderr, "the events of log indexes 3 to")
	}
}

func TestLocalLogReadPassesAGapThatAnOfflineLeafCannotCopy(t *testing.T) {
	c, voter, leaf := startShortRetentionCluster(t)
	c.run(0, "put", "truck/1/route", "north")
	c.run(0, "wait", leaf.Name)
	c.exceedRetention(voter)
	c.run(0, "member", "update", leaf.Name, "--read", "truck/1/", "--read", "map/")
	c.run(0, "log", "append", "truck/1/event", "retained")
	c.run(0, "wait", leaf.Name)
	require.NoError(t, voter.Stop())
	require.NoError(t, leaf.Restart())

	stdout, stderr := c.run(exitFailure, "log", "read", "truck/1/", "--node", leaf.Name, "--local")
	require.Contains(t, stdout, "retained")
	require.Contains(t, stderr, "cannot check the range before log index")
	require.NotContains(t, stderr, "not retained")
}

func TestMemberLogReadFailsAtAGapWithoutAReadGrant(t *testing.T) {
	c, voter, _ := startShortRetentionCluster(t)
	follower, err := c.cluster.AddNode(membership.Member{Name: "follower-1", Role: membership.RoleFollower, Site: "A"})
	require.NoError(t, err)
	c.run(0, "member", "add", follower.Name, "--role", "follower", "--key", follower.Key.String())
	require.NoError(t, follower.Start())
	c.run(0, "wait", follower.Name)
	c.run(0, "member", "update", "client-a", "--read", "unused/")
	c.run(0, "wait", follower.Name)
	require.NoError(t, follower.Stop())
	c.exceedRetention(voter)
	require.NoError(t, follower.Start())
	c.run(0, "wait", follower.Name)

	_, stderr := c.run(exitFailure, "log", "read", "--members", "--node", follower.Name)
	require.Contains(t, stderr, "is compacted")
}
