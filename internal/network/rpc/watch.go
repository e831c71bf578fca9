package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
)

const (
	// watchProgressInterval keeps the resume index fresh and reveals a silent node.
	watchProgressInterval = time.Second
	watchSilenceTimeout   = 5 * watchProgressInterval / 2
)

// watch is one watch across all of its streams.
type watch struct {
	client *Client
	route  route
	// request.StartIndex is the first index that send has not seen.
	request          protocol.WatchRequest
	send             func(*protocol.WatchResponse) error
	progressInterval time.Duration // the caller's
	sentAt           time.Time     // zero before the first call of send
	isAccepted       bool          // a node has answered with a response
	isConfirmed      bool          // so has the node of the last stream
	// partialCount is the number of events at request.StartIndex that send has seen, and repeatCount is
	// how many of them the current stream has yet to repeat. Every node sends them in the same order.
	partialCount, repeatCount int

	source *identity.Key               // of WithWatchSource, or nil
	onGap  func(availableIndex uint64) // of WithGapsFromVoters, or nil
}

// interruption is a failure of one stream, after which the watch resumes.
type interruption struct{ error }

var errBetterNode = errors.New("another node is preferred or more current")

// Watch is like Client.Watch.
func (t Target) Watch(
	ctx context.Context, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error,
) error {
	c := t.client
	if node, ok := ctx.Value(watchNodeKey{}).(identity.Key); ok {
		t = c.OnNode(node)
	}
	if size := max(len(request.Key), len(request.End)); size > protocol.MaxKeyBytes+1 {
		return protocol.Errorf(protocol.CodeTooLarge,
			"watch key has %d bytes, above the limit of %d", size, protocol.MaxKeyBytes)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })()
	if t.route == (route{}) && !c.config.NodeOnly || t.route.isOnVoter {
		c.watches.addWatchCount(t.route, 1)
		defer c.watches.addWatchCount(t.route, -1)
	}
	w := &watch{client: c, route: t.route, request: *request, send: send, progressInterval: request.ProgressInterval}
	w.source, _ = ctx.Value(watchSourceKey{}).(*identity.Key)
	w.onGap, _ = ctx.Value(watchGapKey{}).(func(uint64))
	w.route.isLocal = true
	w.request.ProgressInterval = min(cmp.Or(request.ProgressInterval, watchProgressInterval), watchProgressInterval)
	err := w.run(ctx)
	if err != nil && ctx.Err() != nil {
		if errors.Is(context.Cause(ctx), ErrClosed) {
			return newLocalError(ErrClosed)
		}
		return newLocalError(ctx.Err())
	}
	return err
}

