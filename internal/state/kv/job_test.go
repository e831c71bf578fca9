package kv

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

func makeDelay(key, value string, delay time.Duration) *protocol.Request {
	request := makeTxn(makePut(protocol.DelayedJobPrefix+key, value))
	request.Kind, request.Name, request.TTL = protocol.KindDelayJob, key, delay
	return request
}

func makeRetry(claimedKey string, token uint64, delay time.Duration) *protocol.Request {
	request := makeTxn(protocol.Operation{Kind: protocol.OperationPut, KeyRange: makeKey(claimedKey), KeepValue: true})
	request.Kind, request.Index, request.TTL = protocol.KindDelayJob, token, delay
	return request
}

func makeLimitedRequest(kind protocol.RequestKind, maxAttempts uint64) *protocol.Request {
	request := &protocol.Request{Kind: kind, Prefixes: []string{"job/", "run/", "dead/"}, Index: maxAttempts}
	if kind == protocol.KindClaim {
		request.TTL = time.Hour
	}
	return request
}

// failJob claims the first job, ends that claim, and returns its attempt.
func (f *fixture) failJob() (attempt uint64) {
	response := f.mustEvaluate(makeClaim("job/", "run/", 0, time.Hour))
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: response.Lease.ID})
	f.commit()
	return response.Txn.Results[0].Count
}

func TestAttemptsBelongToOneJobAndLeaveNoRecord(t *testing.T) {
	f := newFixture(t)
	for _, replacement := range [][]protocol.Operation{
		{makePut("job/1", "first")},
		{makePut("job/1", "overwritten")},
		{makeDelete(protocol.NewPrefixRange([]byte("job/"))), makePut("job/1", "recreated")},
	} {
		for _, operation := range replacement {
			f.mustEvaluate(makeTxn(operation))
		}
		require.EqualValues(t, 1, f.failJob())
		f.changeLeader()
		require.EqualValues(t, 2, f.failJob())
	}
	f.claimJob(7, time.Hour)
	f.mustEvaluate(makeTxn(makePut("job/1", "superseding")))
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: 7})
	require.EqualValues(t, 1, f.failJob())
	f.requireNoRecordOutlastsTheJobs()
}

func TestDeadLetterReplacesNoEarlierOne(t *testing.T) {
	f := newFixture(t)
	longKey := "job/" + strings.Repeat("x", protocol.MaxKeyBytes-len("job/"))
	for _, job := range [][2]string{{"job/1", "first"}, {"job/1", "second"}, {longKey, "third"}} {
		f.mustEvaluate(makeTxn(makePut(job[0], job[1]), makePut("job/z", "healthy")))
		f.failJob()
		f.mustEvaluate(makeLimitedRequest(protocol.KindMoveDeadJobs, 2))
		require.EqualValues(t, 2, f.failJob(), "a job with an attempt left has stayed")
		refused := f.mustEvaluate(makeLimitedRequest(protocol.KindClaim, 2))
		require.Empty(t, refused.Txn.Results[0].KeyValues)
		require.Nil(t, refused.Lease)
		f.mustEvaluate(makeLimitedRequest(protocol.KindMoveDeadJobs, 2))
	}
	f.commit()
	var values []string
	for _, key := range f.listKeys(store.SpaceUser) {
		values = append(values, key[:4]+" "+f.getValue(key))
	}
	require.Equal(t, []string{"dead first", "dead second", "dead third", "job/ healthy"}, values)
}

func TestConditionalClaimUsesItsIDOnlyForAJob(t *testing.T) {
	f := newFixture(t)
	request := makeClaim("job/", "run/", 0, time.Hour)
	request.ID.Name, request.IsConditional = "claim-1", true
	require.Empty(t, f.mustEvaluate(request).Txn.Results)
	f.mustEvaluate(makeTxn(makePut("job/1", ""), makePut("job/2", "")))
	for range 2 {
		require.Equal(t, "run/1", string(f.mustEvaluate(request).Txn.Results[0].KeyValues[0].Key))
	}
}

