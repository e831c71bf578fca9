// Package compat tests peerlog's etcd API with software from the etcd project
// and other clients. Every test runs real peerlog processes.
package compat

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

const (
	testTimeout  = 2 * time.Minute
	waitTimeout  = 30 * time.Second
	pollInterval = 20 * time.Millisecond
)

var executables cluster.Executables

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "peerlog-compat")
	if err == nil {
		defer os.RemoveAll(directory)
		executables, err = cluster.BuildExecutables(directory)
	}
	if err != nil {
		panic(fmt.Sprintf("build the executables: %v", err))
	}
	m.Run()
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// startPeerlog starts a cluster. The defaults are three voters and a new directory.
func startPeerlog(t *testing.T, options cluster.PeerlogOptions) *cluster.Peerlog {
	t.Helper()
	options.Executable = executables.Peerlog
	if options.Voters == 0 {
		options.Voters = 3
	}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	peerlog, err := cluster.StartPeerlog(options)
	require.NoError(t, err)
	t.Cleanup(peerlog.Stop)
	return peerlog
}

func startEtcd(t *testing.T) string {
	t.Helper()
	etcd, err := cluster.StartEtcd(executables.Etcd, t.TempDir(), 1, nil, "--heartbeat-interval=30", "--election-timeout=300", "--unsafe-no-fsync")
	require.NoError(t, err)
	t.Cleanup(etcd.Stop)
	return etcd.Endpoints[0]
}

func waitForLeader(t *testing.T, peerlog *cluster.Peerlog) (leader cluster.Node, others []cluster.Node) {
	t.Helper()
	leader, others, err := peerlog.WaitForLeader()
	require.NoError(t, err)
	return leader, others
}

func newClient(t *testing.T, endpoints ...string) *clientv3.Client {
	t.Helper()
	client, err := cluster.NewClient(endpoints...)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// newConnection returns a plain gRPC connection, which retries and converts nothing.
func newConnection(t *testing.T, endpoint string) *grpc.ClientConn {
	t.Helper()
	connection, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// waitForKeyCount waits until exactly expected keys have prefix.
func waitForKeyCount(t *testing.T, client *clientv3.Client, prefix string, expected int) {
	t.Helper()
	require.Eventually(t, func() bool {
		response, err := client.Get(t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		return err == nil && response.Count == int64(expected)
	}, waitTimeout, pollInterval, "expected %d keys with prefix %q", expected, prefix)
}

// runPeerlog runs the CLI as the cluster's administrator and returns its output.
func runPeerlog(ctx context.Context, peerlog *cluster.Peerlog, arguments ...string) (string, error) {
	output, err := exec.CommandContext(ctx, executables.Peerlog, append(arguments, "--config", peerlog.ClientConfig)...).CombinedOutput()
	return string(output), err
}
