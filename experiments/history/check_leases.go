package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// leaseEndSlack covers the expiry tick, one commit and scheduling delay.
const leaseEndSlack = 1500 * time.Millisecond

// getEarliestEnd returns the time before which lease must be alive, and the promise that says so.
func getEarliestEnd(lease *Lease) (end int64, kind string) {
	end, kind = lease.Grant.Invoke+int64(lease.TTL), "lease-ended-early"
	for _, call := range lease.Renewals {
		if call.Outcome == outcomeSuccess {
			end = max(end, call.Invoke+int64(lease.TTL))
		}
	}
	if lease.ValidUntil > end {
		end, kind = lease.ValidUntil, "lease-ended-before-done"
	}
	for _, call := range lease.Revocations {
		if call.Outcome != outcomeNotApplied {
			end = min(end, call.Invoke)
		}
	}
	return end, kind
}

// getOutageTime sums the gaps between acknowledgements that overlap [start, end], with 250 ms more for each.
func (c *Checker) getOutageTime(start, end int64) (total int64) {
	c.acknowledged.sortPoints()
	points := c.acknowledged.points
	position, _ := slices.BinarySearchFunc(points, start, func(point TimelinePoint, time int64) int {
		return cmp.Compare(point.Time, time)
	})
	for position = max(position, 1); position < len(points) && points[position-1].Time < end; position++ {
		if gap := points[position].Time - points[position-1].Time; gap > int64(40*time.Millisecond) {
			total += gap + int64(250*time.Millisecond)
		}
	}
	return total
}

func (c *Checker) checkLeases() {
	puts := map[int64][]Call{}
	for _, request := range c.Requests {
		if lease := request.Txn.Then[0].Lease; lease != 0 {
			puts[lease] = append(puts[lease], request.Calls[0])
		}
	}
	for _, attempt := range c.LockAttempts {
		if attempt.Outcome == outcomeSuccess || attempt.Cause == causeLeaseNotFound {
			puts[attempt.Lease] = append(puts[attempt.Lease], attempt.Call)
		}
	}
	for index := range c.LeaseLists {
		slices.Sort(c.LeaseLists[index].IDs)
	}
	for _, lease := range c.Leases {
		c.counts["leases"]++
		// calls holds every linearizable call that shows the lease alive (success) or ended (causeLeaseNotFound).
		calls := slices.Concat(lease.Renewals, lease.Revocations, puts[lease.ID])
		for _, read := range lease.Reads {
			if c.checkLeaseRead(lease, read); !read.IsLocal {
				calls = append(calls, read.Call)
			}
		}
		for _, list := range c.LeaseLists {
			if call := list.Call; call.Outcome == outcomeSuccess && call.Invoke > lease.Grant.Complete {
				if _, isListed := slices.BinarySearch(list.IDs, lease.ID); !isListed {
					call.Outcome, call.Cause, call.Error = outcomeNotApplied, causeLeaseNotFound, "not in the list of leases"
				}
				calls = append(calls, call)
			}
		}
		c.checkLeaseLifetime(lease, calls)
	}
}

func (c *Checker) checkLeaseLifetime(lease *Lease, calls []Call) {
	endedTime, evidence := maxTime, ""
	if index, hasEnd := c.leaseEndIndexes[lease.ID]; hasEnd {
		endedTime, evidence = c.observed.getFirstTime(index), fmt.Sprint("the deletion of its keys at index ", index)
		if sets := c.leaseKeySets[lease.ID]; sets[len(sets)-1].Index != index {
			c.reportViolation("key-on-ended-lease", "lease %x ended at index %d, and has the keys %v", lease.ID, index,
				sets[len(sets)-1])
		}
	}
	for _, call := range calls {
		isRevocation := call.Outcome == outcomeSuccess && slices.Contains(lease.Revocations, call)
		if (call.Cause == causeLeaseNotFound || isRevocation) && call.Complete < endedTime {
			endedTime, evidence = call.Complete, c.describeCall(call)
		}
	}
	if earliestEnd, kind := getEarliestEnd(lease); endedTime < earliestEnd {
		c.reportViolation(kind, "lease %x must last until t=%.3f, but had ended at t=%.3f by %s", lease.ID,
			toSeconds(earliestEnd), toSeconds(endedTime), evidence)
	}
	if index := c.getHighestPossibleIndex(endedTime); index <= c.model.lastIndex &&
		len(c.getLeaseKeys(lease.ID, index)) > 0 {
		c.reportViolation("keys-outlive-lease", "lease %x had ended by %s, but has the keys %q at index %d", lease.ID,
			evidence, c.getLeaseKeys(lease.ID, index), index)
	}
	lastRenewal := lease.Grant.Complete
	for _, call := range lease.Renewals {
		switch call.Outcome {
		case outcomeUnknown:
			lastRenewal = maxTime / 2
		case outcomeSuccess:
			lastRenewal = max(lastRenewal, call.Complete)
		}
	}
	for _, call := range calls {
		if call.Outcome != outcomeSuccess || lease.IsManaged {
			continue
		}
		if call.Invoke > endedTime {
			c.reportViolation("ended-lease-alive", "lease %x is alive for %s, after its end was shown by %s", lease.ID,
				c.describeCall(call), evidence)
		} else if deadline := lastRenewal + int64(lease.TTL+leaseEndSlack); call.Invoke > deadline &&
			call.Invoke > deadline+c.getOutageTime(lastRenewal, call.Invoke) {
			c.reportViolation("lease-ended-late", "lease %x with the TTL %v, last renewed at t=%.3f, is alive for %s", lease.ID,
				lease.TTL, toSeconds(lastRenewal), c.describeCall(call))
			break
		}
	}
}

