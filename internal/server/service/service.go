package service

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/base/suspend"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/server/jobwait"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/state/lock"
	"github.com/delvane/peerlog/internal/state/watch"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// Caller identifies who sent a request, and how.
type Caller struct {
	// Key is zero for a loopback etcd caller, who has the grants of this node.
	Key identity.Key
	// Forward sends a write on to the leader and retries it across leader changes,
	// instead of refusing it with CodeNotLeader.
	Forward bool
	// Connection tells the streams of one key apart, which share that key's part of the leader's queue.
	Connection uint64
	// IsVersion2 means that the caller speaks protocol version 2.
	IsVersion2 bool
	// Early, if set on a write that is not forwarded, may get its outcome before the commit.
	Early EarlyReceiver
	// IsBehind means that the calling goroutine has a backlog of requests, so it leaves optional work to the evaluator.
	IsBehind bool
}

// Replica is what keeps the store current: consensus on a voter, the feed elsewhere.
type Replica interface {
	// CheckReadable reports why the store must not be read yet, or nil.
	CheckReadable() error
	// ReadIndex returns a raft index that covers every write acknowledged before the call.
	ReadIndex(ctx context.Context) (uint64, error)
}

// Forwarder sends requests to the leader and retries them with a request ID.
type Forwarder interface {
	Submit(ctx context.Context, request *protocol.Request, done func(*protocol.Response, error))
	// RaiseFence keeps the writes whose contexts have ended from applying after later ones.
	RaiseFence()
}

// Config holds the parts of a node that the service uses.
type Config struct {
	Self       identity.Key
	FormerKeys []identity.Key     // of Self
	ClusterID  identity.ClusterID // as configured, which a succession keeps
	Store      *store.Store
	Log        *wal.Log
	Replica    Replica
	Consensus  *consensus.Node // nil unless the node is a voter
	// Subscriber is nil on a voter.
	Subscriber *feed.Subscriber
	// NewForwarder gets the service because the leader may be this node.
	NewForwarder func(*Service) Forwarder
	// GetLeader returns the leader, or a zero key if the node knows none.
	GetLeader func() (leader identity.Key, term uint64)
	// HasLeader reports whether the node is in contact with a leader, directly or through the feed.
	HasLeader func() bool
	// IsInMinority, if set, reports whether this node is a voter that reaches no majority of voters.
	IsInMinority func() bool
	// IsLagging, if set, reports whether this node is a voter that its clients should leave.
	IsLagging func() bool
	// GetVersionLimit is described at kv.VoterHealth. A voter needs it below the current cluster version.
	GetVersionLimit func(voter identity.Key) version.Limit
	// FindVoterLink is described at kv.VoterHealth. A voter needs it for every voter change but the first.
	FindVoterLink func(membersVersion uint64) (voterchain.Link, bool)
	// QueryDiskHeadroom returns how much another voter's store may grow. Without it no write is refused for space.
	QueryDiskHeadroom func(ctx context.Context, voter identity.Key) (store.DiskHeadroom, error)
	// QueryNodeVersion connects to a node, and returns the protocol version of that connection. A voter needs it.
	QueryNodeVersion func(ctx context.Context, node identity.Key) (version.Protocol, error)
	// Retention is needed on a voter.
	Retention RetentionMonitor
	// ProposeRoleChange, if not nil, passes the next automatic voter change to evaluate; see replacement.Monitor.
	ProposeRoleChange func(evaluate func(membership.RoleChange, kv.RolePrecondition) error)
	// GetStatus returns the node's status as JSON, as far as caller may see it.
	GetStatus func(caller Caller) []byte

	// Pauses may be nil.
	Pauses *suspend.PauseMonitor
	// MemoryBytes is the memory that the node plans with, of which the limits on reads and watches are fractions.
	MemoryBytes int64
	// Limits reports the use of each limit. It may be nil.
	Limits *share.Registry

	MaxRequestBytes  int
	MaxNamedRequests int
	MaxChangedKeys   int
	BatchCompression record.Compression
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
}

