package etcdapi

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/server/service"
	"github.com/delvane/peerlog/internal/state/lock"
)

const (
	// messageOverheadBytes lets a request slightly above the limit be read, so
	// that it gets etcd's error instead of gRPC's.
	messageOverheadBytes = 512 << 10
	// Fixed flow control windows turn off gRPC's bandwidth probes.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 8 << 20
	// socketBufferBytes lets one system call carry about sixty 1 KB messages.
	socketBufferBytes = 64 << 10
	// streamWorkerCount goroutines are reused for calls, which saves growing a new stack for each.
	streamWorkerCount     = 256
	defaultMaxConnections = 10_000
	// streamsPerConnection gives the capacity for streaming calls. A client usually has two.
	streamsPerConnection = 8
)

// Config configures the listener.
type Config struct {
	Address string
	// Listen defaults to TCP.
	Listen func(address string) (net.Listener, error)
	// CertFile and KeyFile hold the server's certificate. Setting them turns on
	// TLS and client certificates, which an address beyond loopback requires.
	CertFile, KeyFile string
	// Endpoints maps member names to the host:port of their etcd listeners, for MemberList.
	Endpoints       map[string]string
	ClusterID       identity.ClusterID
	MaxRequestBytes int
	Logger          *slog.Logger
	// MaxAcceptedBytes, if it is higher, replaces MaxRequestBytes as the limit of a request.
	MaxAcceptedBytes int
	// MaxConnections is the capacity of which each member has a share. Limits reports it, and may be nil.
	MaxConnections int64
	Limits         *share.Registry
	// LargeWriteBytes, unless it is 0, is the budget of a largeWriteGate.
	LargeWriteBytes int64
	// SuccessionLogIndex is the first log index of the cluster if that is a successor, and otherwise 0.
	SuccessionLogIndex uint64
	// AllowedOrigins lists the web pages that may use the HTTP API. See ValidateOrigin.
	AllowedOrigins []string
	// QueueWrite adds a write of the node's own key to its outbox, and returns its ID. It is nil unless that exists.
	QueueWrite func(ctx context.Context, txn *protocol.Txn, requestID string) (queued.Position, error)
}

// Service is the part of *service.Service that the front end uses.
type Service interface {
	Submit(context.Context, service.Caller, *protocol.Request, func(*protocol.Response, error))
	Execute(context.Context, service.Caller, *protocol.Request) (*protocol.Response, error)
	WatchRevisions(context.Context, service.Caller, *protocol.WatchRequest, func(*protocol.WatchResponse) error) error
	WatchWholeLog(context.Context, service.Caller, *protocol.WatchRequest, func(*protocol.WatchResponse) error) error
	Bind(service.Caller) lock.Backend
	GetLeader() (leader identity.Key, term uint64)
	HasLeader() bool
	ConfirmLeader(context.Context) error
	GetTerm() uint64
	GetMemory() *service.Memory
	GetLogIndex() uint64
	MakeVisible(ctx context.Context, logIndex uint64) error
	GetPromisedIndex() uint64
	Members() *membership.List
	Self() identity.Key
}

// Server is a running listener.
type Server struct {
	config   Config
	service  Service
	listener net.Listener
	grpc     *grpc.Server
	gateway  *gateway
	health   *health.Server
	leader   leaderMonitor
	codec    responseCodec
	streams  *share.Pool

	ctx     context.Context // ends at Shutdown
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// Start listens on config.Address and serves backend.
func Start(config Config, backend Service) (*Server, error) {
	config.MaxRequestBytes = cmp.Or(config.MaxRequestBytes, protocol.DefaultMaxRequestBytes)
	config.MaxAcceptedBytes = max(config.MaxAcceptedBytes, config.MaxRequestBytes)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	for name, endpoint := range config.Endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return nil, fmt.Errorf("etcd endpoint of member %q: expected host:port: %w", name, err)
		}
	}
	s := &Server{config: config, service: backend, health: health.NewServer()}
	address, err := net.ResolveTCPAddr("tcp", config.Address)
	if err != nil {
		return nil, fmt.Errorf("etcd listener address %q: %w", config.Address, err)
	}
	tlsConfig, err := s.newTLSConfig(address.IP.IsLoopback())
	if err != nil {
		return nil, err
	}
	if s.gateway, err = newGateway(s, address); err != nil {
		return nil, err
	}
	if config.Listen == nil {
		config.Listen = func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
	}
	if s.listener, err = config.Listen(address.String()); err != nil {
		return nil, fmt.Errorf("etcd listener: %w", err)
	}
	connectionCount := cmp.Or(config.MaxConnections, defaultMaxConnections)
	maxMessageBytes := config.MaxAcceptedBytes + messageOverheadBytes
	sockets := limitedListener{
		memory: backend.GetMemory(), maxMessageBytes: int64(maxMessageBytes),
		Listener:    s.listener,
		connections: config.Limits.NewPool(share.Limit{Name: "etcd_connections", Capacity: connectionCount}),
	}
	pipes := sockets
	pipes.Listener = s.gateway.pipes
	s.streams = config.Limits.NewPool(share.Limit{Name: "etcd_streams", Capacity: connectionCount * streamsPerConnection})
	s.codec.CodecV2 = encoding.GetCodecV2(protocodec.Name)
	var gate *largeWriteGate
	windowBytes := int32(streamWindowBytes)
	if config.LargeWriteBytes > 0 {
		windowBytes, gate = gatedWindowBytes, &largeWriteGate{
			budget: semaphore.NewWeighted(config.LargeWriteBytes), budgetBytes: config.LargeWriteBytes,
			maxMessageBytes: int64(maxMessageBytes), codec: &s.codec,
		}
	}
	s.grpc = grpc.NewServer(
		grpc.ForceServerCodecV2(&s.codec),
		grpc.Creds(handshaker{TransportCredentials: insecure.NewCredentials(), server: s, tlsConfig: tlsConfig}),
		grpc.ConnectionTimeout(5*time.Second),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(socketBufferBytes),
		grpc.WriteBufferSize(socketBufferBytes),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.WaitForHandlers(true),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: keepaliveTimeout}),
	)
	registrar := meteredRegistrar{server: s.grpc, gate: gate}
	pb.RegisterKVServer(registrar, kvServer{Server: s})
	pb.RegisterWatchServer(registrar, watchServer{Server: s})
	pb.RegisterLeaseServer(registrar, leaseServer{Server: s})
	pb.RegisterClusterServer(registrar, clusterServer{Server: s})
	pb.RegisterMaintenanceServer(registrar, maintenanceServer{Server: s})
	s.registerLockServices(registrar)
	grpc_health_v1.RegisterHealthServer(registrar, healthServer{Server: s.health, owner: s})

	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.checkLeader()
	s.workers.Go(s.runLeaderMonitor)
	s.workers.Go(s.runLeaderProbe)
	s.workers.Go(func() { s.codec.buffers.run(s.ctx) })
	s.startServing(s.grpc.Serve, sockets)
	s.startServing(s.grpc.Serve, pipes)
	s.startServing(s.gateway.http.Serve, s.gateway.clients)
	return s, nil
}

