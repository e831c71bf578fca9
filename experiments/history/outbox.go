package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
)

// QueuedWrite is a transaction for the outbox of Leaf. Each branch appends a value of its own first.
// Call spans all calls of Queue, and has the outcome of the queueing.
type QueuedWrite struct {
	Call
	Leaf                 string
	ThenValue, ElseValue ValueID
	// Batch identifies a call of QueueAll, and Position is the write's index in it.
	Batch, Position int64
}

// OutboxLoss means that the disk of Leaf lost what it had stored between Start and End.
type OutboxLoss struct {
	Leaf       string
	Start, End int64
}

// OutboxFlush is a successful Flush. Index is the LogIndex of its status.
type OutboxFlush struct {
	Call
	Leaf string
}

// OutboxRejection is a rejected write that List returned.
type OutboxRejection struct {
	Call
	Leaf      string
	ThenValue ValueID
}

// startOutboxClients starts two applications for leaf. Each runs on the leaf's host, unless that has no listener.
func (w *Workload) startOutboxClients(leaf *Node) {
	for number := range 2 {
		config := w.cluster.newClientConfig(applicationMember, leaf.Host)
		config.Node, config.NodeOnly = leaf.Name, true
		if !leaf.isRelayOnly {
			config.Nodes = leaf.getLocalSeed()
		}
		source := Source{Name: fmt.Sprint("outbox-", number, "@", leaf.Name), API: "go", WriteMember: applicationMember}
		endpoint := w.newEndpoint(w.ctx, newGoAPI(config), source, listNodePrefixes(leaf)[:1])
		endpoint.leaf = leaf.Name
		w.startProducer(endpoint, 150*time.Millisecond, w.queueWrites)
		if number == 0 {
			w.outboxes = append(w.outboxes, endpoint)
			w.startProducer(endpoint, 2*time.Second, func(endpoint *Endpoint) { w.flushOutbox(endpoint) })
		}
	}
}

func (w *Workload) newQueuedRequest(endpoint *Endpoint) *Request {
	prefix := endpoint.prefixes[0]
	newAppend := func() Op {
		return Op{Kind: kindAppend, Range: Range{Start: formatKey(prefix, "q", 0)},
			Value: allocateValue(chooseSizeClass() % 3)}
	}
	request := &Request{Method: "queue", Txn: Txn{Then: []Op{newAppend()}}}
	if isOneIn(3) {
		request.Txn.Then = append(request.Txn.Then, newPut(formatKey(prefix, "h", rand.IntN(hotKeyCount)), sizeSmall))
	}
	if isOneIn(8) {
		request.Txn.If, request.Txn.Else = []Compare{w.newRandomCompare(endpoint, prefix)}, []Op{newAppend()}
	}
	return request
}

// queueWrites calls QueueAll, or Queue with a request ID, which it repeats after an unknown outcome.
func (w *Workload) queueWrites(endpoint *Endpoint) {
	var requests []*Request
	var txns []client.Txn
	for range chooseItem(1, 1, 1, 1, 1, 1, 2, 12) {
		request := w.newQueuedRequest(endpoint)
		requests, txns = append(requests, request), append(txns, buildGoTxn(&request.Txn))
	}
	outbox, batch := endpoint.API.(goAPI).Outbox(), w.nameCount.Add(1)
	hasID := len(txns) == 1 && isOneIn(2)
	queue := func(ctx context.Context) (err error) {
		if hasID {
			_, err = outbox.Queue(ctx, txns[0], client.RequestID(fmt.Sprint("queued-", batch)))
		} else {
			_, err = outbox.QueueAll(ctx, txns...)
		}
		return err
	}
	call := w.timeCall(endpoint, "queue", true, chooseTimeout(), queue)
	for hasID && call.Outcome == outcomeUnknown && sleepContext(w.producerCtx, 50*time.Millisecond) {
		if next := w.timeCall(endpoint, "queue", true, chooseTimeout(), queue); next.Outcome == outcomeSuccess {
			call.Outcome, call.Complete = outcomeSuccess, next.Complete
		}
	}
	w.recorder.updateHistory(func(h *History) {
		for position, request := range requests {
			write := QueuedWrite{Call: call, Leaf: endpoint.leaf, Batch: batch, Position: int64(position)}
			if write.ThenValue = request.Txn.Then[0].Value; len(request.Txn.Else) > 0 {
				write.ElseValue = request.Txn.Else[0].Value
			}
			// To the other checks, a write that may be queued is one whose call never returns.
			if request.Calls = []Call{call}; call.Outcome != outcomeNotApplied {
				request.Calls[0] = Call{Source: call.Source, Invoke: call.Invoke, Complete: maxTime}
			}
			h.Requests, h.QueuedWrites = append(h.Requests, request), append(h.QueuedWrites, write)
		}
	})
}

// flushOutbox calls Flush, and then records and dismisses the rejected writes.
func (w *Workload) flushOutbox(endpoint *Endpoint) Call {
	outbox := endpoint.API.(goAPI).Outbox()
	var status client.OutboxStatus
	call := w.timeCall(endpoint, "flush", false, requestTimeout, func(ctx context.Context) (err error) {
		if status, err = outbox.Flush(ctx); err != nil {
			return err
		}
		var rejectedIDs []string
		for write, err := range outbox.List(ctx) {
			if err != nil {
				return err
			} else if write.Err == nil {
				continue
			}
			rejection := OutboxRejection{Call: endpoint.classifyError(write.Err), Leaf: endpoint.leaf}
			rejection.Source, rejection.Complete, rejection.Error = endpoint.id, getTime(), write.Err.Error()
			if len(write.Changes) > 0 {
				rejection.ThenValue = decodeValue(write.Changes[0].Value)
			}
			rejectedIDs = append(rejectedIDs, write.ID)
			w.recorder.updateHistory(func(h *History) { h.OutboxRejections = append(h.OutboxRejections, rejection) })
		}
		for _, id := range rejectedIDs {
			if err := outbox.Dismiss(ctx, id); err != nil && !errors.Is(err, client.ErrKeyNotFound) {
				return err
			}
		}
		return nil
	})
	if call.Index = status.LogIndex; call.Outcome == outcomeSuccess {
		flush := OutboxFlush{Call: call, Leaf: endpoint.leaf}
		w.recorder.updateHistory(func(h *History) { h.OutboxFlushes = append(h.OutboxFlushes, flush) })
	}
	return call
}

