package lock

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// keyState is what an attempt knows about its key.
type keyState uint8

const (
	keyAbsent  keyState = iota // never put, or seen to be deleted
	keyQueued                  // put; attempt.own describes it
	keyUnknown                 // the put had an unknown outcome
	keyShared                  // in ModeResume, another attempt may rely on it
)

var errKeyDeleted = errors.New("the key of the waiter was deleted")

// attempt is one call of Acquire. Only the goroutine of the Runner uses it, apart from the atomic fields.
type attempt struct {
	Request
	backend Backend
	// writeCtx outlives the call, because a withdrawal needs the outcome of the put.
	writeCtx context.Context
	queue    protocol.KeyRange
	key      []byte

	state keyState
	own   record.KeyValue
	// readsPlainHolder is false if the caller's grant covers the queue, and not the key Name.
	readsPlainHolder bool

	blockerKey atomic.Pointer[[]byte]
	failure    atomic.Pointer[error]
}

func newAttempt(backend Backend, writeCtx context.Context, request Request) *attempt {
	queue := newQueueRange(request.Name)
	key := makeContenderKey(queue, request.Lease)
	return &attempt{
		Request: request, backend: backend, writeCtx: writeCtx, queue: queue, key: key,
		readsPlainHolder: len(request.Name) > 0 && !request.IsCampaign,
	}
}

// run joins the queue and waits for its front.
func (a *attempt) run(ctx context.Context) (Grant, error) {
	if a.Lease == 0 {
		return Grant{}, protocol.Errorf(protocol.CodeInvalidArgument, "lock %q needs a lease, but the lease ID is 0", a.Name)
	}
	err := a.checkReplay(ctx)
	if err == nil && a.PrepareJoin != nil {
		err = a.PrepareJoin(ctx)
	}
	var grant Grant
	if err == nil {
		grant, err = a.waitForGrant(ctx)
	}
	if replay, isReplay := errors.AsType[replayError](err); isReplay {
		return replay.grant, nil
	}
	return grant, err
}

// waitForGrant never joins again after the deletion of its key. A partition can hide that the caller has cancelled
// this attempt, and has since acquired and released the lock through another node.
func (a *attempt) waitForGrant(ctx context.Context) (Grant, error) {
	reached, err := a.join(ctx)
	if err != nil {
		return Grant{}, err
	}
	lock := protocol.Lock{Key: a.key, Token: a.own.CreateIndex}
	if !reached.isHolder {
		reached, err = a.waitForPredecessors(ctx, &lock, reached)
	}
	if ctx.Err() != nil {
		return Grant{}, a.describeEnd(ctx)
	}
	grant := Grant{Lock: lock, LogIndex: reached.logIndex}
	if err == nil {
		grant, err = a.storeGrant(grant)
	}
	if !errors.Is(err, errKeyDeleted) {
		return grant, err
	}
	if err := a.checkReplay(ctx); err != nil {
		return Grant{}, err
	}
	return Grant{}, a.explainDeletion(ctx)
}

// describeEnd returns the cause of ctx, with the key that the attempt waited for.
func (a *attempt) describeEnd(ctx context.Context) error {
	if blockerKey := a.blockerKey.Load(); blockerKey != nil {
		return fmt.Errorf("%w while waiting for key %q", context.Cause(ctx), *blockerKey)
	}
	return context.Cause(ctx)
}

// explainDeletion tells an ended lease from a key that was deleted alone.
func (a *attempt) explainDeletion(ctx context.Context) error {
	_, err := a.backend.Execute(ctx, &protocol.Request{Kind: protocol.KindGetLease, Lease: a.Lease})
	if protocol.GetCode(err) == protocol.CodeLeaseNotFound {
		return err
	}
	return protocol.Errorf(protocol.CodeKeyNotFound,
		"key %q was deleted, or replaced by another user of its lease, before the lock was granted", a.key)
}

func (a *attempt) newPutOperation() protocol.Operation {
	key := protocol.KeyRange{Key: a.key}
	return protocol.Operation{Kind: protocol.OperationPut, KeyRange: key, Value: a.Value, Lease: a.Lease}
}

// newJoinTxn reads the newest key of the queue, and then puts the key, which verifies the lease. The Else branch only
// reads, so a delayed join cannot harm the key of a later attempt.
func (a *attempt) newJoinTxn() *protocol.Txn {
	key, put := protocol.KeyRange{Key: a.key}, a.newPutOperation()
	readNewest := newFirstKeyOperation(a.queue, protocol.RangeOptions{KeysOnly: true, Descending: true})
	switch a.Mode {
	case ModeResume, ModeReplace:
		return &protocol.Txn{
			Compares: a.addBoundCompare(newEmptyCompare(key)),
			Then:     a.appendPlainHolderRead([]protocol.Operation{readNewest, put}, 0),
			Else:     []protocol.Operation{newMetadataOperation(a.key)},
		}
	default:
		return &protocol.Txn{
			Compares: []protocol.Compare{newEmptyCompare(a.queue)},
			Then:     a.appendPlainHolderRead([]protocol.Operation{put}, 0),
			Else:     []protocol.Operation{newFirstKeyOperation(a.queue, protocol.RangeOptions{KeysOnly: true})},
		}
	}
}

