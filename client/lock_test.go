package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

const longTTL = time.Minute

func waitForKeyCount(t *testing.T, c *client.Client, prefix string, expected uint64) {
	t.Helper()
	require.Eventually(t, func() bool {
		count, _, err := c.Count(t.Context(), client.Prefix(prefix))
		return err == nil && count == expected
	}, time.Minute, 5*time.Millisecond)
}

func TestLockIsFairAndTokensIncrease(t *testing.T) {
	c, ctx, name := openClient(t), t.Context(), newPrefix()+"lock"
	holder := must(c.Lock(ctx, name, longTTL))
	var waiters sync.WaitGroup
	var order []int
	var mutex sync.Mutex
	lastToken := holder.Token()
	for position := range 5 {
		waiters.Go(func() {
			lock := must(c.Lock(ctx, name, longTTL))
			mutex.Lock()
			assert.Greater(t, lock.Token(), lastToken)
			order, lastToken = append(order, position), lock.Token()
			mutex.Unlock()
			assert.NoError(t, lock.Unlock(ctx))
		})
		waitForKeyCount(t, c, name, uint64(position)+2)
	}
	require.NoError(t, holder.Unlock(ctx))
	waiters.Wait()
	require.Equal(t, []int{0, 1, 2, 3, 4}, order)
	require.ErrorIs(t, holder.Err(), client.ErrUnlocked)
	require.ErrorIs(t, holder.Unlock(ctx), client.ErrCompareFailed)
}

func TestGoroutinesOfOneLeaseExcludeEachOther(t *testing.T) {
	c, ctx, name := openClient(t), t.Context(), newPrefix()+"lock"
	lease := must(c.NewLease(ctx, longTTL))
	var holderCount atomic.Int32
	var goroutines sync.WaitGroup
	for range 8 {
		goroutines.Go(func() {
			lock := must(lease.Lock(ctx, name))
			assert.EqualValues(t, 1, holderCount.Add(1))
			must(c.Put(ctx, name+"-state", nil, client.If(lock.Guard())))
			holderCount.Add(-1)
			assert.NoError(t, lock.Unlock(ctx))
		})
	}
	goroutines.Wait()
}

func TestWaiterLeavesTheQueueWhenItsContextOrLeaseEnds(t *testing.T) {
	c, name := openClient(t), newPrefix()+"lock"
	must(c.Lock(t.Context(), name, longTTL))
	lease := must(c.NewLease(t.Context(), longTTL))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, test := range []struct {
		ctx      context.Context
		end      func()
		expected error
	}{
		{ctx, cancel, context.Canceled},
		{t.Context(), func() { require.NoError(t, openClient(t).RevokeLease(t.Context(), lease.ID())) }, client.ErrLeaseNotFound},
	} {
		result := make(chan error, 1)
		go func() {
			_, err := lease.Lock(test.ctx, name)
			result <- err
		}()
		waitForKeyCount(t, c, name, 2)
		test.end()
		err := <-result
		require.ErrorIs(t, err, test.expected)
		require.ErrorIs(t, err, client.ErrNotApplied)
		waitForKeyCount(t, c, name, 1)
	}
}

func TestLeaseIsRenewedUntilTheClientCloses(t *testing.T) {
	const ttl = 5 * time.Second
	owner, observer, ctx, key := openClient(t), openClient(t), t.Context(), newPrefix()
	lease := must(owner.NewLease(ctx, ttl))
	must(owner.Put(ctx, key, nil, client.WithLease(lease.ID())))
	time.Sleep(ttl + ttl/5)
	require.NoError(t, lease.Err())
	require.Equal(t, []string{key}, must(observer.GetLease(ctx, lease.ID())).Keys)
	require.Contains(t, must(observer.ListLeases(ctx)), lease.ID())
	require.NoError(t, owner.Close())
	require.ErrorIs(t, lease.Err(), client.ErrClosed)
	waitForKeyCount(t, observer, key, 0)
}