// checkLeaseRead requires the keys that the lease had at one index that the read can reflect.
func (c *Checker) checkLeaseRead(lease *Lease, read LeaseRead) {
	lowest, highest := c.observed.getHighestBefore(read.Invoke), c.getHighestPossibleIndex(read.Complete)
	if read.Outcome != outcomeSuccess || highest > c.model.lastIndex {
		return
	}
	if c.counts["lease reads"]++; read.Remaining > lease.TTL {
		c.reportViolation("remaining-above-ttl", "%s reports %v of %v", c.describeCall(read.Call), read.Remaining, lease.TTL)
	}
	sets := c.leaseKeySets[lease.ID]
	if len(sets) == 0 {
		sets = []KeySet{{}}
	}
	kind := "lease-read-partial"
	for position, set := range sets {
		isSuperseded := position+1 < len(sets) && sets[position+1].Index <= lowest
		if set.Index > highest || !slices.Equal(set.Keys, read.Keys) {
			continue
		} else if read.IsLocal || !isSuperseded {
			return
		}
		kind = "lease-read-stale"
	}
	// A read that races a transaction has only keys that the lease had at some time within the read.
	for _, key := range read.Keys {
		if !slices.ContainsFunc(sets, func(set KeySet) bool {
			return set.Index <= highest && slices.Contains(set.Keys, key)
		}) {
			kind = "lease-read-wrong"
		}
	}
	c.reportViolation(kind, "%s of lease %x has the keys %q, which it had at no index in [%d, %d]: %v",
		c.describeCall(read.Call), lease.ID, read.Keys, lowest, highest, sets)
}

// Tenure is the indexes [Start, End) at which KeyValue was the oldest key of a lock's queue. Its Key is empty if there
// was none.
type Tenure struct {
	KeyValue
	Start, End uint64
}

func (c *Checker) listTenures() map[string][]Tenure {
	tenures, queues := map[string][]Tenure{}, map[string][]KeyValue{}
	for _, events := range c.model.entries[:c.model.lastIndex+1] {
		for _, event := range events {
			if !newPrefixRange(lockPrefix).containsKey(event.Key) {
				continue
			}
			name := event.Key[:len(lockPrefix)+1]
			if tenures[name] == nil {
				tenures[name] = []Tenure{{End: 1 << 62}}
			}
			if event.Kind == kindDelete {
				queues[name] = slices.DeleteFunc(queues[name], func(queued KeyValue) bool { return queued.Key == event.Key })
			} else if event.Version == 1 {
				queues[name] = append(queues[name], event.KeyValue)
			}
			next, last := Tenure{Start: event.ModIndex, End: 1 << 62}, &tenures[name][len(tenures[name])-1]
			if len(queues[name]) > 0 {
				next.KeyValue = queues[name][0]
			}
			if next.KeyValue != last.KeyValue {
				last.End = event.ModIndex
				tenures[name] = append(tenures[name], next)
			}
		}
	}
	return tenures
}

