package feed

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/fragment"
	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/snapshot"
	"github.com/delvane/peerlog/internal/store"
	"github.com/delvane/peerlog/internal/syncutil"
	"github.com/delvane/peerlog/internal/transport"
	"github.com/delvane/peerlog/internal/wal"
)

// Defaults of ServerConfig. Three full copies of 30,000 writes/s of 1 KB fit a 1 Gbit/s link.
const (
	DefaultMaxChildren = 3
	DefaultMaxLeaves   = 256
)

const (
	refreshInterval     = 250 * time.Millisecond // between a voter's checks that it is current
	readIndexTimeout    = 1500 * time.Millisecond
	memberCheckInterval = 50 * time.Millisecond
	maxDiskReaders      = 4 // concurrent reads for replays
)

// ServerConfig configures a Server.
type ServerConfig struct {
	Transport *transport.Transport
	Log       *wal.Log
	Store     *store.Store
	// IsServing reports whether the node is verified, and so safe to copy from.
	IsServing func() bool
	// A voter sets GetLeader, whose result is zero if unknown, and ReadIndex. A follower sets Subscriber.
	GetLeader  func() identity.Key
	ReadIndex  func(context.Context) (raftIndex uint64, err error)
	Subscriber *Subscriber
	// MaxChildren and MaxLeaves bound the followers and the leaves that this node
	// feeds; 0 selects the default. Voters and relays are always accepted.
	MaxChildren int
	MaxLeaves   int
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// ServerStatus counts the children of a Server by role.
type ServerStatus struct {
	VoterCount    int `json:"voter_count"`
	FollowerCount int `json:"follower_count"`
	LeafCount     int `json:"leaf_count"`
	RelayCount    int `json:"relay_count"`
}

// Server feeds the children of a voter or a follower.
type Server struct {
	config      ServerConfig
	freshness   *freshness
	batches     batchCache
	idleHolds   snapshot.IdleHolds
	diskReaders *semaphore.Weighted
	// chunkReaders admits one read of a snapshot at a time, because one already uses several cores.
	chunkReaders *semaphore.Weighted
	metrics      serverMetrics
	handlers     *transport.HandlerGroup

	mutex       sync.Mutex // guards the fields below
	children    map[identity.Key]*child
	childCounts map[membership.Role]int
	roster      roster
}

// NewServer starts to accept subscriptions on config.Transport.
func NewServer(config ServerConfig) *Server {
	config.MaxChildren = cmp.Or(config.MaxChildren, DefaultMaxChildren)
	config.MaxLeaves = cmp.Or(config.MaxLeaves, DefaultMaxLeaves)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Server{
		config: config, diskReaders: semaphore.NewWeighted(maxDiskReaders), chunkReaders: semaphore.NewWeighted(1),
		children: map[identity.Key]*child{}, childCounts: map[membership.Role]int{},
	}
	s.handlers = config.Transport.NewHandlerGroup()
	s.metrics = newServerMetrics(config.Registerer, s)
	if config.Subscriber != nil {
		s.freshness = config.Subscriber.receiver.freshness
		config.Subscriber.receiver.server.Store(s)
	} else {
		s.freshness = newFreshness()
		s.handlers.Go(s.refreshVoter)
	}
	s.handlers.Go(s.enforceGrants)
	s.handlers.Handle(transport.StreamFeed, s.handleStream)
	return s
}

// Close ends every subscription, and returns once the Server no longer uses the log or the store.
func (s *Server) Close() {
	s.handlers.Close()
	s.idleHolds.Close()
}

// GetStatus returns the current child counts.
func (s *Server) GetStatus() ServerStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return ServerStatus{
		VoterCount:    s.childCounts[membership.RoleVoter],
		FollowerCount: s.childCounts[membership.RoleFollower],
		LeafCount:     s.childCounts[membership.RoleLeaf],
		RelayCount:    s.childCounts[membership.RoleRelay],
	}
}

// refreshVoter is the source of every fresh time in the tree below this voter.
func (s *Server) refreshVoter(ctx context.Context) {
	for {
		requestTime := s.freshness.getClock()
		raftIndex, err := s.requestReadIndex(ctx)
		delay := refreshInterval / 5 // so that an election does not make this voter look stale
		if err == nil && s.config.Store.WaitForRaftIndex(ctx, raftIndex) == nil {
			s.freshness.advance(requestTime)
			delay = refreshInterval
		}
		if syncutil.Sleep(ctx, delay) != nil {
			return
		}
	}
}

func (s *Server) requestReadIndex(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, readIndexTimeout)
	defer cancel()
	if s.config.Subscriber != nil {
		return s.config.Subscriber.receiver.reads.request(ctx)
	}
	return s.config.ReadIndex(ctx)
}

// enforceGrants closes the streams of children whose grant has changed, even if
// their senders are blocked. Each sender also checks before it sends.
func (s *Server) enforceGrants(ctx context.Context) {
	var checked *membership.List
	for syncutil.Sleep(ctx, memberCheckInterval) == nil {
		changed := s.config.Store.Changed()
		if members := s.config.Store.Members(); members != checked {
			checked = members
			s.mutex.Lock()
			for _, child := range s.children {
				if err := child.checkGrant(); err != nil {
					child.cancel(err)
				}
			}
			s.mutex.Unlock()
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (s *Server) handleStream(ctx context.Context, stream *transport.Stream) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	c := &child{
		server: s, key: stream.Peer(), stream: stream, conn: fragment.NewConn(stream), cancel: cancel,
		requests: make(chan message, 1), demandChanged: make(chan struct{}, 1), heartbeatDue: make(chan struct{}, 1),
	}
	defer s.removeChild(c)
	cancel(s.serveChild(ctx, c))
	s.config.Logger.Debug("feed subscription ended", "child", c.key.ShortString(), "error", context.Cause(ctx))
}

func (s *Server) serveChild(ctx context.Context, c *child) error {
	payload, err := expectMessage(c.conn, messageJoin, maxUpwardBytes, pingTimeout)
	if err != nil {
		return err
	}
	join, err := decodeMessage(payload, readJoinRequest)
	var refused *refusal
	if err != nil {
		refused = &refusal{reason: refusedDenied, text: err.Error()}
	} else {
		c.observeClock(join.clock)
		refused = s.admitChild(ctx, c, join)
	}
	if refused != nil {
		s.removeChild(c)
		s.metrics.refusals.Inc()
		return errors.Join(refused, c.conn.WriteMessage(messageRefuse, refused.encode()))
	}
	position := s.config.Store.Position()
	accepted := acceptance{s.computeCost(c.key, join.raftIndex), s.getDepth(), position.RaftIndex, position.Term, s.getNewerMembers(join)}
	if err := c.conn.WriteMessage(messageAccept, accepted.encode()); err != nil {
		return err
	}
	return c.run(ctx)
}
