package lock_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/state/lock"
)

// delayingBackend holds its request with the number delayedNumber, from 1, and later applies it whatever its context.
type delayingBackend struct {
	*backend
	delayedNumber, requestCount int
	proceed                     chan struct{}
}

func (b *backend) delayRequest(number int) *delayingBackend {
	return &delayingBackend{backend: b, delayedNumber: number, proceed: make(chan struct{})}
}

func (b *delayingBackend) Execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	if b.requestCount++; b.requestCount == b.delayedNumber {
		<-b.proceed
		ctx = context.WithoutCancel(ctx)
	}
	return b.backend.Execute(ctx, request)
}

func (b *delayingBackend) endDelay() {
	close(b.proceed)
	synctest.Wait()
}

func (b *backend) proclaim(held *protocol.Lock, value string) {
	put := protocol.Operation{
		Kind: protocol.OperationPut, KeyRange: protocol.KeyRange{Key: held.Key}, Value: []byte(value), KeepLease: true,
	}
	response := b.mustExecute(&protocol.Request{Kind: protocol.KindTxn, Txn: lock.NewGuardedTxn(held, put)})
	require.True(b.t, response.Txn.Succeeded)
}

// getHolderValue returns "" if the lock is free.
func (b *backend) getHolderValue() string {
	holder, _, err := lock.GetHolder(b.t.Context(), b, name)
	require.NoError(b.t, err)
	if holder == nil {
		return ""
	}
	return string(holder.Value)
}

func startNamedAttempt(t *testing.T, b lock.Backend, lease int64) *attempt {
	request := lock.Request{Name: name, Lease: lease, Value: []byte("first"), RequestID: "id"}
	return startRequest(t, b, newRunner(t), request)
}

func TestDelayedWriteOfAFailedAttemptKeepsALaterValue(t *testing.T) {
	for delayedNumber := 1; delayedNumber <= 2; delayedNumber++ {
		runTest(t, func(t *testing.T, b *backend) {
			startAttempt(t, b, 1)
			delaying := b.delayRequest(delayedNumber)
			startAttempt(t, delaying, 1).cancel()
			b.proclaim(startAttempt(t, b, 1).lock, "serving")
			delaying.endDelay()
			require.Equal(t, "serving", b.getHolderValue())
		})
	}
}

func TestDelayedJoinKeepsThePositionOfItsRetry(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		holder, delaying := startAttempt(t, b, 1), b.delayRequest(1)
		startAttempt(t, delaying, 2).cancel()
		retry, last := startAttempt(t, b, 2), startAttempt(t, b, 3)
		delaying.endDelay()
		require.True(t, b.release(holder.lock))
		require.NotNil(t, retry.lock)
		require.Nil(t, last.lock)
	})
}

func TestDelayedJoinOfAStoppedNodeDoesNotTakeAReleasedLock(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		runTest(t, func(t *testing.T, b *backend) {
			request := lock.Request{Name: name, Lease: 1, Value: []byte("late"), KnownIndex: b.replica.Position().LogIndex}
			runner, delaying := newRunner(t), b.delayRequest(1)
			var stopNode context.CancelFunc
			runner.Context, stopNode = context.WithCancel(runner.Context)
			startRequest(t, delaying, runner, request).cancel()
			stopNode()
			require.True(t, b.release(startAttempt(t, b, 1).lock))
			if changesLeader {
				b.evaluator = kv.NewEvaluator(b.replica.Store, nil, 8)
			}
			delaying.endDelay()
			require.Empty(t, b.getHolderValue())
		})
	}
}

func TestLiveCallJoinsThroughANodeThatLags(t *testing.T) {
	for _, clusterVersion := range []version.Protocol{version.V2, version.Current} {
		synctest.Test(t, func(t *testing.T) {
			b := newBackend(t, clusterVersion)
			request := lock.Request{Name: name, Lease: 1, KnownIndex: b.replica.Position().LogIndex}
			require.True(t, b.release(startAttempt(t, b, 1).lock))
			require.NotNil(t, startRequest(t, b, newRunner(t), request).lock)
		})
	}
}

