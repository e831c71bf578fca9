package lock_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/state/lock"
	"github.com/delvane/peerlog/internal/state/watch"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const leaseCount = 8

var name = []byte("dock")

// backend is the real evaluator, store and hub, with each write committed at once.
type backend struct {
	*watch.Hub
	t       *testing.T
	replica *storetest.Replica
	access  kv.Access

	mutex     sync.Mutex
	evaluator *kv.Evaluator
}

// newBackend returns a backend that has granted the leases 1 to leaseCount.
func newBackend(t *testing.T, clusterVersion version.Protocol) *backend {
	members, err := membership.NewList([]membership.Member{{Name: "voter", Key: identity.Key{1}, Role: membership.RoleVoter}})
	require.NoError(t, err)
	replica := storetest.NewReplica(t, store.Options{InitialMembers: members, InitialVersion: clusterVersion})
	hub := watch.NewHub(replica.Store, replica.Log, watch.Config{})
	b := &backend{Hub: hub, t: t, replica: replica, evaluator: kv.NewEvaluator(replica.Store, nil, 8)}
	t.Cleanup(b.Close)
	t.Cleanup(synctest.Wait) // the remaining waiters withdraw
	b.access, err = kv.NewAccess(members, identity.Key{1}, protocol.Origin{})
	require.NoError(t, err)
	for lease := range int64(leaseCount) {
		b.mustExecute(&protocol.Request{Kind: protocol.KindGrantLease, Lease: lease + 1, TTL: time.Hour})
	}
	return b
}

func (b *backend) Execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if request.Kind == protocol.KindGetLease {
		return kv.GetLease(b.replica.Store, request.Lease, false, &b.access)
	}
	if !request.IsWrite() {
		return kv.ReadTxn(b.replica.Store, request.Txn)
	}
	if err := kv.Validate(request, protocol.DefaultMaxRequestBytes); err != nil {
		return nil, err
	}
	write := &kv.Write{Request: request, Access: b.access, PayloadHash: kv.HashPayload(request)}
	response, err := b.evaluator.Evaluate(write)
	batch := b.evaluator.FinishBatch()
	defer b.evaluator.Release(batch)
	if err := b.replica.Commit([]wal.Entry{{Index: b.replica.Position().RaftIndex + 1, Term: 1, Data: batch.Encode(record.CompressionS2)}}); err != nil {
		return nil, err
	}
	return response, err
}

func (b *backend) mustExecute(request *protocol.Request) *protocol.Response {
	response, err := b.Execute(b.t.Context(), request)
	require.NoError(b.t, err)
	return response
}

// release reports whether held was still held, once every waiter has reacted.
func (b *backend) release(held *protocol.Lock) bool {
	defer synctest.Wait()
	txn := lock.NewGuardedTxn(held, protocol.Operation{Kind: protocol.OperationDelete, KeyRange: protocol.KeyRange{Key: held.Key}})
	return b.mustExecute(&protocol.Request{Kind: protocol.KindTxn, Txn: txn}).Txn.Succeeded
}

func (b *backend) revoke(lease int64) {
	b.mustExecute(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: lease})
	synctest.Wait()
}

// hookedBackend calls before ahead of each request of one attempt.
type hookedBackend struct {
	*backend
	before func(*protocol.Request)
}

func (b hookedBackend) Execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	b.before(request)
	return b.backend.Execute(ctx, request)
}

// attempt is a call of Acquire. Read lock and err only after synctest.Wait.
type attempt struct {
	cancel func()
	lock   *protocol.Lock
	err    error
}

func startAttempt(t *testing.T, b lock.Backend, lease int64) *attempt {
	return startAttemptWithMode(t, b, newRunner(t), lease, lock.ModeResume)
}

func startAttemptWithMode(t *testing.T, b lock.Backend, runner lock.Runner, lease int64, mode lock.Mode) *attempt {
	request := lock.Request{Name: name, Lease: lease, Value: fmt.Append(nil, "value ", lease), Mode: mode}
	return startRequest(t, b, runner, request)
}

func startRequest(t *testing.T, b lock.Backend, runner lock.Runner, request lock.Request) *attempt {
	ctx, cancel := context.WithCancel(t.Context())
	a := &attempt{cancel: func() { cancel(); synctest.Wait() }}
	go func() {
		grant, err := lock.Acquire(ctx, b, runner, request)
		if a.err = err; err == nil {
			a.lock = &grant.Lock
		}
	}()
	synctest.Wait()
	return a
}

func newRunner(t *testing.T) lock.Runner {
	return lock.Runner{Context: t.Context(), Go: func(task func()) { go task() }}
}

func runTest(t *testing.T, test func(*testing.T, *backend)) {
	synctest.Test(t, func(t *testing.T) { test(t, newBackend(t, version.Current)) })
}

