package kv

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// evaluateLoopback evaluates the request of an etcd caller without a certificate on node.
func (f *fixture) evaluateLoopback(node identity.Key, request *protocol.Request) (*protocol.Response, error) {
	request.Origin.Forwarded = true
	access, err := NewAccess(f.replica.Members(), node, request.Origin)
	require.NoError(f.t, err)
	return f.evaluator.Evaluate(&Write{Request: request, Access: access, PayloadHash: HashPayload(request)})
}

func (f *fixture) grantThroughLoopback(node identity.Key, name string) int64 {
	request := &protocol.Request{Kind: protocol.KindGrantLease, TTL: time.Hour, ID: protocol.RequestID{Name: name}}
	response, err := f.evaluateLoopback(node, request)
	require.NoError(f.t, err)
	return response.Lease.ID
}

func (f *fixture) finishUpgrade() {
	f.maxClusterVersions[identity.Key{3}] = version.Current
	f.evaluator.RaiseClusterVersion()
	f.commit()
	require.Equal(f.t, version.Current, f.evaluator.ClusterVersion())
}

func TestLoopbackCallersOfALeafHaveTheirOwnScope(t *testing.T) {
	for _, name := range []string{"session", uuid.Must(uuid.NewV7()).String(), "peerlog:sequence:1:outbox"} {
		for _, nodes := range [][]identity.Key{{truck2Key, {1}}, {{1}, truck2Key}} {
			f := newFixture(t)
			leases := map[identity.Key]int64{}
			for _, node := range nodes {
				leases[node] = f.grantThroughLoopback(node, name)
			}
			require.NotEqual(t, leases[truck2Key], leases[identity.Key{1}])
			require.Equal(t, leases[truck2Key], f.grantThroughLoopback(truck2Key, name))
			require.Equal(t, leases[identity.Key{1}], f.grantThroughLoopback(identity.Key{2}, name), "another voter")
		}
	}
}

func TestRetryThatMovesFromAVoterToALeafIsRefused(t *testing.T) {
	voterKey := identity.Key{1}
	for _, name := range []string{"put-1", uuid.Must(uuid.NewV7()).String(), "peerlog:sequence:1:outbox"} {
		putValue := func(f *fixture, node identity.Key, value string) (*protocol.Response, error) {
			return f.evaluateLoopback(node, withID(protocol.RequestID{Name: name}, makeTxn(makePut("truck/2/a", value))))
		}
		f := newFixture(t)
		first, err := putValue(f, voterKey, "value")
		require.NoError(t, err)
		_, err = putValue(f, truck2Key, "value")
		require.Equal(t, protocol.CodeRequestIDConflict, protocol.GetCode(err))
		unrelated, err := putValue(f, truck2Key, "another value")
		require.NoError(t, err)
		require.Equal(t, first.LogIndex+1, unrelated.LogIndex)

		f = newFixture(t)
		first, err = putValue(f, truck2Key, "value")
		require.NoError(t, err)
		trusted, err := putValue(f, voterKey, "another value")
		require.NoError(t, err, "a leaf must not block another write of a voter's caller")
		require.False(t, trusted.IsReplay)
		replay, err := putValue(f, truck2Key, "value")
		require.NoError(t, err)
		require.Equal(t, first.LogIndex, replay.LogIndex)
	}
}

func TestRetryThatMovesFromALeafToAVoterIsRefused(t *testing.T) {
	voterKey := identity.Key{1}
	for _, name := range []string{"put-1", uuid.Must(uuid.NewV7()).String(), "peerlog:sequence:1:outbox"} {
		f := newFixture(t)
		sendPut := func(node identity.Key, name string) protocol.Code {
			_, err := f.evaluateLoopback(node, withID(protocol.RequestID{Name: name}, makeTxn(makePut("truck/2/a", "1"))))
			return protocol.GetCode(err)
		}
		require.Zero(t, sendPut(voterKey, "earlier"))
		require.Zero(t, sendPut(truck2Key, name))
		require.Equal(t, protocol.CodeRequestIDConflict, sendPut(voterKey, name))

		removal := &protocol.MemberChange{Remove: []string{f.replica.Members().FindByKey(truck2Key).Name}}
		f.mustEvaluate(&protocol.Request{Kind: protocol.KindChangeMembers, MemberChange: removal})
		f.commit()
		f.changeLeader()
		require.Equal(t, protocol.CodeRequestIDConflict, sendPut(voterKey, name))
		require.Zero(t, sendPut(voterKey, "later"))
	}
}