// Service executes requests on one node.
type Service struct {
	forwarder Forwarder
	spare     *rpc.Spare // nil on a voter
	fence     fenceTracker
	config    Config
	hub       *watch.Hub
	jobs      *jobwait.Dispatcher
	proposer  *proposer // nil unless the node is a voter
	freshness freshness
	watches   sync.Map // for each watch, a *func() error that rechecks its grant, and its context.CancelCauseFunc

	linearizableReads, localReads *readBatcher
	shortWaitReads                *readBatcher // linearizable, from a client that has another node to try
	readCounter                   prometheus.Counter

	// answeredIndex is the highest log index for which MakeVisible did not wait.
	answeredIndex atomic.Uint64
	// forwardedReadIndex is the highest log index of a read that another voter has served for this one.
	forwardedReadIndex atomic.Uint64

	limits  limits
	uploads uploadLimits
	// ctx ends when intake stops; it cancels the blocking requests.
	ctx      context.Context
	cancel   context.CancelFunc
	mutex    sync.RWMutex // orders blocking.Add before blocking.Wait
	blocking sync.WaitGroup
}

var (
	errStopping = protocol.Errorf(protocol.CodeUnavailable, "node is shutting down")
)

// New starts a service.
func New(config Config) *Service {
	config.MaxRequestBytes = cmp.Or(config.MaxRequestBytes, protocol.DefaultMaxRequestBytes)
	config.MaxNamedRequests = cmp.Or(config.MaxNamedRequests, kv.DefaultMaxNamedRequests)
	s := &Service{
		config: config, limits: newLimits(&config),
		hub: watch.NewHub(config.Store, config.Log, watch.Config{
			MemoryBytes: config.MemoryBytes / 16, Limits: config.Limits,
		}),
	}
	s.jobs = jobwait.NewDispatcher(config.Store, s.hub.Watch)
	s.uploads = newUploadLimits()
	s.limits.memory.events = s.hub.GetMemory()
	s.linearizableReads, s.localReads = newReadBatcher(s, protocol.ReadOptions{}), newReadBatcher(s, protocol.ReadOptions{Local: true})
	s.shortWaitReads = newReadBatcher(s, protocol.ReadOptions{MaxWait: protocol.FallbackWait})
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if config.Consensus != nil {
		s.proposer = startProposer(&s.config)
	}
	s.registerReadMetrics()
	s.forwarder = config.NewForwarder(s)
	s.fence.forwarder = s.forwarder
	if client, isRemote := s.forwarder.(*rpc.Client); isRemote && config.Consensus == nil {
		s.spare = rpc.NewSpare(client)
	}
	return s
}

// Close refuses new requests and ends reads, lock waits and watches. On a voter,
// call it after consensus has shut down, which answers the writes in flight.
func (s *Service) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	if s.proposer != nil {
		s.proposer.close()
	}
	if s.spare != nil {
		s.spare.Close()
	}
	s.hub.Close()
	s.blocking.Wait()
}

// Self returns the key of this node in its member list, which is a former key until the list has the last rotation.
func (s *Service) Self() identity.Key { return s.selectListedKey(s.Members(), s.config.Self) }

// selectListedKey returns the key that members has for this node if key is its current one, and otherwise key.
func (s *Service) selectListedKey(members *membership.List, key identity.Key) identity.Key {
	if key != s.config.Self {
		return key
	}
	return members.SelectListedKey(key, s.config.FormerKeys)
}

// Members returns the applied member list, or nil if the node has none yet.
func (s *Service) Members() *membership.List { return s.config.Store.Members() }

// GetLogIndex returns the applied log index.
func (s *Service) GetLogIndex() uint64 { return s.config.Store.Position().LogIndex }

// GetLeader returns the leader, or a zero key if this node knows none.
func (s *Service) GetLeader() (leader identity.Key, term uint64) { return s.config.GetLeader() }

// GetView returns what this node tells its clients about the cluster.
func (s *Service) GetView() protocol.View {
	view := protocol.View{ClusterVersion: s.config.Store.ClusterVersion(), IsLagging: s.isLagging()}
	view.Leader, view.Term = s.GetLeader()
	view.IsInMinority = view.Leader.IsZero() && s.config.IsInMinority != nil && s.config.IsInMinority()
	if members := s.Members(); members != nil {
		view.MembersVersion = members.Version()
	}
	return view
}

