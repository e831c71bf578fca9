package main

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// findRequest returns a request from the second half of the history whose first call succeeded and that satisfies
// filter.
func findRequest(h *History, filter func(*Request, *Call, Source) bool) (*Request, *Call) {
	for _, request := range h.Requests[len(h.Requests)/2:] {
		if call := &request.Calls[0]; call.Outcome == outcomeSuccess && filter(request, call, h.Sources[call.Source]) {
			return request, call
		}
	}
	panic("the history has no request that the mutation can alter")
}

func findBulkWrite(h *History) (*Request, *Call) {
	return findRequest(h, func(request *Request, _ *Call, _ Source) bool { return request.Method == "async" })
}

func findRead(h *History, consistency Consistency, api string, isPinned bool) (*Request, *Call) {
	return findRequest(h, func(request *Request, call *Call, source Source) bool {
		pastIndex, _ := getPastIndexes(&request.Txn)
		return request.Method == "get key" && request.Consistency == consistency && pastIndex == 0 && source.API == api &&
			(source.Node != "") == isPinned && len(call.Result.Results[0].KeyValues) > 0
	})
}

func delayCall(call *Call) {
	call.Invoke, call.Complete = call.Invoke+int64(2*time.Second), call.Complete+int64(2*time.Second)
}

func findItem[T any](items []T, filter func(T) bool) T {
	position := slices.IndexFunc(items, filter)
	if position < 0 {
		panic(fmt.Sprintf("the history has no %T that the mutation can alter", *new(T)))
	}
	return items[position]
}

// findBatch returns a batch of a prefix watch whose first two events satisfy filter.
func findBatch(h *History, api string, filter func(first, second Event) bool) *WatchBatch {
	for _, watch := range h.Watches {
		for index, batch := range watch.Batches {
			if watch.End != unboundedEnd && watch.FromIndex != 0 && h.Sources[watch.Source].API == api &&
				len(batch.Events) > 2 && filter(batch.Events[0], batch.Events[1]) {
				return &watch.Batches[index]
			}
		}
	}
	panic("the history has no batch that the mutation can alter")
}

func hasTwoIndexes(first, second Event) bool { return first.ModIndex != second.ModIndex }

func findGrantedLock(h *History) *LockAttempt {
	return findItem(h.LockAttempts[len(h.LockAttempts)/3:], func(attempt *LockAttempt) bool {
		return attempt.Method == "go" && attempt.Outcome == outcomeSuccess && len(attempt.Unlocks) == 1 &&
			attempt.Unlocks[0].Outcome == outcomeSuccess
	})
}

func findExpiredLease(h *History) *Lease {
	return findItem(h.Leases, func(lease *Lease) bool {
		return len(lease.Revocations) == 0 && len(lease.Reads) > 3 &&
			lease.Reads[len(lease.Reads)-1].Cause == causeLeaseNotFound
	})
}

