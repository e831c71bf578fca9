package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	lockPrefix = "lock/"
	lockTTL    = 2 * time.Second
	// longLeaseTTL outlasts the run, so that a backup must hold such a lease.
	longLeaseTTL = time.Hour
)

func (w *Workload) grantLease(endpoint *Endpoint, ttl time.Duration) *Lease {
	lease := &Lease{TTL: ttl}
	lease.Grant = w.timeCall(endpoint, "grant", true, requestTimeout, func(ctx context.Context) (err error) {
		lease.ID, err = endpoint.API.(LeaseAPI).grantLease(ctx, ttl)
		return err
	})
	if lease.Grant.Outcome != outcomeSuccess {
		return nil
	}
	w.recorder.updateHistory(func(h *History) { h.Leases = append(h.Leases, lease) })
	return lease
}

func (w *Workload) renewLease(endpoint *Endpoint, lease *Lease) Call {
	call := w.timeCall(endpoint, "renew", true, 2*time.Second, func(ctx context.Context) error {
		return endpoint.API.(LeaseAPI).renewLease(ctx, lease.ID)
	})
	w.recorder.updateHistory(func(*History) { lease.Renewals = append(lease.Renewals, call) })
	return call
}

func (w *Workload) revokeLease(endpoint *Endpoint, lease *Lease) {
	call := w.timeCall(endpoint, "revoke", true, chooseTimeout(), func(ctx context.Context) error {
		return endpoint.API.(LeaseAPI).revokeLease(ctx, lease.ID)
	})
	w.recorder.updateHistory(func(*History) { lease.Revocations = append(lease.Revocations, call) })
}

// readLease reads lease through a random client that may use it.
func (w *Workload) readLease(owner *Endpoint, lease *Lease) LeaseRead {
	reader := chooseItem(append(w.listEndpoints(func(other *Endpoint) bool {
		return len(other.prefixes) == prefixCount && other.Source.API != "cli"
	}), owner)...)
	read := LeaseRead{IsLocal: reader.Source.API == "go" && isOneIn(2)}
	read.Call = w.timeCall(reader, "lease read", false, time.Second, func(ctx context.Context) (err error) {
		read.Keys, read.Remaining, err = reader.API.(LeaseAPI).readLease(ctx, lease.ID, read.IsLocal)
		return err
	})
	w.recorder.updateHistory(func(*History) { lease.Reads = append(lease.Reads, read) })
	return read
}

// newLeasedWrite moves some keys to lease, and deletes another one.
func newLeasedWrite(lease int64, anchorKey string, prefixes []int) *Request {
	prefix, numbers := chooseItem(prefixes...), rand.Perm(leasedKeyCount)
	ops := []Op{newPut(anchorKey, sizeSmall)}
	for _, number := range numbers[:rand.IntN(4)] {
		ops = append(ops, newPut(formatKey(prefix, chooseItem("l", "l", "l", "h"), number), sizeSmall))
	}
	for index := range ops {
		ops[index].Lease = lease
	}
	return &Request{Method: "txn",
		Txn: Txn{Then: append(ops, Op{Kind: kindDelete, Range: Range{Start: formatKey(prefix, "l", numbers[4])}})}}
}

// runLeaseStep attaches keys to a lease, renews and reads it, and then revokes it or polls until it has expired.
func (w *Workload) runLeaseStep(endpoint *Endpoint) {
	lease := w.grantLease(endpoint, chooseItem(time.Second, time.Second, 2*time.Second, 3*time.Second, longLeaseTTL))
	if lease == nil {
		return
	}
	anchorKey, renewalsLeft := w.createName("lease/"), rand.IntN(4)
	prefixes := endpoint.prefixes
	if len(prefixes) != prefixCount { // a leaf
		prefixes, anchorKey = prefixes[:1], formatPrefix(prefixes[0])+"z/"+anchorKey
	}
	w.executeRequest(endpoint, newLeasedWrite(lease.ID, anchorKey, prefixes), time.Second)
	nextActionTime := getTime() + rand.Int64N(int64(min(lease.TTL, time.Second*3)))
	for deadline := time.Now().Add(40 * time.Second); time.Now().Before(deadline) &&
		sleepContext(endpoint.ctx, rand.N(150*time.Millisecond)); {
		switch isDue := getTime() > nextActionTime; {
		case isDue && renewalsLeft > 0:
			renewalsLeft, nextActionTime = renewalsLeft-1, getTime()+rand.Int64N(int64(min(lease.TTL, time.Second*3)))
			w.renewLease(endpoint, lease)
		case isDue && lease.TTL == longLeaseTTL && isOneIn(3):
			return
		case isDue && (lease.TTL == longLeaseTTL || isOneIn(2)):
			w.revokeLease(endpoint, lease)
		case isDue:
			nextActionTime = maxTime
		case isOneIn(3):
			w.executeRequest(endpoint, newLeasedWrite(lease.ID, anchorKey, prefixes), time.Second)
		case isOneIn(20):
			var list LeaseList
			list.Call = w.timeCall(endpoint, "lease list", false, time.Second, func(ctx context.Context) (err error) {
				list.IDs, err = endpoint.API.(LeaseAPI).listLeases(ctx)
				return err
			})
			w.recorder.updateHistory(func(h *History) { h.LeaseLists = append(h.LeaseLists, list) })
		}
		if read := w.readLease(endpoint, lease); read.Cause == causeLeaseNotFound && !read.IsLocal {
			w.executeRequest(endpoint, newLeasedWrite(lease.ID, anchorKey, prefixes), time.Second)
			w.renewLease(endpoint, lease)
			return
		}
	}
}

