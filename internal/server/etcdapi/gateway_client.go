package etcdapi

import (
	"context"
	"math"
	"net"
	"net/http"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
)

// gatewayWindowBytes bounds what the gateway receives ahead of a client that reads slowly.
const gatewayWindowBytes = 64 << 10

// gatewayClient is an HTTP/1 connection, with the gRPC connection that carries its calls, one at a time.
type gatewayClient struct {
	net.Conn
	conn   *connection
	caller identity.Key
	calls  *grpc.ClientConn
	hold   *share.Hold // of the response that is being written
	// requestCtx is the context of the latest HTTP request that has made a call.
	requestCtx atomic.Pointer[context.Context]
	// hasUnreadBody means that the next bytes are not the start of a request.
	hasUnreadBody bool
}

// gatewayPipe is the server's end of gatewayClient.calls.
type gatewayPipe struct {
	net.Conn
	client *gatewayClient
}

func newGatewayClient(
	stream net.Conn, conn *connection, caller identity.Key, pipes *queueListener,
) (*gatewayClient, error) {
	client := &gatewayClient{Conn: stream, conn: conn, caller: caller}
	dial := func(context.Context, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		return clientEnd, pipes.push(gatewayPipe{Conn: serverEnd, client: client})
	}
	calls, err := grpc.NewClient("passthrough:gateway",
		grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(gatewayWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(conn.ctx, func() { calls.Close() })
	client.calls = calls
	return client, nil
}

// startCall returns the connection for a call of the HTTP request with ctx.
func (c *gatewayClient) startCall(ctx context.Context) *grpc.ClientConn {
	c.requestCtx.Store(&ctx)
	return c.calls
}

// gatewayCallContext is the context of a gateway's call in its gRPC handler. The end of requestCtx reaches that
// handler through several goroutines, which a later write can overtake. Err, which the write fence uses, has no delay.
type gatewayCallContext struct {
	context.Context
	cancel     context.CancelFunc
	requestCtx context.Context
}

func (c *gatewayClient) newCallContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	return &gatewayCallContext{Context: ctx, cancel: cancel, requestCtx: *c.requestCtx.Load()}, cancel
}

func (c *gatewayCallContext) Err() error {
	if c.requestCtx.Err() != nil {
		c.cancel()
	}
	return c.Context.Err()
}

func (c *gatewayClient) replaceHold(hold *share.Hold) {
	c.hold.Release()
	c.hold = hold
}

// closeAfterUnreadBody closes a connection that cannot be reused, once its response is complete.
func closeAfterUnreadBody(conn net.Conn, state http.ConnState) {
	if client := conn.(*gatewayClient); state == http.StateIdle && client.hasUnreadBody {
		client.conn.disconnect()
	}
}

// hasMalformedBody reports whether conn carries a JSON call whose input has ended at a malformed request.
func hasMalformedBody(conn *connection) bool {
	pipe, isFromGateway := conn.Conn.(gatewayPipe)
	if !isFromGateway {
		return false
	}
	body, hasBody := (*pipe.client.requestCtx.Load()).Value(reservedBodyKey{}).(*reservedBody)
	return hasBody && body.isMalformed.Load()
}

type gatewayClientKey struct{}

func withGatewayClient(ctx context.Context, client net.Conn) context.Context {
	return context.WithValue(ctx, gatewayClientKey{}, client)
}

func getGatewayClient(ctx context.Context) *gatewayClient {
	return ctx.Value(gatewayClientKey{}).(*gatewayClient)
}

// callRouter sends each call on the gRPC connection of the HTTP client in its context.
type callRouter struct{}

func (callRouter) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if refusal := getBodyRefusal(ctx); refusal != nil { // gRPC may still send a call whose context has ended
		return refusal
	}
	return getGatewayClient(ctx).startCall(ctx).Invoke(ctx, method, request, response, options...)
}

func (callRouter) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := getGatewayClient(ctx).startCall(ctx).NewStream(ctx, description, method, options...)
	if body, hasBody := ctx.Value(reservedBodyKey{}).(*reservedBody); hasBody && err == nil {
		body.isStreaming.Store(description.ClientStreams)
		return bodyStream{ClientStream: stream, ctx: ctx, body: body}, nil
	}
	return stream, err
}

// queueListener accepts the connections that push gives it.
type queueListener struct {
	address net.Addr
	conns   chan net.Conn
	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
}

func newQueueListener(address net.Addr) *queueListener {
	listener := &queueListener{address: address, conns: make(chan net.Conn)}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	return listener
}

func (l *queueListener) push(conn net.Conn) error {
	select {
	case l.conns <- conn:
		return nil
	case <-l.ctx.Done():
		return net.ErrClosed
	}
}

func (l *queueListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *queueListener) Addr() net.Addr { return l.address }

func (l *queueListener) Close() error {
	l.cancel()
	return nil
}
