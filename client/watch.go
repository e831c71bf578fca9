package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/delvane/peerlog/internal/format/cursor"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// EventType says what an [Event] did.
type EventType uint8

// The types of event.
const (
	EventPut    = EventType(record.KindPut)
	EventDelete = EventType(record.KindDelete)
	EventAppend = EventType(record.KindEvent) // from [Client.Append]; Key is the topic
	// EventMemberChange is delivered only with [WithMemberChanges] or [OnlyMemberChanges].
	EventMemberChange = EventType(16)
)

func (t EventType) String() string {
	switch t {
	case EventPut:
		return "put"
	case EventDelete:
		return "delete"
	case EventAppend:
		return "append"
	case EventMemberChange:
		return "member"
	default:
		return fmt.Sprintf("EventType(%d)", uint8(t))
	}
}

// Event is one change. Its ModIndex is its log index, which the events of one transaction share.
type Event struct {
	Type EventType
	KeyValue
	// Writer is the name of the member that made the change, or [ClusterWriter]. Time is the leader's wall
	// clock, in milliseconds, and can step back. Both are zero if protocol version 1 wrote or copied the event.
	Writer string
	Time   time.Time
	// QueuedAt is the writer's wall time at which it queued the change in an [Outbox], and otherwise zero.
	QueuedAt time.Time
	// Purpose says whether the change belongs to a claim or is a consumer's cursor.
	Purpose Purpose
	// ClaimIndex is the create index of the claimed key for [PurposeSupersede], and otherwise 0.
	ClaimIndex uint64
	// Member is set for an [EventMemberChange], which has no key or value.
	Member *MemberDiff
	// Cursor is the position after this event, for [Client.FollowLogFrom] and [FromCursor].
	Cursor Cursor
	// Previous is the replaced version, with [WithPrevious]. It is nil if the event replaced nothing,
	// or if IsPreviousUnavailable is set.
	Previous *KeyValue
	// IsPreviousUnavailable reports, with [WithPrevious], that the event replaced a version which has
	// left the node's window for past reads.
	IsPreviousUnavailable bool
}

// Batch holds the events of whole transactions, in order.
type Batch struct {
	Events []Event
	// LogIndex is the index through which every matching event has been delivered.
	// A later watch continues with FromIndex(LogIndex+1).
	LogIndex uint64
	// IsStale is set in a batch with no events if its node is cut off or lags, so that the cluster may have later
	// events. A node takes up to 3 s to notice.
	IsStale bool
	// IsOffline is set with IsStale if the node is not in contact with a leader, and does not merely lag.
	IsOffline bool
}

// WatchOption modifies a watch.
type WatchOption func(*watchOptions)

type watchOptions struct {
	protocol.WatchRequest
	// cursor, if it is within a transaction, is within the one at StartIndex.
	cursor Cursor
	// startsAtOldest moves StartIndex beyond the part of the log that is not retained.
	startsAtOldest bool
	// skipsGapsBefore is the argument of SkipGapsBefore.
	skipsGapsBefore uint64
	// hasEnd distinguishes ThroughIndex(0) from a watch with no end.
	hasEnd bool
	// yieldsPartial passes on the parts of a large transaction, instead of joining them.
	yieldsPartial bool
	// batchesCommits is the result of WithBatchedCommits.
	batchesCommits bool
}

func collectWatchOptions(keys Range, options []WatchOption) *watchOptions {
	request := &watchOptions{WatchRequest: protocol.WatchRequest{KeyRange: keys.keyRange, AllowsPartial: true}}
	for _, option := range options {
		option(request)
	}
	return request
}

// FromIndex starts at logIndex instead of after the node's current index. If the
// log no longer has it, the error is [ErrCompacted]: list the keys and watch from there.
// FromIndex(0) has no effect, like revision 0 in etcd; FromIndex(1) is the beginning.
func FromIndex(logIndex uint64) WatchOption {
	return func(request *watchOptions) {
		if logIndex != 0 {
			request.StartIndex, request.cursor, request.startsAtOldest = logIndex, Cursor{}, false
		}
	}
}

// FromCursor starts after the event that had cursor. A cursor within a transaction needs the same
// keys and types of event as the watch that delivered it; otherwise the error is [ErrInvalidArgument].
func FromCursor(cursor Cursor) WatchOption {
	return func(request *watchOptions) {
		request.StartIndex, request.cursor, request.startsAtOldest = cursor.LogIndex(), cursor, false
	}
}

