package etcdapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/watch"
)

const (
	// noWatchID marks a refused watch, and a progress notice for a whole stream.
	noWatchID = -1
	// progressInterval applies to watches that ask for progress notices.
	progressInterval = 5 * time.Second
)

type watchServer struct {
	pb.UnimplementedWatchServer
	*Server
}

// watchStream multiplexes the watches of one gRPC stream. Each watch has its
// own goroutine and sends from it, so gRPC's flow control is the only queue.
type watchStream struct {
	streamCall
	server *Server
	conn   *connection
	stream pb.Watch_WatchServer
	isNode bool // see isNodeClient

	mutex   sync.Mutex // guards the fields below and stream.Send
	watches map[int64]*streamWatch
	nextID  int64
}

// streamWatch is one watch of a stream.
type streamWatch struct {
	request          *pb.WatchCreateRequest
	cancel           context.CancelFunc
	progressRequests chan struct{}
	answered         chan struct{} // closed once the create request has its response
	startIndex       uint64        // 0 for a watch that starts after the applied index
	// isWithinRevision is set while the watch's goroutine holds watchStream.mutex between two responses.
	// Clients drop a response of another watch that arrives between the fragments of one revision.
	isWithinRevision bool

	// Guarded by watchStream.mutex.
	id                  int64 // noWatchID until the watch is confirmed
	isProgressRequested bool
}

func (s watchServer) Watch(stream pb.Watch_WatchServer) error {
	return s.serveStream(stream, func(call streamCall) error {
		w := &watchStream{
			streamCall: call, server: s.Server, conn: getConnection(call.ctx), stream: stream,
			isNode: isNodeClient(call.ctx), watches: make(map[int64]*streamWatch),
		}
		for {
			request, err := stream.Recv()
			if errors.Is(err, io.EOF) && hasMalformedBody(w.conn) {
				return nil // the gateway reports the error
			}
			if errors.Is(err, io.EOF) { // the watches outlive a half-close
				<-call.ctx.Done()
			}
			if err != nil {
				return err
			}
			switch {
			case request.GetCreateRequest() != nil:
				err = w.createWatch(request.GetCreateRequest())
			case request.GetCancelRequest() != nil:
				err = w.cancelWatch(request.GetCancelRequest().WatchId)
			case request.GetProgressRequest() != nil:
				w.requestProgress()
			}
			if err != nil {
				return err
			}
		}
	})
}

// createWatch returns after answering request, because clients match answers to requests by order.
func (w *watchStream) createWatch(request *pb.WatchCreateRequest) error {
	converted := convertWatchRequest(request)
	// The watch keeps request, whose filters and unknown fields have no limit and no reservation.
	request.Filters = nil
	request.ProtoReflect().SetUnknown(nil)
	w.mutex.Lock()
	isDuplicate := request.WatchId != 0 && w.watches[request.WatchId] != nil
	w.mutex.Unlock()
	switch end := converted.GetUpperBound(); {
	case request.StartRevision < 0:
		return w.refuseWatch(rpctypes.ErrCompacted.Error())
	case end != nil && bytes.Compare(converted.Key, end) >= 0:
		return w.refuseWatch("mvcc: watcher range is empty")
	case isDuplicate || request.WatchId == noWatchID:
		return w.refuseWatch("mvcc: duplicate watch ID provided on the WatchStream")
	}
	if promisedIndex := w.server.service.GetPromisedIndex(); promisedIndex != 0 && request.StartRevision == 0 {
		converted.StartIndex = promisedIndex + 1
	}
	ctx, cancel := context.WithCancel(w.ctx)
	added := &streamWatch{
		request: request, startIndex: converted.StartIndex, cancel: cancel,
		progressRequests: make(chan struct{}, 1), answered: make(chan struct{}), id: noWatchID,
	}
	w.server.workers.Go(func() {
		defer cancel()
		err := w.server.service.WatchRevisions(watch.WithProgressRequests(ctx, added.progressRequests), w.caller, converted,
			func(response *protocol.WatchResponse) error { return w.sendResponse(added, response) })
		if added.isWithinRevision { // the client has fragments that nothing will complete
			w.cancel(status.Errorf(codes.Unavailable, "peerlog: %v", err))
			w.mutex.Unlock()
		} else if ctx.Err() == nil {
			if err := w.endWatch(added, err); err != nil {
				w.cancel(err)
			}
		}
	})
	select {
	case <-added.answered:
		return nil
	case <-w.ctx.Done():
		return w.ctx.Err()
	}
}

func convertWatchRequest(request *pb.WatchCreateRequest) *protocol.WatchRequest {
	converted := &protocol.WatchRequest{
		KeyRange:      protocol.KeyRange{Key: request.Key, End: request.RangeEnd},
		StartIndex:    clampToUnsigned(request.StartRevision),
		OmitPuts:      slices.Contains(request.Filters, pb.WatchCreateRequest_NOPUT),
		OmitDeletes:   slices.Contains(request.Filters, pb.WatchCreateRequest_NODELETE),
		PreviousValue: request.PrevKv,
		AllowsPartial: request.Fragment,
	}
	if len(converted.Key) == 0 {
		converted.Key = []byte{0}
	}
	if request.ProgressNotify {
		converted.ProgressInterval = progressInterval
	}
	return converted
}

func (w *watchStream) newCurrentHeader() *pb.ResponseHeader {
	return w.server.newHeader(w.server.service.GetLogIndex())
}

