package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

var secondKey, thirdKey = identity.Key{31}, identity.Key{32}

func (f *fixture) makeRotation(name string, key identity.Key) *protocol.Request {
	rotated := *f.replica.Members().FindByName(name)
	rotated.Key = key
	return makeMemberChange(protocol.MemberChange{Update: []membership.Member{rotated}})
}

func (f *fixture) rotateKey(name string, key identity.Key) {
	f.mustEvaluate(f.makeRotation(name, key))
	f.commit()
}

// requireOwner checks each way in which owner uses its leases, which are exactly ids.
func (f *fixture) requireOwner(owner identity.Key, ids []int64) {
	f.t.Helper()
	listed, err := ListLeases(f.replica.Store, f.getAccess(owner))
	require.NoError(f.t, err)
	require.ElementsMatch(f.t, ids, listed.Leases)
	for _, id := range ids {
		_, err := f.evaluateAs(owner, makeRenewal(id))
		require.NoError(f.t, err)
		described, err := GetLease(f.replica.Store, id, false, f.getAccess(owner))
		require.NoError(f.t, err)
		require.Equal(f.t, owner, described.Lease.Owner)
	}
}

func TestKeyRotationKeepsLeasesAndClaims(t *testing.T) {
	f := newFixture(t)
	id := f.grantWithKeys(truckKey, "truck/1/route")
	f.mustEvaluate(makeTxn(makePut("truck/1/job/1", "deliver")))
	_, err := f.evaluateAs(truckKey, makeClaim("truck/1/job/", "truck/1/run/", id, 0))
	require.NoError(t, err)
	f.rotateKey("truck", secondKey)

	f.advanceClock(time.Minute)
	require.Equal(t, []string{"truck/1/route", "truck/1/run/1"}, f.listKeys(store.SpaceUser))
	f.requireOwner(secondKey, []int64{id})
	require.EqualValues(t, 1, f.getHeld(tagLease, secondKey))
	f.commitMemberChange(protocol.MemberChange{Remove: []string{"truck"}})
	require.Equal(t, []string{"truck/1/job/1"}, f.listKeys(store.SpaceUser))
	f.requireExactCounts(tagLease)
}

func TestKeyRotationIsRefusedWhileALeaderOfVersion2IsPossible(t *testing.T) {
	f := newFixtureAtVersion(t, version.V2)
	for _, name := range []string{"truck", "truck2"} {
		f.requireRefusal(protocol.CodeMembershipRefused, f.makeRotation(name, secondKey))
	}
	f.commitMemberChange(protocol.MemberChange{Remove: []string{"truck"}})
}

func TestKeyRotationEndsLeasesOnRequest(t *testing.T) {
	f := newFixture(t)
	f.grantWithKeys(truckKey, "truck/1/route")
	rotation := f.makeRotation("truck", secondKey)
	rotation.IncludeKeys = true
	f.mustEvaluate(rotation)
	f.commit()
	require.Empty(t, f.listKeys(store.SpaceUser))
}

func TestLeaseTransferSurvivesLeaderChangesAndFurtherChanges(t *testing.T) {
	for _, lastKey := range []identity.Key{thirdKey, truckKey} {
		f := newFixture(t)
		var kept, ended []int64
		for range 3 * maxLeasesPerSweepStep {
			kept = append(kept, f.grantWithKeys(truckKey))
			ended = append(ended, f.grantWithKeys(truck2Key))
		}
		f.rotateKey("truck", secondKey)
		require.Positive(t, f.getHeld(tagLease, truckKey), "one step is bounded")
		f.requireOwner(secondKey, kept)
		f.rotateKey("truck2", identity.Key{33})
		f.requireOwner(identity.Key{33}, ended)
		f.rotateKey("truck", lastKey)
		f.commitMemberChange(protocol.MemberChange{Remove: []string{"truck2"}})
		f.requireOwner(lastKey, kept)
		for range 7 {
			f.changeLeader()
			f.advanceClock(time.Second)
		}
		require.ElementsMatch(t, kept, f.listLeases())
		require.EqualValues(t, len(kept), f.getHeld(tagLease, lastKey))
		require.NotContains(t, f.listKeys(store.SpaceSystem), string(tagLeaseTransfer))
		f.requireExactCounts(tagLease)
	}
}

