package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/record"
)

// EventType says what an [Event] did.
type EventType uint8

// The types of event.
const (
	EventPut    = EventType(record.KindPut)
	EventDelete = EventType(record.KindDelete)
	EventAppend = EventType(record.KindEvent) // from [Client.Append]; Key is the topic
)

func (t EventType) String() string {
	switch t {
	case EventPut:
		return "put"
	case EventDelete:
		return "delete"
	case EventAppend:
		return "append"
	default:
		return fmt.Sprintf("EventType(%d)", uint8(t))
	}
}

// Event is one change. Its ModIndex is its log index, which the events of one transaction share.
type Event struct {
	Type EventType
	KeyValue
	// Previous is the replaced version, with [WithPrevious], while the node still has it.
	Previous *KeyValue
}

// Batch holds the events of whole transactions, in order.
type Batch struct {
	Events []Event
	// LogIndex is the index through which every matching event has been delivered.
	// A later watch continues with FromIndex(LogIndex+1).
	LogIndex uint64
}

// WatchOption modifies a watch.
type WatchOption func(*protocol.WatchRequest)

// FromIndex starts at logIndex instead of after the node's current index. If the
// log no longer has it, the error is [ErrCompacted]: list the keys and watch from there.
// FromIndex(0) has no effect.
func FromIndex(logIndex uint64) WatchOption {
	return func(request *protocol.WatchRequest) { request.StartIndex = logIndex }
}

// ThroughIndex ends the iteration after logIndex.
func ThroughIndex(logIndex uint64) WatchOption {
	return func(request *protocol.WatchRequest) { request.EndIndex = logIndex }
}

// WithPrevious sets [Event.Previous].
func WithPrevious() WatchOption {
	return func(request *protocol.WatchRequest) { request.PreviousValue = true }
}

// WithProgress makes [Client.WatchBatches] yield an empty batch after about interval with no event.
func WithProgress(interval time.Duration) WatchOption {
	return func(request *protocol.WatchRequest) { request.ProgressInterval = interval }
}

// WithAppended delivers the events of [Client.Append] besides puts and deletes.
func WithAppended() WatchOption {
	return func(request *protocol.WatchRequest) { request.IncludeEvents = true }
}

// Watch iterates over the puts and deletes of keys, with no gap or duplicate.
// The watch starts with the iteration, and then reconnects without a time limit.
// It ends when the loop does, or after one error, such as that of ctx. A slow
// loop delays nothing else.
func (c *Client) Watch(ctx context.Context, keys Range, options ...WatchOption) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for batch, err := range c.WatchBatches(ctx, keys, options...) {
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
// A logIndex of 0 is the beginning, so a consumer with no saved position misses nothing.
func (c *Client) FollowLog(ctx context.Context, keys Range, logIndex uint64, options ...WatchOption) iter.Seq2[Event, error] {
	return c.Watch(ctx, keys, append([]WatchOption{FromIndex(max(logIndex, 1)), WithAppended()}, options...)...)
}

var errStopIteration = errors.New("iteration stopped")

// WatchBatches is like [Client.Watch], but keeps transactions together and
// reports progress. The first batch is empty and confirms the start.
func (c *Client) WatchBatches(ctx context.Context, keys Range, options ...WatchOption) iter.Seq2[Batch, error] {
	request := &protocol.WatchRequest{KeyRange: keys.keyRange}
	for _, option := range options {
		option(request)
	}
	return func(yield func(Batch, error) bool) {
		isStopped := false
		err := c.rpc.Watch(ctx, request, func(response *protocol.WatchResponse) error {
			if isStopped = !yield(convertBatch(response), nil); isStopped {
				return errStopIteration
			}
			return nil
		})
		if err != nil && !isStopped {
			yield(Batch{}, convertError(err, false))
		}
	}
}

func convertBatch(response *protocol.WatchResponse) Batch {
	batch := Batch{LogIndex: response.LogIndex, Events: make([]Event, len(response.Events))}
	for index := range response.Events {
		source := &response.Events[index]
		batch.Events[index] = Event{Type: EventType(source.Kind), KeyValue: convertKeyValue(&source.KeyValue)}
		if source.Previous != nil {
			batch.Events[index].Previous = new(convertKeyValue(source.Previous))
		}
	}
	return batch
}
