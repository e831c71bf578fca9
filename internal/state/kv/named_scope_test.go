package kv

import (
	"cmp"
	"slices"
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

var scopeVoterKey = identity.Key{1}

// listNameForms returns an ID of each form, whose time is that of the wall clock.
func listNameForms() []string {
	return []string{"put-1", uuid.Must(uuid.NewV7()).String(), "peerlog:sequence:1:outbox", "peerlog:window:1m:put-1"}
}

func makeLeafPut(name string) *protocol.Request {
	return withID(protocol.RequestID{Name: name}, makeTxn(makePut("truck/2/a", "1")))
}

func TestRetryAppliesOnceWhicheverNodesItPasses(t *testing.T) {
	otherLeaf := identity.Key{13}
	nodes := []identity.Key{scopeVoterKey, {2}, truck2Key, otherLeaf}
	acceptingNodes := map[string][]identity.Key{
		"":              {scopeVoterKey, {2}},
		";scope=truck2": {scopeVoterKey, {2}, truck2Key},
		";scope=truck3": {scopeVoterKey, {2}, otherLeaf},
		";scope=truck":  nil, // a client
		";scope=":       nil,
	}
	f := newFixture(t)
	f.addSecondLeaf()
	requests := []protocol.Request{*makeLeafPut(""), {Kind: protocol.KindGrantLease, TTL: time.Hour}}
	for suffix, accepting := range acceptingNodes {
		for firstIndex := range nodes {
			for _, request := range requests {
				for _, name := range listNameForms() {
					f.evaluator = NewEvaluator(f.replica.Store, f, 1000) // discards the previous case
					request.ID.Name = name + suffix
					var first *protocol.Response
					for index := range 2 * len(nodes) {
						node := nodes[(firstIndex+index)%len(nodes)]
						response, err := f.evaluateLoopback(node, &request)
						if !slices.Contains(accepting, node) {
							require.Equal(t, protocol.CodeInvalidArgument, protocol.GetCode(err), request.ID.Name)
							continue
						}
						require.NoError(t, err)
						require.Equal(t, first != nil, response.IsReplay, request.ID.Name)
						first = cmp.Or(first, response)
						require.Equal(t, first.Lease, response.Lease)
					}
					require.LessOrEqual(t, f.evaluator.logIndex, f.replica.Position().LogIndex+1)
				}
			}
		}
	}
}

func TestEvictedIDOfALeafIsRefusedThroughAVoter(t *testing.T) {
	f := newFixture(t)
	f.startLeader(10)
	makeRequest := func(number uint64) *protocol.Request {
		return makeLeafPut(makeTimedName(wallEpoch.Add(time.Duration(number)*time.Millisecond), number) + ";scope=truck2")
	}
	for number := range uint64(100) {
		_, err := f.evaluateLoopback(truck2Key, makeRequest(number))
		require.NoError(t, err)
	}
	_, err := f.evaluateLoopback(scopeVoterKey, makeRequest(0))
	require.Equal(t, protocol.CodeRequestIDExpired, protocol.GetCode(err))
}

func TestLeafBlocksNoWriteOfAnotherScope(t *testing.T) {
	revocation := &protocol.Request{Kind: protocol.KindRevokeLease, Lease: 7}
	for _, request := range []*protocol.Request{makeLeafPut(""), revocation} {
		f := newFixture(t)
		f.evaluator = NewEvaluator(f.replica.Store, f, 1000)
		evaluate := func(node identity.Key, name string) (*protocol.Response, error) {
			_, _ = f.evaluateLoopback(node, &protocol.Request{Kind: protocol.KindGrantLease, Lease: 7, TTL: time.Hour})
			return f.evaluateLoopback(node, withID(protocol.RequestID{Name: name}, request))
		}
		_, err := evaluate(truck2Key, "predicted")
		require.ErrorContains(t, err, `"ID;scope=truck2"`)
		_, err = evaluate(truck2Key, "predicted;scope=truck2")
		require.NoError(t, err)
		response, err := evaluate(scopeVoterKey, "predicted")
		require.NoError(t, err)
		require.False(t, response.IsReplay)
	}
}

func TestRetryThroughALeafFindsItsOutcomeOfVersion2(t *testing.T) {
	for _, suffix := range []string{"", ";scope=truck2"} {
		for _, name := range listNameForms() {
			f := newFixtureAtVersion(t, version.V2)
			first, err := f.evaluateLoopback(truck2Key, makeLeafPut(name+suffix))
			require.NoError(t, err)
			f.commit()
			f.maxClusterVersions = map[identity.Key]version.Protocol{{1}: version.V3, {2}: version.V3, {3}: version.V3}
			f.evaluator.RaiseClusterVersion()
			f.commit()
			require.Equal(t, version.V3, f.evaluator.ClusterVersion())

			retry, err := f.evaluateLoopback(truck2Key, makeLeafPut(name+suffix))
			require.NoError(t, err)
			require.True(t, retry.IsReplay)
			require.Equal(t, first.LogIndex, retry.LogIndex)
		}
	}
}

func TestLockOfALeafOfVersion2HasOneOutcome(t *testing.T) {
	f := newFixture(t)
	_, err := f.evaluateLoopback(truck2Key, makeLeafPut("lock of lease 2a"))
	require.NoError(t, err)
	retry, err := f.evaluateLoopback(scopeVoterKey, makeLeafPut(protocol.FormatLockLeaseName(0x2a, "a;scope=truck2")))
	require.NoError(t, err)
	require.True(t, retry.IsReplay)
}

// addSecondLeaf adds a leaf with the grants of truck2Key.
func (f *fixture) addSecondLeaf() identity.Key {
	leaf := *f.replica.Members().FindByKey(truck2Key)
	leaf.Name, leaf.Key = "truck3", identity.Key{13}
	f.mustEvaluate(makeMemberChange(protocol.MemberChange{Add: []membership.Member{leaf}}))
	f.commit()
	return leaf.Key
}

func TestLeavesWithEqualIDsKeepTheirOwnResults(t *testing.T) {
	f := newFixture(t)
	leaves := map[string]identity.Key{"truck2": truck2Key, "truck3": f.addSecondLeaf()}
	f.evaluator = NewEvaluator(f.replica.Store, f, 1000)
	for _, name := range listNameForms() {
		for leafName, leaf := range leaves {
			response, err := f.evaluateLoopback(leaf, makeLeafPut(protocol.FormatScopedName(name, leafName)))
			require.NoError(t, err)
			require.False(t, response.IsReplay)
		}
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
