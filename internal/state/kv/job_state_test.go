package kv

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

func TestDeadLetterReplacesNoClaimedOrDelayedOne(t *testing.T) {
	claimDeadLetter := func(f *fixture) uint64 {
		f.mustEvaluate(makeTxn(makePut("dead/1", "first")))
		return f.mustEvaluate(makeClaim("dead/", "review/", 0, time.Minute)).Txn.Results[0].KeyValues[0].CreateIndex
	}
	for name, holdDeadLetter := range map[string]func(*fixture){
		"claimed": func(f *fixture) { claimDeadLetter(f) },
		"retried": func(f *fixture) { f.mustEvaluate(makeRetry("review/1", claimDeadLetter(f), time.Minute)) },
		"delayed": func(f *fixture) { f.mustEvaluate(makeDelay("dead/1", "first", time.Minute)) },
	} {
		f := newFixture(t)
		holdDeadLetter(f)
		f.mustEvaluate(makeTxn(makePut("job/1", "second")))
		f.failJob()
		f.mustEvaluate(makeLimitedRequest(protocol.KindMoveDeadJobs, 1))
		f.advanceClock(2 * time.Minute)
		var values []string
		for _, key := range f.listKeys(store.SpaceUser) {
			values = append(values, key[:len("dead/1")]+" "+f.getValue(key))
		}
		require.Equal(t, []string{"dead/1 first", "dead/1 second"}, values, name)
	}
}

func TestPutChangesADelayedJobButNotARetriedOne(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeTxn(makePut("job/2", "original")))
	token := f.mustEvaluate(makeClaim("job/", "run/", 0, time.Minute)).Txn.Results[0].KeyValues[0].CreateIndex
	f.mustEvaluate(makeRetry("run/2", token, time.Minute))
	f.mustEvaluate(makeTxn(makePut("run/2", "progress")))
	for _, key := range []string{"job/1", "job/3"} {
		f.mustEvaluate(makeDelay(key, "original", time.Minute))
		for _, value := range []string{strings.Repeat("long", 1000), "corrected"} {
			f.mustEvaluate(makeTxn(makePut(protocol.DelayedJobPrefix+key, value)))
		}
	}
	f.mustEvaluate(makeTxn(makeDelete(makeKey(protocol.DelayedJobPrefix + "job/3"))))
	f.advanceClock(time.Second)
	require.Len(t, f.listLeases(), 3, "the cancelled delay has no bytes left, so its lease has ended")
	require.False(t, f.mustEvaluate(makeDelay("job/1", "duplicate", time.Minute)).Txn.Succeeded)
	f.changeLeader()
	f.advanceClock(2 * time.Minute)
	require.Equal(t, []string{"job/1", "job/2"}, f.listKeys(store.SpaceUser))
	require.Equal(t, []string{"corrected", "original"}, []string{f.getValue("job/1"), f.getValue("job/2")})
}

func TestDeleteUnderAnEnclosingGuardLetsTheClaimedJobReturn(t *testing.T) {
	nest := func(txn protocol.Txn) []protocol.Operation {
		return []protocol.Operation{{Kind: protocol.OperationTxn, Txn: &txn}}
	}
	type compares = []protocol.Compare
	guard := protocol.Compare{KeyRange: makeKey("run/1"), Field: protocol.FieldCreateIndex}
	failing := protocol.Compare{KeyRange: makeKey("absent"), Field: protocol.FieldVersion, Number: 1}
	deleteKey := []protocol.Operation{makeDelete(makeKey("job/1"))}
	deleteRange := []protocol.Operation{makeDelete(protocol.NewPrefixRange([]byte("job/")))}
	inElse := protocol.Txn{Compares: compares{failing}, Else: deleteKey}
	for caseIndex := range 7 {
		f := newFixture(t)
		f.mustEvaluate(makeTxn(makePut("job/1", "claimed")))
		claimed := f.mustEvaluate(makeClaim("job/", "run/", 0, time.Minute)).Txn.Results[0].KeyValues[0]
		guard.Number = int64(claimed.CreateIndex)
		guarded := protocol.Txn{Compares: compares{guard}, Then: deleteKey}
		testCase := [...]struct {
			txn        protocol.Txn
			isReturned bool
		}{
			{protocol.Txn{Then: nest(guarded)}, true},
			{protocol.Txn{Compares: compares{failing}, Else: nest(guarded)}, true},
			{protocol.Txn{Compares: compares{guard}, Then: nest(inElse)}, true},
			{protocol.Txn{Compares: compares{guard}, Then: deleteRange}, true},
			{protocol.Txn{Compares: compares{guard, failing}, Else: deleteKey}, false},
			{protocol.Txn{Then: append(nest(protocol.Txn{Compares: compares{guard}}), deleteKey...)}, false},
			{protocol.Txn{Then: deleteRange}, false},
		}[caseIndex]
		f.mustEvaluate(makeTxn(makePut("job/1", "superseding")))
		f.mustEvaluate(&protocol.Request{Kind: protocol.KindTxn, Txn: &testCase.txn})
		f.advanceClock(2 * time.Minute)
		require.Equal(t, testCase.isReturned, len(f.listKeys(store.SpaceUser)) == 1, "case %d", caseIndex)
	}
}

func TestLargeJobCanBeRetried(t *testing.T) {
	f := newFixture(t)
	value := strings.Repeat("x", 5<<20)
	_, err := f.evaluator.Evaluate(&Write{Request: makeTxn(makePut("job/1", value)), Access: *f.getAccess(adminKey)})
	require.NoError(t, err)
	token := f.mustEvaluate(makeClaim("job/", "run/", 0, time.Hour)).Txn.Results[0].KeyValues[0].CreateIndex
	f.commit()
	require.True(t, f.mustEvaluate(makeRetry("run/1", token, time.Minute)).Txn.Succeeded)
	f.advanceClock(2 * time.Minute)
	require.Len(t, f.getValue("job/1"), len(value))
}

func TestPutOfADelayedJobNeedsAGrantForItsQueue(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeDelay("job/1", "original", time.Minute))
	request := makeTxn(makePut(protocol.DelayedJobPrefix+"job/1", "injected"))
	access := f.getAccess(truckKey)
	access.Principal = new(*access.Principal)
	access.Sender = access.Principal
	access.Principal.Write = []string{protocol.DelayedJobPrefix}
	require.NoError(t, access.Authorize(request))
	_, err := f.evaluator.Evaluate(&Write{Request: request, Access: *access})
	require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
}

func TestDelayDoesNotLengthenTheEmbargo(t *testing.T) {
	f := newFixture(t)
	const delay = 30 * 24 * time.Hour
	id := f.mustEvaluate(makeDelay("job/2", "", delay)).Lease.ID
	correction := makeTxn(makeLeasedPut(protocol.DelayedJobPrefix+"job/2", id))
	correction.Txn.Compares = []protocol.Compare{{
		KeyRange: correction.Txn.Then[0].KeyRange, Field: protocol.FieldVersion, Number: 1,
	}}
	require.True(t, f.mustEvaluate(correction).Txn.Succeeded)
	f.mustEvaluate(makeTxn(makePut("job/1", "")))
	token := f.mustEvaluate(makeClaim("job/", "run/", 0, time.Hour)).Txn.Results[0].KeyValues[0].CreateIndex
	require.True(t, f.mustEvaluate(makeRetry("run/1", token, delay)).Txn.Succeeded)
	f.commit()
	f.restore(newSuccession(time.Minute), f.replica.Members())
	f.requireEmbargoEnd(time.Hour)
}
