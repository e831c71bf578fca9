package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

const (
	lockPrefix = "lock/"
	lockTTL    = 2 * time.Second
	// renewalTimeout is short, so that a client soon leaves a node that has stalled.
	renewalTimeout = 400 * time.Millisecond
)

// observedLease is a lease with one key, which is read until it is gone.
type observedLease struct {
	record *history.Lease
	id     client.LeaseID
	// ended is closed once the key has been seen to be gone, or the scenario has returned.
	ended chan struct{}
}

func (l *observedLease) hasEnded() bool {
	select {
	case <-l.ended:
		return true
	default:
		return false
	}
}

func callWithin(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx)
}

// grantObservedLease returns nil if the grant or the put of the key fails.
func (w *workloads) grantObservedLease(ctx context.Context, random *rand.Rand, f frontEnd, ttl time.Duration) *observedLease {
	lease, call := &observedLease{ended: make(chan struct{})}, w.Now()
	if callWithin(ctx, attemptTimeout, func(ctx context.Context) (err error) { lease.id, err = f.grantLease(ctx, ttl); return err }) != nil {
		return nil
	}
	key := fmt.Sprint("lease/", lease.id)
	lease.record = &history.Lease{Name: fmt.Sprintf("lease %v of the %v", lease.id, f), TTL: ttl, Renewals: []history.Interval{{Start: call, End: w.Now()}}}
	w.recordMutex.Lock()
	w.leases = append(w.leases, lease.record)
	w.recordMutex.Unlock()
	put := executeWithin(ctx, attemptTimeout, f, transaction{key: key, value: []byte("alive"), lease: lease.id})
	if errors.Is(put.Err, client.ErrLeaseNotFound) {
		w.recordLeaseEnd(lease)
	}
	if put.Err != nil {
		return nil
	}
	random = rand.New(rand.NewPCG(random.Uint64(), 0))
	w.Go(func(ctx context.Context) {
		defer close(lease.ended)
		// Local reads see the end sooner than linearizable ones, and work without a leader.
		for sleepUntilDone(ctx, localReadInterval) {
			read := executeWithin(ctx, retryInterval, drawItem(random, w.etcdWriters), transaction{key: key, isLocal: true})
			if read.Err == nil && read.LogIndex >= put.LogIndex && read.Observed == (history.Version{}) {
				w.recordLeaseEnd(lease)
				w.addFrontEndCount(f, "expired_leases", 1)
				return
			}
		}
	})
	return lease
}

func (w *workloads) recordLeaseEnd(lease *observedLease) {
	w.recordMutex.Lock()
	defer w.recordMutex.Unlock()
	if lease.record.EndSeen == 0 {
		lease.record.EndSeen = w.Now()
	}
}

func (w *workloads) renewObservedLease(ctx context.Context, timeout time.Duration, f frontEnd, lease *observedLease) error {
	call := w.Now()
	err := callWithin(ctx, timeout, func(ctx context.Context) error { return f.renewLease(ctx, lease.id) })
	if errors.Is(err, client.ErrLeaseNotFound) {
		w.recordLeaseEnd(lease)
	} else if err == nil {
		w.recordMutex.Lock()
		lease.record.Renewals = append(lease.record.Renewals, history.Interval{Start: call, End: w.Now()})
		w.recordMutex.Unlock()
		w.addFrontEndCount(f, "lease_renewals", 1)
	}
	return err
}

// startLeases grants leases, renews them through random nodes at up to their whole
// TTL, abandons them, and tries to renew them once more after their end.
func (w *workloads) startLeases() {
	w.requireCounts("lease_renewals", "expired_leases")
	w.startLeaseSets()
	for _, scope := range [][]frontEnd{w.nativeWriters, w.etcdWriters, w.nativeWriters, w.etcdWriters} {
		w.startWorker(retryInterval, func(ctx context.Context, random *rand.Rand) {
			ttl := time.Duration(1+random.IntN(2)) * time.Second
			lease := w.grantObservedLease(ctx, random, drawItem(random, scope), ttl)
			if lease == nil {
				return
			}
			for range random.IntN(5) {
				sleepUntilDone(ctx, time.Duration(random.Int64N(int64(ttl))))
				_ = w.renewObservedLease(ctx, attemptTimeout, drawItem(random, scope), lease)
			}
			<-lease.ended
			_ = w.renewObservedLease(ctx, attemptTimeout, drawItem(random, scope), lease)
		})
	}
}

// keepRenewing renews a lease through random members of scope until stop is called.
func (w *workloads) keepRenewing(seed uint64, scope []frontEnd, renew func(context.Context, frontEnd) error) (stop func()) {
	ctx, cancel := context.WithCancel(w.taskContext)
	random := rand.New(rand.NewPCG(seed, 0))
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for ctx.Err() == nil {
			delay := retryInterval
			if renew(ctx, drawItem(random, scope)) == nil {
				delay = lockTTL / 5
			}
			sleepUntilDone(ctx, delay)
		}
	})
	return func() {
		cancel()
		renewer.Wait()
	}
}

// contender is one client of a lock, with a lease that it renews.
type contender struct {
	frontEnd     frontEnd
	lease        client.LeaseID
	stopRenewals func()
	lock         heldLock
	acquisition  *history.Acquisition
}

func (w *workloads) newContender(ctx context.Context, seed uint64, f frontEnd, ttl time.Duration) (*contender, error) {
	c, renewers := &contender{frontEnd: f}, w.etcdWriters
	if err := callWithin(ctx, attemptTimeout, func(ctx context.Context) (err error) { c.lease, err = f.grantLease(ctx, ttl); return err }); err != nil {
		return nil, err
	}
	if _, isNative := f.(*nativeFrontEnd); isNative {
		renewers = []frontEnd{f}
	}
	c.stopRenewals = w.keepRenewing(seed, renewers, func(ctx context.Context, f frontEnd) error {
		return callWithin(ctx, renewalTimeout, func(ctx context.Context) error { return f.renewLease(ctx, c.lease) })
	})
	return c, nil
}