func TestRetryAcrossKeyRotationsAppliesOnce(t *testing.T) {
	for _, name := range listNameForms() {
		f := newFixture(t)
		first, err := f.putNamed(truckKey, name)
		require.NoError(t, err)
		firstOfLeaf, err := f.evaluateLoopback(truck2Key, makeLeafPut(name+";scope=truck2"))
		require.NoError(t, err)
		for index, key := range []identity.Key{secondKey, thirdKey, truckKey} {
			f.rotateKey("truck", key)
			retry, err := f.evaluateAs(key, makeNamedPut(truckKey, name))
			require.NoError(t, err)
			require.Equal(t, first.LogIndex, retry.LogIndex)

			leafKey := identity.Key{40, byte(index)}
			f.rotateKey("truck2", leafKey)
			retry, err = f.evaluateLoopback(leafKey, makeLeafPut(name+";scope=truck2"))
			require.NoError(t, err)
			require.Equal(t, firstOfLeaf.LogIndex, retry.LogIndex)
			f.changeLeader()
		}
	}
}

func TestKeyRotationKeepsTheShareOfRequestIDs(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"a", "b", "c"} {
		f.requireNamedCode(0, truckKey, name)
	}
	f.rotateKey("truck", secondKey)
	_, err := f.evaluateAs(secondKey, makeNamedPut(truckKey, "d"))
	require.Equal(t, protocol.CodeQuotaExceeded, protocol.GetCode(err))
	keys := &firstKeysCache{state: f.replica.Store}
	usage := (&usageReporter{state: f.replica.Store, keys: keys, limit: f.evaluator.quotas.strings}).getUsage()
	require.Equal(t, secondKey, usage.LargestOwner)
	require.EqualValues(t, 3, usage.Used)
}

func TestFirstKeyOfAMemberCannotJoinAsAnother(t *testing.T) {
	f := newFixture(t)
	f.rotateKey("truck", secondKey)
	other := membership.Member{Name: "other", Key: truckKey, Role: membership.RoleClient}
	addition := makeMemberChange(protocol.MemberChange{Add: []membership.Member{other}})
	f.requireRefusal(protocol.CodeMembershipRefused, addition)
	f.commit()
	require.Nil(t, f.replica.Members().FindByName("other"))
}

func TestKeyThatWasReplacedAfterTheRestoredStateIsNeverAMemberAgain(t *testing.T) {
	for _, listChanges := range []restoreFunction{ListRestoreChanges, newSuccession(0)} {
		f := newFixture(t)
		members, err := applyMemberChange(f.replica.Members(), f.makeRotation("truck", secondKey).MemberChange)
		require.NoError(t, err)
		f.restore(listChanges, members)
		_, err = f.evaluateAs(adminKey, f.makeRotation("truck", truckKey))
		require.ErrorContains(t, err, "was replaced")
	}
}

func TestRestoreWithARegeneratedKeyKeepsItsLeasedKeysAndRequestIDs(t *testing.T) {
	f := newFixture(t)
	id := f.grantWithKeys(truckKey, "truck/1/route")
	first, err := f.putNamed(truckKey, "put-1")
	require.NoError(t, err)
	f.commit()
	members, err := applyMemberChange(f.replica.Members(), f.makeRotation("truck", secondKey).MemberChange)
	require.NoError(t, err)
	f.restore(ListRestoreChanges, members)

	f.advanceClock(time.Minute)
	require.Equal(t, id, f.getKeyValue("truck/1/route").Lease)
	retry, err := f.evaluateAs(secondKey, makeNamedPut(truckKey, "put-1"))
	require.NoError(t, err)
	require.Equal(t, first.LogIndex, retry.LogIndex)
	_, err = f.evaluateAs(secondKey, &protocol.Request{Kind: protocol.KindRevokeLease, Lease: id})
	require.NoError(t, err)
}