func (w *watch) run(ctx context.Context) error {
	c, startedAt := w.client, time.Now()
	route := w.route
	var search *logSearch  // not nil from a refusal as compacted until the watch advances
	var returnIndex uint64 // if not 0, the configured node has the log from there on
	for backoff := time.Duration(0); ; backoff = min(max(2*backoff, minRedialBackoff), maxRedialBackoff) {
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
			return ctx.Err()
		}
		node, err := c.selectNode(ctx, route)
		if err != nil {
			isTemporary := protocol.GetCode(err) == protocol.CodeUnavailable && !errors.Is(err, ErrClosed)
			if search != nil && isTemporary {
				route, err = search.selectNextRoute(ctx)
			} else if w.isAccepted && isTemporary {
				err = nil
			}
			if err != nil {
				return err
			}
			continue
		}
		startIndex := w.request.StartIndex
		w.isConfirmed = false
		err = w.follow(ctx, route, node, returnIndex)
		if w.request.StartIndex != startIndex {
			backoff, route, search, returnIndex = 0, w.route, nil, 0
		}
		cause, isInterrupted := errors.AsType[interruption](err)
		isCompacted := isInterrupted && protocol.GetCode(cause.error) == protocol.CodeCompacted
		if isCompacted && search == nil {
			if route.isLeader || !route.node.IsZero() { // the caller asks what that node holds
				return cause.error
			}
			isBound := c.config.NodeOnly && !route.isOnVoter
			if isBound {
				switch err := w.skipEmptyGap(ctx, node, cause.error); {
				case errors.Is(err, errReadFromVoters): // the search below finds the range
				case err != nil:
					return err
				case w.request.EndIndex != 0 && w.request.StartIndex > w.request.EndIndex:
					return nil
				default:
					continue
				}
			}
			search = &logSearch{
				client: c, readsEvents: w.request.IncludeEvents,
			}
			if isBound || c.isConfiguredLeaf(node) {
				// Events beyond the leaf's own would be newer than the client's local reads.
				returnIndex = max(protocol.ConvertError(cause.error, 0).Index, w.request.StartIndex+1)
			}
		}
		// A voter that cannot serve the watch must not hold up the search.
		isVoterUnfit := search != nil && !route.node.IsZero() && isInterrupted
		switch {
		case isCompacted:
			search.recordRefusal(node, cause.error)
		case isVoterUnfit:
			search.recordFailure(w.isConfirmed)
		}
		switch {
		case ctx.Err() != nil: // a watch that its caller ends says nothing about its node
			return err
		case isCompacted || isVoterUnfit:
			if route, err = search.selectNextRoute(ctx); err != nil {
				return err
			}
			if isCompacted {
				backoff = 0
			}
		case !isInterrupted:
			return err
		case !w.isAccepted && time.Since(startedAt) >= c.config.RetryTimeout:
			if protocol.GetCode(cause.error) == protocol.CodeUnsupported {
				return cause.error
			}
			return protocol.Errorf(protocol.CodeUnavailable, "gave up after %v: %v", c.config.RetryTimeout, cause)
		case !errors.Is(cause.error, errBetterNode) && !errors.Is(cause.error, errDraining):
			c.watches.avoidNode(node)
		}
	}
}

// selectLowerCompaction returns the error that names the lower available index. earlier may be nil.
func selectLowerCompaction(latest, earlier error) error {
	latestError, _ := errors.AsType[*protocol.Error](latest)
	if earlierError, ok := errors.AsType[*protocol.Error](earlier); ok && earlierError.Index < latestError.Index {
		return earlier
	}
	return latest
}

// follow runs the watch on one stream to node, and if returnIndex is not 0, only below that log index.
func (w *watch) follow(ctx context.Context, route route, node identity.Key, returnIndex uint64) error {
	if w.request.EndIndex != 0 && w.request.StartIndex > w.request.EndIndex && !w.sentAt.IsZero() {
		return nil
	}
	stream, err := w.client.openStream(ctx, node, transport.StreamWatch)
	if err != nil {
		return interruption{err}
	}
	defer stream.Close()
	if w.request.NeedsVersion3() && stream.Version() < version.V3 {
		return interruption{protocol.Errorf(protocol.CodeUnsupported, "node %s has protocol version %d; "+
			"a pattern, a consumer group and a wait for a job need version 3", node.ShortString(), stream.Version())}
	}
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	defer context.AfterFunc(w.client.watches.getWatchContext(route, node), func() { stream.Close() })()
	request := w.request
	endsEarly := returnIndex != 0 && (request.EndIndex == 0 || returnIndex <= request.EndIndex)
	if endsEarly {
		request.EndIndex = returnIndex - 1
	}
	if err := w.writeRequest(stream, &request); err != nil {
		return interruption{err}
	}
	w.repeatCount = w.partialCount
	assembler := protocol.MessageAssembler{MaxBytes: protocol.MaxResponseMessageBytes}
	for checkedAt := time.Now(); ; {
		frameType, message, err := stream.ReadFrameWithin(watchSilenceTimeout)
		if err != nil {
			return interruption{err}
		}
		startIndex := w.request.StartIndex
		if message, err = assembler.Add(frameType, message); err != nil {
			// Only a node of version 1 sends so much, and every other one would do the same.
			return protocol.Errorf(protocol.CodeTooLarge, "the events from log index %d on: %v", startIndex, err)
		}
		switch frameType {
		case protocol.FramePart:
			continue
		case protocol.FrameWatchEnd:
			if endsEarly {
				return interruption{errBetterNode}
			}
			return nil
		case protocol.FrameWatchResponse:
			err = w.deliverMessage(node, message)
		case protocol.FrameError:
			err = w.decodeError(route, node, message)
		default:
			err = fmt.Errorf("unexpected frame type %d on a watch stream", frameType)
		}
		if err != nil {
			return err
		}
		select {
		case <-stream.Draining():
			return interruption{errDraining}
		default:
		}
		// Another node would have to repeat the first parts of a log index.
		if w.partialCount == 0 && time.Since(checkedAt) >= watchCheckInterval {
			checkedAt = time.Now()
			if w.client.watches.hasBetterNode(w.route, node, w.request.StartIndex == startIndex) {
				return interruption{errBetterNode}
			}
		}
	}
}

