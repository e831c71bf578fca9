package main

import (
	"context"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/compat/internal/cluster"
)

const peerlogSessionCount = 4

// runPeerlog uses the default settings: TLS, request IDs and state on disk.
func runPeerlog(ctx context.Context, t trial) error {
	started, err := cluster.StartPeerlog(cluster.PeerlogOptions{Executable: t.executables.Peerlog, Directory: t.directory, Voters: *voterCount})
	if err != nil {
		return err
	}
	defer started.Stop()
	leader, _, err := started.WaitForLeader()
	if err != nil {
		return err
	}
	var serverPIDs []int
	for _, node := range started.Nodes {
		serverPIDs = append(serverPIDs, node.PID)
	}
	sessions := make([]session, peerlogSessionCount)
	for index := range sessions {
		opened, err := client.Open(started.ClientConfig)
		if err != nil {
			return err
		}
		defer opened.Close()
		sessions[index] = peerlogSession{opened}
	}
	return t.measure(leader.PID, serverPIDs, func(s step) (result, error) { return runStep(ctx, sessions, s) })
}

type peerlogSession struct{ *client.Client }

func (s peerlogSession) putAsync(ctx context.Context, key string, value []byte, done func(error)) {
	s.TxnAsync(ctx, client.Txn{Then: []client.Op{client.OpPut(key, value)}}, func(_ client.TxnResult, err error) { done(err) })
}

func (peerlogSession) flush(context.Context) {}

func (s peerlogSession) get(ctx context.Context, key string) ([]byte, error) {
	found, err := s.Get(ctx, key)
	return found.Value, err
}