func (c *Checker) checkLocks() {
	tenures, tokens, leases := c.listTenures(), Timelines{}, map[int64]*Lease{}
	holders := map[uint64]*LockAttempt{}
	for _, lease := range c.Leases {
		leases[lease.ID] = lease
	}
	for _, attempt := range c.LockAttempts {
		if attempt.Outcome == outcomeSuccess {
			tokens.addPoint(attempt.Name, attempt.Complete, attempt.Token)
		}
	}
	for _, attempt := range c.LockAttempts {
		lowest, highest := c.observed.getHighestBefore(attempt.Invoke), c.getHighestPossibleIndex(attempt.Complete)
		if highest > c.model.lastIndex {
			continue
		}
		c.counts[fmt.Sprintf("lock attempts %s %v", attempt.Method, attempt.Outcome)]++
		description := fmt.Sprintf("%s of %s with the token %d %s", attempt.Method, attempt.Key, attempt.Token,
			c.describeCall(attempt.Call))
		if version, exists := c.model.getVersion(attempt.Key, highest); attempt.Outcome == outcomeNotApplied &&
			!attempt.IsShared && exists && version.CreateIndex > lowest {
			c.reportViolation("refused-lock-queued", "%s left its key, created at index %d", description, version.CreateIndex)
		}
		if attempt.Outcome != outcomeSuccess {
			continue
		}
		if attempt.Index != 0 {
			if attempt.Index < lowest {
				c.reportViolation("grant-stale", "%s began after index %d", description, lowest)
			}
			lowest, highest = attempt.Index, attempt.Index
		}
		position := slices.IndexFunc(tenures[attempt.Name], func(tenure Tenure) bool {
			return tenure.Key == attempt.Key && tenure.Start <= highest && tenure.End > lowest &&
				cmp.Or(attempt.Token, tenure.CreateIndex) == tenure.CreateIndex
		})
		if position < 0 {
			c.reportViolation("granted-out-of-order", "%s, but that key was the oldest at no index in [%d, %d]", description,
				lowest, highest)
			continue
		}
		tenure := tenures[attempt.Name][position]
		if floor := tokens[attempt.Name].getHighestBefore(attempt.Invoke); tenure.CreateIndex <= floor {
			c.reportViolation("token-not-increasing", "%s began after the token %d was granted", description, floor)
		}
		if other := holders[tenure.CreateIndex]; other != nil {
			c.reportViolation("token-granted-twice", "%s has the token of %s", description, c.describeCall(other.Call))
		}
		holders[tenure.CreateIndex] = attempt
		if !attempt.IsShared && slices.ContainsFunc(c.model.versions[attempt.Key], func(version KeyValue) bool {
			return version.Version == 1 && version.ModIndex < tenure.CreateIndex &&
				version.ModIndex > c.getHighestPossibleIndex(attempt.Invoke)
		}) {
			c.reportViolation(""+c.Sources[attempt.Source].API+"-waiter-requeued", "%s joined the queue twice", description)
		}
		heldUntil := attempt.ValidUntil
		if lease := leases[attempt.Lease]; lease != nil {
			earliestEnd, _ := getEarliestEnd(lease)
			heldUntil = max(heldUntil, earliestEnd)
		}
		for position, unlock := range attempt.Unlocks {
			// An Unlock after an unknown outcome reports the result of that earlier release.
			releaseTime := unlock.Invoke
			if position > 0 && attempt.Unlocks[position-1].Outcome == outcomeUnknown {
				releaseTime = attempt.Unlocks[position-1].Invoke
			}
			if unlock.Outcome != outcomeNotApplied {
				heldUntil = min(heldUntil, unlock.Invoke)
			}
			ceiling := c.getHighestPossibleIndex(unlock.Complete)
			if (unlock.Outcome == outcomeSuccess || unlock.Cause == causeCompareFailed) && ceiling <= c.model.lastIndex &&
				tenure.End > ceiling {
				c.reportViolation("unlock-reported-but-held", "%s is held at index %d, after the unlock %s", description, ceiling,
					c.describeCall(unlock))
			}
			if attempt.Method == "go" && unlock.Outcome == outcomeSuccess &&
				tenure.End <= c.observed.getHighestBefore(releaseTime) {
				c.reportViolation("unlock-of-lost-lock-succeeded", "%s ended at index %d, before the unlock %s", description,
					tenure.End, c.describeCall(unlock))
			}
		}
		if lostTime := c.observed.getFirstTime(tenure.End); lostTime < heldUntil {
			c.reportViolation("lock-lost-while-valid", "%s was lost at index %d by t=%.3f, but must be held until t=%.3f",
				description, tenure.End, toSeconds(lostTime), toSeconds(heldUntil))
		}
	}
	for _, read := range c.HolderReads {
		lowest, highest := c.observed.getHighestBefore(read.Invoke), c.getHighestPossibleIndex(read.Complete)
		if read.Outcome != outcomeSuccess || highest > c.model.lastIndex || tenures[read.Name] == nil {
			continue
		}
		c.counts["election leader reads"]++
		if !slices.ContainsFunc(tenures[read.Name], func(tenure Tenure) bool {
			return tenure.Key == read.KeyValue.Key && tenure.CreateIndex == read.KeyValue.CreateIndex &&
				tenure.Start <= highest && tenure.End > lowest
		}) {
			c.reportViolation("wrong-election-leader", "%s names %v, which led at no index in [%d, %d]",
				c.describeCall(read.Call), read.KeyValue, lowest, highest)
		}
	}
}
