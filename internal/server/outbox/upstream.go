package outbox

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/network/transport"
)

// An upload takes the connection that the leaf has for its feed, and its upstream passes it on to the leader. So an
// outbox adds no connection, and the leader shares its queue between a few upstreams and the other members, whatever
// the number of leaves.

const (
	// maxForwardedBytes of uploads are in flight from one upstream. That is about 40,000 writes of 1 KB in a second
	// at a commit time of 50 ms. The others wait at the upstream, in order of arrival.
	maxForwardedBytes = 2 << 20
	// uploadOverheadBytes is charged for each upload besides its size.
	uploadOverheadBytes = 1 << 10
	// That wait has no limit. With one, a long queue would serve only the uploads that are about to reach it, and the
	// others would cross their links again. So the upstream reports each waitReportInterval that an upload still waits.
	waitReportInterval = 10 * time.Second
	// commitTimeout starts after the wait. uploadTimeout bounds the silence of an upstream.
	commitTimeout = 15 * time.Second
	uploadTimeout = waitReportInterval + commitTimeout + 5*time.Second
	dialTimeout   = 10 * time.Second
)

// newUploadFunc returns the UploadFunc of a leaf. getUpstream returns a zero key while it has no subscription.
func newUploadFunc(keyed *transport.Transport, getUpstream func() identity.Key) UploadFunc {
	return func(ctx context.Context, upload []byte) ([]byte, error) {
		upstream := getUpstream()
		if upstream.IsZero() {
			return nil, errOffline
		}
		result, err := sendUpload(ctx, keyed, upstream, upload, false)
		if !errors.Is(err, transport.ErrVersion) {
			return result, err
		}
		// An upstream of version 2 passes no upload on.
		voters := keyed.Members().FilterByRole(membership.RoleVoter)
		if len(voters) == 0 {
			return nil, err
		}
		return sendUpload(ctx, keyed, voters[rand.N(len(voters))].Key, upload, true)
	}
}

func sendUpload(
	ctx context.Context, keyed *transport.Transport, peer identity.Key, upload []byte, releasesConnection bool,
) ([]byte, error) {
	dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	stream, err := keyed.OpenStream(dialCtx, peer, transport.StreamUpload)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	var result []byte
	if len(upload) > maxUploadBytes && stream.Version() >= version.V4 {
		result, err = exchangeParts(stream, upload)
	} else {
		result, err = queued.ExchangeFrames(stream, queued.FrameUpload, upload, queued.FrameDone, uploadTimeout)
	}
	if releasesConnection { // an idle connection would cost the leaf its pings
		stream.ReleaseConnection()
	}
	if err != nil {
		return nil, fmt.Errorf("upload through %s: %w", peer.ShortString(), err)
	}
	return result, nil
}

// Forwarder passes the uploads of leaves on to the leader. It runs on voters and followers.
type Forwarder struct {
	transport *transport.Transport
	submit    UploadFunc
	handlers  *transport.HandlerGroup
	inFlight  *semaphore.Weighted
	// memory covers the uploads that are being received, wait or are in flight.
	memory  *semaphore.Weighted
	partial partialUploads

	mutex sync.Mutex
	// latest has the one stream that each leaf may keep open, which bounds its memory and its share.
	latest map[identity.Key]*transport.Stream
}

// RegisterForwarder serves the upload streams of keyed. submit takes an upload to the leader.
// The uploads take at most memoryBytes, unless a single one is larger.
func RegisterForwarder(keyed *transport.Transport, submit UploadFunc, memoryBytes int64) *Forwarder {
	f := &Forwarder{
		transport: keyed, submit: submit, handlers: keyed.NewHandlerGroup(),
		inFlight: semaphore.NewWeighted(maxForwardedBytes), latest: map[identity.Key]*transport.Stream{},
	}
	f.partial.byLeaf = map[identity.Key]*partialUpload{}
	memoryBytes = max(memoryBytes, maxUploadFrameBytes+uploadOverheadBytes)
	f.memory, f.partial.maxBytes = semaphore.NewWeighted(memoryBytes), int(min(memoryBytes, maxPartialBytes))
	f.handlers.Handle(transport.StreamUpload, f.serveUpload)
	return f
}

// Close ends the uploads in flight, which their leaves repeat.
func (f *Forwarder) Close() { f.handlers.Close() }

func (f *Forwarder) serveUpload(ctx context.Context, stream *transport.Stream) {
	if sender := f.transport.Members().FindByKey(stream.Peer()); sender == nil || sender.Role != membership.RoleLeaf {
		queued.SendOutcome(stream, nil, protocol.Errorf(protocol.CodePermissionDenied, "only a leaf has an outbox"))
		return
	}
	f.transport.LimitInput(stream, stream.Peer())
	defer f.replaceStream(stream)()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	reserving := &reservingStream{Stream: stream, memory: f.memory}
	defer reserving.releaseMemory()
	frameType, upload, err := queued.ReceiveFrame(reserving, uploadTimeout)
	switch {
	case errors.Is(err, errUploadMemoryUsed):
		queued.SendOutcome(stream, nil, err)
		return
	case err == nil && frameType == queued.FrameUploadStart:
		if upload, err = f.partial.receiveParts(reserving, stream.Peer(), upload); err != nil {
			queued.SendOutcome(stream, nil, err)
			return
		}
	case err != nil || frameType != queued.FrameUpload:
		return
	}
	ctx, cancel := watchStream(ctx, stream)
	defer cancel()
	result, err := f.forwardUpload(ctx, stream, upload)
	if err == nil {
		f.partial.deleteUpload(stream.Peer())
	}
	queued.SendOutcome(stream, result, err)
}

// watchStream returns a context that also ends when stream does.
func watchStream(parent context.Context, stream *transport.Stream) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		select {
		case <-stream.Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// replaceStream closes the earlier stream of the same leaf, which has given it up.
func (f *Forwarder) replaceStream(stream *transport.Stream) (remove func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if earlier := f.latest[stream.Peer()]; earlier != nil {
		earlier.Close()
	}
	f.latest[stream.Peer()] = stream
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.latest[stream.Peer()] == stream {
			delete(f.latest, stream.Peer())
		}
	}
}

func (f *Forwarder) forwardUpload(ctx context.Context, stream queued.Stream, upload []byte) ([]byte, error) {
	weight := min(int64(len(upload))+uploadOverheadBytes, maxForwardedBytes)
	if err := f.waitForTurn(ctx, stream, weight); err != nil {
		return nil, err
	}
	defer f.inFlight.Release(weight)
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	return f.submit(ctx, upload)
}

// waitForTurn acquires weight of inFlight. A report that fails needs no handling, because its stream ends ctx.
func (f *Forwarder) waitForTurn(ctx context.Context, stream queued.Stream, weight int64) error {
	acquired := make(chan error, 1)
	go func() { acquired <- f.inFlight.Acquire(ctx, weight) }()
	for {
		select {
		case err := <-acquired:
			return err
		case <-time.After(waitReportInterval):
			_ = queued.SendFrame(stream, queued.FrameProgress, nil)
		}
	}
}