func TestSecondHandleOfALeaseReplacesTheLock(t *testing.T) {
	first, second, ctx, name := openClient(t), openClient(t), t.Context(), newPrefix()+"lock"
	lease := must(first.NewLease(ctx, time.Hour))
	oldLock := must(lease.Lock(ctx, name))
	newLock := must(must(second.ResumeLease(ctx, lease.ID())).Lock(ctx, name))
	require.Greater(t, newLock.Token(), oldLock.Token())
	<-oldLock.Done()
	require.ErrorIs(t, oldLock.Err(), client.ErrLockLost)
	_, err := first.Put(ctx, name+"-state", nil, client.If(oldLock.Guard()))
	require.ErrorIs(t, err, client.ErrCompareFailed)
	require.ErrorIs(t, oldLock.Unlock(ctx), client.ErrCompareFailed)
	require.NoError(t, newLock.Err())
	require.NoError(t, newLock.Unlock(ctx))
}

func TestLockReportsTheDeletionOfItsKey(t *testing.T) {
	c, ctx, name := openClient(t), t.Context(), newPrefix()+"lock"
	lease := must(c.NewLease(ctx, time.Hour))
	for range 2 { // the lease can acquire the lock again with no Unlock
		lock := must(lease.Lock(ctx, name))
		must(openClient(t).DeleteRange(ctx, client.Prefix(name)))
		<-lock.Context().Done()
		require.ErrorIs(t, lock.Err(), client.ErrLockLost)
	}
	require.NoError(t, lease.Err())
}

func TestTryLockDoesNotWait(t *testing.T) {
	c, ctx, name := openClient(t), t.Context(), newPrefix()+"lock"
	lease := must(c.NewLease(ctx, longTTL))
	holder := must(lease.TryLock(ctx, name))
	_, otherError := c.TryLock(ctx, name, longTTL)
	_, ownError := lease.TryLock(ctx, name)
	for _, err := range []error{otherError, ownError} {
		require.ErrorIs(t, err, client.ErrLocked)
		require.ErrorIs(t, err, client.ErrNotApplied)
		require.ErrorContains(t, err, holder.Key())
	}
	require.NoError(t, holder.Unlock(ctx))
	require.Greater(t, must(c.TryLock(ctx, name, longTTL)).Token(), holder.Token())
}

func TestValueOfALockEndsWithItsLease(t *testing.T) {
	c, ctx, name := openClient(t), t.Context(), newPrefix()+"lock"
	lease := must(c.NewLease(ctx, longTTL))
	lock := must(lease.LockWith(ctx, name, client.WithValue([]byte("first"))))
	require.Equal(t, "first", string(must(c.GetLockHolder(ctx, name)).Value))
	require.NoError(t, lock.SetValue(ctx, []byte("second")))
	require.Equal(t, "second", string(must(c.GetLockHolder(ctx, name)).Value))
	must(c.Put(ctx, lock.Key(), []byte("third"), client.If(lock.Guard())))
	require.NoError(t, lease.Revoke(ctx))
	_, err := c.GetLockHolder(ctx, name)
	require.ErrorIs(t, err, client.ErrKeyNotFound)
	require.ErrorIs(t, lock.SetValue(ctx, nil), client.ErrCompareFailed)
}

func TestKeepLeaseUpdatesAClaimOnlyWhileItExists(t *testing.T) {
	c, ctx, key := openClient(t), t.Context(), newPrefix()
	lease := must(c.GrantLease(ctx, longTTL)).ID
	modIndex := must(c.Put(ctx, key, []byte("0%"), client.WithLease(lease)))
	must(c.CompareAndSwap(ctx, key, modIndex, []byte("50%"), client.KeepLease()))
	require.NoError(t, c.RevokeLease(ctx, lease))
	_, err := c.Put(ctx, key, []byte("60%"), client.KeepLease())
	require.ErrorIs(t, err, client.ErrKeyNotFound)
}
