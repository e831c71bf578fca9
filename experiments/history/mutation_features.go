package main

import (
	"slices"
	"strings"
	"time"
)

// alterEvents calls alter for each delivered event.
func alterEvents(h *History, alter func(*Event)) {
	for _, watch := range h.Watches {
		for _, batch := range watch.Batches {
			for position := range batch.Events {
				alter(&batch.Events[position])
			}
		}
	}
}

// findEvent returns the first event whose key has prefix and that satisfies filter.
func findEvent(h *History, prefix string, filter func(Event) bool) (found Event) {
	alterEvents(h, func(event *Event) {
		if found.Key == "" && strings.HasPrefix(event.Key, prefix) && filter(*event) {
			found = *event
		}
	})
	return found
}

// replaceEvent alters each copy of the first put or append under prefix.
func replaceEvent(h *History, prefix string, alter func(*Event)) {
	found := findEvent(h, prefix, func(event Event) bool { return event.Kind != kindDelete })
	alterEvents(h, func(event *Event) {
		if event.KeyValue == found.KeyValue {
			alter(event)
		}
	})
}

func findQueuedWrite(h *History) *QueuedWrite {
	for position := len(h.QueuedWrites) / 2; ; position++ {
		if write := &h.QueuedWrites[position]; write.Outcome == outcomeSuccess && write.ElseValue == 0 {
			return write
		}
	}
}

func findClaimReport(h *History, step string) *ClaimReport {
	return &h.ClaimReports[slices.IndexFunc(h.ClaimReports, func(report ClaimReport) bool {
		return report.Step == step && report.Outcome == outcomeSuccess
	})]
}

// featureMutations needs a history with the features outbox, groups and jobs, and no faults.
var featureMutations = map[string]func(*History){
	"wrong-writer":       func(h *History) { replaceEvent(h, "t/0/q/", func(event *Event) { event.Writer = "feed-1" }) },
	"outbox-write-lost":  func(h *History) { findQueuedWrite(h).ThenValue = 4 << 28 },
	"outbox-order":       func(h *History) { write := findQueuedWrite(h); write.Invoke, write.Complete = 1, 2 },
	"outbox-flush-early": func(h *History) { h.OutboxFlushes[len(h.OutboxFlushes)/2].Index = 2 },
	"outbox-wrong-rejection": func(h *History) {
		h.OutboxRejections[0].ThenValue = findQueuedWrite(h).ThenValue
	},
	"outbox-valid-write-rejected": func(h *History) { h.OutboxRejections[0].Cause = causeDenied },
	"outbox-rejection-missing":    func(h *History) { h.OutboxRejections = nil },
	"consumer-effect-twice": func(h *History) {
		first := findEvent(h, effectPrefix+"group", func(Event) bool { return true })
		alterEvents(h, func(event *Event) {
			if event.Key == first.Key {
				event.Value = first.Value
			}
		})
	},
	"consumer-effect-skipped": func(h *History) {
		replaceEvent(h, effectPrefix+"group", func(event *Event) { event.Key += "x" })
	},
	"consumer-read-stale": func(h *History) { replaceEvent(h, chainPrefix, func(event *Event) { event.Value += 4 }) },
	"job-lost": func(h *History) {
		replaceEvent(h, deadPrefix, func(event *Event) { event.Key = "app/other" })
	},
	"job-duplicated":     func(h *History) { replaceEvent(h, claimPrefix, func(event *Event) { event.Value += 4 }) },
	"job-guard-bypassed": func(h *History) { replaceEvent(h, donePrefix, func(event *Event) { event.Key += "0" }) },
	"job-attempt-limit": func(h *History) {
		replaceEvent(h, claimPrefix, func(event *Event) {
			event.Key = strings.Replace(event.Key, claimPrefix, deadPrefix, 1)
		})
	},
	"job-wrong-claim":       func(h *History) { findClaimReport(h, "claim").Attempt++ },
	"job-claimed-twice":     func(h *History) { h.ClaimReports = append(h.ClaimReports, *findClaimReport(h, "claim")) },
	"job-wrong-result":      func(h *History) { findClaimReport(h, "complete").Outcome = outcomeNotApplied },
	"job-claim-ended-early": func(h *History) { findClaimReport(h, "complete").ValidUntil += int64(time.Minute) },
	"job-delay-ended-early": func(h *History) { findClaimReport(h, "retry").Delay += time.Minute },
	"voter-change-unsafe": func(h *History) {
		names := []string{"voter-1", "voter-2", "voter-3"}
		alterEvents(h, func(event *Event) {
			if event.Kind == kindMember {
				event.Key, event.Writer = names[event.ModIndex%3], ""
			}
		})
	},
}

// findLedgerCall returns a successful call of method from after the last succession.
func findLedgerCall(h *History, method string, consistency Consistency) (*Request, *Call) {
	minIndex := h.Ledger.Successions[len(h.Ledger.Successions)-1].MinNewIndex
	return findRequest(h, func(request *Request, call *Call, _ Source) bool {
		return request.Method == method && request.Consistency == consistency && call.Index > minIndex &&
			len(request.Calls) == 1 && isLedgerKey(request.Txn.Then[0].Start)
	})
}

// ledgerMutations needs a history with the feature recover.
var ledgerMutations = map[string]func(*History){
	"succession-skips-newest-log": func(h *History) {
		h.Ledger.Successions[0].SurvivorIndex = h.Ledger.Successions[0].OldIndex + 1
	},
	"succession-applied-twice": func(h *History) {
		h.Ledger.Appended = append(h.Ledger.Appended, h.Ledger.Appended[0])
	},
	"succession-event-lost": func(h *History) { h.Ledger.Appended = h.Ledger.Appended[50:] },
	"succession-write-lost": func(h *History) {
		h.Ledger.KeyValues = h.Ledger.KeyValues[:len(h.Ledger.KeyValues)-1]
	},
	"succession-refused-write-applied": func(h *History) {
		_, call := findLedgerCall(h, "txn", consistencyLinearizable)
		call.Outcome = outcomeNotApplied
	},
	"succession-stale-answer": func(h *History) {
		_, call := findLedgerCall(h, "count", consistencyLinearizable)
		delayCall(call)
	},
	"succession-read-result": func(h *History) {
		_, call := findLedgerCall(h, "count", consistencyLocal)
		call.Result.Results[0].Count++
	},
	"succession-watch-gap": func(h *History) {
		watch := findItem(h.Watches, func(watch *Watch) bool {
			return watch.Cause == causeCompacted && len(watch.Batches) > 0
		})
		watch.Batches = append(watch.Batches, WatchBatch{ThroughIndex: h.Ledger.LastIndex})
	},
	"succession-two-holders": func(h *History) {
		findItem(h.LockAttempts, func(attempt *LockAttempt) bool { return attempt.ValidUntil != 0 }).ValidUntil = maxTime
	},
	"succession-early-lock": func(h *History) { h.Ledger.Successions[0].Invoke += int64(time.Minute) },
}