func TestGrantsInOrderOfArrival(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		var attempts []*attempt
		for lease := int64(leaseCount); lease > 0; lease-- { // against the order of the keys
			attempts = append(attempts, startAttempt(t, b, lease))
		}
		for index, holder := range attempts {
			require.Equal(t, &protocol.Lock{Key: fmt.Appendf(nil, "dock/%x", leaseCount-index), Token: uint64(2 + index)}, holder.lock)
			for _, waiter := range attempts[index+1:] {
				require.Nil(t, waiter.lock)
				require.NoError(t, waiter.err)
			}
			require.True(t, b.release(holder.lock))
		}
	})
}

func TestRetryKeepsPositionAndToken(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		holder, abandoned, last := startAttempt(t, b, 1), startAttempt(t, b, 2), startAttempt(t, b, 3)
		require.Equal(t, holder.lock, startAttempt(t, b, 1).lock)
		retry := startAttempt(t, b, 2)
		abandoned.cancel()
		require.ErrorIs(t, abandoned.err, context.Canceled)
		require.True(t, b.release(holder.lock))
		require.EqualValues(t, 3, retry.lock.Token)
		require.Nil(t, last.lock)
	})
}

func TestCancelledWaiterLeavesQueue(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		holder, cancelled, last := startAttempt(t, b, 1), startAttempt(t, b, 2), startAttempt(t, b, 3)
		cancelled.cancel()
		require.Nil(t, last.lock, "the predecessor left, but the holder did not")
		require.True(t, b.release(holder.lock))
		require.NotNil(t, last.lock)
	})
}

func TestCancelDuringFirstWriteReleasesLock(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		ctx, cancel := context.WithCancel(t.Context())
		cancelling := hookedBackend{b, func(*protocol.Request) { cancel() }}
		_, err := lock.Acquire(ctx, cancelling, newRunner(t), lock.Request{Name: name, Lease: 1})
		require.ErrorIs(t, err, context.Canceled)
		require.NotNil(t, startAttempt(t, b, 2).lock)
	})
}

// TestLateWithdrawalKeepsGrantedLock delays the withdrawal of one attempt until
// another attempt with the same lease has returned the lock.
func TestLateWithdrawalKeepsGrantedLock(t *testing.T) {
	for _, cancelledIndex := range []int{0, 1} {
		runTest(t, func(t *testing.T, b *backend) {
			proceed := make(chan struct{})
			delayed := hookedBackend{b, func(request *protocol.Request) {
				if request.IsWrite() && len(request.Txn.Compares) > 1 { // the withdrawal
					<-proceed
				}
			}}
			holder := startAttempt(t, b, 1)
			attempts := []*attempt{startAttempt(t, delayed, 2), startAttempt(t, delayed, 2)}
			attempts[cancelledIndex].cancel()
			require.True(t, b.release(holder.lock))
			close(proceed)
			synctest.Wait()
			require.ErrorIs(t, attempts[cancelledIndex].err, context.Canceled)
			require.True(t, b.release(attempts[1-cancelledIndex].lock))
		})
	}
}

func TestNeverGrantedOnDeadLease(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		holder, waiter := startAttempt(t, b, 1), startAttempt(t, b, 2)
		b.revoke(2)
		require.Equal(t, protocol.CodeLeaseNotFound, protocol.GetCode(waiter.err), "the waiter fails while the lock is still held")
		require.Equal(t, protocol.CodeLeaseNotFound, protocol.GetCode(startAttempt(t, b, 2).err))
		require.Equal(t, protocol.CodeInvalidArgument, protocol.GetCode(startAttempt(t, b, 0).err))

		// The lease ends after the waiter has seen the release, before it confirms the lock.
		isReleased := false
		waiter = startAttempt(t, hookedBackend{b, func(*protocol.Request) {
			if isReleased {
				isReleased = false
				b.mustExecute(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: 3})
			}
		}}, 3)
		isReleased = true
		require.True(t, b.release(holder.lock))
		require.Equal(t, protocol.CodeLeaseNotFound, protocol.GetCode(waiter.err))
	})
}

func TestStaleTokenGuardsNothing(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		stale := startAttempt(t, b, 1).lock
		require.True(t, b.release(stale))
		require.False(t, b.release(&protocol.Lock{Key: stale.Key}), "token 0 on a missing key")
		current := startAttempt(t, b, 1).lock
		require.Greater(t, current.Token, stale.Token)
		require.False(t, b.release(stale), "a retried release must not free a later acquisition")
		require.True(t, b.release(current))
	})
}

func TestObserve(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		var values []string
		go func() {
			_ = lock.Observe(t.Context(), b, name, func(holder *record.KeyValue, _ uint64) error {
				values = append(values, string(holder.Value))
				return nil
			})
		}()
		synctest.Wait()
		first, _ := startAttempt(t, b, 1), startAttempt(t, b, 2)
		update := protocol.Operation{Kind: protocol.OperationPut, KeyRange: protocol.KeyRange{Key: first.lock.Key}, Value: []byte("updated"), KeepLease: true}
		b.mustExecute(&protocol.Request{Kind: protocol.KindTxn, Txn: lock.NewGuardedTxn(first.lock, update)})
		b.revoke(1)
		b.revoke(2)
		startAttempt(t, b, 3)
		require.Equal(t, []string{"value 1", "updated", "value 2", "value 3"}, values)
	})
}
