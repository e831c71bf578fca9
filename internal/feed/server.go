package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/fragment"
	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/snapshot"
	"github.com/delvane/peerlog/internal/store"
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
	reattachTimeout     = 500 * time.Millisecond // how long a detached follower keeps a joining one waiting
	memberCheckInterval = 50 * time.Millisecond
	maxDiskReaders      = 4 // concurrent reads for replays and snapshots
	maxVacancies        = 8 // in one refusal
)

var errEvicted = errors.New("the upstream gave the slot to another subscription")

// ServerConfig configures a Server.
type ServerConfig struct {
	Transport *transport.Transport
	Log       *wal.Log
	Store     *store.Store
	// IsServing reports whether the node is verified, and so safe to copy from.
	IsServing func() bool
	// A voter sets IsLeader and ReadIndex; a follower sets Subscriber.
	IsLeader   func() bool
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
	metrics     serverMetrics

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex    sync.Mutex // guards the fields below, and orders goroutines.Add before Close
	children map[identity.Key]*child
	roster   roster
}

// roster caches what costs need to know about a member list.
type roster struct {
	members        *membership.List
	hasFollowers   bool
	hasOtherVoters bool
}

// NewServer starts to accept subscriptions on config.Transport.
func NewServer(config ServerConfig) *Server {
	config.MaxChildren = cmp.Or(config.MaxChildren, DefaultMaxChildren)
	config.MaxLeaves = cmp.Or(config.MaxLeaves, DefaultMaxLeaves)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Server{config: config, diskReaders: semaphore.NewWeighted(maxDiskReaders), children: make(map[identity.Key]*child)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.metrics = newServerMetrics(config.Registerer, s)
	if config.Subscriber != nil {
		s.freshness = config.Subscriber.receiver.freshness
		config.Subscriber.receiver.server.Store(s)
	} else {
		s.freshness = newFreshness()
		s.goroutines.Go(s.refreshVoter)
	}
	s.goroutines.Go(s.enforceGrants)
	config.Transport.Handle(transport.StreamFeed, s.handleStream)
	return s
}

// Close ends every subscription, and returns once the Server no longer uses the log or the store.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.goroutines.Wait()
	s.idleHolds.Close()
}

// GetStatus returns the current child counts.
func (s *Server) GetStatus() ServerStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return ServerStatus{
		VoterCount:    s.countChildrenLocked(membership.RoleVoter),
		FollowerCount: s.countChildrenLocked(membership.RoleFollower),
		LeafCount:     s.countChildrenLocked(membership.RoleLeaf),
		RelayCount:    s.countChildrenLocked(membership.RoleRelay),
	}
}

func (s *Server) countChildrenLocked(role membership.Role) int {
	count := 0
	for _, child := range s.children {
		if child.role == role {
			count++
		}
	}
	return count
}

