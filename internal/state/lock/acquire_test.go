package lock_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/lock"
)

// failingBackend fails every request while isDown is set. With appliesWrites, only the responses are lost.
type failingBackend struct {
	*backend
	isDown        atomic.Bool
	appliesWrites bool
}

func (b *failingBackend) Execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	switch {
	case !b.isDown.Load():
		return b.backend.Execute(ctx, request)
	case b.appliesWrites && request.IsWrite():
		_, _ = b.backend.Execute(ctx, request)
		b.isDown.Store(false)
		return nil, protocol.Errorf(protocol.CodeUnknownOutcome, "the response was lost")
	default:
		return nil, protocol.Errorf(protocol.CodeUnavailable, "no quorum")
	}
}

func isPending(err error) bool {
	_, isPending := errors.AsType[*lock.PendingError](err)
	return isPending
}

func advanceTime() {
	time.Sleep(time.Minute)
	synctest.Wait()
}

func TestWaitCancelledWithoutQuorumIsWithdrawnLater(t *testing.T) {
	for _, mode := range []lock.Mode{lock.ModeResume, lock.ModeReplace} {
		runTest(t, func(t *testing.T, b *backend) {
			failing := &failingBackend{backend: b}
			holder := startAttempt(t, b, 1)
			cancelled := startAttemptWithMode(t, failing, newRunner(t), 2, mode)
			last := startAttempt(t, b, 3)
			failing.isDown.Store(true)
			cancelled.cancel()
			advanceTime()
			require.ErrorIs(t, cancelled.err, context.Canceled)
			require.True(t, isPending(cancelled.err))

			require.True(t, b.release(holder.lock))
			require.Nil(t, last.lock)
			failing.isDown.Store(false)
			advanceTime()
			require.NotNil(t, last.lock)
		})
	}
}

func TestWaiterKeepsItsPositionThroughAnOutage(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		failing := &failingBackend{backend: b}
		holder, waiter := startAttempt(t, b, 1), startAttempt(t, failing, 2)
		failing.isDown.Store(true)
		require.True(t, b.release(holder.lock))
		advanceTime()
		failing.isDown.Store(false)
		advanceTime()
		require.EqualValues(t, holder.lock.Token+1, waiter.lock.Token)
	})
}

func TestJoinWithLostResponseIsPendingAndWithdrawn(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		failing := &failingBackend{backend: b, appliesWrites: true}
		failing.isDown.Store(true)
		require.True(t, isPending(startAttemptWithMode(t, failing, newRunner(t), 1, lock.ModeReplace).err))
		require.NotNil(t, startAttempt(t, b, 2).lock)
	})
}

func TestCancelledRetryOfAHolderIsPending(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		holder := startAttempt(t, b, 1)
		ctx, cancel := context.WithCancel(t.Context())
		cancelling := hookedBackend{b, func(*protocol.Request) { cancel() }}
		_, err := lock.Acquire(ctx, cancelling, newRunner(t), lock.Request{Name: name, Lease: 1})
		require.True(t, isPending(err))
		require.True(t, b.release(holder.lock))
	})
}

func TestStoppedRunnerLeavesTheWaiterInTheQueue(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		runner := newRunner(t)
		var stop context.CancelFunc
		runner.Context, stop = context.WithCancel(runner.Context)
		holder, first := startAttempt(t, b, 1), startAttemptWithMode(t, b, runner, 2, lock.ModeResume)
		second := startAttempt(t, b, 3)
		stop()
		synctest.Wait()
		require.True(t, isPending(first.err))
		retry := startAttempt(t, b, 2)
		require.True(t, b.release(holder.lock))
		require.NotNil(t, retry.lock)
		require.Nil(t, second.lock)
	})
}

func TestRetrySurvivesTheWithdrawalOfADelayedAttempt(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		proceed := make(chan struct{})
		holder := startAttempt(t, b, 1)
		startAttempt(t, hookedBackend{b, func(*protocol.Request) { <-proceed }}, 2).cancel()
		retry := startAttempt(t, b, 2)
		close(proceed)
		synctest.Wait()
		require.True(t, b.release(holder.lock))
		require.NoError(t, retry.err)
		require.NotNil(t, retry.lock)
	})
}

func TestReplacementTakesANewToken(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		start := func(lease int64) *attempt { return startAttemptWithMode(t, b, newRunner(t), lease, lock.ModeReplace) }
		first, second := start(1), start(1)
		require.Greater(t, second.lock.Token, first.lock.Token)
		require.NoError(t, lock.WaitForLoss(t.Context(), b, first.lock, first.lock.Token))
		require.False(t, b.release(first.lock))

		replacedWaiter, waiter := start(2), start(2)
		require.Equal(t, protocol.CodeKeyNotFound, protocol.GetCode(replacedWaiter.err))
		require.False(t, isPending(replacedWaiter.err))
		require.True(t, b.release(second.lock))
		require.NotNil(t, waiter.lock)
	})
}

func TestReleaseWithLostResponseCountsAsHeld(t *testing.T) {
	runTest(t, func(t *testing.T, b *backend) {
		failing, held := &failingBackend{backend: b, appliesWrites: true}, startAttempt(t, b, 1).lock
		failing.isDown.Store(true)
		for _, expected := range []bool{true, false} {
			wasHeld, err := lock.Release(t.Context(), failing, held)
			require.NoError(t, err)
			require.Equal(t, expected, wasHeld)
		}
	})
}
