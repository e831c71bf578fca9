package rpc_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/server/service"
)

var earlyEntry = protocol.EntryID{Term: 3, Index: 10}

// earlyWrite is a write whose leader has sent only its early outcome.
type earlyWrite struct {
	cluster   *fakeCluster
	client    *rpc.Client
	nearVoter *fakeNode
	finish    doneFunc // the leader's final result
	result    chan error
}

func runWithEarlyOutcome(t *testing.T, outcome error, test func(*testing.T, *earlyWrite)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		w := &earlyWrite{cluster: cluster, nearVoter: cluster.voters[1], result: make(chan error, 1)}
		for _, name := range []string{w.nearVoter.name, cluster.leaf.name} {
			cluster.network.SetDelay("client", name, time.Millisecond)
			cluster.network.SetDelay(name, "client", time.Millisecond)
		}
		w.client = cluster.newClient(rpc.Config{NodeName: "leaf"})
		for _, request := range []*protocol.Request{newPut("key"), {Kind: protocol.KindTxn, Txn: &protocol.Txn{}}} {
			_, err := w.client.Execute(t.Context(), request)
			require.NoError(t, err)
		}
		time.Sleep(2 * time.Second)
		w.start(t, cluster.voters[0], earlyEntry, outcome)
		test(t, w)
	})
}

func (w *earlyWrite) start(t *testing.T, leader *fakeNode, entry protocol.EntryID, outcome error) {
	leader.setIntercept(func(_ *protocol.Request, done doneFunc) bool {
		leader.intercept, w.finish = nil, done
		leader.lastEarly.ReceiveEarly(entry, &protocol.Response{LogIndex: 7}, outcome)
		return true
	})
	w.client.Submit(t.Context(), newPut("key"), func(_ *protocol.Response, err error) { w.result <- err })
	w.requirePending(t)
}

func (w *earlyWrite) requirePending(t *testing.T) {
	t.Helper()
	time.Sleep(100 * time.Millisecond)
	require.Empty(t, w.result)
}

func (w *earlyWrite) finishAtLeader(err error) {
	var finish doneFunc
	w.cluster.update(func() { finish = w.finish })
	finish(nil, err)
}

func TestNearestVoterConfirmsEarlyOutcome(t *testing.T) {
	refusal := protocol.Errorf(protocol.CodeLeaseNotFound, "no lease")
	for _, outcome := range []error{nil, refusal} {
		runWithEarlyOutcome(t, outcome, func(t *testing.T, w *earlyWrite) {
			w.nearVoter.setAppliedEntry(protocol.EntryID{Term: earlyEntry.Term, Index: earlyEntry.Index - 1})
			w.requirePending(t)
			w.nearVoter.setAppliedEntry(earlyEntry)
			require.Equal(t, outcome, <-w.result)
		})
	}
}

func TestOnlyVoterInSameTermConfirmsEarlyOutcome(t *testing.T) {
	runWithEarlyOutcome(t, nil, func(t *testing.T, w *earlyWrite) {
		w.cluster.leaf.setAppliedEntry(earlyEntry)
		w.nearVoter.setAppliedEntry(protocol.EntryID{Term: earlyEntry.Term - 1, Index: earlyEntry.Index + 1})
		w.requirePending(t)
		w.nearVoter.setAppliedEntry(protocol.EntryID{Term: earlyEntry.Term + 1, Index: earlyEntry.Index + 2})
		w.requirePending(t)
	})
}

// After a forced recovery with old disks, another leader can have the same term.
func TestCommitUnderEarlierLeaderConfirmsNothing(t *testing.T) {
	runWithEarlyOutcome(t, nil, func(t *testing.T, w *earlyWrite) {
		w.nearVoter.setAppliedEntry(earlyEntry)
		require.NoError(t, <-w.result)
		w.nearVoter.setAppliedEntry(protocol.EntryID{})
		successor := w.cluster.voters[2]
		w.cluster.elect(successor, w.cluster.voters...)
		time.Sleep(time.Second)
		w.start(t, successor, protocol.EntryID{Term: earlyEntry.Term, Index: earlyEntry.Index - 1}, nil)
	})
}

func TestLeaderConfirmsEarlyOutcomeIfNearestVoterLags(t *testing.T) {
	runWithEarlyOutcome(t, nil, func(t *testing.T, w *earlyWrite) {
		w.finishAtLeader(service.ErrConfirmed)
		require.NoError(t, <-w.result)
		require.Len(t, w.cluster.listAppliedKeys(), 1, "the write was not repeated")
	})
}

func TestUnconfirmedEarlyOutcomeIsDiscarded(t *testing.T) {
	refusal := protocol.Errorf(protocol.CodeLeaseNotFound, "no lease")
	runWithEarlyOutcome(t, refusal, func(t *testing.T, w *earlyWrite) {
		w.finishAtLeader(protocol.Errorf(protocol.CodeUnknownOutcome, "leadership ended"))
		require.NoError(t, <-w.result)
		require.Len(t, w.cluster.listAppliedKeys(), 2, "the write was repeated")
	})
}