func (a *attempt) join(ctx context.Context) (position, error) {
	for ctx.Err() == nil {
		response, err := executeTxn(a.writeCtx, a.backend, a.newJoinTxn())
		if protocol.GetCode(err) == protocol.CodeUnknownOutcome {
			a.state = keyUnknown
		}
		if protocol.GetCode(err) == protocol.CodePermissionDenied && a.readsPlainHolder {
			a.readsPlainHolder = false
			continue
		}
		if refusal, isTyped := errors.AsType[*protocol.Error](err); isTyped && refusal.IsEmbargo() && a.Mode != ModeTry {
			if err := a.waitDuringEmbargo(ctx, refusal); err != nil {
				return position{}, err
			}
			continue
		}
		if err != nil {
			return position{}, err
		}
		if response.Txn.Succeeded {
			reached := a.recordJoin(response)
			if a.Mode == ModeTry && !reached.isHolder {
				return position{}, &BusyError{HolderKey: reached.predecessor.Key}
			}
			return reached, nil
		}
		if a.KnownIndex != 0 {
			a.KnownIndex = response.LogIndex // the loop continues only if the call is alive after that index
		}
		if len(response.Txn.Results[0].KeyValues) == 0 {
			continue
		}
		existing := response.Txn.Results[0].KeyValues[0]
		if a.Mode == ModeTry {
			return position{}, &BusyError{HolderKey: existing.Key}
		}
		if a.Mode == ModeResume {
			if reached, isResumed, err := a.resumeKey(ctx, &existing); isResumed || err != nil {
				return reached, err
			}
			continue
		}
		// One transaction cannot both delete and put a key.
		replaced := &protocol.Lock{Key: a.key, Token: existing.CreateIndex}
		if _, err := executeTxn(ctx, a.backend, NewGuardedTxn(replaced, newDeleteOperation(a.key))); err != nil {
			return position{}, err
		}
	}
	return position{}, context.Cause(ctx)
}

// waitDuringEmbargo delays the next join. No key can enter the queue meanwhile, so no watch would report the end.
func (a *attempt) waitDuringEmbargo(ctx context.Context, refusal *protocol.Error) error {
	if a.GetWaitDeadline != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, a.GetWaitDeadline())
		defer cancel()
	}
	if syncutil.Sleep(ctx, maxRetryDelay) != nil {
		return fmt.Errorf("%w: %s", context.Cause(ctx), refusal.Message)
	}
	return nil
}

// recordJoin takes the response of a join that has put the key.
func (a *attempt) recordJoin(response *protocol.Response) position {
	results, logIndex := response.Txn.Results, response.LogIndex
	a.state, a.own = keyQueued, record.KeyValue{CreateIndex: logIndex, ModIndex: logIndex, Version: 1}
	return newPosition(logIndex, getPredecessors(results))
}

// withdraw deletes the key of a failed attempt, and reports whether it is certainly gone.
func (a *attempt) withdraw() (isGone bool) {
	switch {
	case a.state == keyAbsent:
		return true
	case a.writeCtx.Err() != nil || a.state == keyShared:
		return false
	case a.OwnsLease:
		err := Retry(a.writeCtx, func() error {
			_, err := a.backend.Execute(a.writeCtx, &protocol.Request{Kind: protocol.KindRevokeLease, Lease: a.Lease})
			return err
		})
		// A put that is still in flight may also grant the lease.
		return a.state == keyQueued && (err == nil || protocol.GetCode(err) == protocol.CodeLeaseNotFound)
	case a.Mode == ModeResume && a.state == keyUnknown:
		// The key, if any, cannot be told from that of another try, which may have returned the lock.
		return false
	case a.Mode == ModeResume:
		return a.withdrawSharedKey()
	case a.state == keyUnknown:
		// The token is unknown. If the key is another user's of the lease, that user notices the loss.
		deletion := &protocol.Txn{Then: []protocol.Operation{newDeleteOperation(a.key)}}
		_, _ = a.executeWithRetries(deletion) // the put may still be in flight, whatever the result
		return false
	default:
		_, err := Release(a.writeCtx, a.backend, &protocol.Lock{Key: a.key, Token: a.own.CreateIndex})
		return err == nil
	}
}

func (a *attempt) executeWithRetries(txn *protocol.Txn) (response *protocol.Response, err error) {
	err = Retry(a.writeCtx, func() (err error) {
		response, err = executeTxn(a.writeCtx, a.backend, txn)
		return err
	})
	return response, err
}
