package main

import (
	"cmp"
	"slices"
	"sort"
	"strings"
)

func isLedgerKey(key string) bool { return len(key) > 4 && strings.HasPrefix(key[4:], ledgerClass) }

// mayBeLost reports whether a command has announced the loss of index, and the witness did not have it.
func (l *Ledger) mayBeLost(index uint64) bool {
	return slices.ContainsFunc(l.Successions, func(succession Succession) bool {
		return succession.MayLoseWrites && index > max(succession.LossIndex, succession.SurvivorIndex) &&
			index < succession.MinNewIndex
	})
}

// checkLedger replaces the checks that need the whole log, for a run with the feature "recover".
func (c *Checker) checkLedger() {
	ledger := c.Ledger
	if ledger.LastIndex == 0 { // the cluster did not recover
		return
	}
	for _, succession := range ledger.Successions {
		if c.counts["successors proposed"]++; succession.OldIndex < succession.SurvivorIndex {
			c.reportViolation("succession-skips-newest-log", "%+v", succession)
		}
	}
	versions, indexes := map[string]KeyValue{}, map[ValueID]uint64{}
	var ordered []KeyValue
	for _, event := range ledger.Appended {
		if indexes[event.Value] != 0 {
			c.reportViolation("succession-applied-twice", "%v is also at index %d", event, indexes[event.Value])
		}
		indexes[event.Value] = event.ModIndex
	}
	for _, version := range ledger.KeyValues {
		if !isLedgerKey(version.Key) {
			continue
		}
		if versions[version.Key], ordered = version, append(ordered, version); version.Version != 1 {
			c.reportViolation("succession-applied-twice", "%v", version)
		} else if indexes[version.Value] != version.ModIndex {
			c.reportViolation("succession-event-lost", "the event of %v is at index %d", version, indexes[version.Value])
		}
	}
	slices.SortFunc(ordered, func(a, b KeyValue) int { return cmp.Compare(a.ModIndex, b.ModIndex) })
	c.counts["log indexes"] = len(ledger.Appended)
	// listCreated returns the keys that the indexes (after, through] created.
	listCreated := func(keys Range, after, through uint64) (found []KeyValue) {
		start := sort.Search(len(ordered), func(position int) bool { return ordered[position].ModIndex > after })
		for _, version := range ordered[start:] {
			if version.ModIndex > through {
				break
			} else if keys.containsKey(version.Key) {
				found = append(found, version)
			}
		}
		return found
	}
	c.checkLedgerRequests(versions, listCreated)
	c.checkLedgerWatches(listCreated)
	c.checkLedgerLocks()
	c.checkQueuedWrites(indexes, func(write QueuedWrite) bool {
		return indexes[write.ThenValue] == 0 && slices.ContainsFunc(ledger.Successions, func(succession Succession) bool {
			return succession.MayLoseWrites && write.Complete > succession.FlushTime && write.Invoke < succession.StopTime
		})
	})
}

func (c *Checker) checkLedgerRequests(versions map[string]KeyValue,
	listCreated func(Range, uint64, uint64) []KeyValue) {
	for _, request := range c.Requests {
		op := request.Txn.Then[0]
		version, isApplied := versions[op.Start]
		if isApplied && op.Kind == kindPut && !hasOutcome(request, outcomeSuccess) && !hasOutcome(request, outcomeUnknown) {
			c.reportViolation("succession-refused-write-applied", "%s applied as %v", c.describeCall(request.Calls[0]), version)
		}
		for _, call := range request.Calls {
			if c.counts["calls"]++; call.Outcome != outcomeSuccess {
				continue
			}
			floor := c.acknowledged.getHighestBefore(request.Calls[0].Invoke)
			if request.Consistency == consistencyLinearizable && call.Index < floor {
				c.reportViolation("succession-stale-answer", "%s began after index %d", c.describeCall(call), floor)
			}
			switch {
			case op.Kind == kindPut && isLedgerKey(op.Start) && c.Ledger.mayBeLost(call.Index):
				c.counts["acknowledged writes in an announced loss"]++
			case c.Ledger.mayBeLost(call.Index):
			case op.Kind == kindPut && isLedgerKey(op.Start):
				if c.counts["ledger writes compared"]++; version.ModIndex != call.Index || version.Value != op.Value {
					c.reportViolation("succession-write-lost", "%s of %s left %v", c.describeCall(call), op.Start, version)
				}
			case request.Method == "count" || request.Method == "list":
				result, expectedCount := call.Result.Results[0], len(listCreated(op.Range, 0, call.Index))
				count := int(result.Count)
				if request.Method == "list" {
					count = len(slices.DeleteFunc(slices.Clone(result.KeyValues), func(version KeyValue) bool {
						return !isLedgerKey(version.Key) || version != versions[version.Key]
					}))
				}
				if c.counts["ledger reads compared"]++; count != expectedCount {
					c.reportViolation("succession-read-result", "%s has %d keys, expected %d", c.describeCall(call), count,
						expectedCount)
				}
			}
		}
	}
}

// checkLedgerWatches requires each event outside the announced losses, and that no watch passes a succession.
func (c *Checker) checkLedgerWatches(listCreated func(Range, uint64, uint64) []KeyValue) {
	const minIndexJump = 1_000_000
	for _, watch := range c.Watches {
		c.counts["watches ended as "+cmp.Or(watch.Cause, "other")]++
		cursor := watch.FromIndex - 1
		for _, batch := range watch.Batches {
			var delivered []KeyValue
			for _, event := range batch.Events {
				if c.counts["watch events"]++; !c.Ledger.mayBeLost(event.ModIndex) {
					delivered = append(delivered, event.KeyValue)
				}
			}
			expected := slices.DeleteFunc(listCreated(watch.Range, cursor, batch.ThroughIndex), func(version KeyValue) bool {
				return c.Ledger.mayBeLost(version.ModIndex)
			})
			if batch.ThroughIndex > cursor+minIndexJump || !slices.Equal(delivered, expected) {
				c.reportViolation("succession-watch-gap", "%s got %v for (%d, %d], expected %v", c.describeWatch(watch),
					delivered, cursor, batch.ThroughIndex, expected)
			}
			cursor = max(cursor, batch.ThroughIndex)
		}
	}
}

// checkLedgerLocks requires that the holders of a lock follow each other with rising tokens, and checks --lock-ttl.
func (c *Checker) checkLedgerLocks() {
	granted := slices.DeleteFunc(slices.Clone(c.LockAttempts), func(attempt *LockAttempt) bool {
		return attempt.ValidUntil == 0
	})
	slices.SortFunc(granted, func(a, b *LockAttempt) int { return cmp.Compare(a.Complete, b.Complete) })
	holders := map[string]*LockAttempt{}
	for _, attempt := range granted {
		c.counts["locks granted"]++
		if last := holders[attempt.Name]; last != nil && (last.ValidUntil > attempt.Complete || last.Token >= attempt.Token) {
			c.reportViolation("succession-two-holders", "%+v followed %+v", *attempt, *last)
		}
		holders[attempt.Name] = attempt
		for _, succession := range c.Ledger.Successions {
			isEarly := attempt.Token >= succession.MinNewIndex && attempt.Complete < succession.Invoke+int64(embargoLockTTL)
			if succession.MayLoseWrites && isEarly {
				c.reportViolation("succession-early-lock", "%+v was granted after %+v", *attempt, succession)
			}
		}
	}
}