func newLockAttempt(method string, lease int64) *LockAttempt {
	name := fmt.Sprint(lockPrefix, rand.IntN(3))
	return &LockAttempt{Name: name, Key: fmt.Sprintf("%s/%x", name, lease), Method: method, Lease: lease}
}

func chooseLockTimeout() time.Duration {
	return chooseItem(requestTimeout, requestTimeout, requestTimeout, rand.N(time.Second), rand.N(10*time.Millisecond))
}

func (w *Workload) executeGuardedWrite(endpoint *Endpoint, attempt *LockAttempt) {
	request := w.newRandomWrite(endpoint)
	request.Txn.If = []Compare{{Range: Range{Start: attempt.Key}, Field: fieldCreateIndex, Relation: "=",
		Operand: int64(attempt.Token)}}
	if request.Txn.Else = nil; request.Txn.hasWrite() {
		w.executeRequest(endpoint, request, time.Second)
	}
}

// runGoLockStep takes locks on one renewed lease, and records until when the client library calls each valid.
func (w *Workload) runGoLockStep(endpoint *Endpoint) {
	var managed *client.Lease
	lease := &Lease{TTL: lockTTL, IsManaged: true}
	lease.Grant = w.timeCall(endpoint, "new lease", true, requestTimeout, func(ctx context.Context) (err error) {
		managed, err = endpoint.API.(goAPI).NewLease(ctx, lockTTL)
		return err
	})
	if managed == nil {
		return
	}
	lease.ID = int64(managed.ID())
	defer w.recorder.updateHistory(func(h *History) { h.Leases = append(h.Leases, lease) })
	for round, isClean := 0, true; round < 3 && isClean; round++ {
		attempts := []*LockAttempt{newLockAttempt("go", lease.ID)}
		if attempts[0].IsShared = isOneIn(5); attempts[0].IsShared {
			attempts = append(attempts, new(*attempts[0]))
		}
		var group sync.WaitGroup
		for _, attempt := range attempts {
			group.Go(func() { w.holdGoLock(endpoint, managed, attempt) })
		}
		group.Wait()
		if now := getTime(); managed.Err() == nil {
			lease.ValidUntil = now
		}
		for _, attempt := range attempts {
			isClean = isClean && len(attempt.Unlocks) > 0 && attempt.Unlocks[len(attempt.Unlocks)-1].Outcome == outcomeSuccess
			lease.ValidUntil = max(lease.ValidUntil, attempt.ValidUntil)
		}
		w.recorder.updateHistory(func(h *History) { h.LockAttempts = append(h.LockAttempts, attempts...) })
	}
	lease.Revocations = append(lease.Revocations,
		w.timeCall(endpoint, "revoke", true, chooseItem(0, time.Second, time.Second, time.Second), managed.Revoke))
}

func (w *Workload) holdGoLock(endpoint *Endpoint, lease *client.Lease, attempt *LockAttempt) {
	var lock *client.Lock
	timeout := chooseLockTimeout()
	if attempt.IsShared { // the other goroutine may never release the name
		timeout = min(timeout, time.Second)
	}
	attempt.Call = w.timeCall(endpoint, "lock", true, timeout, func(ctx context.Context) (err error) {
		lock, err = lease.Lock(ctx, attempt.Name)
		return err
	})
	if lock == nil {
		sleepContext(endpoint.ctx, 200*time.Millisecond) // lets a key that stays queued show in the log
		return
	}
	attempt.Token = lock.Token()
	for range 1 + rand.IntN(chooseItem(3, 3, 3, 30)) {
		w.executeGuardedWrite(endpoint, attempt)
		if now := getTime(); sleepContext(endpoint.ctx, rand.N(20*time.Millisecond)) && lock.Err() == nil {
			attempt.ValidUntil = now
		}
	}
	for range 1 + toCount(isOneIn(5)) {
		attempt.Unlocks = append(attempt.Unlocks, w.timeCall(endpoint, "unlock", true,
			chooseItem(0, time.Millisecond, time.Second, time.Second, time.Second, time.Second), lock.Unlock))
	}
	w.executeGuardedWrite(endpoint, attempt)
}

