package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/chaos"
	"github.com/delvane/peerlog/internal/testkit/history"
)

const (
	leaseTTL = 2 * time.Second
	lockName = "lock/dock"
)

// observeLease grants a lease, renews it a few times, and then polls it until it is gone.
func (w *workload) observeLease(random *rand.Rand) {
	holder, call := drawItem(random, w.clients...), w.recorder.Now()
	granted, err := holder.GrantLease(w.ctx, leaseTTL)
	if err != nil {
		return
	}
	record := &history.Lease{Name: fmt.Sprint("lease ", granted.ID), TTL: leaseTTL, Renewals: []history.Interval{{Start: call, End: w.recorder.Now()}}}
	appendRecord(w, &w.leases, record)
	renewLease := func() error {
		call := w.recorder.Now()
		_, err := holder.RenewLease(w.ctx, granted.ID)
		if err == nil {
			record.Renewals = append(record.Renewals, history.Interval{Start: call, End: w.recorder.Now()})
		}
		return err
	}
	for count := random.IntN(3); count > 0 && err == nil && w.sleep(drawDuration(random, leaseTTL)); count-- {
		err = renewLease()
	}
	for delay := leaseTTL * 3 / 4; !errors.Is(err, client.ErrLeaseNotFound); delay = pollInterval {
		if !w.sleep(delay) {
			return
		}
		_, err = w.admin.GetLease(w.ctx, granted.ID)
	}
	record.EndSeen = w.recorder.Now()
	w.counters.add("expired leases", 1)
	_ = renewLease() // the check reports a success
}

// revokeAndFindHolder returns the token of the lock's holder after the revocation, or 0.
func (w *workload) revokeAndFindHolder(ctx context.Context, lease client.LeaseID) (token uint64) {
	if w.admin.RevokeLease(ctx, lease) != nil {
		return 0
	}
	queue, _ := w.admin.List(ctx, client.Prefix(lockName+"/"))
	for _, waiter := range queue.KeyValues {
		token = min(cmp.Or(token, waiter.CreateIndex), waiter.CreateIndex)
	}
	return token
}

// contendForLock waits for the lock and writes under it. Some waiters give up, some
// lose their lease while they wait, and some holders write after losing theirs.
func (w *workload) contendForLock(random *rand.Rand, contender *siteClient) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	lease, err := contender.NewLease(ctx, leaseTTL)
	if err != nil {
		return
	}
	defer func() { _ = lease.Revoke(ctx) }() // otherwise it expires
	var tokenAfterRevocation atomic.Uint64
	if random.IntN(3) == 0 {
		defer time.AfterFunc(drawDuration(random, electionTimeout), func() { tokenAfterRevocation.Store(w.revokeAndFindHolder(ctx, lease.ID())) }).Stop()
	}
	waitCtx, cancelWait := context.WithTimeout(w.ctx, drawDuration(random, leaseTTL))
	defer cancelWait()
	call := w.recorder.Now()
	lock, err := lease.Lock(waitCtx, lockName)
	if err != nil {
		w.observeLockOutcome(lease.ID(), false, err)
		return
	}
	if earlier := tokenAfterRevocation.Load(); earlier != 0 && earlier < lock.Token() {
		w.failf(history.CheckFencing, "%v acquired token %d, but its lease ended while token %d held the lock", contender, lock.Token(), earlier)
	}
	acquisition := &history.Acquisition{Holder: contender.name, Token: lock.Token(), Call: call, Return: w.recorder.Now()}
	appendRecord(w, &w.acquisitions, acquisition)
	w.counters.add("lock acquisitions", 1)
	for _, pause := range []time.Duration{0, drawDuration(random, leaseTTL/2)} {
		w.sleep(pause)
		call := w.recorder.Now()
		if logIndex, err := contender.Put(ctx, "lock/resource", nil, client.If(lock.Guard())); err == nil {
			acquisition.Writes = append(acquisition.Writes, history.GuardedWrite{Call: call, LogIndex: logIndex})
		} else if errors.Is(err, client.ErrCompareFailed) {
			w.counters.add("fenced writes", 1)
		}
	}
	w.observeLockOutcome(lease.ID(), true, lock.Unlock(ctx))
}

func (w *workload) observeLockOutcome(lease client.LeaseID, isRelease bool, err error) {
	key := fmt.Sprint(lockName, "/", lease)
	outcome := chaos.ObserveLockOutcome(w.ctx, w.admin.Client, w.recorder.Now, key, isRelease, err)
	appendRecord(w, &w.lockOutcomes, outcome)
	w.counters.add("lock outcomes", 1)
}

// startLeaseSets changes and reads leases and their keys.
func (w *workload) startLeaseSets() {
	w.leaseSets = chaos.NewLeaseSets(w.recorder.Now)
	w.startWorker(time.Second, func(random *rand.Rand) {
		w.leaseSets.Change(w.ctx, drawItem(random, w.clients...).Client)
	})
	w.startWorker(500*time.Millisecond, func(random *rand.Rand) {
		w.counters.add("lease reads", w.leaseSets.Read(w.ctx, drawItem(random, w.clients...).Client))
	})
}