// runWithTwoNearVoters runs test with a client whose writes get the next entry as an early outcome, and nothing else.
func runWithTwoNearVoters(t *testing.T, test func(t *testing.T, w *earlyWrite, submitWrite func() protocol.EntryID)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		for _, voter := range cluster.voters[1:3] {
			cluster.network.SetDelay("client", voter.name, time.Millisecond)
			cluster.network.SetDelay(voter.name, "client", time.Millisecond)
		}
		w := &earlyWrite{cluster: cluster, client: cluster.newClient(rpc.Config{}), result: make(chan error, 1)}
		_, err := w.client.Execute(t.Context(), newPut("key"))
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		entry, leader := earlyEntry, cluster.voters[0]
		test(t, w, func() protocol.EntryID {
			entry.Index++
			isEvaluated := make(chan struct{})
			leader.setIntercept(func(*protocol.Request, doneFunc) bool {
				leader.lastEarly.ReceiveEarly(entry, &protocol.Response{}, nil)
				leader.intercept = nil
				close(isEvaluated)
				return true
			})
			w.client.Submit(t.Context(), newPut("key"), func(_ *protocol.Response, err error) { w.result <- err })
			<-isEvaluated
			return entry
		})
	})
}

func (w *earlyWrite) requireSuccess(t *testing.T) {
	t.Helper()
	select {
	case err := <-w.result:
		require.NoError(t, err)
	case <-time.After(50 * time.Millisecond):
		require.Fail(t, "the write was not confirmed")
	}
}

func TestEitherNearVoterConfirmsEarlyOutcome(t *testing.T) {
	runWithTwoNearVoters(t, func(t *testing.T, w *earlyWrite, submitWrite func() protocol.EntryID) {
		for index := range 300 { // beyond the longest lookahead
			w.cluster.voters[1+index%2].setAppliedEntry(submitWrite())
			w.requireSuccess(t)
		}
	})
}

func TestReadsPreferTheNearVoterThatReportsCommitsOnTime(t *testing.T) {
	runWithTwoNearVoters(t, func(t *testing.T, w *earlyWrite, submitWrite func() protocol.EntryID) {
		for _, timely := range []*fakeNode{w.cluster.voters[1], w.cluster.voters[2], w.cluster.voters[1]} {
			for range 200 {
				timely.setAppliedEntry(submitWrite())
				w.requireSuccess(t)
			}
			timely.setIntercept(func(_ *protocol.Request, done doneFunc) bool {
				done(&protocol.Response{LogIndex: 1234}, nil)
				return true
			})
			response, err := w.client.Execute(t.Context(), &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{}})
			require.NoError(t, err)
			require.EqualValues(t, 1234, response.LogIndex, "expected %s to serve the read", timely.name)
			timely.setIntercept(nil)
		}
	})
}

func TestPointReadTakesTheFirstOfTwoStallingVoters(t *testing.T) {
	runWithTwoNearVoters(t, func(t *testing.T, w *earlyWrite, submitWrite func() protocol.EntryID) {
		nearVoters := w.cluster.voters[1:3]
		stallInTurn := func() {
			for index := range 40 {
				nearVoters[index/10%2].setAppliedEntry(submitWrite())
				w.requireSuccess(t)
			}
		}
		// The voter that gets the read first calls answerFirst, and a second one succeeds.
		countAttempts := func(keys protocol.KeyRange, answerFirst func(doneFunc)) (attemptCount int) {
			for _, voter := range nearVoters {
				voter.setIntercept(func(_ *protocol.Request, done doneFunc) bool {
					if attemptCount++; attemptCount == 1 {
						answerFirst(done)
					} else {
						done(&protocol.Response{}, nil)
					}
					return true
				})
			}
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Millisecond)
			defer cancel()
			txn := &protocol.Txn{Then: []protocol.Operation{{Kind: protocol.OperationRange, KeyRange: keys}}}
			_, err := w.client.Execute(ctx, &protocol.Request{Kind: protocol.KindTxn, Txn: txn})
			require.NoError(t, err)
			synctest.Wait()
			return attemptCount
		}
		oneKey := protocol.KeyRange{Key: []byte("key")}
		succeed := func(done doneFunc) { done(&protocol.Response{}, nil) }
		refuse := func(done doneFunc) { done(nil, protocol.Errorf(protocol.CodeUnavailable, "no quorum")) }

		require.Equal(t, 1, countAttempts(oneKey, succeed), "no voter has stalled")
		stallInTurn()
		require.Equal(t, 2, countAttempts(oneKey, func(doneFunc) {}))
		require.Equal(t, 2, countAttempts(oneKey, refuse))
		require.Equal(t, 1, countAttempts(protocol.NewPrefixRange([]byte("key")), succeed), "a range is not copied")
		time.Sleep(2 * time.Second)
		require.Equal(t, 1, countAttempts(oneKey, succeed), "the lateness is outdated")
	})
}
