package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// idleCursorInterval is how often a consumer with no events moves its cursor, so that retention does not overtake it.
const idleCursorInterval = time.Minute

// ConsumeLog passes each event of keys to handle, in order, and keeps its position in the key cursorKey, which must
// be outside keys. options select the events, as for [Client.FollowLog]. If the key does not exist, it starts where
// they say, or else at the beginning of the log.
//
// The operations that handle returns commit together with the cursor, so they apply exactly once for each event.
// Any other effect of handle can be repeated after a crash. An event with operations takes one round trip, and
// the others share one.
//
// It runs until ctx ends or there is an error, and a new call continues from the stored cursor. The error is
// [ErrCompareFailed] if another consumer has moved the cursor, and [ErrCompacted] if the log has lost the next event.
func (c *Client) ConsumeLog(
	ctx context.Context, cursorKey string, keys Range, handle func(Event) ([]Op, error), options ...WatchOption,
) error {
	if keys.keyRange.Contains([]byte(cursorKey)) {
		return fmt.Errorf("%w: the cursor key %q is within %s, so each update of it would be an event",
			ErrInvalidArgument, cursorKey, keys.keyRange)
	}
	stored, err := c.loadCursor(ctx, cursorKey)
	if err != nil {
		return err
	}
	options = append([]WatchOption{WithAppended(), WithPartialBatches(), WithProgress(idleCursorInterval)}, options...)
	options = append(options, stored.overrideStart)
	for batch, err := range c.WatchBatches(ctx, keys, options...) {
		if err != nil {
			return err
		}
		if err := stored.consumeBatch(ctx, batch, handle); err != nil {
			return err
		}
	}
	return nil
}

// storedCursor is a cursor as a key of the cluster has it.
type storedCursor struct {
	client   *Client
	key      string
	cursor   Cursor
	modIndex uint64 // 0 if the key does not exist
}

func (c *Client) loadCursor(ctx context.Context, key string) (*storedCursor, error) {
	// The last save of an earlier call could otherwise apply after this read, as if another consumer had made it.
	if err := c.FenceAbandonedWrites(ctx); err != nil {
		return nil, err
	}
	result, err := c.Get(ctx, key)
	if err != nil && !errors.Is(err, ErrKeyNotFound) {
		return nil, err
	}
	cursor, err := ParseCursor(string(result.Value))
	if err != nil {
		return nil, fmt.Errorf("cursor key %q: %w", key, err)
	}
	return &storedCursor{client: c, key: key, cursor: cursor, modIndex: result.ModIndex}, nil
}

// overrideStart is a WatchOption that starts at the cursor, unless none is stored and request has a start.
func (s *storedCursor) overrideStart(request *watchOptions) {
	hasOwnStart := request.StartIndex != 0 || request.SinceUnixMillis != 0
	if s.modIndex == 0 && hasOwnStart {
		s.cursor = request.cursor // so that the first, empty batch does not save the start of its transaction
		return
	}
	FromCursor(s.cursor)(request)
	request.SinceUnixMillis = 0 // it would omit the events between the cursor and that time
	if request.hasEnd && request.EndIndex < request.StartIndex {
		ThroughIndex(0)(request) // a node refuses a start above the end
	}
}

func (s *storedCursor) consumeBatch(ctx context.Context, batch Batch, handle func(Event) ([]Op, error)) error {
	if len(batch.Events) == 0 && batch.LogIndex >= s.cursor.LogIndex() {
		return s.save(ctx, Cursor{logIndex: batch.LogIndex + 1}, nil)
	}
	for index, event := range batch.Events {
		operations, err := handle(event)
		if err != nil {
			return err
		}
		if len(operations) == 0 && index < len(batch.Events)-1 {
			continue
		}
		if err := s.save(ctx, event.Cursor, operations); err != nil {
			return err
		}
	}
	return nil
}

func (s *storedCursor) save(ctx context.Context, cursor Cursor, operations []Op) error {
	result, err := s.client.Txn(ctx, Txn{
		If:   []Compare{ModIndex(s.key).Equal(s.modIndex), Version(s.key).Less(protocol.CursorBound)},
		Then: append([]Op{OpPut(s.key, []byte(cursor.String()))}, operations...),
	})
	if err != nil {
		return err
	}
	if !result.Succeeded {
		return fmt.Errorf("%w: another consumer has changed the cursor key %q", ErrCompareFailed, s.key)
	}
	s.cursor, s.modIndex = cursor, result.LogIndex
	return nil
}
