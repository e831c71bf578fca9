package etcdapi

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/delvane/peerlog/internal/base/share"
)

func TestGatewayCallEndsSynchronouslyWithItsHTTPRequest(t *testing.T) {
	requestCtx, cancelRequest := context.WithCancel(t.Context())
	defer cancelRequest()
	client := &gatewayClient{}
	client.requestCtx.Store(&requestCtx)
	_, serverEnd := net.Pipe()
	conn, err := limitedListener{
		Listener:    singleSocketListener{socket: gatewayPipe{Conn: serverEnd, client: client}},
		connections: share.NewPool(share.Limit{Capacity: 10}),
	}.Accept()
	require.NoError(t, err)
	defer conn.Close()
	handler := func(_ any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		require.NoError(t, ctx.Err())
		cancelRequest()
		return nil, ctx.Err()
	}
	callCtx := peer.NewContext(t.Context(), &peer.Peer{LocalAddr: conn.LocalAddr()})
	_, err = meterHandler(handler, nil)(nil, callCtx, nil, nil)
	require.ErrorIs(t, err, context.Canceled)
}