// joinAsClientv3 sends the transaction of clientv3's Mutex and Election, and reports whether it created the key.
func (b *backend) joinAsClientv3(lease int64) bool {
	key := protocol.KeyRange{Key: fmt.Appendf(nil, "%s/%x", name, lease)}
	return b.mustExecute(&protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{
		Compares: []protocol.Compare{{KeyRange: key, Field: protocol.FieldCreateIndex}},
		Then:     []protocol.Operation{{Kind: protocol.OperationPut, KeyRange: key, Lease: lease}},
		Else:     []protocol.Operation{{Kind: protocol.OperationRange, KeyRange: key}},
	}}).Txn.Succeeded
}

func TestFailedAttemptKeepsTheKeyThatAnElectionHasCreated(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		holder := startAttempt(t, b, 1)
		require.True(t, b.joinAsClientv3(2))
		failed := startAttempt(t, b, 2)
		failed.cancel()
		require.True(t, b.release(holder.lock))
		require.Nil(t, startAttempt(t, b, 3).lock)
		require.True(t, isPending(failed.err))
	})
}

func TestDelayedWithdrawalKeepsTheKeyThatAMutexHasAdopted(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		holder, delaying := startAttempt(t, b, 1), b.delayRequest(2)
		startAttempt(t, delaying, 2).cancel()
		require.True(t, b.release(holder.lock))
		require.False(t, b.joinAsClientv3(2))
		delaying.endDelay()
		require.Nil(t, startAttempt(t, b, 3).lock)
	})
}

func TestPartitionedWaiterDoesNotTakeAReleasedLock(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		holder, delaying := startAttempt(t, b, 1), b.delayRequest(2)
		partitioned := startAttempt(t, delaying, 2)
		require.True(t, b.release(holder.lock))
		require.True(t, b.release(startAttempt(t, b, 2).lock))
		delaying.endDelay()
		require.Empty(t, b.getHolderValue())
		require.Equal(t, protocol.CodeKeyNotFound, protocol.GetCode(partitioned.err))
		require.False(t, isPending(partitioned.err))
	})
}

func TestPartitionedWaiterKeepsTheValueOfALaterTerm(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		holder, delaying := startAttempt(t, b, 1), b.delayRequest(2)
		startAttempt(t, delaying, 2)
		require.True(t, b.release(holder.lock))
		require.True(t, b.release(startAttempt(t, b, 2).lock))
		b.proclaim(startAttempt(t, b, 2).lock, "serving")
		delaying.endDelay()
		require.Equal(t, "serving", b.getHolderValue())
	})
}

func TestPartitionedWaiterReplaysTheGrantOfItsRequestID(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		holder, delaying := startAttempt(t, b, 1), b.delayRequest(3)
		partitioned := startNamedAttempt(t, delaying, 2)
		require.True(t, b.release(holder.lock))
		retry := startNamedAttempt(t, b, 2)
		require.True(t, b.release(retry.lock))
		delaying.endDelay()
		require.Equal(t, retry.lock, partitioned.lock)
		require.Empty(t, b.getHolderValue())
	})
}

func TestDuplicateOfAGrantedRequestChangesNothing(t *testing.T) {
	// The duplicate passes 0, 1 or 2 of its requests before the original is granted.
	for delayedNumber := 1; delayedNumber <= 3; delayedNumber++ {
		runTest(t, func(t *testing.T, b *backend) {
			holder := startAttempt(t, b, 2)
			first, delaying := startNamedAttempt(t, b, 1), b.delayRequest(delayedNumber)
			duplicate := startNamedAttempt(t, delaying, 1)
			require.True(t, b.release(holder.lock))
			b.proclaim(first.lock, "second")
			delaying.endDelay()
			require.Equal(t, first.lock, duplicate.lock)
			require.Equal(t, "second", b.getHolderValue())
		})
	}
}

func TestDuplicateDoesNotTakeAReleasedLock(t *testing.T) {
	for delayedNumber := 1; delayedNumber <= 2; delayedNumber++ {
		runTest(t, func(t *testing.T, b *backend) {
			delaying := b.delayRequest(delayedNumber)
			duplicate, first := startNamedAttempt(t, delaying, 1), startNamedAttempt(t, b, 1)
			require.True(t, b.release(first.lock))
			delaying.endDelay()
			require.Equal(t, first.lock, duplicate.lock)
			require.Empty(t, b.getHolderValue())
			require.Equal(t, protocol.CodeRequestIDConflict, protocol.GetCode(startNamedAttempt(t, b, 2).err))
		})
	}
}

