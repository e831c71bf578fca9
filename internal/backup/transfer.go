package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/fragment"
	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/snapshot"
	"github.com/delvane/peerlog/internal/store"
	"github.com/delvane/peerlog/internal/transport"
	"github.com/delvane/peerlog/internal/wire"
)

// The conversation on one backup stream, version 1. Numbers are varints.
//
//	client: request = version | minimum log index
//	node:   chunk..., and then end (empty) or error = code (1 byte) | text
const (
	protocolVersion = 1

	messageRequest = 1
	messageChunk   = 2
	messageEnd     = 3
	messageError   = 4

	maxRequestBytes  = 64
	maxTransferCount = 2
	frameTimeout     = 30 * time.Second
	minIndexTimeout  = 10 * time.Second
)

// Server sends backups to administrators.
type Server struct {
	store         *store.Store
	checkReadable func() error
	handlers      *transport.HandlerGroup
	transfers     *semaphore.Weighted
}

// Register serves backups of source, a full replica, while checkReadable returns nil.
func Register(t *transport.Transport, source *store.Store, checkReadable func() error) *Server {
	s := &Server{store: source, checkReadable: checkReadable, handlers: t.NewHandlerGroup(), transfers: semaphore.NewWeighted(maxTransferCount)}
	s.handlers.Handle(transport.StreamBackup, s.handleStream)
	return s
}

// Close ends the transfers, and returns once none uses the store.
func (s *Server) Close() { s.handlers.Close() }

func (s *Server) handleStream(ctx context.Context, stream *transport.Stream) {
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	conn := fragment.NewConn(stream)
	// A failure to send either message shows at the client as a truncated stream.
	if err := s.sendBackup(ctx, conn, stream.Peer()); err == nil {
		_ = conn.WriteMessage(messageEnd)
	} else {
		code := protocol.GetCode(err)
		if code == 0 {
			code = protocol.CodeUnavailable
		}
		_ = conn.WriteMessage(messageError, []byte{byte(code)}, []byte(err.Error()))
	}
}

func (s *Server) sendBackup(ctx context.Context, conn *fragment.Conn, peer identity.Key) error {
	messageType, payload, err := conn.ReadMessage(maxRequestBytes, frameTimeout)
	if err != nil {
		return err
	}
	decoder := wire.NewDecoder(payload)
	version, minLogIndex := decoder.ReadUint(), decoder.ReadUint()
	if messageType != messageRequest || version != protocolVersion || decoder.Finish() != nil {
		return protocol.Errorf(protocol.CodeInvalidArgument, "malformed backup request of type %d and version %d, expected version %d", messageType, version, protocolVersion)
	}
	if err := s.checkReadable(); err != nil {
		return err
	}
	if err := s.checkGrant(peer); err != nil {
		return err
	}
	if !s.transfers.TryAcquire(1) {
		return protocol.Errorf(protocol.CodeOverloaded, "the node is already sending %d backups", maxTransferCount)
	}
	defer s.transfers.Release(1)
	waitCtx, cancel := context.WithTimeout(ctx, minIndexTimeout)
	defer cancel()
	if err := s.store.WaitForLogIndex(waitCtx, minLogIndex); err != nil {
		return fmt.Errorf("the node is at log index %d and did not reach %d: %w", s.store.Position().LogIndex, minLogIndex, err)
	}
	return exportChunks(ctx, s.store, func(chunk []byte) error {
		if err := s.checkGrant(peer); err != nil {
			return err
		}
		return conn.WriteMessage(messageChunk, chunk)
	})
}

func (s *Server) checkGrant(peer identity.Key) error {
	if member := s.store.Members().FindByKey(peer); member == nil || !member.IsAdmin() {
		return protocol.Errorf(protocol.CodePermissionDenied, "a backup needs the admin grant, which key %s does not have", peer)
	}
	return nil
}

// exportChunks passes each chunk of a snapshot of everything in source to visit.
func exportChunks(ctx context.Context, source *store.Store, visit func(chunk []byte) error) error {
	export, err := source.OpenExport(nil, snapshot.Everything)
	if err != nil {
		return err
	}
	defer export.Close()
	return snapshot.SendChunks(ctx, export, nil, func(chunk snapshot.Chunk) error { return visit(chunk.Data) })
}

// Request names the backup that Download fetches.
type Request struct {
	ClusterID identity.ClusterID
	// Node is a voter or a follower.
	Node identity.Key
	// MinLogIndex is an index that the backup must include.
	MinLogIndex uint64
	// OnProgress, if set, is called after each chunk. The total is an estimate.
	OnProgress func(doneBytes, totalBytes int64)
}

// Download writes a backup file to output, verifying each chunk as it arrives.
// The node's refusal is a *protocol.Error.
func Download(ctx context.Context, t *transport.Transport, request Request, output io.Writer) (Summary, error) {
	dialCtx, cancel := context.WithTimeout(ctx, minIndexTimeout)
	defer cancel()
	stream, err := t.OpenStream(dialCtx, request.Node, transport.StreamBackup)
	if err != nil {
		return Summary{}, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	conn := fragment.NewConn(stream)
	if err := conn.WriteMessage(messageRequest, wire.AppendUint([]byte{protocolVersion}, request.MinLogIndex)); err != nil {
		return Summary{}, err
	}
	writer, err := newFileWriter(output, request.ClusterID, time.Now())
	for err == nil {
		messageType, payload, readErr := conn.ReadMessage(store.MaxChunkBytes, frameTimeout)
		switch {
		case readErr != nil:
			err = errors.Join(ctx.Err(), fmt.Errorf("the transfer broke off after %d bytes: %w", writer.summary.Bytes, readErr))
		case messageType == messageChunk:
			if err = writer.addChunk(payload); err == nil && request.OnProgress != nil {
				request.OnProgress(writer.chunks.last.DoneBytes, writer.chunks.last.TotalBytes)
			}
		case messageType == messageEnd:
			return writer.finish()
		case messageType == messageError && len(payload) > 0:
			err = &protocol.Error{Code: protocol.Code(payload[0]), Message: string(payload[1:])}
		default:
			err = fmt.Errorf("%w: unexpected backup message of type %d", wire.ErrMalformed, messageType)
		}
	}
	return Summary{}, err
}
