package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/testkit/history"
)

func init() {
	register(Scenario{
		Name:        "leases-and-locks",
		Description: "stall, pause and cut off the leader beyond a TTL; abandon a lease while leaders change; queue for a lock across a failover; suspend a holder and a waiter",
		Duration:    time.Second,
		Run:         runLeasesAndLocks,
	})
}

const (
	liveLeaseTTL = 3 * time.Second
	// maxLeaseExtension is what docs/architecture.md allows for one leader change, besides the time with no leader.
	maxLeaseExtension = 250 * time.Millisecond
)

var (
	renewalGap  = Limit{Name: "time between confirmed renewals while the leader fails", Max: liveLeaseTTL}
	expiryDelay = Limit{Name: "an abandoned lease ends after its TTL and the allowed extensions", Max: 500 * time.Millisecond}
)

func runLeasesAndLocks(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 1, HasFaultyDisks: true, ConfigureNode: grantFollowerWrites})
	r.StartLoad(r.Size.WriteRate)
	w := r.newWorkloads()
	w.startLeases()
	w.startLocks()
	w.requireCounts("fenced_writes")
	for round := range Rounds(r,
		func() { outlastLeader(w, "pause", r.Pause) },
		func() { outlastLeader(w, "cut off", func(n *Node) func() { return r.Isolate(w.selectWithClients(n)) }) },
		func() {
			outlastLeader(w, "stall the syncs of", func(n *Node) func() { return r.SetDiskFaults(faultfs.Faults{StallSyncs: true}, n) })
		},
		func() { abandonLeasesDuringHandovers(w) },
		func() { queueAcrossFailover(w) },
		func() { suspendHolderAndWaiter(w) },
		func() { repeatUnlock(w) },
	) {
		round()
		r.WaitForCatchUp(r.GetVoters()...)
	}
}

func (w *workloads) mustGrantObservedLease(scope []frontEnd) (lease *observedLease) {
	w.WaitUntil("a lease is granted", func(ctx context.Context) error {
		if lease = w.grantObservedLease(ctx, w.Random, drawItem(w.Random, scope), liveLeaseTTL); lease == nil {
			return errors.New("its grant or the put of its key failed")
		}
		return nil
	})
	return lease
}

// outlastLeader disables the leader for longer than the TTL. One lease of each front
// end is renewed through any node, and one only through the disabled leader.
func outlastLeader(w *workloads, faultName string, inject func(*Node) (heal func())) {
	leader := w.WaitForLeader()
	w.RunPhase(Phase{Name: fmt.Sprintf("%s the leader %s beyond the TTL", faultName, leader.Name), CausesElection: true, AllowsErrors: true}, func() {
		var leases []*observedLease
		var stops []func()
		for _, scope := range [][]frontEnd{w.nativeWriters, w.etcdWriters, {w.native[leader]}, {w.etcd[leader]}} {
			lease := w.mustGrantObservedLease(scope)
			leases, stops = append(leases, lease), append(stops, w.keepRenewing(w.Random.Uint64(), scope, func(ctx context.Context, f frontEnd) error {
				return w.renewObservedLease(ctx, renewalTimeout, f, lease)
			}))
		}
		heal := inject(leader)
		w.Sleep(liveLeaseTTL + time.Second)
		heal()
		w.WaitForCatchUp(leader)
		w.Sleep(500 * time.Millisecond)
		ForEach(w.Run, stops, func(stop func()) { stop() })
		for _, lease := range leases[:2] {
			renewals := append(slices.Clone(lease.record.Renewals), history.Interval{End: w.Now()})
			for index, renewal := range renewals[1:] {
				w.AddSample(renewalGap, history.Interval{Start: renewals[index].Start, End: renewal.End})
			}
		}
	})
}

