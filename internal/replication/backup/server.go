package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// The conversation on one backup stream. Numbers are varints.
//
//	client: request = 1 | minimum log index, or
//	        events request = 1 | Raft index | term | accepts gaps | voters' oldest log index, or
//	        members request = 1 (both from protocol version 2), or
//	        log request, from protocol version 4; see log_stream.go
//	node:   record..., and then end (empty) or error = code (1 byte) | text
//
// The one record that answers a members request is the version of the last member list in the log.
const (
	protocolVersion = 1

	messageRequest        = 1
	messageRecord         = 2
	messageEnd            = 3
	messageError          = 4
	messageEventsRequest  = 5
	messageMembersRequest = 6
	messageLogRequest     = 7

	maxRequestBytes  = 64 << 10 // for the prefixes of a log request
	maxTransferCount = 2
	frameTimeout     = 30 * time.Second
	catchUpTimeout   = 10 * time.Second
)

// Source is the running full replica that a Server copies from.
type Source struct {
	Log   *wal.Log
	Store *store.Store
	// CheckReadable reports why Store must not be read, or nil.
	CheckReadable func() error
	// ReadIndex returns a Raft index that covers everything acknowledged before the call.
	ReadIndex func(context.Context) (uint64, error)
}

// Server sends backups and the log to admins and to the members of registered archives.
type Server struct {
	source     Source
	self       identity.Key
	handlers   *transport.HandlerGroup
	transfers  *semaphore.Weighted
	logStreams *semaphore.Weighted
}

// Register serves backups of source.
func Register(t *transport.Transport, source Source) *Server {
	s := &Server{
		source:     source,
		self:       t.Self(),
		handlers:   t.NewHandlerGroup(),
		transfers:  semaphore.NewWeighted(maxTransferCount),
		logStreams: semaphore.NewWeighted(maxLogStreamCount),
	}
	s.handlers.Handle(transport.StreamBackup, s.handleStream)
	return s
}

// Close ends the transfers, and returns once none uses the store.
func (s *Server) Close() { s.handlers.Close() }

func (s *Server) handleStream(ctx context.Context, stream *transport.Stream) {
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	conn := fragment.NewConn(stream)
	// A failure to send either message shows at the client as a truncated stream.
	if err := s.serveRequest(ctx, conn, stream.Peer(), stream.Version()); err == nil {
		_ = conn.WriteMessage(messageEnd)
	} else {
		code := protocol.GetCode(err)
		if code == 0 {
			code = protocol.CodeUnavailable
		}
		_ = conn.WriteMessage(messageError, []byte{byte(code)}, []byte(err.Error()))
	}
}

// transferRequest is a decoded request of any type.
type transferRequest struct {
	messageType       uint8
	minLogIndex       uint64
	snapshot          store.Position // without the log index
	acceptsGaps       bool
	votersOldestIndex uint64
	log               LogRequest
}

func readRequest(conn *fragment.Conn) (transferRequest, error) {
	messageType, payload, err := conn.ReadMessage(maxRequestBytes, frameTimeout)
	if err != nil {
		return transferRequest{}, err
	}
	request := transferRequest{messageType: messageType}
	decoder := wire.NewDecoder(payload)
	switch version := decoder.ReadUint(); {
	case version != protocolVersion:
		decoder.Failf("version is %d, expected %d", version, protocolVersion)
	case messageType == messageRequest:
		request.minLogIndex = decoder.ReadUint()
	case messageType == messageEventsRequest:
		request.snapshot = store.Position{RaftIndex: decoder.ReadUint(), Term: decoder.ReadUint()}
		request.acceptsGaps, request.votersOldestIndex = decoder.ReadBool(), decoder.ReadUint()
	case messageType == messageLogRequest:
		request.log = readLogRequest(decoder)
	case messageType != messageMembersRequest:
		decoder.Failf("unknown message type %d", messageType)
	}
	if err := decoder.Finish(); err != nil {
		return transferRequest{}, protocol.Errorf(protocol.CodeInvalidArgument, "decode backup request: %v", err)
	}
	return request, nil
}

func (s *Server) serveRequest(
	ctx context.Context, conn *fragment.Conn, peer identity.Key, peerVersion version.Protocol,
) error {
	request, err := readRequest(conn)
	if err != nil {
		return err
	}
	if request.messageType == messageMembersRequest { // also on a node that has restarted without a quorum
		return s.sendMembersVersion(conn, peer)
	}
	if err := s.source.CheckReadable(); err != nil {
		return err
	}
	if err := checkCopyGrant(s.source.Store, peer, request.log.Prefixes); err != nil {
		return err
	}
	// An older command labels the file with its own format version, and its restore then misreads or drops newer state.
	if clusterVersion := s.source.Store.ClusterVersion(); peerVersion < clusterVersion {
		return protocol.Errorf(protocol.CodeInvalidArgument,
			"the cluster is at version %d, and this command has version %d; upgrade it to take a backup",
			clusterVersion, peerVersion)
	}
	sendRecord := func(content []byte) error {
		if err := checkCopyGrant(s.source.Store, peer, request.log.Prefixes); err != nil {
			return err
		}
		return conn.WriteMessage(messageRecord, content)
	}
	if request.messageType == messageLogRequest {
		return s.sendLog(ctx, request.log, sendRecord)
	}
	if !s.transfers.TryAcquire(1) {
		return protocol.Errorf(protocol.CodeOverloaded, "the node is already sending %d backups", maxTransferCount)
	}
	defer s.transfers.Release(1)
	if request.messageType == messageEventsRequest {
		return s.sendEvents(ctx, request, sendRecord)
	}
	if request.minLogIndex != 0 {
		if err := s.waitUntilCurrent(ctx, request.minLogIndex); err != nil {
			return err
		}
	}
	return exportChunks(ctx, s.source.Store, sendRecord)
}

