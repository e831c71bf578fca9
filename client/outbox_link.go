package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/network/transport"
)

const (
	// maxOutboxStreams keeps a Client below the leaf's limit of streams for one connection.
	maxOutboxStreams = 32
	outboxRetryDelay = 100 * time.Millisecond
)

// outboxLink opens a Client's streams to the outbox of its leaf.
type outboxLink struct {
	client       *Client
	clusterID    ClusterID
	signer       *queued.Signer
	retryTimeout time.Duration
	slots        chan struct{} // has a token for each open stream
}

func newOutboxLink(c *Client, config *Config, key identity.PrivateKey) *outboxLink {
	return &outboxLink{
		client: c, clusterID: config.ClusterID, signer: queued.NewSigner(key),
		retryTimeout: cmp.Or(config.RetryTimeout.Duration, rpc.DefaultRetryTimeout),
		slots:        make(chan struct{}, maxOutboxStreams),
	}
}

// converse calls exchange with a new stream, and again while the leaf is unavailable and canRepeat is true.
// Its error has a protocol code, or the error of a context or ErrClosed.
func (l *outboxLink) converse(
	ctx context.Context, canRepeat func() bool, exchange func(*transport.Stream) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(l.client.ctx, func() { cancel(ErrClosed) })()
	var failingSince time.Time
	for {
		leaf, err := l.client.rpc.ConnectLeaf(ctx)
		if err != nil {
			return err
		}
		start := time.Now()
		err = l.useStream(ctx, leaf, exchange)
		if failingSince.IsZero() || time.Since(start) >= l.retryTimeout { // a long flush has outlived earlier failures
			failingSince = time.Now()
		}
		isRetryable := protocol.GetCode(err) == protocol.CodeUnavailable && time.Since(failingSince) < l.retryTimeout
		if !isRetryable || !canRepeat() || syncutil.Sleep(ctx, outboxRetryDelay) != nil {
			return err
		}
	}
}

func (l *outboxLink) useStream(ctx context.Context, leaf PublicKey, exchange func(*transport.Stream) error) error {
	select {
	case l.slots <- struct{}{}:
		defer func() { <-l.slots }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	dialCtx, cancel := context.WithTimeout(ctx, l.retryTimeout)
	defer cancel()
	stream, err := l.client.transport.OpenStream(dialCtx, leaf, transport.StreamOutbox)
	if err == nil {
		defer stream.Close()
		defer context.AfterFunc(ctx, func() { stream.Close() })()
		err = exchange(stream)
	}
	switch {
	case err == nil || protocol.GetCode(err) != 0:
		return err
	case ctx.Err() != nil:
		return fmt.Errorf("%w: %w", context.Cause(ctx), err)
	case errors.Is(err, transport.ErrVersion):
		return protocol.Errorf(protocol.CodeUnsupported, "the leaf has no outbox before it is upgraded: %v", err)
	default:
		return protocol.Errorf(protocol.CodeUnavailable, "the outbox of leaf %s: %v", leaf.ShortString(), err)
	}
}
