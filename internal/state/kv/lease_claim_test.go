package kv

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

func makeClaim(queuePrefix, claimPrefix string, lease int64, ttl time.Duration) *protocol.Request {
	prefixes := []string{queuePrefix, claimPrefix}
	return &protocol.Request{Kind: protocol.KindClaim, Prefixes: prefixes, Lease: lease, TTL: ttl}
}

func (f *fixture) claimJob(lease int64, ttl time.Duration) (key string) {
	results := f.mustEvaluate(makeClaim("job/", "run/", lease, ttl)).Txn.Results
	if len(results) == 0 {
		return ""
	}
	return string(results[0].KeyValues[0].Key)
}

func (f *fixture) getValue(key string) string {
	keyValue, _, err := f.replica.Get([]byte(key), store.Query{})
	require.NoError(f.t, err)
	return string(keyValue.Value)
}

// requireNoRecordOutlastsTheJobs empties the queue, because a returned job has a count of attempts.
func (f *fixture) requireNoRecordOutlastsTheJobs() {
	f.mustEvaluate(makeTxn(makeDelete(protocol.NewPrefixRange([]byte("job/")))))
	f.commit()
	require.Equal(f.t, []string{"m", "nl"}, f.listKeys(store.SpaceSystem))
}

func TestClaimedJobReturnsUnlessItIsCompleted(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeTxn(makePut("job/1", "a"), makePut("job/2", "b"), makePut("job/3", "c")))
	require.Equal(t, "run/1", f.claimJob(7, time.Second))
	require.Equal(t, "run/2", f.claimJob(7, 0))
	require.Equal(t, "run/3", f.claimJob(7, 0))
	require.Empty(t, f.claimJob(7, 0))
	f.commit()
	require.Equal(t, "b", f.getValue("run/2"))
	f.changeLeader()

	progress := makePut("run/2", "50%")
	progress.KeepLease = true
	f.mustEvaluate(makeTxn(makeDelete(makeKey("run/1")), progress, makePut("job/3", "newer")))
	f.advanceClock(time.Minute)
	require.Equal(t, []string{"job/2", "job/3"}, f.listKeys(store.SpaceUser))
	require.Equal(t, "b", f.getValue("job/2"))
	require.Equal(t, "newer", f.getValue("job/3"))
	f.requireNoRecordOutlastsTheJobs()
}

func TestClaimSkipsAJobWhoseNameIsClaimed(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeTxn(makePut("job/1", ""), makePut("job/2", ""), makePut("run/1", "")))
	require.Equal(t, "run/2", f.claimJob(0, time.Second))
	require.Empty(t, f.claimJob(0, time.Second))
}

func TestCompletedClaimsFreeTheRoomOfTheirLease(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: 7, TTL: time.Second})
	value := strings.Repeat("x", 1<<20)
	for range 20 {
		f.mustEvaluate(makeTxn(makePut("job/1", value)))
		f.mustEvaluate(makeTxn(makeDelete(makeKey(f.claimJob(7, 0)))))
		f.commit()
	}
	const fittingCount = maxAttachedBytes>>20 - 1
	for number := range fittingCount + 1 {
		f.mustEvaluate(makeTxn(makePut(formatNumberedKey("job/", number), value)))
	}
	for range fittingCount {
		f.claimJob(7, 0)
	}
	f.requireRefusal(protocol.CodeTooLarge, makeClaim("job/", "run/", 7, 0))
	f.commit()
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: 7})
	f.commit()
	require.Len(t, f.listKeys(store.SpaceUser), fittingCount+1)
}

func TestWriteKeepsItsNewLeaseOnlyIfAKeyChanges(t *testing.T) {
	f := newFixture(t)
	request := makeTxn(makeLeasedPut("a", 7))
	request.Lease, request.TTL = 7, time.Second
	request.Txn.Compares = []protocol.Compare{{KeyRange: makeKey("a"), Field: protocol.FieldVersion, Number: 1}}
	require.Nil(t, f.mustEvaluate(request).Lease)
	require.Nil(t, f.mustEvaluate(makeClaim("job/", "run/", 0, time.Second)).Lease)
	f.commit()
	require.Empty(t, f.listKeys(store.SpaceSystem))

	request.Txn.Compares = nil
	require.EqualValues(t, 7, f.mustEvaluate(request).Lease.ID)
	f.requireRefusal(protocol.CodeLeaseExists, request)
	f.advanceClock(time.Minute)
	require.Empty(t, f.listKeys(store.SpaceUser))
}

