package kv

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// grantMany commits leaseCount leases of owner, with the IDs from firstID on.
func (f *fixture) grantMany(owner identity.Key, firstID int64, leaseCount int, ttl time.Duration) (ids []int64) {
	for id := firstID; len(ids) < leaseCount; id++ {
		_, err := f.evaluateAs(owner, &protocol.Request{Kind: protocol.KindGrantLease, Lease: id, TTL: ttl})
		require.NoError(f.t, err)
		ids = append(ids, id)
	}
	f.commit()
	return ids
}

// addClients adds clientCount members that may hold leases.
func (f *fixture) addClients(clientCount int) (clients []membership.Member) {
	for number := range clientCount {
		clients = append(clients, membership.Member{
			Name: fmt.Sprint("client", number), Key: identity.Key{100, byte(number), byte(number >> 8)},
			Role: membership.RoleClient, Write: []string{"inbox/"},
		})
	}
	f.commitMemberChange(protocol.MemberChange{Add: clients})
	return clients
}

// countingLeaseSource counts the keys that ReadSystem scans.
type countingLeaseSource struct {
	*store.Store
	keyCount int
}

func (s *countingLeaseSource) ReadSystem(ranges ...store.SystemRange) ([][]record.KeyValue, store.Position, error) {
	for _, selected := range ranges {
		err := scanSystemPrefix(s.Store, selected.Prefix, systemKeysQuery, func(record.KeyValue) bool {
			s.keyCount++
			return true
		})
		if err != nil {
			return nil, store.Position{}, err
		}
	}
	return s.Store.ReadSystem(ranges...)
}

func TestListOfLeasesReadsOnlyThoseOfItsCaller(t *testing.T) {
	f := newFixture(t)
	f.grantMany(adminKey, 100, 1000, time.Hour)
	expected := f.grantMany(truckKey, 1, 3, time.Hour)
	source := &countingLeaseSource{Store: f.replica.Store}
	listed, err := ListLeases(source, f.getAccess(truckKey))
	require.NoError(t, err)
	require.Equal(t, expected, listed.Leases)
	require.Equal(t, len(expected), source.keyCount)
}

func TestLeaseIndexIsBuiltAfterTheUpgradeWhileLeasesChange(t *testing.T) {
	f := newFixtureAtVersion(t, version.V3)
	f.grantMany(adminKey, 10_000, 2*maxLeasesPerSweepStep, time.Hour)
	expected := f.grantMany(truckKey, 100, 2*maxLeasesPerSweepStep, time.Hour)
	f.advanceClock(time.Second)
	hasKey, err := hasSystemPrefix(f.replica.Store, 'I')
	require.NoError(t, err)
	require.False(t, hasKey, "a leader of version 3 would not update the index")

	change := store.NewClusterVersionChange(version.V4, 0)
	f.evaluator.addChange(change.Kind, change.KeyValue)
	f.commit()
	for step := range int64(6) {
		// These IDs are on both sides of the cursor.
		for _, id := range []int64{expected[0], 500 + step} {
			f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: id})
			expected = slices.DeleteFunc(expected, func(other int64) bool { return other == id })
		}
		expected = slices.Concat(expected, f.grantMany(truckKey, 1+step, 1, time.Hour))
		expected = slices.Concat(expected, f.grantMany(truckKey, 20_000+step, 1, time.Hour))
		f.changeLeader()
		f.advanceClock(time.Second)
		source := &countingLeaseSource{Store: f.replica.Store}
		listed, err := ListLeases(source, f.getAccess(truckKey))
		require.NoError(t, err)
		require.Equal(t, slices.Sorted(slices.Values(expected)), listed.Leases)
		require.Equal(t, step >= 4, source.keyCount == len(expected), "step %d", step)
	}
}

func TestLeasesOfARemovedMemberEndWhileOthersAreRemoved(t *testing.T) {
	f := newFixture(t)
	clients := f.addClients(3)
	kept := f.grantMany(adminKey, 1, 8*maxLeasesPerSweepStep, time.Hour)
	f.grantMany(truck2Key, 10_000, 8*maxLeasesPerSweepStep, time.Hour)
	f.grantMany(truckKey, 20_000, 20, time.Hour)
	for _, name := range []string{"truck2", "truck", clients[0].Name, clients[1].Name, clients[2].Name} {
		f.commitMemberChange(protocol.MemberChange{Remove: []string{name}})
	}
	require.Zero(t, f.getHeld(tagLease, truckKey))
	require.Positive(t, f.getHeld(tagLease, truck2Key), "one step is bounded")
	for range 4 {
		f.changeLeader()
		f.advanceClock(time.Second)
	}
	require.Equal(t, kept, f.listLeases())
	require.NotContains(t, f.listKeys(store.SpaceSystem), string(tagLeaseSweep))
}

func TestStepsOfALeaseTransferDoNotLogItsRotations(t *testing.T) {
	f := newFixture(t)
	clients := f.addClients(1000)
	for index := range clients {
		_, err := f.evaluateAs(clients[index].Key, &protocol.Request{Kind: protocol.KindGrantLease, TTL: time.Hour})
		require.NoError(t, err)
		clients[index].Key[0]++
	}
	f.commitMemberChange(protocol.MemberChange{Update: clients})
	for slices.Contains(f.listKeys(store.SpaceSystem), string(tagLeaseTransfer)) {
		_, err := f.evaluator.Expire(0)
		require.NoError(t, err)
		for _, change := range f.evaluator.listChanges() {
			require.Less(t, len(change.Value), 100, "key %q", change.Key)
		}
		f.commit()
	}
	for _, client := range clients {
		require.EqualValues(t, 1, f.getHeld(tagLease, client.Key))
	}

	workBefore := f.evaluator.GetWork()
	f.commitMemberChange(protocol.MemberChange{Remove: []string{"truck"}})
	require.Less(t, f.evaluator.GetWork()-workBefore, int64(len(clients)*visitedKeyWork), "it reads no first key")
}

func TestLeasesOfFormerKeysCountTowardTheShare(t *testing.T) {
	const leaseCount = 4 * maxLeasesPerSweepStep
	f := newFixture(t)
	f.grantMany(truckKey, 1, leaseCount, time.Hour)
	limit := leaseQuota
	limit.Capacity = leaseCount
	for _, key := range []identity.Key{secondKey, thirdKey, truckKey} {
		f.rotateKey("truck", key)
		held, used, _, err := f.evaluator.quotas.getShare(limit, key)
		require.NoError(t, err)
		require.Equal(t, []int64{leaseCount, leaseCount}, []int64{held, used})
		listed, err := f.evaluator.quotas.getHoldings(tagLease, func(*holdings) time.Duration { return 0 })
		require.NoError(t, err)
		require.Zero(t, listed.removedCount)
	}
}
