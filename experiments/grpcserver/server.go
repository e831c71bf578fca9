// Package grpcserver is a small gRPC server for protobuf services. Unlike
// grpc-go it can serve a unary call without a goroutine. It made the etcd
// listener faster but lost on maintenance; see journal/etcd-api.md. Frames and
// header compression come from golang.org/x/net/http2. The promises:
//
//   - A connection has one reading and one writing goroutine, and no call blocks either.
//   - A stream holds at most two messages of input. SendMsg blocks while its
//     stream has sendQuotaBytes unwritten.
//   - A malformed frame ends its stream or its connection, and nothing else.
//
// It has no compression, interceptors, response metadata or status details.
package grpcserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
)

// acceptRetryDelay paces Accept while the process is out of descriptors.
const acceptRetryDelay = 100 * time.Millisecond

// Config configures a Server.
type Config struct {
	// TLS is nil for plaintext.
	TLS *tls.Config
	// MaxMessageBytes limits a request message.
	MaxMessageBytes int
	Logger          *slog.Logger
}

// AsyncHandler starts a unary call on the connection's reading goroutine, so it
// must not block. request is valid until it returns. It must lead to one Call.Reply.
type AsyncHandler func(call *Call, request []byte)

// method has one of its two handlers.
type method struct {
	serve func(*Call) error // runs on its own goroutine
	start AsyncHandler
}

// Server serves the methods that are registered before Start.
type Server struct {
	config   Config
	methods  map[string]method // by path
	listener net.Listener

	draining   context.Context // ends when Shutdown starts
	drain      context.CancelFunc
	aborted    context.Context // ends when Shutdown stops waiting
	abort      context.CancelFunc
	goroutines sync.WaitGroup
}

// New returns a server without methods.
func New(config Config) *Server {
	if config.TLS != nil {
		config.TLS = config.TLS.Clone()
		config.TLS.NextProtos = []string{"h2"}
	}
	s := &Server{config: config, methods: make(map[string]method)}
	s.aborted, s.abort = context.WithCancel(context.Background())
	s.draining, s.drain = context.WithCancel(context.Background())
	return s
}

// RegisterService implements grpc.ServiceRegistrar. Each call of these methods gets a goroutine.
func (s *Server) RegisterService(service *grpc.ServiceDesc, implementation any) {
	prefix := "/" + service.ServiceName + "/"
	for _, unary := range service.Methods {
		s.methods[prefix+unary.MethodName] = method{serve: func(call *Call) error {
			response, err := unary.Handler(implementation, call, call.receiveOnly, nil)
			if err != nil {
				return err
			}
			return call.SendMsg(response)
		}}
	}
	for _, stream := range service.Streams {
		s.methods[prefix+stream.StreamName] = method{serve: func(call *Call) error { return stream.Handler(implementation, serverStream{call}) }}
	}
}

// RegisterAsync serves the unary method at path, "/package.Service/Method",
// with handler. It replaces an earlier registration.
func (s *Server) RegisterAsync(path string, handler AsyncHandler) {
	s.methods[path] = method{start: handler}
}

// Start serves the connections of listener, which it owns, until Shutdown.
func (s *Server) Start(listener net.Listener) {
	s.listener = listener
	s.goroutines.Go(func() {
		for {
			socket, err := listener.Accept()
			switch {
			case err == nil:
				s.goroutines.Go(func() { s.serveConnection(socket) })
			case errors.Is(err, net.ErrClosed):
				return
			default:
				s.config.Logger.Warn("cannot accept a gRPC connection", "address", listener.Addr(), "error", err)
				time.Sleep(acceptRetryDelay)
			}
		}
	})
}

// Shutdown refuses new calls and waits for those in progress. If ctx ends first,
// it closes every connection, which cancels their calls, and returns ctx's error
// without waiting for a handler that ignores the cancellation.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.abort()
	s.listener.Close()
	s.drain()
	stopped := make(chan struct{})
	go func() {
		s.goroutines.Wait()
		close(stopped)
	}()
	select {
	case <-stopped:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
