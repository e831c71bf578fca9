// Package nativeapi serves the request and watch streams of internal/network/rpc. It promises:
//
//   - Responses are batched, and completing a request never blocks the backend.
//   - The memory of a stream is bounded. A client that sends faster than the node
//     answers, or reads slower, is held back by the stream's flow control.
//   - Every request stream learns of a new leader or member list within viewInterval.
package nativeapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/suspend"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/projection"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/service"
)

const (
	viewInterval = 10 * time.Millisecond
	// flushTimeout bounds how long Close waits for a client to accept its last responses.
	flushTimeout = 250 * time.Millisecond
)

// Backend executes requests. *service.Service implements it.
type Backend interface {
	Submit(ctx context.Context, caller service.Caller, request *protocol.Request, done func(*protocol.Response, error))
	Watch(ctx context.Context, caller service.Caller, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error) error
	GetView() protocol.View
	GetCommittedEntry() (entry protocol.EntryID, changed <-chan struct{})
	Members() *membership.List
	GetProjections() *projection.Tracker
}

// Server handles the streams of one transport.
type Server struct {
	backend          Backend
	transport        *transport.Transport
	handlers         *transport.HandlerGroup
	lastStreamNumber atomic.Uint64
	gateway          *Server               // serves the leaves; nil without EnableGateway
	pauses           *suspend.PauseMonitor // nil without SetPauseMonitor

	mutex     sync.Mutex // guards the fields below
	streams   map[*requestStream]struct{}
	isPolling bool
}

// Register serves backend on the request, tunnel and watch streams of t.
func Register(t *transport.Transport, backend Backend) *Server {
	s := &Server{backend: backend, transport: t, handlers: t.NewHandlerGroup(), streams: map[*requestStream]struct{}{}}
	for _, streamType := range []transport.StreamType{transport.StreamRequest, transport.StreamRenewal} {
		s.handlers.Handle(streamType, func(ctx context.Context, stream *transport.Stream) {
			s.serveRequests(ctx, stream, stream.Peer(), stream.Version())
		})
	}
	s.handlers.Handle(transport.StreamTunnel, s.serveTunnel)
	s.handlers.Handle(transport.StreamTunnelExit, s.serveTunnelExit)
	s.handlers.Handle(transport.StreamWatch, s.serveWatch)
	return s
}

// Close sends the responses that are ready, closes every stream and joins the
// handlers. Clients retry the unanswered requests elsewhere.
func (s *Server) Close() { s.handlers.Close() }

func (s *Server) addStream(stream *requestStream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streams[stream] = struct{}{}
	if !s.isPolling {
		s.isPolling = true
		s.handlers.Go(func(context.Context) { s.pollView() })
	}
}

func (s *Server) removeStream(stream *requestStream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.streams, stream)
}

// pollView wakes the writers when the view changes or a heartbeat is due. It runs while any stream is open.
func (s *Server) pollView() {
	ticker := time.NewTicker(viewInterval)
	defer ticker.Stop()
	var previous protocol.View
	heartbeatAt := time.Now()
	for isPolling := true; isPolling; {
		now := <-ticker.C
		view := s.backend.GetView()
		isHeartbeatDue := now.Sub(heartbeatAt) >= protocol.HeartbeatInterval/2
		if isHeartbeatDue {
			heartbeatAt = now
		}
		s.mutex.Lock()
		if view != previous || isHeartbeatDue {
			for stream := range s.streams {
				stream.notify(view, isHeartbeatDue)
			}
		}
		isPolling = len(s.streams) > 0
		s.isPolling = isPolling
		s.mutex.Unlock()
		previous = view
	}
}