func (w *workloads) acquire(ctx context.Context, c *contender, name string, call time.Duration) (err error) {
	if c.lock, err = c.frontEnd.acquireLock(ctx, name, c.lease); err != nil {
		return err
	}
	c.acquisition = &history.Acquisition{Holder: c.frontEnd.String(), Token: c.lock.token, Call: call, Return: w.Now()}
	w.addFrontEndCount(c.frontEnd, "lock_acquisitions", 1)
	w.recordMutex.Lock()
	defer w.recordMutex.Unlock()
	w.acquisitions[name] = append(w.acquisitions[name], c.acquisition)
	return nil
}

// writeGuarded makes one attempt at a write that applies only while c holds its lock.
func (w *workloads) writeGuarded(ctx context.Context, c *contender) history.Result {
	call := w.Now()
	result := executeWithin(ctx, attemptTimeout, c.frontEnd, transaction{
		key: lockPrefix + "resource", value: fmt.Append(nil, c.lock.token), guardKey: c.lock.key, guardIndex: c.lock.token,
	})
	if result.CompareFailed {
		w.addFrontEndCount(c.frontEnd, "fenced_writes", 1)
	} else if result.Err == nil {
		w.addFrontEndCount(c.frontEnd, "guarded_writes", 1)
		c.acquisition.Writes = append(c.acquisition.Writes, history.GuardedWrite{Call: call, LogIndex: result.LogIndex})
	}
	return result
}

// suspend stops the renewals of c for good, as a pause of its process beyond the
// TTL would. A Go client renews by itself, so it loses its network until resume,
// except in an ExternalCluster, whose network this process does not control.
func (w *workloads) suspend(c *contender) (resume func()) {
	c.stopRenewals()
	if native, isNative := c.frontEnd.(*nativeFrontEnd); isNative && w.Network != nil {
		return w.Network.Partition(netproxy.Hosts(native.host), netproxy.AnyHost)
	}
	return func() {}
}

// release revokes the lease of c, which a Go client would otherwise renew forever.
func (w *workloads) release(ctx context.Context, c *contender) {
	c.stopRenewals()
	_, isNative := c.frontEnd.(*nativeFrontEnd)
	for ctx.Err() == nil {
		err := callWithin(ctx, attemptTimeout, func(ctx context.Context) error { return c.frontEnd.revokeLease(ctx, c.lease) })
		if err == nil || errors.Is(err, client.ErrLeaseNotFound) || !isNative {
			return
		}
		sleepUntilDone(ctx, retryInterval)
	}
}

// startLocks lets clients of both front ends compete for one lock and write under
// it. One holder in twelve is suspended for about the TTL, and then writes again.
func (w *workloads) startLocks() {
	const waitTimeout = 5 * time.Second
	w.requireCounts("lock_acquisitions", "guarded_writes", "lock_outcomes")
	for index := range 4 {
		scope := w.etcdWriters
		if index%2 == 0 {
			scope = []frontEnd{w.newNativeFrontEnd(fmt.Sprint("contender-", index), w.drawSite(), nil)}
		}
		w.startWorker(retryInterval, func(ctx context.Context, random *rand.Rand) {
			c, err := w.newContender(ctx, random.Uint64(), drawItem(random, scope), lockTTL)
			if err != nil {
				return
			}
			defer w.release(ctx, c)
			const name = lockPrefix + "dock"
			err = callWithin(ctx, waitTimeout, func(ctx context.Context) error { return w.acquire(ctx, c, name, w.Now()) })
			if err != nil {
				if c.lock.key == "" { // otherwise the lock was granted, and the read of its token failed
					w.checkLockOutcome(ctx, c, name, false, err)
				}
				return
			}
			w.writeGuarded(ctx, c)
			if random.IntN(12) == 0 {
				resume := w.suspend(c)
				sleepUntilDone(ctx, lockTTL*3/4+time.Duration(random.Int64N(int64(lockTTL/2))))
				resume()
			}
			w.writeGuarded(ctx, c)
			w.checkLockOutcome(ctx, c, name, true, callWithin(ctx, attemptTimeout, c.lock.unlock))
		})
	}
}

// checkLockOutcome checks the result err of an acquisition or release of the lock name that has just returned.
func (w *workloads) checkLockOutcome(ctx context.Context, c *contender, name string, isRelease bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	outcome := ObserveLockOutcome(ctx, w.Admin, w.Now, fmt.Sprint(name, "/", c.lease), isRelease, err)
	w.addFrontEndCount(c.frontEnd, "lock_outcomes", 1)
	for _, violation := range history.CheckLockOutcomes([]*history.LockOutcome{outcome}) {
		w.Failf(violation.Check, "%s", violation.Message)
	}
}

// startLeaseSets changes leases and their keys, and reads them through every voter and follower.
func (w *workloads) startLeaseSets() {
	const interval = 5 * time.Millisecond
	sets := NewLeaseSets(w.Now)
	w.addCount("lease_reads", 0)
	w.startWorker(interval, func(ctx context.Context, _ *rand.Rand) { sets.Change(ctx, w.Admin) })
	for _, reader := range w.nativeWriters {
		w.startWorker(interval, func(ctx context.Context, _ *rand.Rand) {
			w.addCount("lease_reads", sets.Read(ctx, reader.(*nativeFrontEnd).client))
		})
	}
	w.CloseAtEnd(func() {
		w.tasks.Wait()
		for _, violation := range sets.Check() {
			w.Failf(violation.Check, "%s", violation.Message)
		}
	})
}
