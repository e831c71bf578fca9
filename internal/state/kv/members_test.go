package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func makeMemberChange(change protocol.MemberChange) *protocol.Request {
	return &protocol.Request{Kind: protocol.KindChangeMembers, MemberChange: &change}
}

func makeForcedRemoval(name string) *protocol.Request {
	return makeMemberChange(protocol.MemberChange{Remove: []string{name}, Force: true})
}

func TestNewVoterIsPromotedOnlyWhenCaughtUp(t *testing.T) {
	f := newFixture(t)
	added := membership.Member{Name: "voter4", Key: identity.Key{4}, Role: membership.RoleVoter}
	f.inactive[added.Key] = true
	f.mustEvaluate(makeMemberChange(protocol.MemberChange{Add: []membership.Member{added}}))
	f.requireRefusal(protocol.CodeOverloaded, makeMemberChange(protocol.MemberChange{Remove: []string{"truck"}}))
	for _, isInactive := range []bool{true, false} {
		f.commit()
		f.inactive[added.Key] = isInactive
		f.evaluator.PromoteLearner()
		f.commit()
		require.Equal(t, isInactive, f.replica.Members().FindByName("voter4").Learner)
	}
	require.EqualValues(t, 4, f.replica.Members().FindByName("voter4").RaftID)
}

func TestUnsafeMemberChangesAreRefused(t *testing.T) {
	f := newFixture(t)
	f.inactive[identity.Key{3}] = true
	for expected, change := range map[string]protocol.MemberChange{
		"would lose the quorum":  {Remove: []string{"voter2"}, Force: true},
		"fewer than 3 voters":    {Remove: []string{"voter3"}},
		"one voter at a time":    {Remove: []string{"voter2", "voter3"}},
		"no member has the name": {Remove: []string{"missing"}},
		"cannot change its key": {
			Update: []membership.Member{{Name: "voter3", Key: identity.Key{9}, Role: membership.RoleVoter}},
		},
		"cannot become a voter": {
			Update: []membership.Member{{Name: "truck", Key: truckKey, Role: membership.RoleVoter}},
		},
		"have the same key": {Add: []membership.Member{{Name: "copy", Key: truckKey, Role: membership.RoleLeaf}}},
		"only 1 of the resulting 2": {
			Remove: []string{"voter2"}, Force: true,
			Update: []membership.Member{{Name: "truck", Key: identity.Key{2}, Role: membership.RoleClient}},
		},
		"already belongs to": {
			Remove: []string{"voter3"},
			Add:    []membership.Member{{Name: "again", Key: identity.Key{3}, Role: membership.RoleVoter}},
		},
	} {
		_, err := f.evaluateAs(adminKey, makeMemberChange(change))
		require.ErrorContains(t, err, expected)
	}
	members := f.mustEvaluate(makeForcedRemoval("voter3")).Members
	require.Nil(t, members.FindByName("voter3"))
	require.Equal(t, 3, members.CountVoters())
}

func TestVoterChangeIsRetriedOnlyIfVerifyingVotersCompleteItsQuorum(t *testing.T) {
	f := newFixture(t)
	f.inactive[identity.Key{2}], f.inactive[identity.Key{3}] = true, true
	f.verifying = []identity.Key{{3}}
	f.requireRefusal(protocol.CodeOverloaded, makeForcedRemoval("voter2"))
	f.requireRefusal(protocol.CodeMembershipRefused, makeForcedRemoval("voter3"))
}

func TestAuthorizeChecksEveryBranch(t *testing.T) {
	f := newFixture(t)
	inElse := makeTxn()
	inElse.Txn.Else = []protocol.Operation{{Kind: protocol.OperationTxn, Txn: makeTxn(makePut("truck/2/a", "")).Txn}}
	inCompare := makeTxn(makePut("inbox/a", ""))
	inCompare.Txn.Compares = []protocol.Compare{{KeyRange: makeKey("inbox/a"), Field: protocol.FieldValue}}
	withPrevious := makePut("inbox/a", "")
	withPrevious.PreviousValue = true
	makeRead := func(prefix string) *protocol.Request {
		return makeTxn(protocol.Operation{Kind: protocol.OperationRange, KeyRange: protocol.NewPrefixRange([]byte(prefix))})
	}
	access := f.getAccess(truckKey)
	require.NoError(t, access.Authorize(makeTxn(makePut("inbox/a", ""))))
	require.NoError(t, access.Authorize(makeRead("truck/1/")))
	for index, request := range []*protocol.Request{
		inElse, inCompare, makeTxn(withPrevious), makeRead("truck/1"), makeRead(""),
		{Kind: protocol.KindGetStateHash, Prefixes: membership.AllPrefixes}, {Kind: protocol.KindCompact}, makeMemberChange(protocol.MemberChange{}),
	} {
		require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(access.Authorize(request)), "request %d", index)
	}
}

func TestOnlyFullReplicasVouchForAnotherKey(t *testing.T) {
	members := newFixture(t).replica.Members()
	for _, sender := range []identity.Key{truckKey, truck2Key, {99}} {
		_, err := NewAccess(members, sender, protocol.Origin{Forwarded: true, Key: adminKey})
		require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
	}
	onLeaf, err := NewListenerAccess(members, truck2Key, adminKey)
	require.NoError(t, err, "a leaf serves the reads of a caller with a certificate")
	require.NoError(t, onLeaf.CheckRead(makeKey("truck/2/a")))
	require.Error(t, onLeaf.CheckRead(makeKey("truck/1/a")))
	access, err := NewAccess(members, identity.Key{1}, protocol.Origin{Forwarded: true, Key: truckKey})
	require.NoError(t, err)
	require.Error(t, access.Authorize(makeTxn(makePut("other", ""))), "the voter's grant must not widen the caller's")
}

func TestMemberChangeGovernsWritesAdmittedBeforeIt(t *testing.T) {
	f := newFixture(t)
	admit := func(caller identity.Key, key string) *Write {
		return &Write{Request: makeTxn(makePut(key, "")), Access: *f.getAccess(caller)}
	}
	removed, narrowed, granted := admit(truck2Key, "truck/2/a"), admit(truckKey, "inbox/a"), admit(truckKey, "truck/1/a")
	f.mustEvaluate(makeMemberChange(protocol.MemberChange{
		Remove: []string{"truck2"},
		Update: []membership.Member{{Name: "truck", Key: truckKey, Role: membership.RoleClient, Write: []string{"truck/1/"}}},
	}))
	f.finishBatch()
	for _, write := range []*Write{removed, narrowed} {
		_, err := f.evaluator.Evaluate(write)
		require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
	}
	_, err := f.evaluator.Evaluate(granted)
	require.NoError(t, err)
}