func (s *Server) sendLog(ctx context.Context, request LogRequest, sendRecord func([]byte) error) error {
	if !s.logStreams.TryAcquire(1) {
		return protocol.Errorf(protocol.CodeOverloaded, "the node is already feeding %d archivers", maxLogStreamCount)
	}
	defer s.logStreams.Release(1)
	sender := logSender{
		state:            s.source.Store,
		request:          request,
		sendRecord:       sendRecord,
		waitUntilCurrent: func() error { return s.waitUntilCurrent(ctx, 0) },
	}
	return sender.run(ctx)
}

func (s *Server) sendMembersVersion(conn *fragment.Conn, peer identity.Key) error {
	if err := checkCopyGrant(s.source.Store, peer, nil); err != nil {
		return err
	}
	members, err := (&Replica{Log: s.source.Log, Store: s.source.Store}).ReadNewestMembers()
	if err != nil {
		return err
	}
	return conn.WriteMessage(messageRecord, wire.AppendUint(nil, members.Version()))
}

// waitUntilCurrent waits for everything acknowledged so far. minLogIndex alone would
// not cover it, because a lease's grant or revocation need not raise the log index.
func (s *Server) waitUntilCurrent(ctx context.Context, minLogIndex uint64) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	state := s.source.Store
	if err := state.WaitForLogIndex(ctx, minLogIndex); err != nil {
		return fmt.Errorf("the node is at log index %d and did not reach %d: %w", state.Position().LogIndex, minLogIndex, err)
	}
	raftIndex, err := s.source.ReadIndex(ctx)
	if err == nil {
		err = state.WaitForRaftIndex(ctx, raftIndex)
	}
	if err != nil {
		return fmt.Errorf("the node cannot confirm that it is current: %w", err)
	}
	return nil
}

func (s *Server) sendEvents(ctx context.Context, request transferRequest, sendRecord func([]byte) error) error {
	state := s.source.Store
	waitCtx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	if err := state.WaitForRaftIndex(waitCtx, request.snapshot.RaftIndex); err != nil {
		return fmt.Errorf("the node did not reach Raft index %d: %w", request.snapshot.RaftIndex, err)
	}
	// The hold asks retention to wait for the export. It precedes the check, which it keeps true.
	hold := s.source.Log.Hold(0)
	defer hold.Release()
	export := eventExport{
		send:       func(entry wal.Entry) error { return sendRecord(encodeEventEntry(entry)) },
		onProgress: hold.Advance,
	}
	if !request.acceptsGaps {
		var err error
		if export.startIndex, export.required, err = s.planExport(request); err != nil {
			return err
		}
	}
	return export.run(ctx, state, request.snapshot)
}

// planExport returns the Raft index after which the export begins, and the entries that it must not skip.
// It fails if the node lacks a part of what the cluster retains.
func (s *Server) planExport(request transferRequest) (startIndex uint64, required []wal.Range, err error) {
	state := s.source.Store
	startIndex = state.FindCompleteStart() // before the floor, which only rises
	policy, hasPolicy := state.GetRetentionPolicy()
	switch floor := policy.Floor; {
	case !hasPolicy:
		return 0, state.ListRanges(), s.checkLongestLog(request.votersOldestIndex)
	case floor.RaftIndex > request.snapshot.RaftIndex:
		return 0, nil, fmt.Errorf("%w: the floor at log index %d has passed the snapshot", errOvertaken, floor.LogIndex)
	case startIndex > floor.RaftIndex:
		return 0, nil, fmt.Errorf("it lacks a part of the log above the retention floor at index %d", floor.LogIndex)
	default:
		return startIndex, []wal.Range{{AfterIndex: floor.RaftIndex, ThroughIndex: request.snapshot.RaftIndex}}, nil
	}
}

// checkLongestLog is for a cluster without a floor. It fails if another node may hold events that this one lacks.
func (s *Server) checkLongestLog(votersOldestIndex uint64) error {
	state := s.source.Store
	gaps, err := state.ListGaps()
	if err != nil {
		return err
	}
	if len(gaps) > 0 {
		return fmt.Errorf("it is still copying the log through index %d from its peers", gaps[len(gaps)-1].Through.LogIndex)
	}
	if s.source.Log.HasUnreadableEntries(0, math.MaxUint64) {
		return errors.New("a part of its log is unreadable")
	}
	if self := state.Members().FindByKey(s.self); self != nil && self.RaftID != 0 {
		return nil // the client has compared the voters' logs
	}
	oldestIndex, err := state.GetOldestLogIndex()
	if err == nil && oldestIndex > max(record.InitialLogIndex+1, votersOldestIndex) {
		return fmt.Errorf("it has the log only from index %d", oldestIndex)
	}
	return err
}

// exportChunks passes each chunk of a snapshot of everything in source to visit.
func exportChunks(ctx context.Context, source *store.Store, visit func(chunk []byte) error) error {
	export, err := source.OpenExport(nil, snapshot.Everything)
	if err != nil {
		return err
	}
	defer export.Close()
	export.RunInBackground()
	export.KeepLastChanges()
	return snapshot.SendChunks(ctx, export, func(chunk snapshot.Chunk) error { return visit(chunk.Data) })
}
