package etcdapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

const (
	leaderPollInterval = 100 * time.Millisecond
	// noLeaderTimeout outlasts an ordinary election, which should end no stream.
	noLeaderTimeout = time.Second
	// A follower or leaf whose feed lags asks for a leader every leaderProbeInterval. The reply queues behind entries.
	leaderProbeInterval = 500 * time.Millisecond
	leaderProbeLifetime = 3 * time.Second
)

// leaderMonitor tracks whether the node has been without a leader for noLeaderTimeout.
type leaderMonitor struct {
	mutex    sync.Mutex
	ctx      context.Context // ends when the leader is lost; replaced when one is found
	cancel   context.CancelFunc
	lastSeen time.Time
	// probedAt is the end of the last successful probe, and nil after a failed one.
	probedAt atomic.Pointer[time.Time]
}

// hasLeader is also true on a node that lags, if a leader has recently answered it.
func (s *Server) hasLeader() bool {
	if s.service.HasLeader() {
		return true
	}
	probedAt := s.leader.probedAt.Load()
	return probedAt != nil && time.Since(*probedAt) < leaderProbeLifetime
}

func (s *Server) runLeaderProbe() {
	for syncutil.Sleep(s.ctx, leaderProbeInterval) == nil {
		if !s.service.HasLeader() && s.service.ConfirmLeader(s.ctx) == nil {
			s.leader.probedAt.Store(new(time.Now()))
		} else {
			s.leader.probedAt.Store(nil)
		}
	}
}

// getContext returns a context that ends once the node has had no leader for
// noLeaderTimeout. The caller has just seen a leader, perhaps before the next poll.
func (m *leaderMonitor) getContext() context.Context {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastSeen = time.Now()
	if m.ctx == nil {
		m.ctx, m.cancel = context.WithCancel(context.Background())
	}
	return m.ctx
}

// update records one poll and reports whether a leader was seen within noLeaderTimeout.
func (m *leaderMonitor) update(hasLeader bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if hasLeader {
		m.lastSeen = time.Now()
	}
	isRecent := time.Since(m.lastSeen) < noLeaderTimeout
	if !isRecent && m.ctx != nil {
		m.cancel()
		m.ctx = nil
	}
	return isRecent
}

func (s *Server) runLeaderMonitor() {
	ticker := time.NewTicker(leaderPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			s.checkLeader()
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Server) checkLeader() {
	servingStatus := grpc_health_v1.HealthCheckResponse_NOT_SERVING
	if s.leader.update(s.hasLeader()) {
		servingStatus = grpc_health_v1.HealthCheckResponse_SERVING
	}
	s.health.SetServingStatus("", servingStatus)
}

// healthServer ends health streams at shutdown, which would otherwise wait for their clients.
type healthServer struct {
	*health.Server
	owner *Server
}

func (s healthServer) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	return s.owner.serveStream(stream, func(streamCall) error { return s.Server.Watch(request, stream) })
}