// mutations maps a kind of violation to a change of the history that must cause it.
var mutations = map[string]func(*History){
	"acknowledged-write-lost": func(h *History) { request, _ := findBulkWrite(h); request.Txn.Then[0].Value += 1 << 30 },
	"unexplained-entry":       func(h *History) { request, _ := findBulkWrite(h); request.Txn.Then[0].Start += "x" },
	"not-applied-applied":     func(h *History) { _, call := findBulkWrite(h); call.Outcome = outcomeNotApplied },
	"write-order":             func(h *History) { _, call := findBulkWrite(h); delayCall(call) },
	"wrong-index":             func(h *History) { _, call := findBulkWrite(h); call.Index-- },
	"applied-twice": func(h *History) {
		isAppend := func(request *Request) bool {
			return request.Method == "async" && request.Txn.Then[0].Kind == kindAppend && hasOutcome(request, outcomeSuccess)
		}
		first, second := findItem(h.Requests, isAppend), findItem(h.Requests[len(h.Requests)/2:], isAppend)
		for _, watch := range h.Watches {
			for _, batch := range watch.Batches {
				for index, event := range batch.Events {
					if event.Value == second.Txn.Then[0].Value {
						batch.Events[index].Key, batch.Events[index].Value = first.Txn.Then[0].Start, first.Txn.Then[0].Value
					}
				}
			}
		}
	},
	"log-fork": func(h *History) {
		watch := findItem(h.Watches, func(watch *Watch) bool { return watch.End == unboundedEnd && len(watch.Batches) > 50 })
		findItem(watch.Batches[40:], func(batch WatchBatch) bool { return len(batch.Events) > 0 }).Events[0].Value += 4
	},
	"stale-read": func(h *History) {
		_, call := findRead(h, consistencyLinearizable, "etcd", true)
		delayCall(call)
	},
	"node-read-backwards":   func(h *History) { _, call := findRead(h, consistencyLocal, "etcd", true); delayCall(call) },
	"client-read-backwards": func(h *History) { _, call := findRead(h, consistencyLocal, "go", false); delayCall(call) },
	"max-staleness": func(h *History) {
		_, call := findRead(h, consistencyMaxStaleness, "go", true)
		delayCall(call)
	},
	"min-index": func(h *History) {
		request, call := findRead(h, consistencyLocal, "go", true)
		request.MinIndex = call.Index + 1
	},
	"read-result": func(h *History) {
		_, call := findRead(h, consistencyLocal, "go", true)
		call.Result.Results[0].KeyValues[0].Version++
	},
	"write-result": func(h *History) {
		_, call := findRequest(h, func(request *Request, call *Call, _ Source) bool {
			return request.Txn.Then[0].Kind == kindPut && call.Result.Succeeded && len(call.Result.Results[0].KeyValues) > 0
		})
		call.Result.Results[0].KeyValues = nil
	},
	"result-changed": func(h *History) {
		request, _ := findRequest(h, func(request *Request, _ *Call, _ Source) bool {
			return len(request.Calls) > 1 && request.Calls[1].Outcome == outcomeSuccess
		})
		request.Calls[1].Index++
	},
	"watch-gap": func(h *History) { batch := findBatch(h, "etcd", hasTwoIndexes); batch.Events = batch.Events[1:] },
	"log-gap":   func(h *History) { batch := findBatch(h, "cli", hasTwoIndexes); batch.Events = batch.Events[1:] },
	"watch-duplicate": func(h *History) {
		batch := findBatch(h, "go", hasTwoIndexes)
		batch.Events = slices.Insert(batch.Events, 2, batch.Events[0])
	},
	"previous-wrong": func(h *History) {
		findBatch(h, "go", func(first, _ Event) bool { return first.Previous != nil }).Events[0].Previous.Value += 4
	},
	"previous-omitted-silently": func(h *History) {
		findBatch(h, "go", func(first, _ Event) bool { return first.Previous != nil }).Events[0].Previous = nil
	},
	"previous-falsely-marked": func(h *History) {
		findBatch(h, "go", func(first, _ Event) bool { return first.Previous != nil }).Events[0].IsPreviousUnavailable = true
	},
	"previous-omitted": func(h *History) {
		for _, watch := range h.Watches {
			for _, batch := range watch.Batches {
				if len(batch.Events) > 0 && h.Sources[watch.Source].API == "etcd" {
					batch.Events[0].Previous = nil
				}
			}
		}
	},
	"go-late-write": func(h *History) {
		_, call := findBulkWrite(h)
		call.Outcome, call.Invoke, call.Complete = outcomeUnknown, call.Invoke-int64(time.Second),
			call.Invoke-int64(time.Second)
	},
	"lease-ended-early": func(h *History) { findExpiredLease(h).TTL += time.Second },
	"ended-lease-alive": func(h *History) {
		lease := findExpiredLease(h)
		lease.Renewals = append(lease.Renewals, Call{Outcome: outcomeSuccess, Invoke: maxTime / 4, Complete: maxTime / 4})
	},
	"lease-read-wrong": func(h *History) {
		lease := findExpiredLease(h)
		for index := range lease.Reads {
			lease.Reads[index].Keys = []string{"other"}
		}
	},
	"granted-out-of-order": func(h *History) { findGrantedLock(h).Token++ },
	"unlock-reported-but-held": func(h *History) {
		attempt := findGrantedLock(h)
		attempt.Unlocks[0].Complete = attempt.Invoke
	},
	"lock-lost-while-valid": func(h *History) {
		attempt := findGrantedLock(h)
		attempt.Unlocks, attempt.ValidUntil = nil, attempt.ValidUntil+int64(time.Second)
	},
	"write-without-grant": func(h *History) {
		h.Revocations = append(h.Revocations, Revocation{regrantedClient, 3, 1, maxTime})
	},
	"data-after-revocation": func(h *History) {
		h.Revocations = append(h.Revocations, Revocation{"leaf-1", 0, 1, maxTime})
	},
	"minority-acknowledged": func(h *History) {
		h.Partitions = append(h.Partitions, Partition{[]string{"client-1"}, 0, maxTime})
	},
	"two-leaders": func(h *History) {
		sample := findItem(h.StatusSamples, func(sample StatusSample) bool { return sample.Status.IsLeader })
		sample.Node = "other"
		h.StatusSamples = append(h.StatusSamples, sample)
	},
	"state-hash":    func(h *History) { h.StateHashes[0].KeyCount++ },
	"backup-stale":  func(h *History) { backup := h.Backups[0]; backup.IsLocal = false; delayCall(&backup.Call) },
	"restored-keys": func(h *History) { h.Backups[0].KeyValues[0].Value += 4 },
	"backup-request-id": func(h *History) {
		backup := h.Backups[len(h.Backups)-1]
		for index := range backup.Replays {
			backup.Replays[index].Call.Index = backup.RestoredIndex + 1
		}
	},
	"backup-system-state": func(h *History) { h.Backups[len(h.Backups)-1].LeaseIDs = nil },
}

// runSelfTest applies each mutation to a copy of history, and reports to baseline each one that is not detected.
func runSelfTest(history *History, baseline *Checker) {
	var encoded bytes.Buffer
	mustSucceed(gob.NewEncoder(&encoded).Encode(history))
	mutations := maps.Clone(mutations)
	if history.Ledger != nil {
		mutations = ledgerMutations
	} else if len(history.QueuedWrites) > 0 {
		maps.Copy(mutations, featureMutations)
	}
	kinds := slices.Sorted(maps.Keys(mutations))
	violationCounts := make([]int, len(kinds))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for position, kind := range kinds {
		group.Go(func() error {
			altered := decodeHistory(bytes.NewReader(encoded.Bytes()))
			mutations[kind](altered)
			violationCounts[position] = checkHistory(altered).violationCounts[kind]
			return nil
		})
	}
	mustSucceed(group.Wait())
	for position, kind := range kinds {
		isDetected := violationCounts[position] > baseline.violationCounts[kind]
		if fmt.Printf("self-test %s: detected=%v\n", kind, isDetected); !isDetected {
			baseline.reportViolation("self-test", "the mutation for %s was not detected", kind)
		}
	}
}