// HasLeader reports whether the node is in contact with a leader, directly or through the feed.
func (s *Service) HasLeader() bool { return s.config.HasLeader() }

// submitStatus answers with the status, or with CodeCompacted if logIndex is not 0 and the log lacks its events.
// A restore asks that of a node which has no quorum, and therefore serves no watch.
func (s *Service) submitStatus(caller Caller, logIndex uint64, done func(*protocol.Response, error)) {
	caller.Key = cmp.Or(caller.Key, s.Self()) // an etcd caller without TLS has the grants of the node
	response := &protocol.Response{LogIndex: s.GetLogIndex(), Status: s.config.GetStatus(caller)}
	if logIndex == 0 {
		done(response, nil)
		return
	}
	go func() { // the search reads the disk
		if _, err := s.config.Store.FindEventRaftIndex(logIndex); protocol.GetCode(err) == protocol.CodeCompacted {
			done(nil, err)
			return
		}
		done(response, nil)
	}()
}

// Submit starts a request and does not block. It calls done exactly once, on any
// goroutine, with a response or a *protocol.Error; done must not block.
func (s *Service) Submit(ctx context.Context, caller Caller, request *protocol.Request, done func(*protocol.Response, error)) {
	if request.Kind == protocol.KindGetStatus { // works while the node is not ready, and says why
		s.submitStatus(caller, request.Index, done)
		return
	}
	if err := kv.Validate(request, s.config.MaxRequestBytes); err != nil {
		done(nil, err)
		return
	}
	if request.Kind == protocol.KindTxn && !request.IsWrite() {
		s.readCounter.Inc()
	}
	s.submitValid(ctx, caller, request, false, done)
}

// submitValid is Submit after the validation. hasCurrentMembers makes a refusal by the member list final.
func (s *Service) submitValid(
	ctx context.Context, caller Caller, request *protocol.Request, hasCurrentMembers bool,
	done func(*protocol.Response, error),
) {
	if request.NeedsLeader() && !caller.Forward && !s.isLeader() {
		// The leader checks the grants: this node's member list may lag.
		done(nil, s.newNotLeaderError())
		return
	}
	if request.Read.Local {
		request.Read.MinIndex = max(request.Read.MinIndex, s.GetPromisedIndex())
	}
	isChangingMembers := s.isChangingMembers() // before the member list is read, or the change could end in between
	access, err := s.authorize(caller, request)
	switch {
	case err != nil && isChangingMembers && request.IsWrite() && !caller.Forward:
		done(nil, errMembersChanging)
	case err != nil && !hasCurrentMembers && needsCurrentMembers(request, err):
		s.resubmitWhenCurrent(ctx, caller, request, err, done)
	case err != nil:
		done(nil, err)
	case request.IsWrite():
		s.submitWrite(ctx, caller, request, access, done)
	case caller.Forward && s.shouldForwardRead(request):
		s.forwardRead(ctx, caller, request, done)
	case s.linearizableReads.accepts(request):
		s.linearizableReads.submit(pendingRead{caller, request, done})
	case s.shortWaitReads.accepts(request):
		s.shortWaitReads.submit(pendingRead{caller: caller, request: request, done: done})
	case s.localReads.accepts(request):
		s.localReads.submit(pendingRead{caller, request, done})
	case request.Kind == protocol.KindLock:
		s.startBlocking(ctx, caller, s.limits.lockWaits, done, func(ctx context.Context) (*protocol.Response, error) {
			return s.acquireLock(ctx, caller, request)
		})
	case request.Kind == protocol.KindTransferLeader:
		s.startBlocking(ctx, caller, s.limits.adminWaits, done, func(ctx context.Context) (*protocol.Response, error) {
			return &protocol.Response{LogIndex: s.GetLogIndex()}, s.transferLeadership(ctx, request, access)
		})
	case request.Kind == protocol.KindDeclareLost:
		s.startBlocking(ctx, caller, s.limits.adminWaits, done, func(ctx context.Context) (*protocol.Response, error) {
			return s.declareLost(ctx, request)
		})
	default:
		s.startRead(ctx, pendingRead{caller: caller, request: request, done: done}, false)
	}
}

