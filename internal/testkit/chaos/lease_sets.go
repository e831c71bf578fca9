package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/history"
)

const (
	leaseSetPrefix = "lease-set/"
	// leaseSetTTL outlasts every run.
	leaseSetTTL = 30 * 24 * time.Hour
	// leaseSetStaticCount keys and leases lie between those that change, so that a read spans several pages.
	leaseSetStaticCount = 30
)

// LeaseSets changes and reads two sets in the system key space: the keys of one lease, and a chain of leases in
// which each is granted before its predecessor is revoked. One goroutine may call Change while others call Read.
type LeaseSets struct {
	now func() time.Duration

	// Only Change uses these.
	generation  int
	staticCount int
	chainLease  client.LeaseID

	mutex       sync.Mutex // guards the fields below
	keysLease   client.LeaseID
	keys, chain history.SetHistory
}

// NewLeaseSets returns empty sets whose history uses the clock now.
func NewLeaseSets(now func() time.Duration) *LeaseSets {
	return &LeaseSets{
		now:   now,
		keys:  history.SetHistory{Name: "the keys of a lease"},
		chain: history.SetHistory{Name: "the lease IDs"},
	}
}

// repeatWrite repeats write, which must be idempotent, until it succeeds or ctx ends, and records it in set.
func (s *LeaseSets) repeatWrite(
	ctx context.Context, set *history.SetHistory, getItems func() []string, write func(context.Context) error,
) bool {
	interval := history.Interval{Start: s.now()}
	for interval.End == 0 && ctx.Err() == nil {
		if callWithin(ctx, attemptTimeout, write) == nil {
			interval.End = s.now()
		} else {
			sleepUntilDone(ctx, retryInterval)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	set.Writes = append(set.Writes, history.SetState{Items: getItems(), Interval: interval})
	return interval.End != 0
}

// Change advances both sets by one generation, or prepares them. It returns early only if ctx ends.
func (s *LeaseSets) Change(ctx context.Context, writer *client.Client) {
	if s.generation == 0 {
		s.prepare(ctx, writer)
		return
	}
	if s.replaceKeys(ctx, writer, s.keysLease) {
		s.replaceLease(ctx, writer)
	}
}

func (s *LeaseSets) prepare(ctx context.Context, writer *client.Client) {
	var grants sync.WaitGroup
	for ; s.staticCount < leaseSetStaticCount; s.staticCount++ {
		grants.Go(func() { _, _ = writer.GrantLease(ctx, leaseSetTTL) })
	}
	grants.Wait()
	granted, err := writer.GrantLease(ctx, leaseSetTTL)
	if err != nil {
		return
	}
	var puts []client.Op
	for index := range leaseSetStaticCount {
		puts = append(puts, client.OpPut(fmt.Sprint(leaseSetPrefix, "middle/", index), nil).WithLease(granted.ID))
	}
	if _, err := writer.Txn(ctx, client.Txn{Then: puts}); err != nil {
		return
	}
	if s.replaceKeys(ctx, writer, granted.ID) && s.replaceLease(ctx, writer) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.keysLease = granted.ID
	}
}

// replaceKeys replaces the first and the last key of lease in one transaction.
func (s *LeaseSets) replaceKeys(ctx context.Context, writer *client.Client, lease client.LeaseID) bool {
	getKeys := func() []string {
		return []string{fmt.Sprint(leaseSetPrefix, "a/", s.generation), fmt.Sprint(leaseSetPrefix, "z/", s.generation)}
	}
	// The version of the counter makes a repeated or delayed transaction do nothing.
	const counterKey = leaseSetPrefix + "generation"
	txn := client.Txn{
		If:   []client.Compare{client.Version(counterKey).Equal(uint64(s.generation))},
		Then: []client.Op{client.OpPut(counterKey, nil)},
	}
	for _, key := range getKeys() {
		txn.Then = append(txn.Then, client.OpDelete(key))
	}
	s.generation++
	for _, key := range getKeys() {
		txn.Then = append(txn.Then, client.OpPut(key, nil).WithLease(lease))
	}
	return s.repeatWrite(ctx, &s.keys, getKeys, func(ctx context.Context) error {
		_, err := writer.Txn(ctx, txn)
		return err
	})
}

// replaceLease grants the next lease of the chain, and then revokes its predecessor. The lease of a grant with an
// unknown outcome has an unknown ID, so the check ignores it.
func (s *LeaseSets) replaceLease(ctx context.Context, writer *client.Client) bool {
	predecessor := s.chainLease
	getBoth := func() []string {
		if predecessor == 0 || predecessor == s.chainLease {
			return []string{s.chainLease.String()}
		}
		return []string{predecessor.String(), s.chainLease.String()}
	}
	isGranted := s.repeatWrite(ctx, &s.chain, getBoth, func(ctx context.Context) error {
		granted, err := writer.GrantLease(ctx, leaseSetTTL)
		if err == nil {
			s.chainLease = granted.ID
		}
		return err
	})
	if !isGranted || predecessor == 0 {
		return isGranted
	}
	getSuccessor := func() []string { return []string{s.chainLease.String()} }
	return s.repeatWrite(ctx, &s.chain, getSuccessor, func(ctx context.Context) error {
		if err := writer.RevokeLease(ctx, predecessor); !errors.Is(err, client.ErrLeaseNotFound) {
			return err
		}
		return nil
	})
}

// Read reads both sets, and returns the number of reads that succeeded.
func (s *LeaseSets) Read(ctx context.Context, reader *client.Client) (readCount int) {
	s.mutex.Lock()
	lease := s.keysLease
	s.mutex.Unlock()
	if lease == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	record := func(set *history.SetHistory, call time.Duration, items []string) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		set.Reads = append(set.Reads, history.SetState{Items: items, Interval: history.Interval{Start: call, End: s.now()}})
		readCount++
	}
	call := s.now()
	if info, err := reader.GetLease(ctx, lease); err == nil || errors.Is(err, client.ErrLeaseNotFound) {
		record(&s.keys, call, info.Keys)
	}
	call = s.now()
	if ids, err := reader.ListLeases(ctx); err == nil {
		items := make([]string, len(ids))
		for index, id := range ids {
			items[index] = id.String()
		}
		record(&s.chain, call, items)
	}
	return readCount
}

// Check checks the reads. Call it after the last Change and Read have returned.
func (s *LeaseSets) Check() []history.Violation {
	return append(history.CheckSetReads(&s.keys), history.CheckSetReads(&s.chain)...)
}

// ObserveLockOutcome records the result err of an acquisition or release that has just returned, and whether a
// linearizable read then finds key, the key of its lease in the queue. The read waits for a quorum until ctx ends.
func ObserveLockOutcome(
	ctx context.Context, reader *client.Client, now func() time.Duration, key string, isRelease bool, err error,
) *history.LockOutcome {
	outcome := &history.LockOutcome{Outcome: history.Unknown, IsRelease: isRelease, Return: now()}
	outcome.Description = fmt.Sprintf("the call for key %q with the error %v", key, err)
	if err == nil {
		outcome.Outcome = history.Acknowledged
	} else if errors.Is(err, client.ErrNotApplied) {
		outcome.Outcome = history.NotApplied
	}
	for ; ctx.Err() == nil; sleepUntilDone(ctx, retryInterval) {
		call := now()
		_, err := reader.Get(ctx, key)
		if err == nil {
			outcome.KeySeen = call
		}
		if err == nil || errors.Is(err, client.ErrKeyNotFound) {
			break
		}
	}
	return outcome
}
