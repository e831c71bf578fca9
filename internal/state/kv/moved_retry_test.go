package kv

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestRetryAcrossTheRiseToVersion3AppliesOnce(t *testing.T) {
	nodes := []identity.Key{scopeVoterKey, truck2Key}
	for _, suffix := range []string{"", ";scope=truck2"} {
		for _, name := range listNameForms() {
			for _, firstNode := range nodes {
				f := newFixtureAtVersion(t, version.V2)
				first, err := f.evaluateLoopback(firstNode, makeLeafPut(name+suffix))
				require.NoError(t, err)
				f.commit()
				f.maxClusterVersions = map[identity.Key]version.Protocol{{1}: version.V3, {2}: version.V3, {3}: version.V3}
				f.evaluator.RaiseClusterVersion()
				f.commit()
				require.Equal(t, version.V3, f.evaluator.ClusterVersion())

				for _, node := range nodes {
					retry, err := f.evaluateLoopback(node, makeLeafPut(name+suffix))
					require.Equal(t, first.LogIndex, f.evaluator.logIndex, "the retry of %q has applied", name+suffix)
					switch node {
					case firstNode:
						require.NoError(t, err)
						require.True(t, retry.IsReplay)
					case truck2Key:
						require.Error(t, err, "a leaf has got an outcome of the shared scope")
					}
				}
			}
		}
	}
}

func TestRetryThatMovesFromAVoterToALeafIsRefused(t *testing.T) {
	voterKey := identity.Key{1}
	for _, name := range []string{"put-1", uuid.Must(uuid.NewV7()).String(), "peerlog:sequence:1:outbox"} {
		putValue := func(f *fixture, node identity.Key, value string) (*protocol.Response, error) {
			return f.evaluateLoopback(node, withID(protocol.RequestID{Name: name}, makeTxn(makePut("truck/2/a", value))))
		}
		f := newFixtureAtVersion(t, version.V2)
		first, err := putValue(f, voterKey, "value")
		require.NoError(t, err)
		_, err = putValue(f, truck2Key, "value")
		require.Equal(t, protocol.CodeRequestIDConflict, protocol.GetCode(err))
		unrelated, err := putValue(f, truck2Key, "another value")
		require.NoError(t, err)
		require.Equal(t, first.LogIndex+1, unrelated.LogIndex)

		f = newFixtureAtVersion(t, version.V2)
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
		f := newFixtureAtVersion(t, version.V2)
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

func TestTimedRetryThatMovesBetweenLeavesAppliesOnce(t *testing.T) {
	f := newFixtureAtVersion(t, version.V2)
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

func TestLeavesWithEqualIDsKeepTheirOwnResultsAtVersion2(t *testing.T) {
	f := newFixtureAtVersion(t, version.V2)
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

func TestRefusedWriteOfALeafBlocksNoOtherCaller(t *testing.T) {
	f, voterKey := newFixtureAtVersion(t, version.V2), identity.Key{1}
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
		f := newFixtureAtVersion(t, version.V2)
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
	f, voterKey := newFixtureAtVersion(t, version.V2), identity.Key{1}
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

func TestLeafRefusesTheScopeOfAnotherLeafAtVersion2(t *testing.T) {
	f := newFixtureAtVersion(t, version.V2)
	otherLeaf := f.addSecondLeaf()
	_, err := f.evaluateLoopback(truck2Key, makeLeafPut("put-1;scope=truck2"))
	require.NoError(t, err)
	_, err = f.evaluateLoopback(otherLeaf, makeLeafPut("put-1;scope=truck2"))
	require.Equal(t, protocol.CodeInvalidArgument, protocol.GetCode(err))
}

func TestLeaseGrantWithAScopeAppliesOnceAtVersion2(t *testing.T) {
	for firstNode, secondNode := range map[identity.Key]identity.Key{scopeVoterKey: truck2Key, truck2Key: scopeVoterKey} {
		f := newFixtureAtVersion(t, version.V2)
		const name = "grant-1;scope=truck2"
		f.grantThroughLoopback(firstNode, name)
		retry := &protocol.Request{Kind: protocol.KindGrantLease, TTL: time.Hour, ID: protocol.RequestID{Name: name}}
		_, err := f.evaluateLoopback(secondNode, retry)
		require.Equal(t, protocol.CodeRequestIDConflict, protocol.GetCode(err))
	}
}

func TestLockWithNoLeaseHasOneOutcomeThroughListenersOfBothVersions(t *testing.T) {
	type route struct {
		node identity.Key
		name string
	}
	nameOfVersion2 := protocol.FormatLockLeaseName(0x2a, "")
	nameOfVersion3 := protocol.FormatLockLeaseName(0x2a, "a;scope=truck2")
	routes := []route{
		{scopeVoterKey, nameOfVersion2}, {scopeVoterKey, nameOfVersion3},
		{truck2Key, nameOfVersion2}, {truck2Key, nameOfVersion3},
	}
	for _, firstVersion := range []version.Protocol{version.V2, version.V3} {
		for _, first := range routes {
			f := newFixtureAtVersion(t, firstVersion)
			granted, err := f.evaluateLoopback(first.node, makeLeafPut(first.name))
			require.NoError(t, err)
			f.commit()
			f.maxClusterVersions = map[identity.Key]version.Protocol{{1}: version.V3, {2}: version.V3, {3}: version.V3}
			f.evaluator.RaiseClusterVersion()
			f.commit()
			for _, retry := range routes {
				replay, err := f.evaluateLoopback(retry.node, makeLeafPut(retry.name))
				require.NoError(t, err)
				require.Equal(t, granted.LogIndex, replay.LogIndex, "%v, and then %v", first, retry)
			}
			f.advanceClock(namedRetention + time.Second)
			require.Zero(t, f.getHeld(tagNamed, first.node))
			f.requireExactCounts(tagNamed)
		}
	}
}