func TestClaimChecksItsArgumentsAndGrants(t *testing.T) {
	f := newFixture(t)
	for _, request := range []*protocol.Request{
		makeClaim("job/", "job/run/", 1, 0), makeClaim("", "run/", 1, 0), makeClaim("job/", "run/", 0, 0),
		{Kind: protocol.KindClaim, Lease: 1},
	} {
		require.Equal(t, protocol.CodeInvalidArgument, protocol.GetCode(Validate(request, 1<<20)), request.Prefixes)
	}
	truck := f.getAccess(truckKey)
	require.NoError(t, truck.Authorize(makeClaim("truck/1/job/", "truck/1/run/", 1, 0)))
	for _, prefixes := range [][2]string{{"job/", "truck/1/"}, {"truck/1/", "run/"}, {"inbox/", "truck/1/"}} {
		err := truck.Authorize(makeClaim(prefixes[0], prefixes[1], 1, 0))
		require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err), prefixes)
	}
	f.requireRefusal(protocol.CodeLeaseNotFound, makeClaim("job/", "run/", 7, 0))
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: 7, TTL: time.Second})
	_, err := f.evaluateAs(truckKey, makeClaim("truck/1/job/", "truck/1/run/", 7, 0))
	require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err), "the lease is another member's")
}

func TestFullDiskRefusesAClaimButNotTheRevocationOfItsLease(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeTxn(makePut("job/1", ""), makePut("job/2", "")))
	f.claimJob(7, time.Second)
	f.evaluator.RefuseGrowth(protocol.Errorf(protocol.CodeQuotaExceeded, "the disk is full"))
	f.requireRefusal(protocol.CodeQuotaExceeded, makeClaim("job/", "run/", 7, 0))
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: 7})
	f.commit()
	require.Equal(t, []string{"job/1", "job/2"}, f.listKeys(store.SpaceUser))
}

func TestSupersededJobDoesNotReturn(t *testing.T) {
	for _, isCompleted := range []bool{false, true} {
		f := newFixture(t)
		f.mustEvaluate(makeTxn(makePut("job/1", "old")))
		f.mustEvaluate(makeClaim("job/", "truck/7/", 7, time.Minute))
		f.mustEvaluate(makeTxn(makePut("job/1", "new")))
		f.mustEvaluate(makeClaim("job/", "truck/8/", 8, time.Minute))
		expectedValue := "new"
		if isCompleted {
			f.mustEvaluate(makeTxn(makeDelete(makeKey("truck/8/1"))))
			expectedValue = ""
		}
		for _, lease := range []int64{7, 8} {
			f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: lease})
		}
		f.commit()
		require.Equal(t, expectedValue, f.getValue("job/1"))
		f.requireNoRecordOutlastsTheJobs()
	}
}

