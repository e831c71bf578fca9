package nativeapi

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/service"
)

// A feed server is the gateway of a leaf if membership.List.MayBeGateway allows it. It serves the leaf's request stream
// as if it were the leader, and passes the requests of all its leaves on through one client. So a voter has no stream
// and sends no view for any of them.
//
//	leaf --StreamTunnel: gateway's key, frames--> gateway --StreamRequest: requests with Origin.Leaf--> leader

// maxPassedBytesPerLeaf keeps one leaf from delaying the others in the shared client. One request may exceed it.
const maxPassedBytesPerLeaf = 1 << 20

var errLeafBacklog = protocol.Errorf(protocol.CodeOverloaded,
	"the feed server has %d bytes of this leaf's requests in flight", maxPassedBytesPerLeaf)

// Forwarder is the gateway's client of the voters. *rpc.Client implements it.
type Forwarder interface {
	PassOn(ctx context.Context, request *protocol.Request, done func(*protocol.Response, error))
	IsInMinority() bool
}

// gatewayBackend replaces the requests and the view of the node's own Backend.
type gatewayBackend struct {
	Backend
	self      identity.Key
	forwarder Forwarder
	memory    *service.Memory

	mutex       sync.Mutex // guards the fields below
	passedBytes map[identity.Key]int
	view        protocol.View
	viewTime    time.Time
}

// EnableGateway makes s serve leaves through forwarder. It must precede the start of the transport.
func (s *Server) EnableGateway(forwarder Forwarder) {
	backend := &gatewayBackend{
		Backend: s.backend, self: s.transport.Self(), forwarder: forwarder, memory: s.getMemory(),
		passedBytes: map[identity.Key]int{},
	}
	s.gateway = &Server{
		backend: backend, transport: s.transport, handlers: s.handlers, streams: map[*requestStream]struct{}{},
	}
}

// serveLeaf replies with an empty FrameTunnel if the leaf must connect to the voters itself.
func (s *Server) serveLeaf(ctx context.Context, stream *transport.Stream) {
	isAllowed := s.backend.Members().MayBeGateway(s.transport.Self(), stream.Peer())
	if s.gateway == nil || !isAllowed || s.backend.GetView().ClusterVersion < version.V3 {
		_ = errors.Join(stream.WriteFrame(protocol.FrameTunnel, nil), stream.Flush()) // the leaf retries anyway
		return
	}
	s.gateway.serveRequests(ctx, stream, stream.Peer(), stream.Version())
}

func (b *gatewayBackend) GetMemory() *service.Memory { return b.memory }

// GetView is cached, because each of thousands of streams asks when it changes.
func (b *gatewayBackend) GetView() protocol.View {
	b.mutex.Lock()
	view, isCurrent := b.view, time.Since(b.viewTime) < viewInterval/2
	b.mutex.Unlock()
	if isCurrent {
		return view
	}
	own := b.Backend.GetView()
	view = protocol.View{MembersVersion: own.MembersVersion, ClusterVersion: own.ClusterVersion}
	if view.IsInMinority = b.forwarder.IsInMinority(); !view.IsInMinority {
		view.Leader = b.self
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.view, b.viewTime = view, time.Now()
	return view
}

func (b *gatewayBackend) Submit(
	ctx context.Context, caller service.Caller, request *protocol.Request, done func(*protocol.Response, error),
) {
	byteCount, limit := request.Txn.GetSize()+overheadBytes, maxPassedBytesPerLeaf
	if request.Kind != protocol.KindTxn {
		byteCount = len(protocol.AppendRequestBody(nil, request)) + overheadBytes
	}
	if request.Kind.IsUrgent() && byteCount <= 2*overheadBytes { // a backlog must not cost a lease
		limit += protocol.MaxRequestMessageBytes + maxPassedBytesPerLeaf
	}
	if !b.addPassedBytes(caller.Key, byteCount, limit) {
		done(nil, errLeafBacklog)
		return
	}
	request.Origin.Leaf = caller.Key
	b.forwarder.PassOn(ctx, request, func(response *protocol.Response, err error) {
		b.releasePassedBytes(caller.Key, byteCount)
		done(response, err)
	})
}

// addPassedBytes reports whether leaf was below limit.
func (b *gatewayBackend) addPassedBytes(leaf identity.Key, byteCount, limit int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.passedBytes[leaf] >= limit {
		return false
	}
	b.passedBytes[leaf] += byteCount
	return true
}

func (b *gatewayBackend) releasePassedBytes(leaf identity.Key, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.passedBytes[leaf] -= byteCount; b.passedBytes[leaf] == 0 {
		delete(b.passedBytes, leaf)
	}
}

// resolveCaller returns the leaf for a request that a gateway has passed on, and otherwise the stream's client.
// The refusal can be retried, because the gateway's member list may be older or newer than this node's.
func (r *requestStream) resolveCaller(request *protocol.Request) (service.Caller, error) {
	caller, leaf := r.caller, request.Origin.Leaf
	if leaf.IsZero() {
		return caller, nil
	}
	if !r.server.backend.Members().MayBeGateway(caller.Key, leaf) {
		return caller, protocol.Errorf(protocol.CodeUnavailable,
			"node %s may not pass on the requests of %s", caller.Key.ShortString(), leaf.ShortString())
	}
	caller.Key, request.Origin.Leaf = leaf, identity.Key{}
	return caller, nil
}
