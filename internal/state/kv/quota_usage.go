package kv

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/membership"
)

// Refusals counts, by tag, what the quotas have refused in all leaderships of a node.
type Refusals struct {
	counts [256]atomic.Uint64
	// sessionOutcomes is the pool of the latest leadership.
	sessionOutcomes atomic.Pointer[share.Pool]
}

func (r *Refusals) add(tag byte) {
	if r != nil {
		r.counts[tag].Add(1)
	}
}

// CountRefusals makes e add its refusals to refusals.
func (e *Evaluator) CountRefusals(refusals *Refusals) {
	e.quotas.refusals = refusals
	refusals.sessionOutcomes.Store(e.quotas.sessionOutcomes)
}

// ReportSessionOutcomes adds the leader's cache of outcomes to registry.
func ReportSessionOutcomes(registry *share.Registry, refusals *Refusals, isLeader func() bool) {
	registry.Add(sessionOutcomeLimit.Name, func() share.Usage {
		usage := share.Usage{Limit: sessionOutcomeLimit}
		if pool := refusals.sessionOutcomes.Load(); pool != nil && isLeader() {
			usage = pool.GetUsage()
		}
		usage.RefusalCount = refusals.counts[tagOutcomes].Load()
		return usage
	})
}

// ReportQuotas adds the replicated quotas, as state has applied them, to registry.
func ReportQuotas(registry *share.Registry, state State, maxNamedRequests int, refusals *Refusals) {
	ids := newIDQuotas(maxNamedRequests)
	limits := []quota{sessionQuota, leaseQuota, producerQuota, fenceQuota, ids.strings, ids.timed, ids.sequenced}
	keys := &firstKeysCache{state: state}
	for _, limit := range limits {
		reporter := &usageReporter{state: state, keys: keys, limit: limit, usage: share.Usage{Limit: limit.Limit}}
		registry.Add(limit.Name, func() share.Usage {
			usage := reporter.getUsage()
			usage.RefusalCount = refusals.counts[limit.tag].Load()
			return usage
		})
	}
}

// firstKeysCache shares the first keys between the reports of all quotas. Only a member change writes them.
type firstKeysCache struct {
	state State
	mutex sync.Mutex
	keys  *firstKeys // nil before the first load
}

func (c *firstKeysCache) load(members *membership.List) (*firstKeys, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keys != nil && c.keys.members.Version() == members.Version() {
		return c.keys, nil
	}
	keys, err := readFirstKeys(c.state, members)
	if err == nil {
		c.keys = keys
	}
	return keys, err
}

// usageReporter reports the use of one quota. Its total is current, and its owners are as of the last list.
type usageReporter struct {
	state State
	keys  *firstKeysCache
	limit quota

	mutex        sync.Mutex // guards the fields below
	usage        share.Usage
	readAt       time.Time
	ownerCount   int
	listedTotal  int64
	removedCount int64
}

func (r *usageReporter) getUsage() share.Usage {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_ = r.updateUsage() // the store reports its own failure, and the last figures stay
	return r.usage
}

func (r *usageReporter) updateUsage() error {
	members := r.state.Members()
	if members == nil {
		return nil
	}
	total, err := readCount(r.state, tagCount, r.limit.tag)
	if err != nil {
		return err
	}
	lifetime := r.limit.getHoldingsLifetime(r.ownerCount, total-r.listedTotal)
	// A removal must end a warning at once, and other member changes must cost nothing.
	isLargestRemoved := !r.usage.LargestOwner.IsZero() && members.FindByKey(r.usage.LargestOwner) == nil
	if isLargestRemoved {
		lifetime = minHoldingsLifetime
	}
	if time.Since(r.readAt) >= lifetime {
		if err := r.readOwners(members, total); err != nil {
			return err
		}
	}
	r.usage.Used = max(total-r.removedCount, r.usage.LargestHeld)
	return nil
}

func (r *usageReporter) readOwners(members *membership.List, total int64) error {
	keys, err := r.keys.load(members)
	if err != nil {
		return err
	}
	listed, err := readHoldings(r.state, r.limit.tag, members, keys)
	if err != nil {
		return err
	}
	r.readAt, r.ownerCount, r.listedTotal, r.removedCount = time.Now(), len(listed.owners), total, listed.removedCount
	r.usage = share.Usage{Limit: r.limit.Limit}
	for _, held := range listed.owners {
		if held.count > r.usage.LargestHeld && !held.isRemoved {
			r.usage.LargestOwner, r.usage.LargestHeld = keys.getMemberKey(held.owner), held.count
		}
	}
	return nil
}
