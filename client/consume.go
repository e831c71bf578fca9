package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/cursor"
)

const (
	// idleCursorInterval is how often a consumer with no events moves its cursor, so that retention does not pass it.
	idleCursorInterval = time.Minute
	// positionSaveInterval is how often a consumer saves its position within a batch of events that have no operations.
	positionSaveInterval = 100 * time.Millisecond
	// maxUncommittedBytes bounds the operations of one consumer, or of one member of a group, that await their commit.
	maxUncommittedBytes = 32 << 20
)

// ConsumeLog passes each event of keys to handle, in order, and keeps its position in the key cursorKey, which must
// be outside keys. options select the events, as for [Client.FollowLog]. If the key does not exist, it starts where
// they say, or else at the beginning of the log.
//
// The operations that handle returns commit together with the cursor, so they apply exactly once for each event.
// Any other effect of handle can be repeated after a crash. The operations commit before handle gets the next event,
// so each event that has some costs one write. See [WithBatchedCommits] for more throughput.
//
// It runs until ctx ends or there is an error, and a new call continues from the stored cursor. The error is
// [ErrCompareFailed] if another consumer has moved the cursor, and [ErrCompacted] if the log has lost the next event.
func (c *Client) ConsumeLog(
	ctx context.Context, cursorKey string, keys Range, handle func(Event) ([]Op, error), options ...WatchOption,
) error {
	if err := checkNotSelected(cursorKey, keys, options); err != nil {
		return err
	}
	order := c.NewOrder()
	defer order.closeInBackground()
	reader := consumer{
		keys:    keys,
		options: append([]WatchOption{WithProgress(idleCursorInterval)}, options...),
		handle:  handle,
		target:  commitTarget{client: c, order: order, cursorKey: cursorKey, maxPendingBytes: maxUncommittedBytes},
	}
	if collectWatchOptions(keys, options).batchesCommits {
		reader.target.cursorSuffix = runIDSeparator + rand.Text()
	}
	return reader.run(ctx, ctx)
}

// WithBatchedCommits makes [Client.ConsumeLog] and [Client.ConsumeGroup] commit the operations of many events together,
// while the handler gets the next events. It has no effect on a watch.
//
// The handler must then use the cluster only through blocking calls of the consumer's own Client. Each waits for the
// uncommitted operations that conflict with it, and fails with [ErrUnavailable] if their commit has failed. Another
// Client, a [Mirror] and [Client.TxnAsync] do not wait, so they can miss or overtake the effects of earlier events.
//
// It is off by default for that reason. Over round trips of 20 to 45 ms it raises about 40 events/s for each
// partition to tens of thousands; see journal/consumer-commit-default.md.
func WithBatchedCommits() WatchOption {
	return func(request *watchOptions) { request.batchesCommits = true }
}

// checkNotSelected refuses a consumer that would get an event for each update of its own cursorKey.
func checkNotSelected(cursorKey string, keys Range, options []WatchOption) error {
	request := collectWatchOptions(keys, options)
	if request.Contains([]byte(cursorKey)) && request.Filter.Matches([]byte(cursorKey)) && !request.OmitPuts {
		return fmt.Errorf("%w: the cursor key %q is within %s, so each update of it would be an event",
			ErrInvalidArgument, cursorKey, keys.keyRange)
	}
	return nil
}

func (o *Order) closeInBackground() {
	o.client.startGoroutine(func() { _ = o.Close(o.client.ctx) }) // after a failure, the session expires
}

// consumer reads the events after one stored cursor.
type consumer struct {
	keys    Range
	options []WatchOption
	handle  func(Event) ([]Op, error)
	target  commitTarget

	// position is after the last handled event. hasUnsavedEvents is set if it has moved since savedAt.
	position         Cursor
	hasUnsavedEvents bool
	savedAt          time.Time
	// isBeforeStartTime is set while the log may still get events before the time of Since.
	isBeforeStartTime bool
}

