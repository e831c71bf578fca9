package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// commitTarget says where and how a committer writes.
type commitTarget struct {
	client    *Client
	order     *Order
	cursorKey string
	// guards must hold for each commit. There is at most one.
	guards          []Compare
	maxPendingBytes int
	// batchesCommits lets several transactions be in flight. Then guards or cursorSuffix must exclude other consumers.
	batchesCommits bool
	// cursorSuffix follows the cursor in the value of cursorKey.
	cursorSuffix string
}

// committer commits effects together with their cursor, in order.
//
// Each transaction requires the cursor key as its predecessor leaves it: by the mod index, or by the value if that
// predecessor is still in flight. The position alone would not do, because another consumer saves the same one. So
// after a transaction that fails, the later ones change nothing, and the effects of an event apply only in the write
// that moves the cursor across that event.
type committer struct {
	commitTarget
	// wakeups tells run that commits or isFinishing has changed.
	wakeups chan struct{}
	stopped chan struct{}

	mutex sync.Mutex // guards the fields below
	// commits has the uncommitted effects. The first sentCount of them are in flight.
	commits   []*commit
	sentCount int
	// writes has the keys that those effects put or delete, and uses the other keys and the topics that they name.
	writes, uses   effectIndex
	pendingBytes   int
	maxEffectCount int
	// expectedCursor holds while the cursor key is as the last successful commit has left it.
	expectedCursor             Compare
	addedCount, committedCount uint64
	isFinishing                bool
	err                        error
	// progressed is closed and replaced when committedCount or err changes.
	progressed chan struct{}
}

// startCommitter starts from a cursor key with modIndex. It calls onFailure after a commit has failed, as when ctx has
// ended. The caller must call finish.
func startCommitter(ctx context.Context, target commitTarget, modIndex uint64, onFailure func()) *committer {
	c := &committer{
		commitTarget:   target,
		wakeups:        make(chan struct{}, 1),
		stopped:        make(chan struct{}),
		writes:         effectIndex{latestByKey: map[string]uint64{}},
		uses:           effectIndex{latestByKey: map[string]uint64{}},
		maxEffectCount: math.MaxInt,
		expectedCursor: ModIndex(target.cursorKey).Equal(modIndex),
		progressed:     make(chan struct{}),
	}
	if target.batchesCommits {
		target.client.committers.add(c)
	}
	go func() {
		defer close(c.stopped)
		if err := c.run(ctx); err != nil {
			onFailure()
		}
	}()
	return c
}

// add queues the operations of the event before position. It waits while maxPendingBytes are uncommitted.
func (c *committer) add(position Cursor, operations []Op) error {
	added := newEffect(position, operations)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.waitUntilLocked(context.Background(), func() bool { return c.pendingBytes < c.maxPendingBytes })
	if c.err != nil {
		return c.err
	}
	c.addedCount++
	added.number = c.addedCount
	visitKeys(&protocol.Txn{Then: added.operations}, func(keys protocol.KeyRange, access keyAccess) {
		if access != accessAppend {
			added.dependency = max(added.dependency, c.writes.findLatest(keys))
		}
	})
	c.writes.addRanges(added.writes, added.number)
	c.uses.addRanges(added.uses, added.number)
	c.pendingBytes += added.sizeBytes
	c.assignCommitLocked(added)
	return nil
}

func (c *committer) assignCommitLocked(next *effect) {
	if count := len(c.commits); count == 0 || !c.commits[count-1].canAdd(next, c.maxEffectCount) {
		c.commits = append(c.commits, &commit{})
		syncutil.Notify(c.wakeups)
	}
	c.commits[len(c.commits)-1].addEffect(next)
}

// flush waits until every added effect has committed.
func (c *committer) flush() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.waitUntilLocked(context.Background(), func() bool { return c.committedCount == c.addedCount })
	return c.err
}

// finish is flush that also stops the committer.
func (c *committer) finish() error {
	c.mutex.Lock()
	c.isFinishing = true
	c.mutex.Unlock()
	syncutil.Notify(c.wakeups)
	<-c.stopped
	c.client.committers.remove(c) // no earlier, because after a failure the handler may still make calls
	return c.err
}

// findConflictLocked returns the number of the latest uncommitted effect that writes a key which txn uses, or uses a
// key or topic which txn writes. With a nil txn, it returns that of the latest effect.
func (c *committer) findConflictLocked(txn *protocol.Txn) (number uint64) {
	if txn == nil {
		return c.addedCount
	}
	visitKeys(txn, func(keys protocol.KeyRange, access keyAccess) {
		number = max(number, c.writes.findLatest(keys))
		if access != accessRead {
			number = max(number, c.uses.findLatest(keys))
		}
	})
	return number
}

// waitForEffects implements the method of committerSet for this committer.
func (c *committer) waitForEffects(ctx context.Context, txn *protocol.Txn) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	number := c.findConflictLocked(txn)
	isCommitted := func() bool { return c.committedCount >= number }
	if err := c.waitUntilLocked(ctx, isCommitted); err != nil || isCommitted() {
		return err
	}
	// c.err is not wrapped, because the caller would take a cause such as ErrKeyNotFound for the result of its own call.
	return protocol.Errorf(protocol.CodeUnavailable,
		"the call depends on operations of the consumer with the cursor key %q, whose commit has failed: %v",
		c.cursorKey, c.err)
}

