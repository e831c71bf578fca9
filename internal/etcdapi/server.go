// Package etcdapi serves the etcd v3 gRPC API by translating it to the
// service's requests. It keeps no state of its own. The promises:
//
//   - A revision is a log index, and a serializable read is a local read.
//   - A condition that etcd also has gets etcd's status code and error string.
//   - A method that is not supported returns Unimplemented.
//   - Without TLS the listener accepts loopback connections only. With TLS every
//     caller proves a member's key and has that member's grants.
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
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/lock"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/service"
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
	streamWorkerCount = 256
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
}

// Service is the part of *service.Service that the front end uses.
type Service interface {
	Submit(context.Context, service.Caller, *protocol.Request, func(*protocol.Response, error))
	Execute(context.Context, service.Caller, *protocol.Request) (*protocol.Response, error)
	Watch(context.Context, service.Caller, *protocol.WatchRequest, func(*protocol.WatchResponse) error) error
	Bind(service.Caller) lock.Backend
	GetLeader() (leader identity.Key, term uint64)
	HasLeader() bool
	GetLogIndex() uint64
	WaitForLogIndex(context.Context, uint64) error
	Members() *membership.List
	Self() identity.Key
}

// Server is a running listener.
type Server struct {
	config   Config
	service  Service
	listener net.Listener
	grpc     *grpc.Server
	health   *health.Server
	leader   leaderMonitor

	ctx     context.Context // ends at Shutdown
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// Start listens on config.Address and serves backend.
func Start(config Config, backend Service) (*Server, error) {
	config.MaxRequestBytes = cmp.Or(config.MaxRequestBytes, protocol.DefaultMaxRequestBytes)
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
	credentials, err := s.newCredentials(address.IP.IsLoopback())
	if err != nil {
		return nil, err
	}
	if config.Listen == nil {
		config.Listen = func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
	}
	if s.listener, err = config.Listen(address.String()); err != nil {
		return nil, fmt.Errorf("etcd listener: %w", err)
	}
	s.grpc = grpc.NewServer(
		grpc.Creds(credentials),
		grpc.ConnectionTimeout(5*time.Second),
		grpc.MaxRecvMsgSize(config.MaxRequestBytes+messageOverheadBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(socketBufferBytes),
		grpc.WriteBufferSize(socketBufferBytes),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.WaitForHandlers(true),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}),
	)
	pb.RegisterKVServer(s.grpc, kvServer{Server: s})
	pb.RegisterWatchServer(s.grpc, watchServer{Server: s})
	pb.RegisterLeaseServer(s.grpc, leaseServer{Server: s})
	pb.RegisterClusterServer(s.grpc, clusterServer{Server: s})
	pb.RegisterMaintenanceServer(s.grpc, maintenanceServer{Server: s})
	s.registerLockServices()
	grpc_health_v1.RegisterHealthServer(s.grpc, healthServer{Server: s.health, owner: s})

	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.checkLeader()
	s.workers.Go(s.runLeaderMonitor)
	s.workers.Go(func() {
		if err := s.grpc.Serve(s.listener); err != nil && s.ctx.Err() == nil {
			config.Logger.Error("etcd listener failed", "address", config.Address, "error", err)
		}
	})
	return s, nil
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
	_, term := s.service.GetLeader()
	return &pb.ResponseHeader{
		ClusterId: binary.BigEndian.Uint64(s.config.ClusterID[:]),
		MemberId:  getMemberID(s.service.Self()),
		Revision:  int64(logIndex),
		RaftTerm:  term,
	}
}

// getMemberID returns the first 8 bytes of key, so etcdctl prints the key's first 16 digits.
func getMemberID(key identity.Key) uint64 { return binary.BigEndian.Uint64(key[:]) }
