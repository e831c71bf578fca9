package main

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// openClientOfVersion2 returns a request layer whose connections have protocol version 2.
func (c commandLine) openClientOfVersion2() *rpc.Client {
	config, err := client.LoadConfig(c.configPath)
	require.NoError(c.t, err)
	transportConfig, err := newClientTransportConfig(config, nil)
	require.NoError(c.t, err)
	transportConfig.MaxVersion = version.V2
	keyed, err := transport.New(transportConfig)
	require.NoError(c.t, err)
	require.NoError(c.t, keyed.Start())
	requests := rpc.New(rpc.Config{
		Transport: keyed, Seeds: []identity.Key{config.Seeds[0].Key}, OnMembers: keyed.SetMembers,
	})
	c.t.Cleanup(func() {
		requests.Close()
		_ = keyed.Close()
	})
	return requests
}

func TestUndoRefusesWhatMayBeACursorOfVersion2(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.run(0, "log", "append", "done/1", "delivery")
	old := c.openClientOfVersion2()
	createKey := func(key, value string) (logIndex uint64) {
		keyRange := protocol.KeyRange{Key: []byte(key)}
		response, err := old.Execute(t.Context(), &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{
			Compares: []protocol.Compare{{KeyRange: keyRange, Field: protocol.FieldModIndex}},
			Then:     []protocol.Operation{{Kind: protocol.OperationPut, KeyRange: keyRange, Value: []byte(value)}},
		}})
		require.NoError(t, err)
		return response.LogIndex
	}
	firstIndex := createKey("cursor", "3")
	createKey("total", "1000") // which is beyond the log
	c.run(0, "put", "count", "3")

	arguments := []string{"undo", "--prefix", "", "--from-index", fmt.Sprint(firstIndex)}
	stdout, _ := c.run(exitNotApplied, append(arguments, "--dry-run")...)
	require.Equal(t, "delete\tcount\ncursor-unknown\tcursor\ndelete\ttotal\n", stdout)
	c.requireFailure(exitNotApplied, `key "cursor" may be the cursor of a consumer`, arguments...)
	c.requireOutput("reverted 2, skipped 1\n", append(arguments, "--skip-changed")...)
	c.requireOutput("3\n", "get", "cursor")
	c.requireOutput("reverted 1, skipped 0\n", append(arguments, "--no-old-cursors")...)
}

func TestClientRefusesANewKeyBelowClusterVersion3(t *testing.T) {
	t.Parallel()
	f := unpackRelease(t, "96579a4-different-founders")
	f.startNodes("cluster", "voter-1", "voter-2", "voter-3")
	f.run(0, "wait")
	f.waitForClusterVersion("voter-1", version.V2)
	config, err := client.LoadConfig(f.configPath)
	require.NoError(t, err)
	admin, err := client.New(config)
	require.NoError(t, err)
	defer admin.Close()
	list, err := admin.ListMembers(t.Context())
	require.NoError(t, err)
	for _, member := range list.Members {
		if member.Role != client.RoleClient {
			continue
		}
		member.Key = identity.GeneratePrivateKey().Public()
		// The leader would refuse this request for its Expected, so the error shows that none was sent.
		change := client.MemberChange{Update: []client.Member{member}, Expected: []client.Member{member}}
		_, err = admin.ChangeMembers(t.Context(), change)
		require.ErrorIs(t, err, client.ErrMembershipRefused)
		require.ErrorContains(t, err, "at cluster version 2, a new key")
	}
	require.Error(t, err, "the fixture has no client")
}

func TestWaitOfVersion2AcceptsALeafThatAMemberChangeDoesNotAffect(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Leaves: 1})
	key := identity.GeneratePrivateKey().Public()
	c.run(0, "member", "add", "truck-8", "--role", "leaf", "--read", "truck/8/", "--key", key.String())
	c.run(0, "wait", "leaf-1")

	old := c.openClientOfVersion2()
	list, err := old.Execute(t.Context(), &protocol.Request{Kind: protocol.KindListMembers})
	require.NoError(t, err)
	getMembersVersion := func(name string) uint64 {
		request := &protocol.Request{Kind: protocol.KindGetStatus}
		response, err := old.OnNode(c.cluster.FindByName(name).Member.Key).Execute(t.Context(), request)
		require.NoError(t, err)
		var status node.Status
		require.NoError(t, json.Unmarshal(response.Status, &status))
		return status.MembersVersion
	}
	require.GreaterOrEqual(t, getMembersVersion("leaf-1"), list.Members.Version())
	require.Equal(t, list.Members.Version(), getMembersVersion("voter-1"))
}

func TestLeafGivesAClientOfVersion2NoPartOfTheMemberListAsTheWhole(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Leaves: 2})
	c.run(0, "wait", "leaf-1")
	leaf, voter := c.cluster.FindByName("leaf-1"), c.cluster.FindByName("voter-1")
	requests := c.openClientOfVersion2()
	request := &protocol.Request{Kind: protocol.KindListMembers, Read: protocol.ReadOptions{Local: true}}
	response, err := requests.OnNode(voter.Key).Execute(t.Context(), request)
	require.NoError(t, err)
	require.NotNil(t, response.Members.FindByName("leaf-2"))
	_, err = requests.OnNode(leaf.Key).Execute(t.Context(), request)
	require.ErrorContains(t, err, "a leaf holds only a part of the member list")
}
