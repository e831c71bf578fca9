// Package lock implements fair locks and elections on keys, leases and watches.
//
// A contender for the lock NAME is the key NAME/LEASE, with the lease ID in
// hexadecimal, as in etcd's clientv3 Mutex; the two exclude each other. The
// contender with the lowest create index holds the lock. The promises:
//
//   - Locks are granted in the order in which the contenders' keys were created.
//   - A lock is granted only at a log index at which its lease is alive.
//   - The fencing token is the key's create index, so it increases with each holder.
//   - An attempt that fails leaves no key behind, unless its error is a *PendingError.
//   - A withdrawal or release is retried until it succeeds, is refused for good, or its Runner stops.
//
// Mode selects what an attempt does with a key that its lease already has.
package lock

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
)

// Backend executes requests on behalf of one caller.
type Backend interface {
	Execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error)
	Watch(ctx context.Context, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error) error
}

// errStopWatch ends a watch from its send function.
var errStopWatch = errors.New("watch stopped by its receiver")

// IsTransient reports whether the request that failed with err can succeed later.
func IsTransient(err error) bool {
	code := protocol.GetCode(err)
	return code.IsRetryable() || code == protocol.CodeQuotaExceeded
}

// Retry calls operation until it succeeds, fails for a reason that a retry cannot change, or ctx ends.
// It returns the last error.
func Retry(ctx context.Context, operation func() error) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := operation()
		if !IsTransient(err) {
			return err
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return err
		}
	}
}

// WaitForLoss returns nil once lock, which was held at logIndex, is no longer held.
func WaitForLoss(ctx context.Context, backend Backend, lock *protocol.Lock, logIndex uint64) error {
	check := &protocol.Txn{Compares: []protocol.Compare{newTokenCompare(lock)}}
	return Retry(ctx, func() error {
		for {
			err := backend.Watch(ctx, newDeleteWatch(lock.Key, logIndex+1), stopAtFirstEvent)
			if protocol.GetCode(err) != protocol.CodeCompacted {
				return ignoreStop(err)
			}
			response, err := executeTxn(ctx, backend, check)
			if err != nil || !response.Txn.Succeeded {
				return err
			}
			logIndex = response.LogIndex
		}
	})
}

// Release deletes the key of lock, and never that of a later holder. It reports whether the lock may have been
// held until then: after an attempt with an unknown outcome, a missing key may be that attempt's result.
func Release(ctx context.Context, backend Backend, lock *protocol.Lock) (wasHeld bool, err error) {
	txn := NewGuardedTxn(lock, newDeleteOperation(lock.Key))
	err = Retry(ctx, func() error {
		response, err := executeTxn(ctx, backend, txn)
		isDeleted := err == nil && response.Txn.Succeeded
		wasHeld = wasHeld || isDeleted || protocol.GetCode(err) == protocol.CodeUnknownOutcome
		return err
	})
	return wasHeld, err
}

func newDeleteWatch(key []byte, startIndex uint64) *protocol.WatchRequest {
	return &protocol.WatchRequest{KeyRange: protocol.KeyRange{Key: key}, StartIndex: startIndex, OmitPuts: true}
}

func stopAtFirstEvent(response *protocol.WatchResponse) error {
	if len(response.Events) > 0 {
		return errStopWatch
	}
	return nil
}

func ignoreStop(err error) error {
	if errors.Is(err, errStopWatch) {
		return nil
	}
	return err
}

// NewGuardedTxn returns a transaction that runs operation only while lock is held.
func NewGuardedTxn(lock *protocol.Lock, operation protocol.Operation) *protocol.Txn {
	return &protocol.Txn{Compares: []protocol.Compare{newHeldCompare(lock)}, Then: []protocol.Operation{operation}}
}

// newHeldCompare never holds for the token 0.
func newHeldCompare(lock *protocol.Lock) protocol.Compare {
	isHeld := newTokenCompare(lock)
	if lock.Token == 0 { // which a missing key would match
		isHeld.Relation = protocol.RelationLess
	}
	return isHeld
}

func newTokenCompare(lock *protocol.Lock) protocol.Compare {
	return protocol.Compare{
		KeyRange: protocol.KeyRange{Key: lock.Key}, Field: protocol.FieldCreateIndex, Number: int64(lock.Token),
	}
}

// newEmptyCompare holds if keys has no key.
func newEmptyCompare(keys protocol.KeyRange) protocol.Compare {
	return protocol.Compare{KeyRange: keys, Field: protocol.FieldVersion, Number: 0}
}

func newQueueRange(name []byte) protocol.KeyRange {
	return protocol.NewPrefixRange(append(slices.Clip(name), '/'))
}

func makeContenderKey(queue protocol.KeyRange, lease int64) []byte {
	return strconv.AppendInt(slices.Clip(queue.Key), lease, 16)
}

func newDeleteOperation(key []byte) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationDelete, KeyRange: protocol.KeyRange{Key: key}}
}

// newMetadataOperation reads key without its value.
func newMetadataOperation(key []byte) protocol.Operation {
	return protocol.Operation{
		Kind:     protocol.OperationRange,
		KeyRange: protocol.KeyRange{Key: key},
		Range:    &protocol.RangeOptions{KeysOnly: true},
	}
}

// newFirstKeyOperation reads the first key of queue in the order of creation.
func newFirstKeyOperation(queue protocol.KeyRange, options protocol.RangeOptions) protocol.Operation {
	options.SortField, options.Limit = protocol.FieldCreateIndex, 1
	return protocol.Operation{Kind: protocol.OperationRange, KeyRange: queue, Range: &options}
}

func executeTxn(ctx context.Context, backend Backend, txn *protocol.Txn) (*protocol.Response, error) {
	return backend.Execute(ctx, &protocol.Request{Kind: protocol.KindTxn, Txn: txn})
}
