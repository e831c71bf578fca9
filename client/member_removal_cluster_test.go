package client_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/nativeapi"
	"github.com/delvane/peerlog/internal/server/service"
	"github.com/delvane/peerlog/internal/testkit/race"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

func runSimulated(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	race.SerializeGoroutines()
	synctest.Test(t, test)
}

// unguardedVoter is at cluster version 1, and accepts every member change.
type unguardedVoter struct {
	members     *membership.List
	isUpgraded  bool
	oldestIndex uint64
	// compactedIndex is that of an etcd Compact, or 0.
	compactedIndex uint64
	lastChange     atomic.Pointer[protocol.MemberChange]
}

func (v *unguardedVoter) Submit(
	_ context.Context, _ service.Caller, request *protocol.Request, done func(*protocol.Response, error),
) {
	status := `{"log_index": 50, "members_version": 1}`
	if v.isUpgraded {
		status = `{"log_index": 50, "members_version": 1, "cluster_version": 1, "backfill": {"complete": false}}`
	}
	if request.Kind == protocol.KindTxn {
		done(nil, protocol.NewCompactedError(1, cmp.Or(v.compactedIndex, v.oldestIndex-1)))
		return
	}
	if request.Kind == protocol.KindChangeMembers {
		v.lastChange.Store(request.MemberChange)
	}
	done(&protocol.Response{LogIndex: 50, Session: 1, Members: v.members, Status: []byte(status)}, nil)
}

func (v *unguardedVoter) Watch(
	_ context.Context, _ service.Caller, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error,
) error {
	if !v.members.FindByName("admin").Read.ContainsKey(request.Key) {
		return protocol.Errorf(protocol.CodePermissionDenied, "no read grant for %q", request.Key)
	}
	for _, minIndex := range []uint64{v.compactedIndex, v.oldestIndex} {
		if request.StartIndex < minIndex {
			return protocol.NewCompactedError(request.StartIndex, minIndex)
		}
	}
	return send(&protocol.WatchResponse{LogIndex: request.EndIndex})
}

func (v *unguardedVoter) GetView() protocol.View {
	return protocol.View{Term: 1, Leader: v.members.FindByName("leader").Key, MembersVersion: v.members.Version()}
}

func (v *unguardedVoter) GetAppliedEntry() (protocol.EntryID, <-chan struct{}) {
	return protocol.EntryID{}, nil
}

func (v *unguardedVoter) Members() *membership.List { return v.members }

// startUnguardedVoters starts the voters leader, other and holder. Only the last has the log before index 40.
func startUnguardedVoters(
	t *testing.T, isLeaderUpgraded bool, compactedIndex uint64,
) (admin *client.Client, leader *unguardedVoter) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	network := simnet.New()
	config := client.Config{ClusterID: identity.NewClusterID(), PrivateKey: privateKey, Dial: network.Host("admin").Dial}
	members := []client.Member{
		{Name: "admin", Key: client.PublicKey(publicKey), Role: client.RoleClient, Admin: true, Read: []string{"dock/"}},
	}
	voterKeys := map[string]identity.PrivateKey{}
	for _, name := range []string{"leader", "other", "holder"} {
		voterKeys[name] = identity.GeneratePrivateKey()
		seed := client.Seed{Key: voterKeys[name].Public(), Role: client.RoleVoter, Addresses: []string{name + ":1"}}
		config.Seeds = append(config.Seeds, seed)
		members = append(members, client.Member{Name: name, Key: seed.Key, Role: seed.Role, Addresses: seed.Addresses})
	}
	list := must(membership.NewList(members))
	for name, voterKey := range voterKeys {
		voter, maxVersion := &unguardedVoter{members: list, oldestIndex: 40, compactedIndex: compactedIndex}, version.V1
		switch name {
		case "leader":
			leader, voter.isUpgraded = voter, isLeaderUpgraded
		case "holder":
			voter.oldestIndex = 5
		}
		if voter.isUpgraded {
			maxVersion = version.V2
		}
		keyed := must(transport.New(transport.Config{
			PrivateKey: voterKey, ClusterID: config.ClusterID, Role: client.RoleVoter, MaxVersion: maxVersion,
			Network: network.Host(name), ListenAddress: name + ":1",
		}))
		keyed.SetMembers(list)
		server := nativeapi.Register(keyed, voter)
		require.NoError(t, keyed.Start())
		t.Cleanup(func() {
			server.Close()
			keyed.Close()
		})
	}
	admin = must(client.New(config))
	t.Cleanup(func() { admin.Close() })
	return admin, leader
}

func TestChangeMembersProtectsTheOlderLogAtClusterVersion1(t *testing.T) {
	for _, isLeaderUpgraded := range []bool{false, true} {
		t.Run(fmt.Sprint("upgraded leader=", isLeaderUpgraded), func(t *testing.T) {
			runSimulated(t, func(t *testing.T) {
				admin, leader := startUnguardedVoters(t, isLeaderUpgraded, 0)
				change := client.MemberChange{Remove: []string{"holder"}}
				_, err := admin.ChangeMembers(t.Context(), change)
				require.ErrorIs(t, err, client.ErrMembershipRefused)
				require.ErrorIs(t, err, client.ErrNotApplied)
				require.Nil(t, leader.lastChange.Load())

				change.Force = true
				must(admin.ChangeMembers(t.Context(), change))
				require.Equal(t, isLeaderUpgraded, leader.lastChange.Load().Force)
			})
		})
	}
}

func TestChangeMembersRemovesAReleasedVoterWithAShorterLog(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		admin, leader := startUnguardedVoters(t, false, 0)
		must(admin.ChangeMembers(t.Context(), client.MemberChange{Remove: []string{"other"}}))
		require.Equal(t, []string{"other"}, leader.lastChange.Load().Remove)
	})
}

func TestEtcdCompactDoesNotHideTheOnlyHolderFromChangeMembers(t *testing.T) {
	for compactedIndex, expectedError := range map[uint64]string{3: "only holder has", 20: "Compact", 45: "Compact"} {
		runSimulated(t, func(t *testing.T) {
			admin, _ := startUnguardedVoters(t, false, compactedIndex)
			_, err := admin.ChangeMembers(t.Context(), client.MemberChange{Remove: []string{"holder"}})
			require.ErrorIs(t, err, client.ErrMembershipRefused)
			require.ErrorContains(t, err, expectedError)
		})
	}
}
