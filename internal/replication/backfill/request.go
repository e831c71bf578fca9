package backfill

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/network/transport"
)

const (
	// rangeQueryTimeout covers a dial through a relay and the source's applyTimeout.
	rangeQueryTimeout = 3 * time.Second
	// replyTimeout is long, because a sender shares one budget with the other background work of its node.
	replyTimeout  = 30 * time.Second
	maxErrorBytes = 512
)

// call is the requester's end of one stream.
type call struct {
	conn    *fragment.Conn
	version version.Protocol
	close   func()
}

// startCall sends a request to source. The end of ctx closes the stream.
func startCall(
	ctx context.Context, t *transport.Transport, source identity.Key, messageType uint8, request []byte,
) (*call, error) {
	dialCtx, cancel := context.WithTimeout(ctx, rangeQueryTimeout)
	defer cancel()
	stream, err := t.OpenStream(dialCtx, source, transport.StreamBackfill)
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(ctx, func() { stream.Close() })
	started := &call{conn: fragment.NewConn(stream), version: stream.Version()}
	started.close = func() {
		stopClosing()
		stream.Close()
	}
	_ = started.conn.WriteMessage(messageType, request) // fails after a quick refusal, which the next read returns
	return started, nil
}

// errEnd reports the message that ends a fetch.
var errEnd = errors.New("the source has ended the fetch")

// readReply decodes the next message, which must have expectedType.
func readReply[T any](c *call, expectedType uint8, read func(*wire.Decoder) T) (reply T, err error) {
	messageType, payload, err := c.conn.ReadMessage(maxReplyBytes, replyTimeout)
	switch {
	case err != nil:
		return reply, err
	case messageType == expectedType:
		return wire.Decode(payload, read)
	case messageType == messageEnd:
		return reply, errEnd
	case messageType == messageError:
		return reply, fmt.Errorf("the source says %q", payload[:min(len(payload), maxErrorBytes)])
	default:
		return reply, newUnexpectedMessageError(messageType)
	}
}

// answer is the outcome of one range query.
type answer struct {
	rangeList
	source identity.Key
	err    error
}

func querySourceRanges(ctx context.Context, t *transport.Transport, source identity.Key, request rangeQuery) answer {
	ctx, cancel := context.WithTimeout(ctx, rangeQueryTimeout)
	defer cancel()
	started, err := startCall(ctx, t, source, messageRangeQuery, request.encode())
	if err != nil {
		return answer{source: source, err: err}
	}
	defer started.close()
	reply, err := readReply(started, messageRangeList, readRangeList)
	return answer{source: source, rangeList: reply, err: err}
}

// queryAllSourceRanges asks all sources at once, and yields their answers in order of arrival.
func queryAllSourceRanges(
	ctx context.Context, t *transport.Transport, sources []identity.Key, request rangeQuery,
) iter.Seq[answer] {
	return func(yield func(answer) bool) {
		var surveys sync.WaitGroup
		defer surveys.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan answer, len(sources))
		for _, source := range sources {
			surveys.Go(func() { answers <- querySourceRanges(ctx, t, source, request) })
		}
		for range sources {
			if !yield(<-answers) {
				return
			}
		}
	}
}
