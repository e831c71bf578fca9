package lock

import (
	"bytes"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// position is what a waiter knows about the queue at one log index. If it is not the holder and has no predecessor,
// it must read the queue at that index or a later one.
type position struct {
	logIndex    uint64
	isHolder    bool
	predecessor *record.KeyValue
}

// newPosition takes the newest key that is older than the waiter's, if there is one.
func newPosition(logIndex uint64, predecessors []record.KeyValue) position {
	if len(predecessors) == 0 {
		return position{logIndex: logIndex, isHolder: true}
	}
	return position{logIndex: logIndex, predecessor: &predecessors[0]}
}

// deletionError ends a watch at its first event.
type deletionError struct{ logIndex uint64 }

func (deletionError) Error() string { return "the watched key was deleted" }

// waitForPredecessors returns the position at which lock.Key is the oldest key in the queue. It outlasts an outage.
func (a *attempt) waitForPredecessors(ctx context.Context, lock *protocol.Lock, current position) (position, error) {
	if a.GetWaitDeadline != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, a.GetWaitDeadline())
		defer cancel()
	}
	// The read is local. It reflects the join, so the cluster was in that state at some time during the call.
	isLocal := true
	err := Retry(ctx, func() error {
		for !current.isHolder {
			var next position
			var err error
			if current.predecessor == nil {
				next, err = a.readPosition(ctx, lock, protocol.ReadOptions{Local: isLocal, MinIndex: current.logIndex})
			} else {
				next, err = a.waitForDeletion(ctx, current)
			}
			// The same local state could precede the watchable log again.
			isLocal = protocol.GetCode(err) != protocol.CodeCompacted
			if err == nil {
				current = next
				continue
			}
			current.predecessor = nil // so a waiter that gets no watch, as above a node's limit, polls
			if isLocal {
				return err
			}
		}
		return nil
	})
	if err != nil && ctx.Err() != nil {
		return position{}, a.describeEnd(ctx)
	}
	return current, err
}

func (a *attempt) readPosition(ctx context.Context, lock *protocol.Lock, read protocol.ReadOptions) (position, error) {
	options := protocol.RangeOptions{KeysOnly: true, Descending: true, MaxCreateIndex: lock.Token - 1}
	txn := &protocol.Txn{
		Compares: []protocol.Compare{newTokenCompare(lock)},
		Then:     a.appendPlainHolderRead([]protocol.Operation{newFirstKeyOperation(a.queue, options)}, lock.Token-1),
	}
	response, err := a.backend.Execute(ctx, &protocol.Request{Kind: protocol.KindTxn, Txn: txn, Read: read})
	if err != nil {
		return position{}, err
	}
	if !response.Txn.Succeeded {
		a.state = keyAbsent
		return position{}, errKeyDeleted
	}
	return newPosition(response.LogIndex, getPredecessors(response.Txn.Results)), nil
}

// waitForDeletion watches only the predecessor and the attempt's own key, so a release wakes one waiter.
func (a *attempt) waitForDeletion(ctx context.Context, current position) (position, error) {
	predecessor := current.predecessor
	if predecessor.Lease == 0 { // ordinary data, which never expires
		return position{}, protocol.Errorf(protocol.CodeInvalidArgument,
			"key %q has no lease and would block the lock forever; the prefix %q must hold only the lock's own keys",
			predecessor.Key, a.queue.Key)
	}
	a.blockerKey.Store(&predecessor.Key)
	stopAtDeletion := func(response *protocol.WatchResponse) error {
		if len(response.Events) > 0 {
			return deletionError{logIndex: response.Events[0].ModIndex}
		}
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, key := range [][]byte{predecessor.Key, a.key} {
		request := newDeleteWatch(key, current.logIndex+1)
		request.OmitPuts = !bytes.Equal(key, a.Name) // a put can take the lease from a plain holder
		group.Go(func() error { return a.backend.Watch(ctx, request, stopAtDeletion) })
	}
	err := group.Wait()
	if deletion, isDeleted := errors.AsType[deletionError](err); isDeleted {
		return position{logIndex: deletion.logIndex}, nil
	}
	return position{logIndex: current.logIndex}, err
}
