package etcdapi

import (
	"context"
	"math"
	"net"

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
}

// gatewayPipe is the server's end of gatewayClient.calls.
type gatewayPipe struct {
	net.Conn
	caller identity.Key
}

func newGatewayClient(
	stream net.Conn, conn *connection, caller identity.Key, pipes *queueListener,
) (*gatewayClient, error) {
	dial := func(context.Context, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		return clientEnd, pipes.push(gatewayPipe{Conn: serverEnd, caller: caller})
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
	return &gatewayClient{Conn: stream, conn: conn, caller: caller, calls: calls}, nil
}

func (c *gatewayClient) replaceHold(hold *share.Hold) {
	c.hold.Release()
	c.hold = hold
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
	return getGatewayClient(ctx).calls.Invoke(ctx, method, request, response, options...)
}

func (callRouter) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := getGatewayClient(ctx).calls.NewStream(ctx, description, method, options...)
	if body, hasBody := ctx.Value(reservedBodyKey{}).(*reservedBody); hasBody && err == nil {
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
