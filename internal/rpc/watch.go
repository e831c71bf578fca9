package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/transport"
)

const (
	// watchProgressInterval keeps the resume index fresh and reveals a silent node.
	watchProgressInterval = time.Second
	watchSilenceTimeout   = 5 * watchProgressInterval / 2
	watchMonitorInterval  = 2 * time.Second
)

// watch is one watch across all of its streams.
type watch struct {
	client *Client
	route  route
	// request.StartIndex is the first index that send has not seen.
	request          protocol.WatchRequest
	send             func(*protocol.WatchResponse) error
	progressInterval time.Duration // the caller's
	sentAt           time.Time     // zero before the first response
}

// interruption is a failure of one stream, after which the watch resumes.
type interruption struct{ error }

var errBetterNode = errors.New("another node is preferred or more current")

// Watch is like Client.Watch.
func (t Target) Watch(ctx context.Context, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error) error {
	c := t.client
	if size := max(len(request.Key), len(request.End)); size > protocol.MaxKeyBytes+1 {
		return protocol.Errorf(protocol.CodeTooLarge, "watch key has %d bytes, above the limit of %d", size, protocol.MaxKeyBytes)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })()
	if t.route == (route{}) && !c.config.NodeOnly {
		c.addWatchCount(1)
		defer c.addWatchCount(-1)
	}
	w := &watch{client: c, route: t.route, request: *request, send: send, progressInterval: request.ProgressInterval}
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
	var compacted error // a leaf's log is short, so the leader gets one try after it
	for backoff := time.Duration(0); ; backoff = min(max(2*backoff, minRedialBackoff), maxRedialBackoff) {
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
			return ctx.Err()
		}
		selection := &call{ctx: ctx, route: route, read: protocol.ReadOptions{Local: true}}
		if _, err := c.execute(selection); err != nil {
			if w.sentAt.IsZero() || compacted != nil || protocol.GetCode(err) != protocol.CodeUnavailable || errors.Is(err, ErrClosed) {
				return cmp.Or(compacted, err)
			}
			continue
		}
		startIndex := w.request.StartIndex
		err := w.follow(ctx, selection.node)
		if w.request.StartIndex != startIndex {
			backoff, route, compacted = 0, w.route, nil
		}
		cause, isInterrupted := errors.AsType[interruption](err)
		switch {
		case !isInterrupted:
			return err
		case protocol.GetCode(cause.error) == protocol.CodeCompacted:
			if route.isLeader || !route.node.IsZero() || c.config.NodeOnly {
				return cause.error
			}
			route.isLeader, compacted = true, cause.error
		case w.sentAt.IsZero() && time.Since(startedAt) >= c.config.RetryTimeout:
			return protocol.Errorf(protocol.CodeUnavailable, "gave up after %v: %v", c.config.RetryTimeout, cause)
		case !errors.Is(cause.error, errBetterNode) && !errors.Is(cause.error, errDraining):
			c.mutex.Lock()
			c.links[selection.node].avoidFor(selection, c.now)
			c.mutex.Unlock()
		}
	}
}

// follow runs the watch on one stream to node.
func (w *watch) follow(ctx context.Context, node identity.Key) error {
	if w.request.EndIndex != 0 && w.request.StartIndex > w.request.EndIndex && !w.sentAt.IsZero() {
		return nil
	}
	stream, err := w.client.openStream(ctx, node, transport.StreamWatch)
	if err != nil {
		return interruption{err}
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	if err := errors.Join(stream.WriteFrame(protocol.FrameWatchRequest, protocol.AppendWatchRequest(nil, &w.request)), stream.Flush()); err != nil {
		return interruption{err}
	}
	assembler := protocol.MessageAssembler{MaxBytes: protocol.MaxResponseMessageBytes}
	for checkedAt := time.Now(); ; {
		_ = stream.SetReadDeadline(time.Now().Add(watchSilenceTimeout))
		frameType, message, err := stream.ReadFrame()
		if err == nil {
			message, err = assembler.Add(frameType, message)
		}
		if err != nil {
			return interruption{err}
		}
		startIndex := w.request.StartIndex
		switch frameType {
		case protocol.FramePart:
			continue
		case protocol.FrameWatchEnd:
			return nil
		case protocol.FrameWatchResponse:
			err = w.deliver(message)
		case protocol.FrameError:
			err = decodeWatchError(message)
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
		if time.Since(checkedAt) >= watchMonitorInterval {
			checkedAt = time.Now()
			if w.hasBetterNode(node, w.request.StartIndex == startIndex) {
				return interruption{errBetterNode}
			}
		}
	}
}

func decodeWatchError(message []byte) error {
	decoded, err := decodeResult(protocol.FrameError, message)
	switch {
	case err != nil:
		return err
	case decoded.refusal.Code.IsRetryable() || decoded.refusal.Code == protocol.CodeCompacted:
		return interruption{decoded.refusal}
	default:
		return decoded.refusal
	}
}

// deliver passes one response to send, unless it only repeats progress that the caller did not ask for.
func (w *watch) deliver(message []byte) error {
	response, err := protocol.DecodeWatchResponse(message)
	if err != nil {
		return err
	}
	if len(response.Events) > 0 && response.Events[0].ModIndex < w.request.StartIndex {
		return fmt.Errorf("the node sent an event at log index %d to a watch that resumes at %d", response.Events[0].ModIndex, w.request.StartIndex)
	}
	// A node that lags behind the previous one reports a lower index.
	w.request.StartIndex = max(w.request.StartIndex, response.LogIndex+1)
	response.LogIndex = w.request.StartIndex - 1
	isProgressDue := w.progressInterval > 0 && time.Since(w.sentAt) >= w.progressInterval-w.request.ProgressInterval/2
	if len(response.Events) == 0 && !w.sentAt.IsZero() && !isProgressDue {
		return nil
	}
	w.sentAt = time.Now()
	return w.send(response)
}

// hasBetterNode reports whether the watch should leave node.
func (w *watch) hasBetterNode(node identity.Key, isIdle bool) bool {
	c := w.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if w.route.isLeader {
		return c.leader != nil && c.leader.key != node
	}
	preferred, isPinned := c.getPreferredNodeLocked(w.route)
	if isPinned || c.currentNode.IsZero() || c.currentNode == node || !c.links[c.currentNode].isUsable() {
		return false
	}
	if isIdle {
		c.links[node].avoidLocalUntil = c.now + readPenalty
	}
	return isIdle || c.currentNode == preferred
}

func (c *Client) addWatchCount(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.watchCount += delta
	if !c.isMonitoring && !c.isClosed {
		c.isMonitoring = true
		c.goroutines.Go(c.monitorWatches)
	}
}

// monitorWatches finds a node that is in contact with a quorum. A node that is
// cut off still reports progress, so a watch alone cannot tell it from an idle cluster.
func (c *Client) monitorWatches() {
	for {
		select {
		case <-time.After(watchMonitorInterval):
		case <-c.ctx.Done():
			return
		}
		c.mutex.Lock()
		c.isMonitoring = c.watchCount > 0
		if !c.isMonitoring {
			c.currentNode = identity.Key{}
			c.mutex.Unlock()
			return
		}
		c.mutex.Unlock()
		probe, err := c.newCall(c.ctx, route{}, &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{}})
		if err != nil {
			return
		}
		probe.isProbe = true
		_, _ = c.execute(probe) // a failure leaves probe.node zero
		c.mutex.Lock()
		c.currentNode = probe.node
		c.mutex.Unlock()
	}
}