func (w *watch) writeRequest(stream *transport.Stream, request *protocol.WatchRequest) error {
	request.IgnoresMarks = w.progressInterval == 0 && stream.Version() >= version.V3
	request.StartsAtOldest = request.StartsAtOldest && w.partialCount == 0 && stream.Version() >= version.V4
	encoded := protocol.AppendWatchRequest(nil, request)
	return errors.Join(stream.WriteFrame(protocol.FrameWatchRequest, encoded), stream.Flush())
}

func (w *watch) decodeError(route route, node identity.Key, message []byte) error {
	decoded, err := decodeResult(protocol.FrameError, message)
	switch {
	case err != nil:
		return err
	case decoded.refusal.Code == protocol.CodeUnavailable && decoded.refusal.Index != 0:
		return decoded.refusal // every voter has denied the range
	case decoded.refusal.Code.IsRetryable() || decoded.refusal.Code == protocol.CodeCompacted:
		return interruption{decoded.refusal}
	case w.client.isRefusedByFallback(route, node, decoded.refusal):
		return interruption{decoded.refusal}
	default:
		return decoded.refusal
	}
}

func (w *watch) deliverMessage(node identity.Key, message []byte) error {
	response, err := protocol.DecodeWatchResponse(message)
	if err != nil {
		return err
	}
	return w.deliver(node, response)
}

// deliver passes one response to send, unless it only repeats progress that the caller did not ask for.
func (w *watch) deliver(node identity.Key, response *protocol.WatchResponse) error {
	if len(response.Events) > 0 && response.Events[0].ModIndex < w.request.StartIndex {
		return fmt.Errorf("the node sent an event at log index %d to a watch that resumes at %d",
			response.Events[0].ModIndex, w.request.StartIndex)
	}
	w.isAccepted, w.isConfirmed = true, true
	if w.source != nil {
		*w.source = node
	}
	if w.sentAt.IsZero() && response.LogIndex+1 < w.request.StartIndex {
		return nil // the start may be in the future, so no index is known to be reached
	}
	if w.sentAt.IsZero() && len(response.Events) > 0 && w.request.StartIndex != 0 {
		// The node's confirmation was dropped above, and callers rely on an empty first response.
		w.sentAt = time.Now()
		if err := w.send(&protocol.WatchResponse{LogIndex: w.request.StartIndex - 1}); err != nil {
			return err
		}
	}
	repeatedCount := min(w.repeatCount, len(response.Events))
	response.Events, w.repeatCount = response.Events[repeatedCount:], w.repeatCount-repeatedCount
	// A node that lags behind the previous one reports a lower index.
	if response.LogIndex >= w.request.StartIndex {
		w.request.StartIndex, w.request.StartsAtOldest, w.partialCount = response.LogIndex+1, false, 0
	}
	for index := len(response.Events) - 1; index >= 0 && response.Events[index].ModIndex > response.LogIndex; index-- {
		w.partialCount++
	}
	response.LogIndex = w.request.StartIndex - 1
	isProgressDue := w.progressInterval > 0 && time.Since(w.sentAt) >= w.progressInterval-w.request.ProgressInterval/2
	if len(response.Events) == 0 && !w.sentAt.IsZero() && !isProgressDue {
		return nil
	}
	if count := len(response.Events); count > 0 {
		w.client.floor.observeEvent(response.Events[count-1].ModIndex)
	}
	w.sentAt = time.Now()
	return w.send(response)
}