// FromOldest starts at the oldest event that the log retains, which is after any expired gap. A later gap is still
// [ErrCompacted], also the one after the appended events that a restore has kept; see [SkipGapsBefore].
func FromOldest() WatchOption {
	return func(request *watchOptions) {
		request.StartIndex, request.cursor, request.startsAtOldest = 1, Cursor{}, true
	}
}

// SkipGapsBefore accepts the loss of the changes that the log lacks before logIndex, which is usually the
// [Error.OldestIndex] of an [ErrCompacted]. The watch delivers what the log has before and after each such gap.
// So a consumer continues from its stored cursor, and handles no event twice.
func SkipGapsBefore(logIndex uint64) WatchOption {
	return func(request *watchOptions) { request.skipsGapsBefore = logIndex }
}

// Match delivers only the keys that start with pattern, in which a * matches the rest of a segment, up to the next
// slash. So "truck/*/done/" matches "truck/7/done/42". The node filters, and needs protocol version 3.
func Match(pattern string) WatchOption {
	return func(request *watchOptions) { request.Filter.Pattern = pattern }
}

// ThroughIndex ends the iteration after logIndex. With ThroughIndex(0) it yields nothing.
func ThroughIndex(logIndex uint64) WatchOption {
	return func(request *watchOptions) { request.EndIndex, request.hasEnd = logIndex, true }
}

// WithPrevious sets [Event.Previous] and [Event.IsPreviousUnavailable].
func WithPrevious() WatchOption {
	return func(request *watchOptions) { request.PreviousValue = true }
}

// WithProgress makes [Client.WatchBatches] yield an empty batch after about interval with no event.
func WithProgress(interval time.Duration) WatchOption {
	return func(request *watchOptions) { request.ProgressInterval = interval }
}

// WithAppended delivers the events of [Client.Append] besides puts and deletes.
func WithAppended() WatchOption {
	return func(request *watchOptions) { request.IncludeEvents = true }
}

// OnlyAppended delivers the events of [Client.Append], and no puts or deletes. Such a watch can also
// read the events from before a restore, which keeps no older puts or deletes.
func OnlyAppended() WatchOption {
	return func(request *watchOptions) {
		request.IncludeEvents, request.OmitPuts, request.OmitDeletes = true, true, true
	}
}

// WithPartialBatches lets [Client.WatchBatches] split a transaction of several MiB over batches, so that
// memory stays bounded. A batch's last events are then above its LogIndex; resume from their [Event.Cursor].
// Without it, a transaction whose events exceed 256 MiB ends the watch with [ErrTooLarge].
func WithPartialBatches() WatchOption {
	return func(request *watchOptions) { request.yieldsPartial = true }
}

// EndAtOfflineGap ends the watch after 5 s at a range that its node has yet to copy, if the node is cut off.
// [Error.OldestIndex] then has the next index that the node holds. The cluster may still have the range,
// even if the error is [ErrCompacted].
func EndAtOfflineGap() WatchOption {
	return func(request *watchOptions) { request.EndsAtOfflineGap = true }
}

// Watch iterates over the puts and deletes of keys, with no gap or duplicate.
// Unless an option sets the start, the call waits for one read of the log index, so
// the watch has every write that begins after the call returns. The iteration
// reconnects without a time limit. It ends when the loop does, or after one error,
// such as that of ctx. A slow loop delays nothing else, until the blocked watches of its member
// use that member's share of the node's memory.
func (c *Client) Watch(ctx context.Context, keys Range, options ...WatchOption) iter.Seq2[Event, error] {
	batches := c.WatchBatches(ctx, keys, append([]WatchOption{WithPartialBatches()}, options...)...)
	return func(yield func(Event, error) bool) {
		for batch, err := range batches {
			if err != nil {
				yield(Event{}, err)
			}
			for _, event := range batch.Events {
				if !yield(event, nil) {
					return
				}
			}
		}
	}
}

// FollowLog is a [Client.Watch] from logIndex that includes appended events.
// A logIndex of 0 is the beginning. A consumer that saves its position after each event
// needs [Client.FollowLogFrom], because the events of a transaction share one log index.
func (c *Client) FollowLog(ctx context.Context, keys Range, logIndex uint64, options ...WatchOption) iter.Seq2[Event, error] {
	return c.Watch(ctx, keys, append([]WatchOption{FromIndex(max(logIndex, 1)), WithAppended()}, options...)...)
}

