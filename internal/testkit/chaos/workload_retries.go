package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/inventory"
)

const checkFirstResult = "first-result"

// namedRequest is a write with a request ID. All of its attempts are one operation of the history.
type namedRequest struct {
	transaction transaction
	// scope lists the front ends that share the request ID.
	scope  []frontEnd
	finish func(history.Result)
	first  history.Result
}

// newRequestID returns an ID of one of the four forms, which lasts for a whole run. The numbers
// of a producer have gaps, and reach the leader in any order.
func newRequestID(writeID uint64) client.RequestID {
	name := client.RequestID(fmt.Sprint("request-", writeID))
	switch xxh3.HashString(string(name)) % 4 { // the scenarios draw write IDs in regular patterns
	case 0:
		return client.NewTimedID()
	case 1:
		return client.SequenceID("retries", writeID)
	case 2:
		return name.WithWindow(12 * time.Hour)
	default:
		return name
	}
}

func (w *workloads) beginNamedRequest(scope []frontEnd, request history.Request, expectedModIndex uint64) *namedRequest {
	request.Node = "any node"
	txn := newTransaction(request, expectedModIndex)
	txn.requestID = string(newRequestID(request.WriteID))
	return &namedRequest{transaction: txn, scope: scope, finish: w.Recorder.Begin(request)}
}

// resolve retries request through random nodes until one acknowledges it or ctx ends.
func (w *workloads) resolve(ctx context.Context, random *rand.Rand, request *namedRequest) history.Result {
	// The shortest timeout abandons most attempts before their reply.
	timeouts := []time.Duration{15 * time.Millisecond, attemptTimeout, attemptTimeout}
	for {
		request.first = executeWithin(ctx, drawItem(random, timeouts), drawItem(random, request.scope), request.transaction)
		if request.first.Err == nil {
			w.recordMutex.Lock()
			w.requests = append(w.requests, request)
			w.recordMutex.Unlock()
			break
		}
		if !sleepUntilDone(ctx, pollInterval) {
			request.first.Outcome = history.Unknown
			break
		}
	}
	request.finish(request.first)
	return request.first
}

// replay repeats a resolved request once, and checks that an answer is the first result.
func (w *workloads) replay(ctx context.Context, f frontEnd, request *namedRequest) error {
	result := executeWithin(ctx, attemptTimeout, f, request.transaction)
	isRefused := errors.Is(result.Err, client.ErrRequestIDConflict) || errors.Is(result.Err, client.ErrRequestIDExpired) || errors.Is(result.Err, client.ErrInvalidArgument)
	if isRefused || result.Err == nil && result != request.first {
		w.Failf(checkFirstResult, "%s through the %v returned %+v, expected its first result %+v", request.transaction.requestID, f, result, request.first)
	} else if result.Err != nil {
		return fmt.Errorf("%s through the %v: %w", request.transaction.requestID, f, result.Err)
	}
	w.addFrontEndCount(f, "repeated_request_ids", 1)
	return nil
}

// reuseRequestID sends the ID of a resolved request with another payload, which must not apply.
func (w *workloads) reuseRequestID(ctx context.Context, f frontEnd, request *namedRequest) {
	insert := NewInsert()
	insert.Node = f.String()
	txn, finish := newTransaction(insert, 0), w.Recorder.Begin(insert)
	txn.requestID = request.transaction.requestID
	result := executeWithin(ctx, attemptTimeout, f, txn)
	if result.Err == nil {
		w.Failf(checkFirstResult, "%s with another payload was acknowledged through the %v: %+v", txn.requestID, f, result)
	} else if result.Outcome == history.Unknown {
		result.Outcome = history.NotApplied // whatever happened to the reply
	}
	finish(result)
}

func (w *workloads) listResolvedRequests() []*namedRequest {
	w.recordMutex.Lock()
	defer w.recordMutex.Unlock()
	return slices.Clip(w.requests)
}

// startRetries sends puts and compare-and-swaps, some with a failing compare, under
// request IDs. It repeats random earlier ones, after their key has changed again.
func (w *workloads) startRetries(interval time.Duration) {
	w.requireCounts("repeated_request_ids")
	for index, scope := range [][]frontEnd{w.nativeWriters, w.etcdWriters} {
		var previous, latest history.Version
		w.startWorker(interval, func(ctx context.Context, random *rand.Rand) {
			key := inventory.GetLeafPrefix(index+1) + "named"
			request := history.Request{Kind: history.Put, Key: key, WriteID: lastWriteID.Add(1)}
			expected := history.Version{}
			if random.IntN(2) == 0 {
				expected = drawItem(random, []history.Version{previous, latest})
				request.Kind, request.ExpectedWriteID = history.CompareAndSwap, expected.WriteID
			}
			if result := w.resolve(ctx, random, w.beginNamedRequest(scope, request, expected.ModIndex)); result.Err == nil && !result.CompareFailed {
				previous, latest = latest, history.Version{WriteID: request.WriteID, ModIndex: result.LogIndex}
			}
		})
		w.startWorker(interval, func(ctx context.Context, random *rand.Rand) {
			requests := w.listResolvedRequests()
			if len(requests) == 0 {
				return
			}
			if request := drawItem(random, requests); random.IntN(8) == 0 {
				w.reuseRequestID(ctx, drawItem(random, request.scope), request)
			} else {
				_ = w.replay(ctx, drawItem(random, request.scope), request)
			}
		})
	}
}

// replayAll repeats every resolved request until it is answered, spread over the nodes that are still members.
func (w *workloads) replayAll() {
	const concurrency = 64
	members, random := w.GetReplicas(), w.Random.Int()
	for group := range slices.Chunk(w.listResolvedRequests(), concurrency) {
		ForEach(w.Run, group, func(request *namedRequest) {
			scope := slices.DeleteFunc(slices.Clone(request.scope), func(f frontEnd) bool {
				etcd, isEtcd := f.(*etcdFrontEnd)
				return isEtcd && !slices.Contains(members, etcd.node)
			})
			f := scope[(random%len(scope)+int(request.first.LogIndex))%len(scope)]
			w.WaitUntil("a repeated request is answered", func(ctx context.Context) error { return w.replay(ctx, f, request) })
		})
	}
}