func TestRequestIDOfAFailedAttemptWaitsAgain(t *testing.T) {
	for _, clusterVersion := range []version.Protocol{version.V2, version.Current} {
		synctest.Test(t, func(t *testing.T) {
			b := newBackend(t, clusterVersion)
			holder, failed := startAttempt(t, b, 2), startNamedAttempt(t, b, 1)
			failed.cancel()
			require.False(t, isPending(failed.err))
			retry := startNamedAttempt(t, b, 1)
			require.Nil(t, retry.lock)
			require.True(t, b.release(holder.lock))
			require.True(t, b.release(retry.lock))
		})
	}
}

func TestGrantThatIsStoredIsNeverWithdrawn(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		delaying := b.delayRequest(3)
		startNamedAttempt(t, delaying, 1).cancel()
		delaying.endDelay()
		require.True(t, b.release(startNamedAttempt(t, b, 1).lock))
	})
}

func TestDelayedReleaseKeepsALaterHold(t *testing.T) {
	for _, requestID := range []string{"", "unlock"} {
		for _, isResumed := range []bool{false, true} {
			for delayedNumber := 1; delayedNumber <= 2; delayedNumber++ {
				runTest(t, func(t *testing.T, b *backend) {
					key, delaying := startAttempt(t, b, 1).lock.Key, b.delayRequest(delayedNumber)
					ctx, cancel := context.WithCancel(t.Context())
					go func() { _, _ = lock.ReleaseCurrent(ctx, delaying, key, lock.NewDeleteTxn(key), requestID) }()
					synctest.Wait()
					cancel()
					if !isResumed {
						_, err := lock.ReleaseCurrent(t.Context(), b, key, lock.NewDeleteTxn(key), "")
						require.NoError(t, err)
						require.Empty(t, b.getHolderValue())
					}
					request := lock.Request{Name: name, Lease: 1, KnownIndex: b.replica.Position().LogIndex}
					later := startRequest(t, b, newRunner(t), request)
					delaying.endDelay()
					require.True(t, b.release(later.lock))
				})
			}
		}
	}
}

func TestReleaseEndsWhileItsKeyIsPutInEveryRoundTrip(t *testing.T) {
	for clusterVersion, maxRequestCount := range map[version.Protocol]int{version.V2: 2, version.Current: 2} {
		for _, requestID := range []string{"", "unlock"} {
			synctest.Test(t, func(t *testing.T) {
				b := newBackend(t, clusterVersion)
				held, requestCount := startAttempt(t, b, 1).lock, 0
				proclaiming := hookedBackend{b, func(*protocol.Request) {
					requestCount++
					require.LessOrEqual(t, requestCount, maxRequestCount)
					b.proclaim(held, "serving")
				}}
				_, err := lock.ReleaseCurrent(t.Context(), proclaiming, held.Key, lock.NewDeleteTxn(held.Key), requestID)
				require.NoError(t, err)
				require.Empty(t, b.getHolderValue())
			})
		}
	}
}

func TestLiveReleaseOutlastsAPutAndReplaysItsRequestID(t *testing.T) {
	for _, clusterVersion := range []version.Protocol{version.V2, version.Current} {
		synctest.Test(t, func(t *testing.T) {
			b := newBackend(t, clusterVersion)
			held, delaying := startAttempt(t, b, 1).lock, b.delayRequest(2)
			release := lock.NewDeleteTxn(held.Key)
			var first *protocol.Response
			go func() { first, _ = lock.ReleaseCurrent(t.Context(), delaying, held.Key, release, "unlock") }()
			synctest.Wait()
			b.proclaim(held, "serving")
			delaying.endDelay()
			require.Empty(t, b.getHolderValue())

			later := startAttempt(t, b, 1)
			replay, err := lock.ReleaseCurrent(t.Context(), b, held.Key, release, "unlock")
			require.NoError(t, err)
			require.Equal(t, first.LogIndex, replay.LogIndex)
			require.True(t, b.release(later.lock))
		})
	}
}

func TestObserveReportsHoldersThatHaveAlreadyReleased(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		var values []string
		delaying := b.delayRequest(2)
		go func() {
			_ = lock.Observe(t.Context(), delaying, name, func(holder *record.KeyValue, _ uint64) error {
				values = append(values, string(holder.Value))
				return nil
			})
		}()
		synctest.Wait()
		for lease := range int64(3) {
			require.True(t, b.release(startAttempt(t, b, lease+1).lock))
		}
		delaying.endDelay()
		require.Equal(t, []string{"value 1", "value 2", "value 3"}, values)
	})
}