func (s *Server) startServing(serve func(net.Listener) error, listener net.Listener) {
	s.workers.Go(func() {
		if err := serve(listener); err != nil && s.ctx.Err() == nil {
			s.config.Logger.Error("etcd listener failed", "address", s.config.Address, "error", err)
		}
	})
}

// Address returns the address that the listener is bound to.
func (s *Server) Address() string { return s.listener.Addr().String() }

// Shutdown ends streams and blocked lock calls with Unavailable, so that their
// clients move to another node. Other calls may finish until ctx ends, in which
// case Shutdown closes their connections and returns ctx's error.
func (s *Server) Shutdown(ctx context.Context) error {
	s.health.Shutdown()
	s.cancel()
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		s.workers.Go(func() {
			_ = s.gateway.http.Shutdown(ctx) // the other branch below reports the end of ctx
			s.gateway.http.Close()
		})
		s.grpc.GracefulStop()
		s.workers.Wait()
	}()
	select {
	case <-stopped:
		return nil
	case <-ctx.Done():
		// Stop joins the handlers, and one may be blocked on a stuck disk.
		go s.grpc.Stop()
		return ctx.Err()
	}
}

// newWaitContext returns the context of a call that may wait indefinitely. Its
// cause is a status error at shutdown, and without a leader if the call requires one.
func (s *Server) newWaitContext(parent context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	stopShutdown := context.AfterFunc(s.ctx, func() { cancel(rpctypes.ErrGRPCStopped) })
	stopNoLeader := func() bool { return false }
	if requiresLeader(parent) {
		stopNoLeader = context.AfterFunc(s.leader.getContext(), func() { cancel(rpctypes.ErrGRPCNoLeader) })
	}
	return ctx, func(cause error) {
		stopShutdown()
		stopNoLeader()
		cancel(cause)
	}
}

// serveStream runs serve until it returns or its context ends. gRPC unblocks a
// stream's Send and Recv only when the handler returns, so serve has its own
// goroutine, which Shutdown joins.
func (s *Server) serveStream(stream grpc.ServerStream, serve func(streamCall) error) error {
	caller, err := s.admit(stream.Context())
	if err != nil {
		return err
	}
	if err := s.streams.TryAcquire(caller.Key, 1); err != nil {
		return convertError(protocol.Errorf(protocol.CodeQuotaExceeded, "%v", err))
	}
	defer s.streams.Release(caller.Key, 1)
	ctx, cancel := s.newWaitContext(stream.Context())
	defer cancel(nil)
	result := make(chan error, 1)
	s.workers.Go(func() { result <- serve(streamCall{ctx, cancel, caller}) })
	select {
	case err = <-result:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return convertError(err)
}

// streamCall is one streaming call. cancel ends it with an error.
type streamCall struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	caller service.Caller
}

func (s *Server) newHeader(logIndex uint64) *pb.ResponseHeader {
	return &pb.ResponseHeader{
		ClusterId: binary.BigEndian.Uint64(s.config.ClusterID[:]),
		MemberId:  getMemberID(s.service.Self()),
		Revision:  int64(logIndex),
		RaftTerm:  s.service.GetTerm(),
	}
}

// getMemberID returns the first 8 bytes of key, so etcdctl prints the key's first 16 digits.
func getMemberID(key identity.Key) uint64 { return binary.BigEndian.Uint64(key[:]) }
