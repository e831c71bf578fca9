package kv

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func (f *fixture) isRenewalCovered(caller identity.Key, id int64) bool {
	request := &protocol.Request{Kind: protocol.KindRenewLease, Lease: id}
	return f.evaluator.FindCoveredRenewal(&Write{Request: request, Access: *f.getAccess(caller)}) != nil
}

func TestRenewalSkipsTheLogOnlyUnderACommittedDeadline(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: 7, TTL: time.Second})
	require.False(t, f.isRenewalCovered(adminKey, 7), "the grant is not applied")
	f.commit()
	f.evaluator.SetClusterTime(LeaseSlack)
	require.True(t, f.isRenewalCovered(adminKey, 7))
	require.False(t, f.isRenewalCovered(truckKey, 7), "the lease is another member's")
	require.False(t, f.isRenewalCovered(adminKey, 8))
	f.evaluator.SetClusterTime(LeaseSlack + 1)
	require.False(t, f.isRenewalCovered(adminKey, 7))

	f.mustEvaluate(&protocol.Request{Kind: protocol.KindRenewLease, Lease: 7})
	f.commit()
	require.True(t, f.isRenewalCovered(adminKey, 7))
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: 7})
	require.False(t, f.isRenewalCovered(adminKey, 7))
}

// Each run ends at the TTL after the last acknowledged renewal, under a leader that has lost the unapplied batches.
func TestLeaseOutlastsEveryAcknowledgedRenewal(t *testing.T) {
	const ttl = time.Second
	f := newFixture(t)
	random := rand.New(rand.NewPCG(1, 0))
	skippedCount := 0
	var now time.Duration
	for range 200 {
		id := f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, TTL: ttl}).Lease.ID
		f.commit()
		renewedAt := now
		for range 4 {
			now += time.Duration(random.Int64N(int64(LeaseSlack)))
			f.evaluator.SetClusterTime(now)
			if f.isRenewalCovered(adminKey, id) {
				renewedAt = now
				skippedCount++
				continue
			}
			f.mustEvaluate(&protocol.Request{Kind: protocol.KindRenewLease, Lease: id})
			if random.IntN(2) == 0 {
				f.commit()
				renewedAt = now
			}
		}
		f.changeLeader()
		now = renewedAt + ttl
		f.advanceClock(now)
		_, err := GetLease(f.replica.Store, id, false, f.getAccess(adminKey))
		require.NoError(t, err, "the lease ended within its TTL of an acknowledged renewal")
	}
	require.Greater(t, skippedCount, 100)
}

// The leader calls FindCoveredRenewal and then Evaluate with the same write, and both reauthorize it.
func TestRenewalOfARemovedMemberIsRefusedByBothChecks(t *testing.T) {
	f := newFixture(t)
	write := &Write{Request: &protocol.Request{Kind: protocol.KindRenewLease, Lease: 7}, Access: *f.getAccess(truck2Key)}
	f.mustEvaluate(makeMemberChange(protocol.MemberChange{Remove: []string{"truck2"}}))
	f.commit()
	require.Nil(t, f.evaluator.FindCoveredRenewal(write))
	_, err := f.evaluator.Evaluate(write)
	require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
}