func TestJobDoesNotReturnAfterItsSuccessorIsGone(t *testing.T) {
	revoke := func(lease int64) *protocol.Request {
		return &protocol.Request{Kind: protocol.KindRevokeLease, Lease: lease}
	}
	deleteIfCreatedAt := func(key string, createIndex uint64) *protocol.Request {
		request := makeTxn(makeDelete(makeKey("job/1")))
		request.Txn.Compares = []protocol.Compare{
			{KeyRange: makeKey(key), Field: protocol.FieldCreateIndex, Number: int64(createIndex)},
		}
		return request
	}
	for _, ending := range []string{"delete", "revocation", "conditional delete", "guarded delete"} {
		for _, isMoved := range []bool{false, true} {
			f := newFixture(t)
			f.mustEvaluate(makeTxn(makePut("job/1", "old")))
			claimIndex := f.mustEvaluate(makeClaim("job/", "run/", 7, time.Minute)).LogIndex
			for _, lease := range []int64{8, 9} {
				f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: lease, TTL: time.Minute})
			}
			f.commit()
			f.changeLeader()
			// The new leader first looks for claims within a request that deletes the only one, and then fails.
			f.requireRefusal(protocol.CodeLeaseNotFound,
				makeTxn(makeDelete(makeKey("run/1")), makePut("a", ""), makeLeasedPut("b", 404)))

			putIndex := f.mustEvaluate(makeTxn(makeLeasedPut("job/1", 8))).LogIndex
			if isMoved {
				f.mustEvaluate(makeTxn(makeLeasedPut("run/1", 9)))
			}
			f.mustEvaluate(map[string]*protocol.Request{
				"delete":             makeTxn(makeDelete(makeKey("job/1"))),
				"revocation":         revoke(8),
				"conditional delete": deleteIfCreatedAt("job/1", putIndex),
				"guarded delete":     deleteIfCreatedAt("run/1", claimIndex),
			}[ending])
			f.advanceClock(time.Hour)
			if ending == "guarded delete" {
				require.Equal(t, "old", f.getValue("job/1"))
			} else {
				require.Empty(t, f.listKeys(store.SpaceUser), ending)
			}
			f.requireNoRecordOutlastsTheJobs()
		}
	}
}

func TestClaimMovesWithItsKeyToAnotherLease(t *testing.T) {
	for _, isCompleted := range []bool{false, true} {
		f := newFixture(t)
		f.mustEvaluate(makeTxn(makePut("job/1", "original")))
		require.Equal(t, "run/1", f.claimJob(7, time.Minute))
		f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: 8, TTL: time.Minute})
		f.mustEvaluate(makeTxn(makeLeasedPut("run/1", 8)))
		f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: 7})
		f.commit()
		require.Equal(t, []string{"run/1"}, f.listKeys(store.SpaceUser))

		expectedValue := "original"
		if isCompleted {
			f.mustEvaluate(makeTxn(makeDelete(makeKey("run/1"))))
			expectedValue = ""
		}
		f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: 8})
		f.commit()
		require.Equal(t, expectedValue, f.getValue("job/1"))
		f.requireNoRecordOutlastsTheJobs()
	}
}

func TestClaimSkipsAJobAboveTheResultLimit(t *testing.T) {
	f := newFixture(t)
	largestValue := strings.Repeat("x", maxOutcomeBytes-len("run/1")-keyValueOverhead)
	for key, value := range map[string]string{"job/1": largestValue + "x", "job/2": largestValue} {
		// mustEvaluate would apply the default limit of a request.
		_, err := f.evaluator.Evaluate(&Write{Request: makeTxn(makePut(key, value)), Access: *f.getAccess(adminKey)})
		require.NoError(t, err)
		f.commit()
	}
	require.Equal(t, "run/2", f.claimJob(0, time.Second))
	f.commit()
	_, err := f.evaluateAs(adminKey, makeClaim("job/", "run/", 0, time.Second))
	require.Equal(t, protocol.CodeTooLarge, protocol.GetCode(err))
	require.ErrorContains(t, err, `"job/1"`)
}

func TestClaimSkipsManyOversizedJobs(t *testing.T) {
	f := newFixture(t)
	oversizedValue := strings.Repeat("x", maxOutcomeBytes)
	for number := range 12 {
		put := makeTxn(makePut(fmt.Sprint("job/", number), oversizedValue))
		_, err := f.evaluator.Evaluate(&Write{Request: put, Access: *f.getAccess(adminKey)})
		require.NoError(t, err)
		if number < 10 { // the last ones stay in the overlay
			f.commit()
		}
	}
	f.mustEvaluate(makeTxn(makePut("job/small", "")))
	workBefore := f.evaluator.GetWork()
	response, err := f.evaluateAs(adminKey, makeClaim("job/", "run/", 0, time.Second))
	oversizedWork := getByteWork(&record.KeyValue{Value: []byte(oversizedValue)})
	require.Less(t, f.evaluator.GetWork()-workBefore, int64(oversizedWork), "no oversized value is read")
	require.NoError(t, err)
	require.Equal(t, "run/small", string(response.Txn.Results[0].KeyValues[0].Key))
}