// addSecondLeaf adds a leaf with the grants of truck2Key.
func (f *fixture) addSecondLeaf() identity.Key {
	leaf := *f.replica.Members().FindByKey(truck2Key)
	leaf.Name, leaf.Key = "truck3", identity.Key{13}
	f.mustEvaluate(makeMemberChange(protocol.MemberChange{Add: []membership.Member{leaf}}))
	f.commit()
	return leaf.Key
}

func TestTimedRetryThatMovesBetweenLeavesAppliesOnce(t *testing.T) {
	f := newFixture(t)
	otherLeaf, id := f.addSecondLeaf(), protocol.RequestID{Name: uuid.Must(uuid.NewV7()).String()}
	put := withID(id, makeTxn(makePut("truck/2/a", "1")))
	first, err := f.evaluateLoopback(truck2Key, put)
	require.NoError(t, err)
	for range 2 {
		_, err = f.evaluateLoopback(otherLeaf, put)
		require.Equal(t, protocol.CodeRequestIDConflict, protocol.GetCode(err))
		f.commit()
		f.changeLeader()
	}
	replay, err := f.evaluateLoopback(truck2Key, put)
	require.NoError(t, err)
	require.True(t, replay.IsReplay)
	require.Equal(t, first.LogIndex, f.replica.Position().LogIndex)
}

func TestLeavesWithEqualIDsKeepTheirOwnResults(t *testing.T) {
	f := newFixture(t)
	otherLeaf := f.addSecondLeaf()
	// hasApplied puts value if the key's version is below versionLimit.
	hasApplied := func(leaf identity.Key, name, value string, versionLimit int64) bool {
		request := withID(protocol.RequestID{Name: name}, makeTxn(makePut("truck/2/a", value)))
		request.Txn.Compares = []protocol.Compare{{
			KeyRange: makeKey("truck/2/a"), Field: protocol.FieldVersion, Relation: protocol.RelationLess, Number: versionLimit,
		}}
		response, err := f.evaluateLoopback(leaf, request)
		require.NoError(t, err)
		require.False(t, response.IsReplay)
		return response.Txn.Succeeded
	}
	name := uuid.Must(uuid.NewV7()).String()
	require.True(t, hasApplied(truck2Key, name, "claimed", 1))
	require.False(t, hasApplied(otherLeaf, name, "claimed", 1), "the second claim")

	name = uuid.Must(uuid.NewV7()).String()
	require.False(t, hasApplied(truck2Key, name, "claimed", 1))
	f.mustEvaluate(makeTxn(protocol.Operation{Kind: protocol.OperationDelete, KeyRange: makeKey("truck/2/a")}))
	require.True(t, hasApplied(otherLeaf, name, "claimed", 1), "a claim after another leaf's failed one")

	name = uuid.Must(uuid.NewV7()).String()
	require.True(t, hasApplied(truck2Key, name, "1", 100))
	require.True(t, hasApplied(otherLeaf, name, "2", 100), "another payload")

	for _, name := range []string{"put-1", "peerlog:sequence:1:outbox"} {
		require.True(t, hasApplied(truck2Key, name, "1", 100))
		require.True(t, hasApplied(otherLeaf, name, "1", 100), name)
	}
}

func TestNameThatALeafUsedAtVersion1StillAppliesOnce(t *testing.T) {
	f := newUpgradingFixture(t)
	first := f.grantThroughLoopback(truck2Key, "session")
	f.finishUpgrade()
	require.Equal(t, first, f.grantThroughLoopback(truck2Key, "session"))
}

func TestPayloadsWithTheSameShortDigestConflict(t *testing.T) {
	id := protocol.RequestID{Name: "name"}
	first := withID(id, makeTxn(makePut("t/a", "\x56\xc4\x83\x61\xdd\xde\x2b\xd0")))
	second := withID(id, makeTxn(makePut("t/a", "\x6e\x6a\xed\x0a\x4d\x49\x27\x36")))
	f := newFixture(t)
	f.mustEvaluate(first)
	f.requireRefusal(protocol.CodeRequestIDConflict, second)
	require.True(t, f.mustEvaluate(first).IsReplay)
}