// Execute runs a request and waits for its outcome.
func (s *Service) Execute(ctx context.Context, caller Caller, request *protocol.Request) (*protocol.Response, error) {
	type outcome struct {
		response *protocol.Response
		err      error
	}
	if caller.Forward && request.IsWrite() {
		write := s.fence.addWrite(ctx)
		defer s.fence.removeWrite(write)
	}
	result := make(chan outcome, 1)
	s.Submit(ctx, caller, request, func(response *protocol.Response, err error) { result <- outcome{response, err} })
	var cancelled <-chan struct{} // only a proposed write cannot be cancelled
	if request.IsWrite() {
		cancelled = ctx.Done()
	}
	select {
	case finished := <-result:
		return finished.response, finished.err
	case <-cancelled:
		if caller.Forward {
			s.forwarder.RaiseFence()
		}
		return nil, protocol.Errorf(protocol.CodeUnknownOutcome, "write is still in progress: %v", ctx.Err())
	}
}

// startBlocking runs work on a goroutine that Close cancels and joins.
func (s *Service) startBlocking(
	ctx context.Context, caller Caller, slots *share.Pool, done func(*protocol.Response, error),
	work func(context.Context) (*protocol.Response, error),
) {
	if err := acquireUnit(slots, caller.Key, protocol.CodeOverloaded); err != nil {
		done(nil, err)
		return
	}
	ctx, finish, err := s.registerBlocking(ctx)
	if err != nil {
		slots.Release(caller.Key, 1)
		done(nil, err)
		return
	}
	go func() {
		defer finish()
		response, err := work(ctx)
		slots.Release(caller.Key, 1)
		if err != nil {
			response, err = nil, convertError(ctx, err)
		}
		done(response, err)
	}()
}

// registerBlocking returns a context that Close cancels. Close waits for finish.
func (s *Service) registerBlocking(parent context.Context) (ctx context.Context, finish func(), err error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.ctx.Err() != nil {
		return nil, nil, errStopping
	}
	s.blocking.Add(1)
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(s.ctx, func() { cancel(errStopping) })
	return ctx, func() {
		stop()
		cancel(nil)
		s.blocking.Done()
	}, nil
}

// convertError gives every error of a read a code.
func convertError(ctx context.Context, err error) error {
	if typed, ok := errors.AsType[*protocol.Error](err); ok {
		return typed
	}
	if ctx.Err() != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "%v", context.Cause(ctx))
	}
	return protocol.Errorf(protocol.CodeStorageFailure, "%v", err)
}

func (s *Service) resolveAccess(caller Caller, origin protocol.Origin) (kv.Access, error) {
	members := s.Members()
	if members == nil {
		return kv.Access{}, protocol.Errorf(protocol.CodeUnavailable, "node has not received the member list yet")
	}
	if caller.Forward {
		return kv.NewListenerAccess(members, s.selectListedKey(members, s.config.Self), caller.Key)
	}
	return kv.NewAccess(members, s.selectListedKey(members, caller.Key), origin)
}

func (s *Service) authorize(caller Caller, request *protocol.Request) (kv.Access, error) {
	if request.Kind == protocol.KindTxn && !request.IsWrite() {
		if err := kv.VisitRanges(request.Txn, s.checkHeld, nil); err != nil {
			return kv.Access{}, err
		}
	}
	access, err := s.resolveAccess(caller, request.Origin)
	if err == nil {
		err = access.Authorize(request)
	}
	return access, err
}

// Bind returns the service as one caller sees it.
func (s *Service) Bind(caller Caller) lock.Backend { return boundService{s, caller} }

type boundService struct {
	service *Service
	caller  Caller
}

func (b boundService) Execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	return b.service.Execute(ctx, b.caller, request)
}

func (b boundService) Watch(ctx context.Context, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error) error {
	if lock.NeedsHistory(ctx) {
		ctx = b.service.addGapSource(ctx)
	} else {
		// After a compaction error a lock reads its queue again, which is sooner than the backfill.
		ctx = watch.WithoutBackfillWait(ctx)
	}
	return b.service.watchForLock(ctx, b.caller, request, send)
}