// FollowLogFrom is a [Client.FollowLog] that continues after the event that had cursor.
// The zero cursor is the beginning, so a consumer with no saved cursor misses nothing.
func (c *Client) FollowLogFrom(
	ctx context.Context, keys Range, cursor Cursor, options ...WatchOption,
) iter.Seq2[Event, error] {
	return c.Watch(ctx, keys, append([]WatchOption{FromCursor(cursor), WithAppended()}, options...)...)
}

var errStopIteration = errors.New("iteration stopped")

// WatchBatches is like [Client.Watch], but keeps transactions together and
// reports progress. The first batch is empty and confirms the start.
func (c *Client) WatchBatches(ctx context.Context, keys Range, options ...WatchOption) iter.Seq2[Batch, error] {
	request := collectWatchOptions(keys, options)
	if request.hasEnd && request.EndIndex == 0 {
		return func(func(Batch, error) bool) {}
	}
	startErr := c.resolveWatchStart(ctx, &request.WatchRequest)
	return func(yield func(Batch, error) bool) {
		err := startErr
		if err == nil {
			err = c.runWatch(ctx, request, yield)
		}
		if err != nil {
			yield(Batch{}, err)
		}
	}
}

// resolveWatchStart gives request a start index unless it has one. A local read is enough:
// the index of any node is below that of a write that has not begun.
func (c *Client) resolveWatchStart(ctx context.Context, request *protocol.WatchRequest) error {
	if request.StartIndex != 0 || request.SinceUnixMillis != 0 {
		return nil
	}
	logIndex, err := c.GetLogIndex(ctx, Local())
	if behind, isTyped := errors.AsType[*Error](err); isTyped && errors.Is(err, ErrBehind) {
		logIndex = behind.MinIndex // the watch waits there for a node that is offline
	} else if err != nil {
		return err
	}
	hasEnded := request.EndIndex != 0 && request.EndIndex <= logIndex
	if !hasEnded { // a node refuses a start above the end
		request.StartIndex = logIndex + 1
	}
	return nil
}

// runWatch yields the batches of request. It returns nil once yield has returned false.
func (c *Client) runWatch(ctx context.Context, request *watchOptions, yield func(Batch, error) bool) error {
	watch := c.rpc.Watch
	if !request.yieldsPartial {
		watch = joinResponses(watch)
	}
	if request.skipsGapsBefore != 0 {
		watch = cursor.SkipGapsBefore(watch, request.skipsGapsBefore)
	}
	if request.startsAtOldest {
		watch = cursor.StartAtOldest(watch)
	}
	isStopped := false
	err := cursor.Follow(ctx, watch, &request.WatchRequest, request.cursor, func(page cursor.Page) error {
		batch := convertBatch(page, request.PreviousValue)
		if err := decodeMemberChanges(batch.Events); err != nil {
			return err
		}
		isStopped = !yield(batch, nil)
		if isStopped {
			return errStopIteration
		}
		return nil
	})
	if isStopped {
		return nil
	}
	return convertError(err, false)
}

func convertBatch(response cursor.Page, needsPrevious bool) Batch {
	batch := Batch{
		LogIndex:  response.LogIndex,
		Events:    make([]Event, len(response.Events)),
		IsStale:   response.IsStale,
		IsOffline: response.IsOffline,
	}
	for index := range response.Events {
		source := &response.Events[index]
		batch.Events[index] = Event{Type: EventType(source.Kind), KeyValue: convertKeyValue(&source.KeyValue)}
		batch.Events[index].Writer, batch.Events[index].Time = source.Stamp.Writer, source.Stamp.GetTime()
		batch.Events[index].Cursor = response.Cursors[index]
		batch.Events[index].Purpose = source.Annotation.Purpose
		batch.Events[index].ClaimIndex = source.Annotation.ClaimIndex
		batch.Events[index].QueuedAt = record.Stamp{UnixMillis: source.Annotation.QueuedUnixMillis}.GetTime()
		if source.Previous != nil {
			batch.Events[index].Previous = new(convertKeyValue(source.Previous))
		} else {
			batch.Events[index].IsPreviousUnavailable = needsPrevious && source.HasPrevious()
		}
	}
	return batch
}