func (w *Workload) drainOutbox(ctx context.Context, endpoint *Endpoint) {
	var call Call
	for sleepContext(ctx, 100*time.Millisecond) {
		if call = w.flushOutbox(endpoint); call.Outcome == outcomeSuccess {
			return
		}
	}
	w.recorder.addViolation("outbox-stalled", "%s cannot flush with no fault active: %s", endpoint.Name, call.Error)
}

// getLossTime returns the first time at which a disk fault can have taken write from its outbox, or maxTime.
func (h *History) getLossTime(write QueuedWrite) int64 {
	for _, loss := range h.OutboxLosses {
		if loss.Leaf == write.Leaf && write.Complete > loss.Start && write.Invoke < loss.End {
			return loss.End
		}
	}
	return maxTime
}

// checkOutboxes checks loss, order, Flush and rejections. attributeEntries finds a write that applied twice.
func (c *Checker) checkOutboxes() {
	if c.counts["log indexes not checked"] > 0 {
		return
	}
	indexes := map[ValueID]uint64{}
	for _, events := range c.model.entries[:c.model.lastIndex+1] {
		if len(events) > 0 && events[0].IsQueued {
			indexes[events[0].Value] = events[0].ModIndex
		}
	}
	c.checkQueuedWrites(indexes, func(QueuedWrite) bool { return false })
}

// checkQueuedWrites gets the index of each value in the log. mayBeLost selects the writes that a succession can lose.
func (c *Checker) checkQueuedWrites(indexes map[ValueID]uint64, mayBeLost func(QueuedWrite) bool) {
	rejections := map[ValueID]OutboxRejection{}
	for _, rejection := range c.OutboxRejections {
		rejections[rejection.ThenValue] = rejection
		c.counts[fmt.Sprintf("outbox rejections %v %s", rejection.Outcome, rejection.Cause)]++
	}
	getIndex := func(write QueuedWrite) uint64 { return max(indexes[write.ThenValue], indexes[write.ElseValue]) }
	lossTimes := make([]int64, len(c.QueuedWrites))
	for position, write := range c.QueuedWrites {
		lossTimes[position] = c.getLossTime(write)
	}
	for position, write := range c.QueuedWrites {
		index, lossTime := getIndex(write), lossTimes[position]
		description := fmt.Sprintf("the value %d of %s, at index %d,", write.ThenValue, c.describeCall(write.Call), index)
		c.counts[fmt.Sprintf("queued writes %v applied=%v", write.Outcome, index != 0)]++
		rejection, isRejected := rejections[write.ThenValue]
		hasRunElse := indexes[write.ElseValue] != 0
		hasOldDisk := slices.ContainsFunc(c.OutboxLosses, func(loss OutboxLoss) bool {
			return loss.Leaf == write.Leaf && write.Invoke < loss.Start && loss.End < rejection.Complete
		})
		switch {
		case !isRejected || mayBeLost(write):
		case rejection.Cause == causeCompareFailed && !hasRunElse, rejection.Outcome == outcomeNotApplied &&
			indexes[write.ThenValue] != 0:
			c.reportViolation("outbox-wrong-rejection", "%s was rejected: %s", description, rejection.Error)
		case rejection.Cause != causeCompareFailed && (rejection.Outcome != outcomeUnknown || !hasOldDisk):
			c.reportViolation("outbox-valid-write-rejected", "%s was rejected: %s", description, rejection.Error)
		}
		for _, flush := range c.OutboxFlushes {
			isCovered := flush.Leaf == write.Leaf && write.Complete < flush.Invoke && flush.Complete < lossTime
			if !isCovered || write.Outcome != outcomeSuccess || mayBeLost(write) || isRejected && !hasRunElse {
				continue
			}
			switch {
			case index == 0:
				c.reportViolation("outbox-write-lost", "%s is missing after %s", description, c.describeCall(flush.Call))
			case index > flush.Index:
				c.reportViolation("outbox-flush-early", "%s is above the flush %s", description, c.describeCall(flush.Call))
			case hasRunElse && !isRejected:
				c.reportViolation("outbox-rejection-missing", "%s ran its else branch, and is not listed", description)
			}
			break
		}
		for other, earlier := range c.QueuedWrites {
			isEarlier := earlier.Outcome == outcomeSuccess && earlier.Complete < write.Invoke &&
				lossTimes[other] > write.Complete ||
				earlier.Batch == write.Batch && earlier.Position < write.Position
			if !isEarlier || earlier.Leaf != write.Leaf || index == 0 || mayBeLost(earlier) {
				continue
			}
			_, isEarlierRejected := rejections[earlier.ThenValue]
			if earlierIndex := getIndex(earlier); earlierIndex > index || earlierIndex == 0 && !isEarlierRejected &&
				lossTimes[other] == maxTime {
				c.reportViolation("outbox-order", "%s overtook the value %d of %s, at index %d", description,
					earlier.ThenValue, c.describeCall(earlier.Call), earlierIndex)
				break
			}
		}
	}
}