func TestOnlyTheCanonicalFormOfAUUIDIsTimed(t *testing.T) {
	f, id := newFixture(t), uuid.Must(uuid.NewV7()).String()
	for _, name := range []string{"f000000000007000800000000000000a", "a" + id + "1", "a" + id + "2"} {
		require.False(t, f.mustEvaluate(withID(protocol.RequestID{Name: name}, makeTxn(makePut("a", "1")))).IsReplay)
	}
}

func TestPutMayNotNameTheLeaseOfAnotherMember(t *testing.T) {
	f := newFixture(t)
	lease := f.grantWithKeys(adminKey, "truck/1/lock")
	_, err := f.evaluateAs(truckKey, makeTxn(makeLeasedPut("truck/1/lock", lease)))
	require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
}

func TestPutThatKeepsAValueOrLeaseNeedsAReadGrant(t *testing.T) {
	access := newFixture(t).getAccess(truckKey)
	for key, expected := range map[string]protocol.Code{"inbox/a": protocol.CodePermissionDenied, "truck/1/a": 0} {
		for _, keepsValue := range []bool{true, false} {
			put := makePut(key, "")
			put.KeepValue, put.KeepLease = keepsValue, !keepsValue
			require.Equal(t, expected, protocol.GetCode(access.Authorize(makeTxn(put))))
		}
	}
}

func TestOutcomeOfVersion1ForACollidingPayloadIsRefused(t *testing.T) {
	id := protocol.RequestID{Name: "name"}
	put := withID(id, makeTxn(makePut("t/a", "\x73\x21\x00\xe9\x80\xdd\xbb\xda")))
	twoPuts := withID(id, makeTxn(makePut("t/a", "\x8c\x23\x29\xf4\x7d\xde\x0c\x2d"), makePut("t/b", "")))
	f := newUpgradingFixture(t)
	require.NoError(t, CheckOutcome(put, f.mustEvaluate(put)))
	err := CheckOutcome(twoPuts, f.mustEvaluate(twoPuts))
	require.Equal(t, protocol.CodeRequestIDConflict, protocol.GetCode(err))
}

func TestRefusedWriteOfALeafBlocksNoOtherCaller(t *testing.T) {
	f, voterKey := newFixture(t), identity.Key{1}
	put := makePut("truck/2/a", "1")
	put.Lease = f.grantThroughLoopback(voterKey, "session")
	_, err := f.evaluateLoopback(truck2Key, withID(protocol.RequestID{Name: "put-1"}, makeTxn(put)))
	require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
	_, err = f.evaluateLoopback(voterKey, withID(protocol.RequestID{Name: "put-1"}, makeTxn(put)))
	require.NoError(t, err)
}

func TestRevocationThatMovesBetweenALeafAndAVoterAppliesOnce(t *testing.T) {
	voterKey := identity.Key{1}
	for firstNode, secondNode := range map[identity.Key]identity.Key{voterKey: truck2Key, truck2Key: voterKey} {
		f := newFixture(t)
		grantAndRevoke := func(node identity.Key) protocol.Code {
			_, err := f.evaluateLoopback(truck2Key, &protocol.Request{Kind: protocol.KindGrantLease, Lease: 7, TTL: time.Hour})
			require.NoError(t, err)
			revocation := &protocol.Request{Kind: protocol.KindRevokeLease, Lease: 7}
			_, err = f.evaluateLoopback(node, withID(protocol.RequestID{Name: "revocation"}, revocation))
			return protocol.GetCode(err)
		}
		require.Zero(t, grantAndRevoke(firstNode))
		require.Equal(t, protocol.CodeRequestIDConflict, grantAndRevoke(secondNode))
	}
}

func TestLeafCannotBlockTheRevocationOfAFutureLease(t *testing.T) {
	f, voterKey := newFixture(t), identity.Key{1}
	revokeLease := func(node identity.Key) protocol.Code {
		revocation := &protocol.Request{Kind: protocol.KindRevokeLease, Lease: 8}
		_, err := f.evaluateLoopback(node, withID(protocol.RequestID{Name: "revoke-8"}, revocation))
		return protocol.GetCode(err)
	}
	require.Equal(t, protocol.CodeLeaseNotFound, revokeLease(truck2Key))
	_, err := f.evaluateLoopback(voterKey, &protocol.Request{Kind: protocol.KindGrantLease, Lease: 8, TTL: time.Hour})
	require.NoError(t, err)
	require.Zero(t, revokeLease(voterKey))
}