// abandonLeasesDuringHandovers changes the leader several times within each TTL, until both leases have ended.
func abandonLeasesDuringHandovers(w *workloads) {
	const termDuration, maxHandoverCount = 400 * time.Millisecond, 40
	w.RunPhase(Phase{Name: "abandon leases while the leader keeps changing", CausesElection: true, AllowsErrors: true}, func() {
		leases := []*observedLease{w.mustGrantObservedLease(w.nativeWriters), w.mustGrantObservedLease(w.etcdWriters)}
		var handovers []history.Interval
		for !leases[0].hasEnded() || !leases[1].hasEnded() {
			if len(handovers) == maxHandoverCount {
				w.Failf(history.CheckLease, "a lease with a TTL of %v has outlasted %d leaders of %v each", liveLeaseTTL, maxHandoverCount, termDuration)
				return
			}
			start, successor := w.Now(), w.DrawNonLeaders()[0]
			w.WaitUntil(successor.Name+" takes over", func(ctx context.Context) error { return w.Admin.MoveLeader(ctx, successor.Name) })
			w.WaitForWrites()
			handovers = append(handovers, history.Interval{Start: start, End: w.Now()})
			w.Sleep(termDuration)
		}
		for _, lease := range leases {
			deadline := lease.record.Renewals[0].End + liveLeaseTTL
			w.AddSample(Limit{Name: "extension of an abandoned lease by handovers"}, history.Interval{Start: min(deadline, lease.record.EndSeen), End: lease.record.EndSeen})
			for _, handover := range handovers {
				if handover.Start < deadline {
					deadline += handover.Length() + maxLeaseExtension
				}
			}
			w.AddSample(expiryDelay, history.Interval{Start: min(deadline, lease.record.EndSeen), End: lease.record.EndSeen})
		}
	})
}

// enqueue returns once a new contender is in the queue of the lock. The channel receives the end of its wait.
func (w *workloads) enqueue(f frontEnd, name string, ttl time.Duration) (c *contender, done <-chan error) {
	w.WaitUntil("a lease is granted", func(ctx context.Context) (err error) {
		c, err = w.newContender(ctx, w.Random.Uint64(), f, ttl)
		return err
	})
	result, call := make(chan error, 1), w.Now()
	w.Go(func(ctx context.Context) {
		err := w.acquire(ctx, c, name, call)
		// An etcd client repeats the call after a failover, and keeps its position.
		for getFrontEndName(f) == "etcd" && (errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, client.ErrNotApplied)) && sleepUntilDone(ctx, retryInterval) {
			err = w.acquire(ctx, c, name, call)
		}
		result <- err
	})
	w.WaitUntil("the "+f.String()+" is in the queue", func(ctx context.Context) error {
		_, err := w.Admin.Get(ctx, fmt.Sprint(name, "/", c.lease))
		return err
	})
	return c, result
}

func (r *Run) waitForResult(description string, done <-chan error) error {
	select {
	case err := <-done:
		return err
	case <-time.After(recoveryTimeout):
		r.Must(fmt.Errorf("%s did not end within %v", description, recoveryTimeout))
		return nil
	}
}

func (w *workloads) expectGuard(c *contender, isHeld bool) {
	var result history.Result
	w.WaitUntil("a guarded write is answered", func(ctx context.Context) error {
		result = w.writeGuarded(ctx, c)
		return result.Err
	})
	if result.CompareFailed == isHeld {
		w.Failf(history.CheckFencing, "%v; its guarded write returned %+v, expected that it holds the lock: %t", c.acquisition, result, isHeld)
	}
}

func (w *workloads) newLockName() string {
	return fmt.Sprint(lockPrefix, "queue-", w.Now().Microseconds())
}

