package node

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/enrolclient"
)

// rotateKey runs the command from another host, so that it works while the node is cut off.
func (r *removalTest) rotateKey() {
	rotator := NewNodeKeyRotator(r.node.config)
	rotator.network = r.network.Host("device")
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	defer cancel()
	_, err := rotator.RotateKey(ctx)
	require.NoError(r.t, err)
}

func TestLeafThatHasNotConnectedSinceItsRotationErasesItsReplica(t *testing.T) {
	runRemovalTest(t, membership.RoleLeaf, func(t *testing.T, r *removalTest) {
		require.NoError(t, r.node.stop())
		r.rotateKey()
		r.changeMembers(protocol.MemberChange{Remove: []string{"truck"}})
		r.startNode()
		r.waitForFinalError()
		require.False(t, hasSecret(t, r.node.dataFS, r.node.config.DataDirectory))
	})
}

func TestUnfinishedRotationDoesNotBlockTheErasure(t *testing.T) {
	runRemovalTest(t, membership.RoleLeaf, func(t *testing.T, r *removalTest) {
		require.NoError(t, r.node.stop())
		// The rotator dials only the seeds, and the transport also the voters of its member list.
		for index := range r.node.config.Seeds {
			r.node.config.Seeds[index].Addresses = []string{"unreachable:7000"}
		}
		r.startNode()
		r.waitUntilServing()
		_, err := identity.BeginKeyRotation(r.node.config.KeyFile)
		require.NoError(t, err)
		r.changeMembers(protocol.MemberChange{Remove: []string{"truck"}})
		r.waitForFinalError()
		require.False(t, hasSecret(t, r.node.dataFS, r.node.config.DataDirectory))
	})
}

// startTruck joins the leaf "7", and waits until it holds a route.
func (e *enrolmentTest) startTruck() *testVoter {
	e.join(e.createToken(e.admin, newTruckPolicy(1)), "7")
	leaf := e.startNode("7")
	e.requireFed(leaf)
	return leaf
}

func (e *enrolmentTest) requireFed(leaf *testVoter) {
	logIndex, err := e.admin.Put(e.t.Context(), "truck/7/route", []byte("Lyon"))
	require.NoError(e.t, err)
	leaf.key = e.listMembers().FindByName("7").Key
	e.client.SetMembers(e.listMembers())
	e.waitForStatus([]*testVoter{leaf}, func(status Status) bool { return status.LogIndex >= logIndex })
}

func (e *enrolmentTest) disconnectTruck() {
	e.network.Partition([]string{"7", "7-app"}, []string{"voter-1", "voter-2", "voter-3", "relay"})
}

func TestLeafServesOfflineAfterARotation(t *testing.T) {
	runEnrolmentTest(t, func(t *testing.T, e *enrolmentTest) {
		leaf := e.startTruck()
		require.NoError(t, leaf.stop())
		leaf.config.ListenAddress = "7:7000" // instead of the local socket, which the simulated network lacks
		e.start(leaf)
		e.requireFed(leaf)
		e.disconnectTruck()
		rotator := NewNodeKeyRotator(leaf.config)
		newKey, err := e.rotateKey(rotator, false)
		require.NoError(t, err)
		config := e.loadClientConfig("7-app")
		config.Nodes = map[string]client.Seed{
			"7": {Key: newKey, Role: client.RoleLeaf, Addresses: []string{leaf.config.ListenAddress}},
		}
		config.Dial, config.RetryTimeout.Duration = e.network.Host("7-app").Dial, 30*time.Second
		config.Node, config.NodeOnly = "7", true
		for _, key := range []string{"truck/7/done/1", "truck/7/done/2"} {
			application, err := client.New(config)
			require.NoError(t, err)
			t.Cleanup(func() { application.Close() })
			stored, err := application.Get(t.Context(), "truck/7/route", client.Local())
			require.NoError(t, err)
			require.Equal(t, "Lyon", string(stored.Value))
			_, err = application.Outbox().Queue(t.Context(), client.Txn{Then: []client.Op{client.OpPut(key, nil)}})
			require.NoError(t, err)
			require.NoError(t, leaf.stop())
			e.start(leaf)
		}
		e.network.Heal()
		reader := e.openClient("7-app", "")
		require.Eventually(t, func() bool {
			_, firstErr := reader.Get(t.Context(), "truck/7/done/1")
			_, secondErr := reader.Get(t.Context(), "truck/7/done/2")
			return firstErr == nil && secondErr == nil
		}, time.Minute, time.Second)
	})
}

func TestLeafFollowsASecondRotationBeforeItHasConnected(t *testing.T) {
	for _, isVerdictLost := range []bool{false, true} {
		t.Run(fmt.Sprint("lost verdict: ", isVerdictLost), func(t *testing.T) {
			runEnrolmentTest(t, func(t *testing.T, e *enrolmentTest) {
				leaf := e.startTruck()
				require.NoError(t, leaf.stop())
				_, err := e.rotateKey(NewNodeKeyRotator(leaf.config), false)
				require.NoError(t, err)
				e.disconnectTruck()
				e.start(leaf)
				time.Sleep(time.Second) // simulated, so the node has loaded its key
				_, err = e.rotateKey(NewNodeKeyRotator(leaf.config), isVerdictLost)
				require.Equal(t, isVerdictLost, errors.Is(err, enrolclient.ErrNoVerdict), "%v", err)
				e.network.Heal()
				e.requireFed(leaf)
			})
		})
	}
}

func TestJoinGetsNoPrefixOfPeerlog(t *testing.T) {
	runEnrolmentTest(t, func(_ *testing.T, e *enrolmentTest) {
		policy := client.TokenPolicy{Role: client.RoleLeaf, UseCount: 5, Lifetime: time.Hour}
		policy.Read = client.Prefixes{"{name}/"}
		token := e.createToken(e.admin, policy)
		for _, name := range []string{"peerlog-delayed", "peerlog-group", "peerlog-import"} {
			e.requireRefusal("overlaps", token, name)
		}
		policy.Read = client.Prefixes{"truck/{name}/", "peerlog-group/{name}/"}
		e.join(e.createToken(e.admin, policy), "7")
	})
}

func TestJoinGetsNoPrefixThatAMemberHasHeld(t *testing.T) {
	runEnrolmentTest(t, func(_ *testing.T, e *enrolmentTest) {
		makeTruck := func(prefix string) []client.Member {
			return []client.Member{{Name: "truck", Key: identity.Key{1}, Role: client.RoleLeaf, Read: client.Prefixes{prefix}}}
		}
		removal := client.MemberChange{Remove: []string{"truck"}}
		for _, change := range []client.MemberChange{
			{Add: makeTruck("truck/1/")}, removal, {Add: makeTruck("truck/2/")}, {Update: makeTruck("truck/3/")}, removal,
		} {
			e.changeMembers(change)
		}
		token := e.createToken(e.admin, newTruckPolicy(5))
		for _, name := range []string{"1", "2", "3"} {
			e.requireRefusal("overlaps", token, name)
		}
		e.requireRefusal("was removed", token, "truck")
		e.join(token, "4")
	})
}
