package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/network/transport"
)

// ErrNoEventSource is wrapped by the error of a Download when every node refuses to send its events.
var ErrNoEventSource = errors.New("no node can send all appended events")

// Request names the backup that Download fetches.
type Request struct {
	ClusterID identity.ClusterID
	// Node is a voter or a follower, which sends the snapshot.
	Node identity.Key
	// EventSources are asked in order for the appended events. With none, the backup has no events.
	EventSources []identity.Key
	// VotersOldestIndex is the lowest log index at which a voter's complete log begins, or 0 if that is unknown.
	// A follower that joined late sends its events only if its log reaches as far back.
	VotersOldestIndex uint64
	// MinLogIndex is an index that the backup must include. If it is 0, the backup is
	// whatever the nodes hold. Otherwise it includes everything that was acknowledged
	// before the call, and a node that lacks retained events refuses to send its own.
	MinLogIndex uint64
	// OnProgress, if set, is called after each chunk. The total is an estimate.
	OnProgress func(doneBytes, totalBytes int64)
	// OnEventsStart, if set, is called after the snapshot.
	OnEventsStart func()
}

// Download writes a backup file to output, verifying each record as it arrives.
// A node's refusal is a *protocol.Error.
func Download(ctx context.Context, t *transport.Transport, request Request, output io.Writer) (Summary, error) {
	hasEvents := len(request.EventSources) > 0
	writer, err := newFileWriter(output, request.ClusterID, time.Now(), hasEvents)
	if err != nil {
		return Summary{}, err
	}
	payload := wire.AppendUint([]byte{protocolVersion}, request.MinLogIndex)
	err = receiveRecords(ctx, t, request.Node, messageRequest, payload, func(chunk []byte) error {
		err := writer.addChunk(chunk)
		if err == nil && request.OnProgress != nil {
			request.OnProgress(writer.chunks.last.DoneBytes, writer.chunks.last.TotalBytes)
		}
		return err
	})
	if err == nil && hasEvents {
		err = downloadEvents(ctx, t, request, writer)
	}
	if err != nil {
		return Summary{}, err
	}
	return writer.finish()
}

func downloadEvents(ctx context.Context, t *transport.Transport, request Request, writer *fileWriter) error {
	if err := writer.startEvents(); err != nil {
		return err
	}
	if request.OnEventsStart != nil {
		request.OnEventsStart()
	}
	payload := wire.AppendUint([]byte{protocolVersion}, writer.events.snapshot.RaftIndex)
	payload = wire.AppendUint(payload, writer.events.snapshot.Term)
	payload = wire.AppendBool(payload, request.MinLogIndex == 0)
	payload = wire.AppendUint(payload, request.VotersOldestIndex)
	var refusals error
	for _, source := range request.EventSources {
		hasStarted := false
		err := receiveRecords(ctx, t, source, messageEventsRequest, payload, func(encoded []byte) error {
			hasStarted = true
			return writer.addEvents(encoded)
		})
		if err == nil || hasStarted || ctx.Err() != nil {
			return err
		}
		refusals = errors.Join(refusals, fmt.Errorf("node %s: %w", source.ShortString(), err))
	}
	return fmt.Errorf("%w:\n%w", ErrNoEventSource, refusals)
}

// QueryMembersVersion returns the version of the last member list in the log of node, applied or not.
func QueryMembersVersion(ctx context.Context, t *transport.Transport, node identity.Key) (uint64, error) {
	var listVersion uint64
	err := receiveRecords(ctx, t, node, messageMembersRequest, []byte{protocolVersion}, func(payload []byte) error {
		decoder := wire.NewDecoder(payload)
		listVersion = decoder.ReadUint()
		return decoder.Finish()
	})
	return listVersion, err
}

// receiveRecords sends one request to node, and passes each record of the answer to visit.
func receiveRecords(
	ctx context.Context, t *transport.Transport, node identity.Key,
	requestType uint8, request []byte, visit func([]byte) error,
) error {
	dialCtx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	stream, err := t.OpenStream(dialCtx, node, transport.StreamBackup)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	conn := fragment.NewConn(stream)
	err = conn.WriteMessage(requestType, request)
	for receivedBytes := 0; err == nil; {
		messageType, payload, readErr := conn.ReadMessage(max(maxRecordBytes, maxTailRecordBytes), frameTimeout)
		switch {
		case readErr != nil:
			err = errors.Join(ctx.Err(), fmt.Errorf("the transfer broke off after %d bytes: %w", receivedBytes, readErr))
		case messageType == messageRecord:
			receivedBytes += len(payload)
			err = visit(payload)
		case messageType == messageEnd:
			return nil
		case messageType == messageError && len(payload) > 0:
			err = &protocol.Error{Code: protocol.Code(payload[0]), Message: string(payload[1:])}
		default:
			err = fmt.Errorf("%w: unexpected backup message of type %d", wire.ErrMalformed, messageType)
		}
	}
	return err
}