func (w *watchStream) refuseWatch(reason string) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := w.stream.Send(&pb.WatchResponse{
		Header: w.newCurrentHeader(), WatchId: noWatchID, Created: true, Canceled: true, CancelReason: reason,
	})
	if err == nil && w.isNode {
		return errRestartStream
	}
	return err
}

// confirmWatchLocked assigns the watch's ID and answers its create request.
func (w *watchStream) confirmWatchLocked(added *streamWatch, header *pb.ResponseHeader) error {
	defer close(added.answered)
	if added.id = added.request.WatchId; added.id == 0 {
		for w.watches[w.nextID] != nil {
			w.nextID++
		}
		added.id = w.nextID
		w.nextID++
	}
	w.watches[added.id] = added
	return w.stream.Send(&pb.WatchResponse{Header: header, WatchId: added.id, Created: true})
}

func (w *watchStream) sendResponse(source *streamWatch, response *protocol.WatchResponse) error {
	fragments := w.encodeFragments(source, response.Events)
	defer func() {
		for _, unsent := range fragments {
			unsent.hold.release()
		}
	}()
	if !source.isWithinRevision {
		w.mutex.Lock()
	}
	err := w.sendResponseLocked(source, response, fragments)
	source.isWithinRevision = err == nil && response.IsPartial()
	if !source.isWithinRevision {
		w.mutex.Unlock()
	}
	return err
}

func (w *watchStream) sendResponseLocked(
	source *streamWatch, response *protocol.WatchResponse, fragments []fragment,
) error {
	header := w.server.newHeader(response.LogIndex)
	switch {
	case source.id == noWatchID:
		if source.request.StartRevision != 0 && !w.isNode {
			header = w.newCurrentHeader()
		} else if source.startIndex != 0 {
			header.Revision = int64(source.startIndex - 1)
		}
		return w.confirmWatchLocked(source, header)
	case w.watches[source.id] != source:
		return context.Canceled
	case len(response.Events) > 0:
		converted := &pb.WatchResponse{Header: header, WatchId: source.id}
		if response.IsPartial() {
			converted.Fragment = true
			header.Revision++ // that of the last event
		}
		return w.sendFragmentsLocked(fragments, converted)
	}
	// A notice for the whole stream must hold for every watch at one revision.
	// With several watches that would stall them all, so each sends its own.
	id := source.id
	if source.isProgressRequested && len(w.watches) == 1 {
		id = noWatchID
	}
	source.isProgressRequested = false
	start := int64(source.startIndex)
	if header.Revision+1 < start || (header.Revision < start && start > int64(w.server.service.GetLogIndex())) {
		return nil // the watch starts in the future and has no progress yet
	}
	return w.stream.Send(&pb.WatchResponse{Header: header, WatchId: id})
}

// endWatch reports why the service ended a watch. An error ends the whole stream.
func (w *watchStream) endWatch(ended *streamWatch, cause error) error {
	typed, ok := errors.AsType[*protocol.Error](cause)
	switch {
	case !ok:
		return cause
	case typed.Code == protocol.CodeCompacted:
		return w.reportCompaction(ended, typed.Index, "")
	case typed.Code == protocol.CodeTooLarge && typed.Index != 0:
		// This is the only error that clientv3 reports for one running watch, and its callers then read
		// the keys again. After any other it would ask the next node for the same revision, without end.
		return w.reportCompaction(ended, typed.Index, "peerlog: "+typed.Message)
	case ended.id == noWatchID && !typed.Code.IsRetryable():
		defer close(ended.answered)
		return w.refuseWatch(convertError(cause).Error())
	case !w.isNode && !w.caller.Key.IsZero() && w.server.service.Members().FindByKey(w.caller.Key) == nil:
		// The next stream is refused as a whole, which clientv3 reports. etcd3 would only retry it.
		return status.Errorf(codes.Unavailable, "peerlog: %v", cause)
	case typed.Code == protocol.CodePermissionDenied || typed.Code == protocol.CodeNotHeld:
		// After the end of the stream, clientv3 can deadlock on the refusals of the watches that it resumes.
		return w.reportCompaction(ended, w.server.service.GetLogIndex()+1, "peerlog: "+typed.Message)
	default:
		return status.Errorf(codes.Unavailable, "peerlog: %v", cause)
	}
}

func (w *watchStream) reportCompaction(ended *streamWatch, oldestIndex uint64, reason string) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if ended.id == noWatchID {
		if err := w.confirmWatchLocked(ended, w.newCurrentHeader()); err != nil {
			return err
		}
	}
	if w.watches[ended.id] != ended {
		return nil
	}
	delete(w.watches, ended.id)
	// A client resumes at oldestIndex, which on a lagging node can be below the revisions that it has seen.
	oldestIndex = max(oldestIndex, ended.startIndex)
	// Revision 0, as in etcd: a client must not take this response for progress.
	return w.stream.Send(&pb.WatchResponse{
		Header: w.server.newHeader(0), WatchId: ended.id,
		Canceled: true, CancelReason: reason, CompactRevision: int64(oldestIndex),
	})
}

func (w *watchStream) cancelWatch(id int64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	cancelled := w.watches[id]
	if cancelled == nil {
		return nil
	}
	delete(w.watches, id)
	cancelled.cancel()
	return w.stream.Send(&pb.WatchResponse{Header: w.newCurrentHeader(), WatchId: id, Canceled: true})
}

func (w *watchStream) requestProgress() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, target := range w.watches {
		target.isProgressRequested = true
		syncutil.Notify(target.progressRequests)
	}
}
