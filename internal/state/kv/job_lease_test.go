package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

func (f *fixture) putJobWithTTL(key string, ttl time.Duration) (id int64) {
	request := makeTxn(makeLeasedPut(key, protocol.MinRandomLeaseID))
	request.Lease, request.TTL = protocol.MinRandomLeaseID, ttl
	return f.mustEvaluate(request).Lease.ID
}

func TestJobOnAnOrdinaryLeaseReturnsWithoutIt(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: 5, TTL: time.Second})
	f.mustEvaluate(makeTxn(makeLeasedPut("job/1", 5)))
	f.claimJob(7, time.Minute)
	f.advanceClock(time.Hour)
	require.Zero(t, f.getKeyValue("job/1").Lease)
}

func TestReturnedJobKeepsItsLease(t *testing.T) {
	f := newFixture(t)
	id := f.putJobWithTTL("job/1", time.Hour)
	require.Equal(t, "run/1", f.claimJob(7, time.Second))
	f.advanceClock(time.Minute)
	require.Equal(t, id, f.getKeyValue("job/1").Lease)

	claim := f.mustEvaluate(makeClaim("job/", "run/", 7, time.Second)).Txn.Results[0]
	require.EqualValues(t, 2, claim.Count)
	f.mustEvaluate(makeRetry("run/1", claim.KeyValues[0].CreateIndex, time.Minute))
	f.advanceClock(3 * time.Minute)
	require.Equal(t, id, f.getKeyValue("job/1").Lease)

	f.advanceClock(2 * time.Hour)
	require.Empty(t, f.listKeys(store.SpaceUser))
	f.requireNoRecordOutlastsTheJobs()
}

func TestJobWhoseLeaseHasEndedDoesNotReturn(t *testing.T) {
	f := newFixture(t)
	f.putJobWithTTL("job/1", time.Second)
	require.Equal(t, "run/1", f.claimJob(7, time.Hour))
	require.Equal(t, "run/2", f.claimJob(f.putJobWithTTL("job/2", time.Hour), 0))
	f.advanceClock(time.Minute)
	require.Equal(t, []string{"run/1", "run/2"}, f.listKeys(store.SpaceUser), "a claim outlasts the TTL of its job")
	f.advanceClock(2 * time.Hour)
	require.Empty(t, f.listKeys(store.SpaceUser))
	f.requireNoRecordOutlastsTheJobs()
}

func TestPutOfAReturnedJobWithALeaseResetsItsAttempts(t *testing.T) {
	f := newFixture(t)
	f.putJobWithTTL("job/1", time.Hour)
	f.claimJob(7, time.Second)
	f.advanceClock(time.Minute)
	f.mustEvaluate(makeTxn(makePut("job/1", "newer")))
	require.EqualValues(t, 1, f.mustEvaluate(makeClaim("job/", "run/", 7, time.Second)).Txn.Results[0].Count)
}

func TestClaimOfAClaimedKeyKeepsNoLease(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeTxn(makePut("job/1", "a")))
	f.claimJob(7, time.Second)
	f.mustEvaluate(makeClaim("run/", "second/", 8, time.Minute))
	f.advanceClock(time.Hour)
	require.Equal(t, []string{"run/1"}, f.listKeys(store.SpaceUser))
}

func TestJobKeepsNoLeaseBelowVersion4(t *testing.T) {
	f := newFixtureAtVersion(t, version.V3)
	f.putJobWithTTL("job/1", time.Hour)
	f.claimJob(7, time.Second)
	f.advanceClock(time.Minute)
	require.Zero(t, f.getKeyValue("job/1").Lease, "a leader of version 3 cannot decode that record")
}

func TestRestoreChangesAReturnedJobWithALeaseOnce(t *testing.T) {
	const workerID = protocol.MinRandomLeaseID + 1
	f := newFixture(t)
	id, producerID := f.putJobWithTTL("job/1", time.Hour), f.putJobWithTTL("job/2", time.Hour)
	f.claimJob(workerID, time.Hour)
	f.claimJob(workerID, 0)
	for _, id := range []int64{workerID, producerID} { // a restore ends the lease of a lock
		f.mustEvaluate(makeTxn(makeLeasedPut(fmt.Sprintf("lock/%x", id), id)))
	}
	f.commit()
	changes, err := ListRestoreChanges(f.replica.Store, f.replica.Members(), restoreIndex)
	require.NoError(t, err)
	changeCounts := map[string]int{}
	for _, change := range changes {
		changeCounts[string(change.Key)]++
	}
	require.Equal(t, []int{1, 0}, []int{changeCounts["job/1"], changeCounts["job/2"]})
	f.restore(ListRestoreChanges, f.replica.Members())
	require.Equal(t, id, f.getKeyValue("job/1").Lease)
}