// refreshVoter is the source of every fresh time in the tree below this voter.
func (s *Server) refreshVoter() {
	for {
		requestTime := s.freshness.getClock()
		raftIndex, err := s.requestReadIndex(s.ctx)
		if err == nil && s.config.Store.WaitForRaftIndex(s.ctx, raftIndex) == nil {
			s.freshness.advance(requestTime)
		}
		if sleep(s.ctx, refreshInterval) != nil {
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
func (s *Server) enforceGrants() {
	var checked *membership.List
	for sleep(s.ctx, memberCheckInterval) == nil {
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
		case <-s.ctx.Done():
		}
	}
}

func (s *Server) handleStream(stream *transport.Stream) {
	s.mutex.Lock()
	if s.ctx.Err() != nil {
		s.mutex.Unlock()
		return
	}
	s.goroutines.Add(1)
	s.mutex.Unlock()
	defer s.goroutines.Done()

	ctx, cancel := context.WithCancelCause(s.ctx)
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
	accepted := acceptance{s.computeCost(c.key, join.raftIndex), s.getDepth(), position.RaftIndex, position.Term}
	if err := c.conn.WriteMessage(messageAccept, accepted.encode()); err != nil {
		return err
	}
	return c.run(ctx)
}

// admitChild gives c a slot, or returns why not.
func (s *Server) admitChild(ctx context.Context, c *child, join joinRequest) *refusal {
	members := s.config.Store.Members()
	member := members.FindByKey(c.key)
	switch {
	case members == nil || !s.config.IsServing():
		return &refusal{reason: refusedUnavailable, text: "the upstream has not caught up since its start"}
	case member == nil || member.Role == membership.RoleClient:
		return &refusal{reason: refusedDenied, text: fmt.Sprintf("key %s is not a node in member list version %d", c.key, members.Version())}
	case member.Role != join.role:
		return &refusal{reason: refusedDenied, text: fmt.Sprintf("member %q has role %s, but subscribed as %s", member.Name, member.Role, join.role)}
	case member.Role == membership.RoleVoter && s.config.Subscriber != nil:
		return &refusal{reason: refusedDenied, text: "a voter copies only from voters"}
	}
	c.role, c.filter = member.Role, getGrantedFilter(member)
	c.isRelayed = func() bool { return isRelayed(s.config.Transport, c.key) }

	refused := &refusal{cost: s.computeCost(c.key, join.raftIndex)}
	if refused.cost > join.maxCost {
		refused.reason, refused.text = refusedCost, fmt.Sprintf("the upstream has cost %d, above the requested maximum of %d", refused.cost, join.maxCost)
	} else if !s.addChild(c) {
		refused.reason, refused.text = refusedFull, fmt.Sprintf("the upstream has no free slot for a %s", c.role)
	} else if err := s.excludeCycle(ctx, c); err != nil {
		refused.reason, refused.text = refusedUnavailable, fmt.Sprintf("the upstream cannot confirm its path to a voter: %v", err)
	} else {
		return nil
	}
	refused.vacancies = s.listVacancies()
	if members.Version() > join.membersVersion {
		refused.members = members
	}
	return refused
}

// excludeCycle proves that c is not above this node in the tree; see the package comment.
func (s *Server) excludeCycle(ctx context.Context, c *child) error {
	if s.config.Subscriber == nil || c.role != membership.RoleFollower {
		return nil
	}
	// When a whole tree reconnects at once, waiting briefly keeps its shape.
	s.config.Subscriber.receiver.reads.waitUntilAttached(ctx, reattachTimeout)
	_, err := s.requestReadIndex(ctx)
	return err
}

func (s *Server) addChild(c *child) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.children[c.key]; previous != nil {
		s.evictLocked(previous)
	}
	count := s.countChildrenLocked(c.role)
	switch {
	case c.role == membership.RoleLeaf && count >= s.config.MaxLeaves:
		return false
	case c.role == membership.RoleFollower && count >= s.config.MaxChildren:
		if c.isRelayed() || !s.evictRelayedFollowerLocked() {
			return false
		}
	}
	s.children[c.key] = c
	return true
}

// evictRelayedFollowerLocked frees a slot whose holder is a poor upstream. The
// newcomer brings slots of its own, so the evicted follower finds one below it.
func (s *Server) evictRelayedFollowerLocked() bool {
	for _, c := range s.children {
		if c.role == membership.RoleFollower && c.isRelayed() {
			s.evictLocked(c)
			return true
		}
	}
	return false
}

func (s *Server) evictLocked(c *child) {
	c.cancel(errEvicted)
	delete(s.children, c.key)
}

func (s *Server) removeChild(c *child) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.children[c.key] == c {
		delete(s.children, c.key)
	}
}

// listVacancies returns the shallowest vacancy below each child, shallowest first.
func (s *Server) listVacancies() []vacancy {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var vacancies []vacancy
	for _, c := range s.children {
		if v := c.vacancy.Load(); v != nil && !v.key.IsZero() {
			vacancies = append(vacancies, *v)
		}
	}
	slices.SortFunc(vacancies, func(a, b vacancy) int { return a.depth - b.depth })
	return vacancies[:min(len(vacancies), maxVacancies)]
}

// findVacancy returns the shallowest vacancy in this follower's subtree.
func (s *Server) findVacancy() vacancy {
	if !s.config.IsServing() || s.isStale() || s.isFedThroughRelay() {
		return vacancy{}
	}
	if s.GetStatus().FollowerCount < s.config.MaxChildren {
		return vacancy{s.config.Transport.Self(), s.getDepth()}
	}
	if vacancies := s.listVacancies(); len(vacancies) > 0 {
		return vacancies[0]
	}
	return vacancy{}
}

func (s *Server) getDepth() int {
	if s.config.Subscriber == nil {
		return 0
	}
	return s.config.Subscriber.GetStatus().Depth
}

func (s *Server) isStale() bool { return s.freshness.getStaleness() > getStalenessLimit(s.getDepth()) }

func (s *Server) isFedThroughRelay() bool {
	return s.config.Subscriber != nil && isRelayed(s.config.Transport, s.config.Subscriber.GetStatus().Upstream)
}

// computeCost returns the cost of this node as the upstream of childKey, which has or will have childRaftIndex.
func (s *Server) computeCost(childKey identity.Key, childRaftIndex uint64) int {
	roster := s.getRoster()
	member, self := roster.members.FindByKey(childKey), roster.members.FindByKey(s.config.Transport.Self())
	if member == nil || self == nil {
		return maxCost
	}
	cost := computePlacementCost(member, self, s.getDepth(), roster.hasFollowers)
	if s.isFedThroughRelay() {
		cost += costRelayed
	}
	if s.config.Subscriber == nil && roster.hasOtherVoters && s.config.IsLeader() {
		cost += costLeader
	}
	if s.isStale() {
		cost += costStale
		if s.config.Store.Position().RaftIndex <= childRaftIndex {
			cost += costExhausted
		}
	}
	return cost
}

func (s *Server) getRoster() roster {
	members := s.config.Store.Members()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.roster.members != members {
		s.roster = roster{members, len(members.FilterByRole(membership.RoleFollower)) > 0, len(members.FilterByRole(membership.RoleVoter)) > 1}
	}
	return s.roster
}

func isRelayed(t *transport.Transport, key identity.Key) bool {
	peer, _ := t.GetPeer(key)
	return peer.Path == transport.PathRelayed
}
