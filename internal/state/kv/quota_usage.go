package kv

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/share"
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
	for _, limit := range limits {
		reporter := &usageReporter{state: state, limit: limit, usage: share.Usage{Limit: limit.Limit}}
		registry.Add(limit.Name, func() share.Usage {
			usage := reporter.getUsage()
			usage.RefusalCount = refusals.counts[limit.tag].Load()
			return usage
		})
	}
}

// usageReporter reads the use of one quota at most once in holdingsLifetime.
type usageReporter struct {
	state State
	limit quota

	mutex  sync.Mutex // guards the fields below
	usage  share.Usage
	readAt time.Time
}

func (r *usageReporter) getUsage() share.Usage {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.readAt) >= holdingsLifetime {
		usage, err := readUsage(r.state, r.limit)
		if err == nil { // the store reports its own failure, and the last figures stay
			r.usage, r.readAt = usage, time.Now()
		}
	}
	return r.usage
}

func readUsage(state State, limit quota) (share.Usage, error) {
	usage := share.Usage{Limit: limit.Limit}
	members := state.Members()
	if members == nil {
		return usage, nil
	}
	keys, err := readFirstKeys(state, members)
	if err != nil {
		return usage, err
	}
	total, err := readCount(state, tagCount, limit.tag)
	if err != nil {
		return usage, err
	}
	listed, err := readHoldings(state, limit.tag, members, keys)
	if err != nil {
		return usage, err
	}
	usage.Used = max(total-listed.removedCount, 0)
	for _, held := range listed.owners {
		if held.count > usage.LargestHeld && !held.isRemoved {
			usage.LargestOwner, usage.LargestHeld = keys.getMemberKey(held.owner), held.count
		}
	}
	return usage, nil
}