func TestDelayedJobEntersItsQueueOnTime(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.mustEvaluate(makeDelay("job/1", "due", time.Minute)).Txn.Succeeded)
	require.False(t, f.mustEvaluate(makeDelay("job/1", "duplicate", time.Second)).Txn.Succeeded)
	f.mustEvaluate(makeDelay("job/2", "cancelled", 100*time.Hour))
	f.mustEvaluate(makeTxn(makeDelete(makeKey(protocol.DelayedJobPrefix + "job/2"))))
	f.advanceClock(59 * time.Second)
	require.Empty(t, f.claimJob(0, time.Second))
	require.Len(t, f.listLeases(), 1, "a cancelled delay keeps no lease")
	require.NotContains(t, f.listKeys(store.SpaceSystem), "m", "a delay does not lengthen the embargo of a recovery")

	f.changeLeader()
	f.advanceClock(61 * time.Second)
	require.False(t, f.mustEvaluate(makeDelay("job/1", "duplicate", time.Second)).Txn.Succeeded)
	claimed := f.mustEvaluate(makeClaim("job/", "run/", 0, time.Second)).Txn.Results[0]
	require.Equal(t, "due", string(claimed.KeyValues[0].Value))
	require.EqualValues(t, 1, claimed.Count)

	token := claimed.KeyValues[0].CreateIndex
	require.False(t, f.mustEvaluate(makeRetry("run/1", token+1, time.Minute)).Txn.Succeeded)
	require.True(t, f.mustEvaluate(makeRetry("run/1", token, time.Minute)).Txn.Succeeded)
	f.advanceClock(2 * time.Minute)
	require.Equal(t, []string{"run/1"}, f.listKeys(store.SpaceUser))
	f.advanceClock(3 * time.Minute)
	require.EqualValues(t, 2, f.failJob())
}

func TestSupersededDelayBlocksNoLaterJob(t *testing.T) {
	retryJob := func(f *fixture) {
		f.commit()
		require.True(t, f.mustEvaluate(makeRetry("run/1", f.getKeyValue("run/1").CreateIndex, time.Hour)).Txn.Succeeded)
	}
	putJob := func(f *fixture) { f.mustEvaluate(makeTxn(makePut("job/1", "newer"))) }
	claimJob := func(f *fixture) {
		f.mustEvaluate(makeTxn(makePut("job/1", "older")))
		f.claimJob(0, time.Hour)
	}
	delayJob := func(f *fixture) { f.mustEvaluate(makeDelay("job/1", "older", time.Hour)) }
	refuseDelay := func(f *fixture) { require.False(t, f.mustEvaluate(makeDelay("job/1", "", time.Hour)).Txn.Succeeded) }
	for name, steps := range map[string][]func(*fixture){
		"a put follows a delay": {delayJob, putJob},
		"a put follows a retry": {claimJob, retryJob, refuseDelay, putJob},
		"a retry follows a put": {claimJob, putJob, retryJob},
	} {
		f := newFixture(t)
		for _, step := range steps {
			step(f)
		}
		f.advanceClock(time.Millisecond)
		require.Equal(t, []string{"job/1"}, f.listKeys(store.SpaceUser), name)
		require.Equal(t, "newer", f.getValue("job/1"), name)
		f.mustEvaluate(makeTxn(makeDelete(makeKey(f.claimJob(0, time.Hour)))))
		require.True(t, f.mustEvaluate(makeDelay("job/1", "next", time.Hour)).Txn.Succeeded, name)
	}

	f := newFixture(t)
	delayJob(f)
	putJob(f)
	f.mustEvaluate(makeTxn(makeDelete(makeKey("job/1"))))
	f.requireRefusal(protocol.CodeOverloaded, makeDelay("job/1", "before the expiry", time.Hour))
}

func TestJobsOfAClusterAtVersion2KeepTheirFormat(t *testing.T) {
	f := newFixtureAtVersion(t, version.V2)
	f.mustEvaluate(makeTxn(makePut("job/1", "")))
	require.EqualValues(t, 1, f.failJob())
	require.Equal(t, []string{"m", "nl"}, f.listKeys(store.SpaceSystem))
	f.requireRefusal(protocol.CodeUnsupported, makeDelay("job/2", "", time.Minute))
	f.requireRefusal(protocol.CodeUnsupported, makeLimitedRequest(protocol.KindClaim, 1))
}

func TestRestoreKeepsAttemptsAndDelays(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeTxn(makePut("job/1", "")))
	f.failJob()
	f.mustEvaluate(makeDelay("job/0", "due", time.Minute))
	f.commit()
	f.restore(ListRestoreChanges, f.replica.Members())
	f.advanceClock(59 * time.Second)
	require.EqualValues(t, 2, f.failJob())
	f.advanceClock(2 * time.Minute)
	require.Equal(t, "due", f.getValue("job/0"))
}