// waitUntilLocked also returns nil once the committer has failed. Its only error is that of ctx.
func (c *committer) waitUntilLocked(ctx context.Context, isReached func() bool) error {
	for c.err == nil && !isReached() {
		if err := ctx.Err(); err != nil {
			return err
		}
		progressed := c.progressed
		c.mutex.Unlock()
		select {
		case <-progressed:
		case <-ctx.Done():
		}
		c.mutex.Lock()
	}
	return nil
}

// run returns once no transaction is in flight, so that the client knows each one that it has abandoned.
func (c *committer) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var inFlight sync.WaitGroup
	defer inFlight.Wait()
	defer cancel()
	for {
		for txn, result := c.takeNextTxn(); result != nil; txn, result = c.takeNextTxn() {
			inFlight.Add(1)
			c.client.TxnAsync(ctx, txn, func(outcome TxnResult, err error) {
				defer inFlight.Done()
				if err == nil && !outcome.Succeeded {
					err = fmt.Errorf("%w: another consumer has changed the cursor key %q", ErrCompareFailed, c.cursorKey)
				}
				result <- commitResult{logIndex: outcome.LogIndex, err: err}
			}, InOrder(c.order))
		}
		oldestResult, isFinished := c.getOldestResult()
		if isFinished {
			return nil
		}
		select {
		case <-c.wakeups:
		case result := <-oldestResult:
			if err := c.recordResult(result); err != nil {
				return err
			}
		}
	}
}

// takeNextTxn returns a nil result if none is due. The last commit can still grow, so it waits for the others.
func (c *committer) takeNextTxn() (txn Txn, result chan<- commitResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	unsentCount := len(c.commits) - c.sentCount
	if unsentCount == 0 || (c.sentCount > 0 && (unsentCount == 1 || !c.batchesCommits)) {
		return Txn{}, nil
	}
	next, expectedCursor := c.commits[c.sentCount], c.expectedCursor
	if c.sentCount > 0 {
		expectedCursor = Value(c.cursorKey).Equal(c.encodeCursor(c.commits[c.sentCount-1]))
	}
	c.sentCount++
	next.result = make(chan commitResult, 1)
	txn.If = slices.Concat(c.guards, []Compare{expectedCursor, newCursorMarker(c.cursorKey)})
	txn.Then = append(make([]Op, 0, 1+next.elementCount), OpPut(c.cursorKey, c.encodeCursor(next)))
	for _, committed := range next.effects {
		for _, operation := range committed.operations {
			txn.Then = append(txn.Then, Op{operation})
		}
	}
	return txn, next.result
}

// encodeCursor returns the value that saved gives the cursor key.
func (c *committer) encodeCursor(saved *commit) []byte {
	return []byte(saved.effects[len(saved.effects)-1].cursor.String() + c.cursorSuffix)
}

// newCursorMarker returns the last compare of a write whose put of key undo must not revert.
func newCursorMarker(key string) Compare { return Version(key).Less(protocol.CursorBound) }

// getOldestResult returns a nil channel if no transaction is in flight.
func (c *committer) getOldestResult() (result <-chan commitResult, isFinished bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.commits) == 0 {
		return nil, c.isFinishing
	}
	return c.commits[0].result, false
}

// recordResult takes the result of the oldest commit, and returns the error that ends the committer.
func (c *committer) recordResult(result commitResult) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	oldest := c.commits[0]
	switch err := result.err; {
	case err == nil:
		invariants.Assert(oldest.effects[0].number == c.committedCount+1, "effects have committed out of order")
		for _, committed := range oldest.effects {
			c.writes.removeRanges(committed.writes, committed.number)
			c.uses.removeRanges(committed.uses, committed.number)
		}
		c.expectedCursor = ModIndex(c.cursorKey).Equal(result.logIndex)
		c.committedCount += uint64(len(oldest.effects))
		c.pendingBytes -= oldest.sizeBytes
		c.commits[0], c.commits = nil, c.commits[1:]
		c.sentCount--
	case len(oldest.effects) > 1 && isRefusalOfContent(err):
		// The cluster's limit is below maxCommitBytes, or one effect is invalid and its predecessors must still commit.
		// The commits in flight precede the new ones in the order, so their compares fail.
		refused := c.commits
		c.commits, c.sentCount, c.maxEffectCount = nil, 0, len(oldest.effects)/2
		for _, unsent := range refused {
			for _, next := range unsent.effects {
				c.assignCommitLocked(next)
			}
		}
	default:
		c.err = err
	}
	close(c.progressed)
	c.progressed = make(chan struct{})
	return c.err
}

func isRefusalOfContent(err error) bool {
	return errors.Is(err, ErrNotApplied) &&
		matchesAny(err, ErrTooLarge, ErrInvalidArgument, ErrPermissionDenied, ErrLeaseNotFound, ErrKeyNotFound)
}

func matchesAny(err error, causes ...error) bool {
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}
