package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/storage/wal"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

var redialLeafCount = flag.Int("redial-leaves", 1000, "leaves in BenchmarkMassRedialOfLeaves")

// resettableNetwork is TCP whose dialed connections can be reset together.
type resettableNetwork struct {
	mutex       sync.Mutex
	connections []*net.TCPConn
}

func (*resettableNetwork) Listen(address string) (net.Listener, error) {
	return net.Listen("tcp", address)
}

func (n *resettableNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connections = append(n.connections, connection.(*net.TCPConn))
	return connection, nil
}

func (n *resettableNetwork) resetConnections() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, connection := range n.connections {
		_ = connection.SetLinger(0) // fails if the connection is closed already
		connection.Close()
	}
	n.connections = nil
}

// startLeavesInProcess adds leaves that keep their data in memory. As processes they would need a larger machine.
// It returns their marker files, which show their progress without the cost of status requests.
func startLeavesInProcess(
	b *testing.B, cluster *devcluster.Cluster, admin *client.Client, network *resettableNetwork,
) (markers []*wal.MarkerFile) {
	var leaves []*devcluster.Node
	var change client.MemberChange
	for number := range *redialLeafCount {
		added, err := cluster.AddNode(membership.Member{
			Name: fmt.Sprint("leaf-", number), Role: membership.RoleLeaf, Site: []string{"A", "B", "C"}[number%3],
			Read: membership.Prefixes{fmt.Sprintf("truck/%d/", number)},
		})
		require.NoError(b, err)
		leaves, change.Add = append(leaves, added), append(change.Add, added.Member)
	}
	_, err := admin.ChangeMembers(b.Context(), change)
	require.NoError(b, err)
	var goroutines sync.WaitGroup
	b.Cleanup(goroutines.Wait)
	for _, leaf := range leaves {
		config, err := node.LoadConfig(leaf.ConfigPath)
		require.NoError(b, err)
		// With these listeners, the leaves together exhaust the descriptors, and a collection stalls them for seconds.
		config.HTTPAddress, config.EtcdAddress = "", ""
		options := node.Options{
			FS: vfs.NewMem(), MarkerFS: vfs.NewMem(), Network: network, Logger: slog.New(slog.DiscardHandler),
		}
		marker, err := wal.OpenMarker(options.MarkerFS, config.MarkerFile)
		require.NoError(b, err)
		markers = append(markers, marker)
		goroutines.Go(func() {
			if err := node.Run(b.Context(), config, options); err != nil {
				b.Errorf("%s: %v", leaf.Name, err)
			}
		})
		time.Sleep(15 * time.Millisecond)
	}
	return markers
}

// startWriter writes for 8 s from its own process, because the leaves' goroutines would delay a writer in this one.
func startWriter(b *testing.B, cluster *devcluster.Cluster) (waitForResult func() bench.Result) {
	command := exec.CommandContext(b.Context(), clustertest.BuildExecutable(b), "bench", "--json",
		"--config", cluster.GetClientConfigPath("A"), "--puts-only", "--keys=100", "--rate=100", "--duration=8s")
	var output bytes.Buffer
	command.Stdout = &output
	require.NoError(b, command.Start())
	return func() (result bench.Result) {
		require.NoError(b, command.Wait(), output.String())
		require.NoError(b, json.Unmarshal(output.Bytes(), &result))
		return result
	}
}

// voterTotals has the highest term and raft index of the voters, and the sum of their handshakes.
type voterTotals struct{ term, raftIndex, handshakeCount uint64 }

func getVoterTotals(b *testing.B, voters []*devcluster.Node) (totals voterTotals) {
	for _, voter := range voters {
		document, err := voter.Fetch(b.Context(), "/status")
		require.NoError(b, err)
		var status node.Status
		require.NoError(b, json.Unmarshal(document, &status))
		totals.term = max(totals.term, status.Term)
		totals.raftIndex = max(totals.raftIndex, status.RaftIndex)
		totals.handshakeCount += status.HandshakeCount
	}
	return totals
}

// waitForRaftIndex returns once every marker has reached raftIndex.
func waitForRaftIndex(markers []*wal.MarkerFile, raftIndex uint64) {
	for index := 0; index < len(markers); {
		if marker, _ := markers[index].Read(); marker.LastIndex >= raftIndex {
			index++
		} else {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// BenchmarkMassRedialOfLeaves resets the TCP connections of all leaves to seven voter processes, and fails if that
// causes an election. It logs the time until every leaf has a later write, and the same without a reset.
func BenchmarkMassRedialOfLeaves(b *testing.B) {
	cluster, network := clustertest.Start(b, devcluster.Options{Voters: 7}), &resettableNetwork{}
	voters := slices.Clone(cluster.Nodes)
	admin, err := client.Open(cluster.GetClientConfigPath("A"))
	require.NoError(b, err)
	defer admin.Close()
	markers := startLeavesInProcess(b, cluster, admin, network)
	waitForRaftIndex(markers, getVoterTotals(b, voters).raftIndex)
	measurePhase := func(name string, injectFault func()) {
		waitForResult := startWriter(b, cluster)
		time.Sleep(2 * time.Second)
		before, startTime := getVoterTotals(b, voters), time.Now()
		injectFault()
		_, err := admin.Put(b.Context(), "probe", nil)
		require.NoError(b, err)
		waitForRaftIndex(markers, getVoterTotals(b, voters).raftIndex)
		resumeDuration := time.Since(startTime)
		writes := waitForResult()
		after := getVoterTotals(b, voters)
		b.Logf("%s: every leaf is current after %v; %d handshakes; write p50 %.0f ms, p99 %.0f ms, longest gap %.0f ms",
			name, resumeDuration.Round(time.Millisecond), after.handshakeCount-before.handshakeCount,
			writes.P50Millis, writes.P99Millis, writes.LongestGap)
		require.Equal(b, before.term, after.term, "an election happened in the phase %q", name)
	}
	for b.Loop() {
		measurePhase("no reset", func() {})
		measurePhase("reset", network.resetConnections)
	}
}
