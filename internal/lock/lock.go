// Package lock implements fair locks and elections on keys, leases and watches.
//
// A contender for the lock NAME is the key NAME/LEASE, with the lease ID in
// hexadecimal, as in etcd's clientv3 Mutex; the two exclude each other. The
// contender with the lowest create index holds the lock. The promises:
//
//   - Locks are granted in the order of the contenders' first attempts.
//   - A lock is granted only at a log index at which its lease is alive.
//   - The fencing token is the key's create index, so it increases with each holder.
//   - An attempt repeated with the same lease keeps its position and its token.
//   - A cancelled attempt never releases a lock that another attempt has returned.
package lock

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/record"
)

// withdrawTimeout bounds how long a cancelled Acquire tries to delete its key.
// A key that it fails to delete remains until its lease ends.
const withdrawTimeout = 2 * time.Second

// Backend executes requests on behalf of one caller.
type Backend interface {
	Execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error)
	Watch(ctx context.Context, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error) error
}

// errStopWatch ends a watch from its send function.
var errStopWatch = errors.New("watch stopped by its receiver")

// Acquire blocks until lease holds the lock name, and returns the lock and a
// log index at which it was held. The key stores value. If ctx ends, or a key with
// no lease blocks the queue, Acquire leaves it; after any other error the key remains for a retry.
func Acquire(ctx context.Context, backend Backend, name []byte, lease int64, value []byte) (*protocol.Lock, uint64, error) {
	if lease == 0 {
		return nil, 0, protocol.Errorf(protocol.CodeInvalidArgument, "lock %q needs a lease, but the lease ID is 0", name)
	}
	if err := ctx.Err(); err != nil {
		return nil, 0, err
	}
	// Writes outlive ctx: withdrawing needs the outcome of the put.
	writeCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(withdrawTimeout, cancel) })()

	queue := newQueueRange(name)
	key := protocol.KeyRange{Key: strconv.AppendInt(slices.Clip(queue.Key), lease, 16)}
	// Every attempt puts the key. That verifies the lease, and the new mod index
	// disables the withdrawal of any earlier attempt.
	response, err := executeTxn(writeCtx, backend, &protocol.Txn{Then: []protocol.Operation{
		{Kind: protocol.OperationPut, KeyRange: key, Value: value, Lease: lease},
		{Kind: protocol.OperationRange, KeyRange: key, Range: &protocol.RangeOptions{KeysOnly: true}},
		newFirstKeyOperation(queue, protocol.RangeOptions{KeysOnly: true}),
	}})
	if err != nil {
		return nil, 0, err
	}
	own, holder := response.Txn.Results[1].KeyValues[0], response.Txn.Results[2].KeyValues[0]
	lock, logIndex := &protocol.Lock{Key: key.Key, Token: own.CreateIndex}, response.LogIndex
	if holder.CreateIndex != lock.Token {
		logIndex, err = waitForPredecessors(ctx, backend, queue, lock, lease)
	}
	if ctx.Err() != nil || protocol.GetCode(err) == protocol.CodeInvalidArgument {
		_, _ = executeTxn(writeCtx, backend, newWithdrawTxn(queue, own)) // on failure the lease ends the key
		return nil, 0, cmp.Or(ctx.Err(), err)
	}
	if err != nil {
		return nil, 0, err
	}
	return lock, logIndex, nil
}

