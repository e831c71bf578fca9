package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	// maxBatchRecords leaves a transaction the compare and the put of the progress key.
	maxBatchRecords = protocol.MaxTxnOperations - 2
	// defaultBatchBytes bounds the delay that one transaction adds to the writes of other clients.
	defaultBatchBytes = 256 << 10
	// maxPendingBytes is a quarter of the leader's queue. Both limits allow 250,000 keys of 1 KB a second at 33 ms.
	maxPendingBytes   = 8 << 20
	maxPendingRecords = 8192
)

// batch is the records of one transaction. Their keys are distinct.
type batch struct {
	records    []record
	byteCount  int
	start, end position
	outcome    chan error // receives one value after submitBatch
}

// batchWriter applies records in order, with many transactions in flight. Each transaction requires the progress
// that its predecessor stores, so none applies after one that has failed.
type batchWriter struct {
	key   progressKey
	order *client.Order
	// confirmed is the progress after the last transaction that is known to have applied.
	confirmed     progress
	maxBatchBytes int

	open     batch // not yet submitted
	openKeys map[string]bool
	pending  []batch // submitted, oldest first
	// pendingBytes is the sum over pending.
	pendingBytes int
}

func newBatchWriter(key progressKey, stored progress) *batchWriter {
	w := &batchWriter{key: key, order: key.client.NewOrder(), confirmed: stored, maxBatchBytes: defaultBatchBytes}
	w.openKeys = map[string]bool{}
	w.startBatch(stored.applied)
	return w
}

func (w *batchWriter) startBatch(start position) {
	w.open = batch{start: start, end: start}
	clear(w.openKeys)
}

// addRecord waits while too much is in flight. After an error the writer must not be used again.
func (w *batchWriter) addRecord(ctx context.Context, added record) error {
	// A wait may refill the open batch with the records of a refused one, so this is a loop.
	for !w.canExtendBatch(&added) {
		w.submitBatch(ctx)
		for w.isWindowFull() {
			if err := w.awaitOldestBatch(ctx); err != nil {
				return err
			}
		}
	}
	w.open.records = append(w.open.records, added)
	w.open.byteCount += added.getSize()
	w.open.end = w.open.end.addRecord(&added)
	w.openKeys[string(added.key)] = true
	return nil
}

func (w *batchWriter) canExtendBatch(added *record) bool {
	recordCount := len(w.open.records)
	hasSpace := recordCount < maxBatchRecords && w.open.byteCount+added.getSize() <= w.maxBatchBytes
	return recordCount == 0 || (hasSpace && !w.openKeys[string(added.key)])
}

func (w *batchWriter) isWindowFull() bool {
	pendingRecords := w.open.start.recordCount - w.confirmed.applied.recordCount
	return w.pendingBytes >= maxPendingBytes || pendingRecords >= maxPendingRecords
}

// flush waits until every added record has applied.
func (w *batchWriter) flush(ctx context.Context) error {
	for len(w.open.records) > 0 || len(w.pending) > 0 {
		if len(w.open.records) > 0 {
			w.submitBatch(ctx)
		}
		if err := w.awaitOldestBatch(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (w *batchWriter) submitBatch(ctx context.Context) {
	submitted := w.open
	submitted.outcome = make(chan error, 1)
	puts := make([]client.Op, len(submitted.records), len(submitted.records)+1)
	for index, source := range submitted.records {
		puts[index] = client.OpPut(string(source.key), source.value)
	}
	w.key.client.TxnAsync(ctx, w.newTxn(&submitted, puts), func(result client.TxnResult, err error) {
		submitted.outcome <- w.checkResult(result, err)
	}, client.InOrder(w.order))
	w.pending = append(w.pending, submitted)
	w.pendingBytes += submitted.byteCount
	w.startBatch(submitted.end)
}

func (w *batchWriter) newTxn(source *batch, puts []client.Op) client.Txn {
	return w.key.newTxn(w.confirmed.withPosition(source.start), w.confirmed.withPosition(source.end), puts)
}

func (w *batchWriter) checkResult(result client.TxnResult, err error) error {
	if err == nil && !result.Succeeded {
		return fmt.Errorf("%w %q", ErrTakenOver, w.key.name)
	}
	return err
}

func (w *batchWriter) awaitOldestBatch(ctx context.Context) error {
	oldest := w.pending[0]
	w.pending = slices.Delete(w.pending, 0, 1)
	w.pendingBytes -= oldest.byteCount
	invariants.Assert(oldest.start == w.confirmed.applied, "the oldest batch must follow the confirmed position")
	err := <-oldest.outcome
	switch {
	case err == nil:
		w.confirmed.applied = oldest.end
		return nil
	case isCausedByRecord(err) && len(oldest.records) > 1:
		// Smaller batches fit a lower max_request_bytes, or isolate the record that the cluster refuses.
		w.maxBatchBytes = oldest.byteCount / 2
		return w.addRecords(ctx, append(oldest.records, w.recallRecords()...))
	case isCausedByRecord(err) && errors.Is(err, client.ErrTooLarge):
		later := w.recallRecords()
		if err = w.writeLargeRecord(ctx, &oldest); err == nil {
			w.confirmed.applied = oldest.end
			return w.addRecords(ctx, later)
		}
	}
	return fmt.Errorf("%v: %w", oldest.records[0].location, err)
}

func isCausedByRecord(err error) bool {
	isRefusal := errors.Is(err, client.ErrTooLarge) || errors.Is(err, client.ErrPermissionDenied) ||
		errors.Is(err, client.ErrInvalidArgument)
	return isRefusal && errors.Is(err, client.ErrNotApplied)
}

// recallRecords returns the records after a refused batch, and forgets their batches. Those precede every
// later write in the order, so they cannot find the progress that they require.
func (w *batchWriter) recallRecords() (recalled []record) {
	for _, later := range w.pending {
		recalled = append(recalled, later.records...)
	}
	w.pending, w.pendingBytes = nil, 0
	return append(recalled, w.open.records...)
}

// addRecords continues from the confirmed position with records.
func (w *batchWriter) addRecords(ctx context.Context, records []record) error {
	w.startBatch(w.confirmed.applied)
	for _, added := range records {
		if err := w.addRecord(ctx, added); err != nil {
			return err
		}
	}
	return nil
}

// writeLargeRecord applies the only record of source, which leaves no space for the progress in its request.
// The request ID keeps an import that resumes between the two writes from applying the record again.
func (w *batchWriter) writeLargeRecord(ctx context.Context, source *batch) error {
	id := client.RequestID(fmt.Sprintf("import-%x-%d-%x",
		w.confirmed.importID, source.end.recordCount, source.end.digest))
	if _, err := w.key.client.Put(ctx, string(source.records[0].key), source.records[0].value, id); err != nil {
		return err
	}
	return w.checkResult(w.key.client.Txn(ctx, w.newTxn(source, nil), client.InOrder(w.order)))
}
