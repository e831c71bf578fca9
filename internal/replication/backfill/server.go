package backfill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/retention"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	requestTimeout = 5 * time.Second
	// applyTimeout covers a source that trails the requester by the ordinary lag.
	applyTimeout = 500 * time.Millisecond
)

var (
	errSuperseded = errors.New("the requester has started another fetch")
	errNotServing = errors.New("the source has not caught up since its start")
)

// ServerConfig configures a Server.
type ServerConfig struct {
	Transport *transport.Transport
	Store     *store.Store
	// IsServing reports whether the node is verified, and so safe to copy from.
	IsServing func() bool
	IsLeader  func() bool
	// BuildReport is nil except on a voter.
	BuildReport func() (retention.Report, error)
	Registerer  prometheus.Registerer
}

// Server lets other replicas copy from the log of a voter or a follower.
type Server struct {
	config    ServerConfig
	handlers  *transport.HandlerGroup
	sentBytes prometheus.Counter

	mutex sync.Mutex // guards senders
	// senders has at most one for each member, which bounds their memory.
	senders map[identity.Key]*sender
}

// NewServer starts to accept backfill streams on config.Transport.
func NewServer(config ServerConfig) *Server {
	s := &Server{
		config:   config,
		handlers: config.Transport.NewHandlerGroup(),
		senders:  map[identity.Key]*sender{},
		sentBytes: promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "peerlog_backfill_sent_bytes_total", Help: "Bytes of past entries sent to other nodes.",
		}),
	}
	s.handlers.Handle(transport.StreamBackfill, s.handleStream)
	return s
}

// Close returns once the Server no longer uses the store.
func (s *Server) Close() { s.handlers.Close() }

func (s *Server) handleStream(ctx context.Context, stream *transport.Stream) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	conn := fragment.NewConn(stream)
	if err := s.serveRequest(ctx, cancel, conn, stream.Peer()); err != nil {
		_ = conn.WriteMessage(messageError, []byte(err.Error())) // the requester also notices a closed stream
	}
}

func (s *Server) serveRequest(
	ctx context.Context, cancel context.CancelCauseFunc, conn *fragment.Conn, key identity.Key,
) error {
	members := s.config.Store.Members()
	if members == nil {
		return errNotServing
	}
	requester := members.FindByKey(key)
	if requester == nil || (!requester.Role.IsFullReplica() && requester.Role != membership.RoleLeaf) {
		return fmt.Errorf("key %s is not a voter, follower or leaf in member list version %d",
			key.ShortString(), members.Version())
	}
	messageType, payload, err := conn.ReadMessage(maxRequestBytes, requestTimeout)
	if err != nil {
		return err
	}
	if messageType == messageListRanges {
		return conn.WriteMessage(messageRangeList, s.listRanges().encode())
	}
	if !s.config.IsServing() {
		return errNotServing
	}
	switch messageType {
	case messageReport:
		if !requester.ObeysFloor() || s.config.BuildReport == nil {
			return errors.New("only voters and standbys exchange reports")
		}
		return s.serveReport(ctx, conn, payload)
	case messageRangeQuery:
		request, err := wire.Decode(payload, readRangeQuery)
		if err != nil {
			return err
		}
		confirmErr := s.config.Store.ConfirmSuffixes()
		// A requester that obeys the floor has the entries after the span, and offers them to this node.
		if confirmErr == nil && requester.ObeysFloor() {
			confirmErr = s.config.Store.CheckSuffixesCompared(request.afterIndex, request.throughIndex)
		}
		reply, err := s.buildRangeList(ctx, request)
		if err != nil {
			return err
		}
		if len(reply.pieces) == 0 && confirmErr != nil {
			return confirmErr
		}
		return conn.WriteMessage(messageRangeList, reply.encode())
	case messageFetch:
		request, err := wire.Decode(payload, readFetch)
		if err != nil {
			return err
		}
		started := &sender{server: s, conn: conn, requester: requester, request: request, cancel: cancel}
		defer s.registerSender(started)()
		return started.run(ctx)
	default:
		return newUnexpectedMessageError(messageType)
	}
}