// run reads events until readCtx ends, and commits their effects until commitCtx ends. readCtx must end no later.
func (c *consumer) run(readCtx, commitCtx context.Context) error {
	modIndex, err := c.loadCursor(readCtx)
	if err != nil {
		return err
	}
	request := collectWatchOptions(c.keys, c.options)
	if modIndex == 0 && request.SinceUnixMillis != 0 {
		isReached, err := c.target.client.waitForStartTime(readCtx, request)
		if err != nil {
			return err
		}
		c.isBeforeStartTime = !isReached
	}
	c.target.batchesCommits = request.batchesCommits
	readCtx, stopReading := context.WithCancel(readCtx)
	defer stopReading()
	effects := startCommitter(commitCtx, c.target, modIndex, stopReading)
	err = c.readEvents(readCtx, effects, modIndex != 0)
	if c.hasUnsavedEvents && commitCtx.Err() == nil {
		_ = c.savePosition(effects, nil) // finish returns the error
	}
	return cmp.Or(effects.finish(), err)
}

// loadCursor sets the position. It returns the mod index of the cursor key, or 0 if that does not exist.
func (c *consumer) loadCursor(ctx context.Context) (modIndex uint64, err error) {
	// The last save of an earlier call could otherwise apply after this read, as if another consumer had made it.
	if err := c.target.client.FenceAbandonedWrites(ctx); err != nil {
		return 0, err
	}
	result, err := c.target.client.Get(ctx, c.target.cursorKey)
	if err != nil && !errors.Is(err, ErrKeyNotFound) {
		return 0, err
	}
	if c.position, err = ParseCursor(string(result.Value)); err != nil {
		return 0, fmt.Errorf("cursor key %q: %w", c.target.cursorKey, err)
	}
	return result.ModIndex, nil
}

func (c *consumer) readEvents(ctx context.Context, effects *committer, isCursorStored bool) error {
	selectStart := func(request *watchOptions) { c.selectStart(request, isCursorStored) }
	options := slices.Concat([]WatchOption{WithAppended(), WithPartialBatches()}, c.options, []WatchOption{selectStart})
	for batch, err := range c.target.client.WatchBatches(ctx, c.keys, options...) {
		if err != nil {
			return err
		}
		if err := c.consumeBatch(ctx, batch, effects); err != nil {
			return err
		}
	}
	return nil
}

// selectStart makes request start at the position, unless none is stored and request has a start.
func (c *consumer) selectStart(request *watchOptions, isCursorStored bool) {
	hasOwnStart := request.StartIndex != 0 || request.SinceUnixMillis != 0
	if !isCursorStored && hasOwnStart {
		c.position = request.cursor // so that the first, empty batch does not save the start of its transaction
		return
	}
	FromCursor(c.position)(request)
	request.SinceUnixMillis = 0 // it would omit the events between the cursor and that time
	if request.hasEnd && request.EndIndex < request.StartIndex {
		ThroughIndex(0)(request) // a node refuses a start above the end
	}
}

func (c *consumer) consumeBatch(ctx context.Context, batch Batch, effects *committer) error {
	if len(batch.Events) == 0 && batch.LogIndex >= c.position.LogIndex() && !c.isBeforeStartTime {
		// The first batch is empty. Its commit fixes the start, and finds a missing grant before any event is handled.
		c.position = cursor.NewAfterIndex(batch.LogIndex)
		return cmp.Or(c.savePosition(effects, nil), effects.flush())
	}
	for index, event := range batch.Events {
		if err := ctx.Err(); err != nil {
			return err
		}
		operations, err := c.handle(event)
		if err != nil {
			return err
		}
		c.position, c.hasUnsavedEvents, c.isBeforeStartTime = event.Cursor, true, false
		if len(operations) == 0 && index < len(batch.Events)-1 && time.Since(c.savedAt) < positionSaveInterval {
			continue
		}
		if err := c.savePosition(effects, operations); err != nil {
			return err
		}
	}
	return nil
}

// savePosition commits the position with the operations of its event. Without batched commits, it waits for them.
func (c *consumer) savePosition(effects *committer, operations []Op) error {
	c.hasUnsavedEvents, c.savedAt = false, time.Now()
	if err := effects.add(c.position, operations); err != nil || len(operations) == 0 || c.target.batchesCommits {
		return err
	}
	return effects.flush()
}