// waitForPredecessors returns a log index at which lock.Key is the oldest key in queue.
func waitForPredecessors(ctx context.Context, backend Backend, queue protocol.KeyRange, lock *protocol.Lock, lease int64) (uint64, error) {
	findPredecessor := &protocol.Txn{
		Compares: []protocol.Compare{newTokenCompare(lock)},
		Then: []protocol.Operation{newFirstKeyOperation(queue,
			protocol.RangeOptions{KeysOnly: true, Descending: true, MaxCreateIndex: lock.Token - 1})},
	}
	for {
		response, err := executeTxn(ctx, backend, findPredecessor)
		if err != nil {
			return 0, err
		}
		if !response.Txn.Succeeded {
			return 0, protocol.Errorf(protocol.CodeLeaseNotFound, "lease %x ended, or its key %q was deleted, before the lock was granted", lease, lock.Key)
		}
		predecessors := response.Txn.Results[0].KeyValues
		if len(predecessors) == 0 {
			return response.LogIndex, nil
		}
		if predecessors[0].Lease == 0 { // ordinary data, which never expires
			return 0, protocol.Errorf(protocol.CodeInvalidArgument,
				"key %q has no lease and would block the lock forever; the prefix %q must hold only the lock's own keys", predecessors[0].Key, queue.Key)
		}
		// Watching only the predecessor makes a release wake one waiter.
		err = waitForAnyDelete(ctx, backend, response.LogIndex+1, predecessors[0].Key, lock.Key)
		if err != nil && protocol.GetCode(err) != protocol.CodeCompacted {
			return 0, err
		}
	}
}

func waitForAnyDelete(ctx context.Context, backend Backend, startIndex uint64, keys ...[]byte) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, key := range keys {
		request := &protocol.WatchRequest{KeyRange: protocol.KeyRange{Key: key}, StartIndex: startIndex, OmitPuts: true}
		group.Go(func() error { return backend.Watch(ctx, request, stopAtFirstEvent) })
	}
	return ignoreStop(group.Wait())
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

// newWithdrawTxn deletes the key of a cancelled attempt unless a later attempt has put it.
func newWithdrawTxn(queue protocol.KeyRange, own record.KeyValue) *protocol.Txn {
	key := protocol.KeyRange{Key: own.Key}
	withdraw := []protocol.Operation{{Kind: protocol.OperationDelete, KeyRange: key}}
	if own.Version > 1 {
		// An earlier attempt may have returned the lock, so a key that holds it stays.
		isHolder := protocol.Compare{KeyRange: queue, Field: protocol.FieldCreateIndex, Relation: protocol.RelationGreater, Number: int64(own.CreateIndex - 1)}
		withdraw = []protocol.Operation{{Kind: protocol.OperationTxn, Txn: &protocol.Txn{Compares: []protocol.Compare{isHolder}, Else: withdraw}}}
	}
	return &protocol.Txn{
		Compares: []protocol.Compare{{KeyRange: key, Field: protocol.FieldModIndex, Number: int64(own.ModIndex)}},
		Then:     withdraw,
	}
}

// NewGuardedTxn returns a transaction that runs operation only while lock is held.
func NewGuardedTxn(lock *protocol.Lock, operation protocol.Operation) *protocol.Txn {
	// A missing key has create index 0, which must not match the token 0.
	exists := protocol.Compare{KeyRange: protocol.KeyRange{Key: lock.Key}, Field: protocol.FieldVersion, Relation: protocol.RelationGreater}
	return &protocol.Txn{Compares: []protocol.Compare{newTokenCompare(lock), exists}, Then: []protocol.Operation{operation}}
}

func newTokenCompare(lock *protocol.Lock) protocol.Compare {
	return protocol.Compare{KeyRange: protocol.KeyRange{Key: lock.Key}, Field: protocol.FieldCreateIndex, Number: int64(lock.Token)}
}

func newQueueRange(name []byte) protocol.KeyRange {
	return protocol.NewPrefixRange(append(slices.Clip(name), '/'))
}

// newFirstKeyOperation reads the first key of queue in the order of creation.
func newFirstKeyOperation(queue protocol.KeyRange, options protocol.RangeOptions) protocol.Operation {
	options.SortField, options.Limit = protocol.FieldCreateIndex, 1
	return protocol.Operation{Kind: protocol.OperationRange, KeyRange: queue, Range: &options}
}

func executeTxn(ctx context.Context, backend Backend, txn *protocol.Txn) (*protocol.Response, error) {
	return backend.Execute(ctx, &protocol.Request{Kind: protocol.KindTxn, Txn: txn})
}