func (s *Server) serveReport(ctx context.Context, conn *fragment.Conn, payload []byte) error {
	minRaftIndex, err := wire.Decode(payload, (*wire.Decoder).ReadUint)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	_ = s.config.Store.WaitForRaftIndex(ctx, minRaftIndex) // the report names the applied index
	report, err := s.config.BuildReport()
	if err != nil {
		return err
	}
	return conn.WriteMessage(messageReport, report.Encode())
}

func (s *Server) registerSender(started *sender) (unregister func()) {
	key := started.requester.Key
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.senders[key]; previous != nil {
		previous.cancel(errSuperseded)
	}
	s.senders[key] = started
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.senders[key] == started {
			delete(s.senders, key)
		}
	}
}

// listRanges returns what the node holds now. It denies nothing, so the node need not have caught up.
func (s *Server) listRanges() rangeList {
	local := s.config.Store
	reply := rangeList{retention: local.GetLastRetention()}
	for _, held := range local.ListStoredRanges() {
		heldSpan := span{afterIndex: held.AfterIndex, throughIndex: held.ThroughIndex}
		if !heldSpan.isEmpty() && held.ThroughIndex > 1 { // the first entry has no events
			reply.pieces = append(reply.pieces, piece{span: heldSpan, isEventsOnly: held.IsEventsOnly})
		}
	}
	return reply
}

func (s *Server) buildRangeList(ctx context.Context, request rangeQuery) (rangeList, error) {
	local := s.config.Store
	// A source that is behind may still receive the span, so its denial would mean nothing.
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	if err := local.WaitForRaftIndex(ctx, request.throughIndex); err != nil {
		return rangeList{}, fmt.Errorf("the source has not applied Raft index %d: %w", request.throughIndex, err)
	}
	// The gaps are listed first, so that a complete source reports every range that it has copied.
	gaps, err := local.ListGaps()
	if err != nil {
		return rangeList{}, err
	}
	// An unreadable file may return, so its entries must not be denied. It may also return or fail during this call.
	surveyed := request.span
	checkReadable := func() error { return local.CheckHistoryReadable(surveyed.afterIndex, surveyed.throughIndex) }
	unreadableErr := checkReadable()
	reply := rangeList{
		isComplete:  len(gaps) == 0 && local.CheckRetainedReadable() == nil,
		isLeader:    s.config.IsLeader(),
		retention:   local.GetLastRetention(),
		afterTerm:   s.getTerm(request.afterIndex),
		throughTerm: s.getTerm(request.throughIndex),
	}
	if request.startLogIndex != 0 {
		raftIndex, err := local.FindRaftIndex(request.startLogIndex)
		if errors.Is(err, store.ErrBackfillPending) {
			return reply, cmp.Or(unreadableErr, checkReadable())
		}
		if err != nil { // the source lacks that log index
			return reply, local.Err()
		}
		request.afterIndex = max(request.afterIndex, raftIndex-1)
	}
	for _, held := range local.ListRanges() {
		shared := request.intersect(span{afterIndex: held.AfterIndex, throughIndex: held.ThroughIndex})
		if !shared.isEmpty() {
			reply.pieces = append(reply.pieces, piece{span: shared, isEventsOnly: held.IsEventsOnly})
		}
	}
	if len(reply.pieces) == 0 {
		return reply, cmp.Or(unreadableErr, checkReadable())
	}
	return reply, nil
}

// getTerm returns 0 if the source does not know the term at raftIndex.
func (s *Server) getTerm(raftIndex uint64) uint64 {
	term, err := s.config.Store.GetHistoryTerm(raftIndex)
	if err != nil {
		return 0
	}
	return term
}
