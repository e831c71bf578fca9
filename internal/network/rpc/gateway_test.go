package rpc_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/nativeapi"
)

// recordingForwarder answers as a leader whose cluster time is clusterTime.
type recordingForwarder struct {
	clusterTime time.Duration
	ids         chan protocol.RequestID
}

func (f *recordingForwarder) PassOn(_ context.Context, request *protocol.Request, done doneFunc) {
	f.ids <- request.ID
	if err := request.ID.CheckAttemptAge(f.clusterTime); err != nil {
		done(nil, err)
		return
	}
	done(&protocol.Response{}, nil)
}

func (*recordingForwarder) IsInMinority() bool { return false }

// startGateway adds a feed server, for which the cluster's client is a leaf, and returns that client.
func (c *fakeCluster) startGateway(forwarder nativeapi.Forwarder) *rpc.Client {
	key, grants := identity.GeneratePrivateKey(), []string{"app/"}
	keyed, err := transport.New(transport.Config{
		PrivateKey: key, ClusterID: c.clusterID, Role: membership.RoleFollower,
		Network: c.network.Host("gateway"), ListenAddress: "gateway:1",
	})
	require.NoError(c.t, err)
	members, err := membership.NewList([]membership.Member{
		*c.members.FindByName("v0"),
		{Name: "client", Key: c.clientKey.Public(), Role: membership.RoleLeaf, Read: grants, Write: grants},
		{
			Name: "gateway", Key: key.Public(), Role: membership.RoleFollower, FeedServer: true, Write: grants,
			Addresses: []string{"gateway:1"},
		},
	})
	require.NoError(c.t, err)
	node := &fakeNode{cluster: c, name: "gateway", key: key.Public(), transport: keyed}
	node.ownMembers.Store(members)
	keyed.SetMembers(members)
	server := nativeapi.Register(keyed, node)
	server.EnableGateway(forwarder)
	require.NoError(c.t, keyed.Start())
	c.t.Cleanup(func() {
		server.Close()
		keyed.Close()
	})
	return c.newSeededClient(rpc.Config{
		GetGateway: func() rpc.Gateway { return rpc.Gateway{IsRequired: true, Key: node.key} },
	}, node)
}

func TestEachNamedAttemptThroughAGatewayHasAClusterTime(t *testing.T) {
	for clusterVersion, expected := range map[version.Protocol][]time.Duration{
		version.V3: {0, 0, 0}, // such a leader refuses the field
		version.V4: {time.Nanosecond, time.Hour, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startFakeCluster(t)
			cluster.update(func() { cluster.clusterVersion = clusterVersion })
			forwarder := &recordingForwarder{clusterTime: time.Hour, ids: make(chan protocol.RequestID, 100)}
			client := cluster.startGateway(forwarder)
			for _, name := range []string{"peerlog:window:30s:scan-1", "scan-2", ""} {
				put := newPut("app/scan")
				put.ID.Name = name
				requireSuccess(t, client, put)
			}
			var times []time.Duration
			for range len(forwarder.ids) {
				times = append(times, (<-forwarder.ids).SentAfter)
			}
			require.Equal(t, expected, times)
		})
	}
}

func TestPassedAttemptKeepsItsClusterTime(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
			err := request.ID.CheckAttemptAge(time.Hour)
			if err != nil {
				done(nil, err)
			}
			return err != nil
		})
		put, result := newPut("held"), make(chan error, 1)
		put.ID = protocol.RequestID{Name: "scan", SentAfter: time.Minute}
		client.PassOn(t.Context(), put, func(_ *protocol.Response, err error) { result <- err })
		var refusal *protocol.Error
		require.ErrorAs(t, <-result, &refusal)
		require.Equal(t, time.Hour, refusal.ClusterTime)
	})
}
