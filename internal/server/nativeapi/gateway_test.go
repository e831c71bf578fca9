package nativeapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/server/service"
)

// heldRequests is a Forwarder that answers nothing by itself.
type heldRequests struct {
	senders []identity.Key
	finish  []func(*protocol.Response, error)
}

func (h *heldRequests) PassOn(_ context.Context, request *protocol.Request, done func(*protocol.Response, error)) {
	h.senders, h.finish = append(h.senders, request.Origin.Leaf), append(h.finish, done)
}

func (*heldRequests) IsInMinority() bool { return false }

func TestGatewayBoundsTheRequestsOfEachLeaf(t *testing.T) {
	held := &heldRequests{}
	backend := &gatewayBackend{forwarder: held, passedBytes: map[identity.Key]int{}}
	heavy, light := identity.Key{1}, identity.Key{2}
	submit := func(leaf identity.Key, request *protocol.Request) (refusal error) {
		backend.Submit(t.Context(), service.Caller{Key: leaf}, request, func(_ *protocol.Response, err error) {
			refusal = err
		})
		return refusal
	}
	newPut := func() *protocol.Request {
		put := protocol.Operation{Kind: protocol.OperationPut, Value: make([]byte, maxPassedBytesPerLeaf)}
		return &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: []protocol.Operation{put}}}
	}
	require.NoError(t, submit(heavy, newPut()))
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(submit(heavy, newPut())))
	require.NoError(t, submit(heavy, &protocol.Request{Kind: protocol.KindRenewLease, Lease: 7}))
	require.NoError(t, submit(light, newPut()))
	require.Equal(t, []identity.Key{heavy, heavy, light}, held.senders)
	for _, finish := range held.finish {
		finish(&protocol.Response{}, nil)
	}
	require.Empty(t, backend.passedBytes)
}

func TestOnlyAGatewayMayNameALeaf(t *testing.T) {
	runWithStream(t, func(t *testing.T, f *fixture) {
		request := &protocol.Request{Kind: protocol.KindListLeases, Origin: protocol.Origin{Leaf: identity.Key{1}}}
		require.NoError(t, f.send(protocol.FrameRequest, 1, protocol.AppendRequest(nil, request)))
		f.requireReply(1, protocol.CodeUnavailable)
		require.Empty(t, f.submissions)
	})
}