// runCommandLock runs `peerlog lock` with a command that prints its guard and exits with 7.
func (w *Workload) runCommandLock(endpoint *Endpoint) {
	attempt := newLockAttempt("cli", 0)
	attempt.Call = w.timeCall(endpoint, "lock", true, 2*requestTimeout, func(ctx context.Context) error {
		output, err := endpoint.API.(cliAPI).runCommand(ctx, nil, "lock", attempt.Name, "--ttl", "2s", "--wait", "3s", "--",
			"sh", "-c", `echo "$PEERLOG_LOCK_GUARD"; exit 7`)
		key, token, hasRun := strings.Cut(strings.TrimSpace(string(output)), "=")
		typed, _ := errors.AsType[commandError](err)
		if hasRun && typed.exitCode != 7 && typed.exitCode > 1 || !hasRun && typed.exitCode == 7 || err == nil {
			w.recorder.addViolation("lock-exit-code", "lock printed %q and ended with %v", output, err)
		}
		if hasRun {
			attempt.Key, attempt.Token, err = key, mustGet(strconv.ParseUint(token, 10, 64)), nil
		}
		return err
	})
	w.recorder.updateHistory(func(h *History) { h.LockAttempts = append(h.LockAttempts, attempt) })
}

// runEtcdLockStep uses the Lock service or the Election service.
func (w *Workload) runEtcdLockStep(endpoint *Endpoint) {
	lease := w.grantLease(endpoint, lockTTL)
	if lease == nil {
		return
	}
	renewalCtx, stopRenewals := context.WithCancel(endpoint.ctx)
	defer stopRenewals()
	w.group.Go(func() {
		for sleepContext(renewalCtx, lockTTL/3) && w.renewLease(endpoint, lease).Cause != causeLeaseNotFound {
		}
	})
	connection := endpoint.API.(etcdAPI).ActiveConnection()
	locks, elections := v3lockpb.NewLockClient(connection), v3electionpb.NewElectionClient(connection)
	attempt := newLockAttempt(chooseItem("lock service", "campaign"), lease.ID)
	var leader *v3electionpb.LeaderKey
	var index int64
	acquireLock := func(ctx context.Context) error {
		if attempt.Method == "campaign" {
			response, err := elections.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte(attempt.Name), Lease: lease.ID},
				etcdCallOptions...)
			leader, index, attempt.Token = response.GetLeader(), response.GetHeader().GetRevision(),
				uint64(response.GetLeader().GetRev())
			return err
		}
		response, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte(attempt.Name), Lease: lease.ID},
			etcdCallOptions...)
		index = response.GetHeader().GetRevision()
		return err
	}
	attempt.Call = w.timeCall(endpoint, attempt.Method, true, chooseLockTimeout(), func(ctx context.Context) error {
		err := acquireLock(ctx)
		if status.Code(err) != codes.Unavailable || endpoint.Node != "" && isOneIn(2) {
			return err
		}
		// the same lease keeps its position
		for status.Code(err) == codes.Unavailable && sleepContext(ctx, 20*time.Millisecond) {
			err = acquireLock(ctx)
		}
		if err != nil {
			return errors.New("a repeated call failed")
		}
		return nil
	})
	defer w.recorder.updateHistory(func(h *History) { h.LockAttempts = append(h.LockAttempts, attempt) })
	read := HolderRead{Name: attempt.Name}
	read.Call = w.timeCall(endpoint, "election leader", false, time.Second, func(ctx context.Context) error {
		response, err := elections.Leader(ctx, &v3electionpb.LeaderRequest{Name: []byte(attempt.Name)}, etcdCallOptions...)
		if err == nil {
			read.KeyValue = convertEtcdKeyValues(response.Kv)[0]
		} else if strings.Contains(err.Error(), "election: no leader") {
			err = nil
		}
		return err
	})
	w.recorder.updateHistory(func(h *History) { h.HolderReads = append(h.HolderReads, read) })
	if attempt.Outcome == outcomeSuccess {
		if attempt.Index = uint64(index); attempt.Token != 0 {
			w.executeGuardedWrite(endpoint, attempt)
		}
		if isOneIn(60) {
			return // the lease expires
		}
		attempt.Unlocks = append(attempt.Unlocks,
			w.timeCall(endpoint, "unlock", true, time.Second, func(ctx context.Context) (err error) {
				if leader != nil {
					_, err = elections.Resign(ctx, &v3electionpb.ResignRequest{Leader: leader}, etcdCallOptions...)
				} else {
					_, err = locks.Unlock(metadata.AppendToOutgoingContext(ctx, "request-id", w.createName("unlock-")),
						&v3lockpb.UnlockRequest{Key: []byte(attempt.Key)}, etcdCallOptions...)
				}
				return err
			}))
	}
	stopRenewals()
	w.revokeLease(endpoint, lease)
}