// queueAcrossFailover expects waiters of both front ends to get the lock in order of arrival.
func queueAcrossFailover(w *workloads) {
	const ttl = 20 * time.Second
	leader, name := w.WaitForLeader(), w.newLockName()
	w.RunPhase(Phase{Name: "kill the leader " + leader.Name + " with a queue of waiters", CausesElection: true, AllowsErrors: true}, func() {
		other, follower := w.DrawNonLeaders()[0], w.Cluster.FindByName("follower-1")
		var queue []*contender
		var results []<-chan error
		for _, f := range Shuffle(w.Run, []frontEnd{w.etcd[leader], w.etcd[other], w.etcd[follower], w.native[leader], w.native[other], w.native[follower]}) {
			c, done := w.enqueue(f, name, ttl)
			queue, results = append(queue, c), append(results, done)
		}
		w.Must(w.waitForResult("the first lock call", results[0]))
		w.KillNodes(leader)
		w.native[other].host.Roam()
		w.WaitForWrites()
		w.StartNodes(leader)
		for position, c := range queue {
			if position > 0 {
				w.Must(w.waitForResult(fmt.Sprintf("the lock call of the %v at position %d", c.frontEnd, position), results[position]))
			}
			w.expectGuard(c, true)
			if early := slices.IndexFunc(results[position+1:], func(done <-chan error) bool { return len(done) > 0 }); early >= 0 {
				w.Failf(history.CheckFencing, "the wait at position %d ended while position %d held the lock", position+1+early, position)
			}
			w.WaitUntil("the lock is released", func(ctx context.Context) error {
				if err := c.lock.unlock(ctx); !errors.Is(err, client.ErrCompareFailed) {
					return err
				}
				return nil
			})
			w.release(w.Context, c)
		}
	})
}

// suspendHolderAndWaiter lets the lease of a waiter expire before the holder's does. The third contender must get the lock.
func suspendHolderAndWaiter(w *workloads) {
	const ttl = 20 * time.Second
	w.RunPhase(Phase{Name: "suspend a waiter and then the holder beyond their TTL"}, func() {
		name, nodes := w.newLockName(), w.DrawNonLeaders()
		scopes := [][]frontEnd{{w.native[nodes[0]], w.etcd[nodes[0]], w.etcd[nodes[1]]}, {w.etcd[nodes[2]], w.native[nodes[2]], w.native[nodes[3]]}}
		var checks []func()
		for index, scope := range scopes {
			name := fmt.Sprint(name, "-", index)
			holder, granted := w.enqueue(scope[0], name, liveLeaseTTL)
			w.Must(w.waitForResult("the first lock call", granted))
			waiter, refused := w.enqueue(scope[1], name, liveLeaseTTL)
			successor, succeeded := w.enqueue(scope[2], name, ttl)
			checks = append(checks, func() {
				resumeWaiter := w.suspend(waiter)
				w.Sleep(time.Second)
				w.expectGuard(holder, true)
				resumeHolder := w.suspend(holder)
				w.Must(w.waitForResult("the lock call of the successor", succeeded))
				resumeWaiter()
				resumeHolder()
				if err := w.waitForResult("the lock call of the expired waiter", refused); err == nil || errors.Is(err, errLockKeyMissing) {
					w.Failf(history.CheckFencing, "the %v got the lock after its lease had expired", waiter.frontEnd)
				}
				w.expectGuard(holder, false)
				if err := holder.lock.unlock(w.Context); err == nil && getFrontEndName(holder.frontEnd) == "native" {
					w.Failf(history.CheckFencing, "%v, and its unlock succeeded after %v", holder.acquisition, successor.acquisition)
				}
				w.expectGuard(successor, true)
				w.release(w.Context, successor)
			})
		}
		ForEach(w.Run, checks, func(check func()) { check() })
	})
}

// repeatUnlock expects a repeated unlock to spare a later acquisition on the same lease, which has the same key.
func repeatUnlock(w *workloads) {
	lease, err := w.Admin.NewLease(w.Context, recoveryTimeout)
	w.Must(err)
	name := w.newLockName()
	first, err := lease.Lock(w.Context, name)
	w.Must(err)
	w.Must(first.Unlock(w.Context))
	second, err := lease.Lock(w.Context, name)
	w.Must(err)
	unlockError := first.Unlock(w.Context)
	_, staleError := w.Admin.Put(w.Context, lockPrefix+"resource", nil, client.If(first.Guard()))
	_, err = w.Admin.Put(w.Context, lockPrefix+"resource", nil, client.If(second.Guard()))
	if !errors.Is(unlockError, client.ErrCompareFailed) || !errors.Is(staleError, client.ErrCompareFailed) || err != nil || second.Token() <= first.Token() {
		w.Failf(history.CheckFencing, "with the tokens %d and %d on one lease, the repeated unlock returned %v, and the guarded writes %v and %v", first.Token(), second.Token(), unlockError, staleError, err)
	}
	w.Must(lease.Revoke(w.Context))
}
