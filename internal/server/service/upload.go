package service

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/state/kv"
)

const (
	// uploadWindowBytes of uploads are between their verification and their commit. So their rate falls as the commit
	// time rises, and a backlog of any size adds a bounded delay to the other writes. See journal/outbox.md.
	uploadWindowBytes = 3 << 20
	// minUploadBytes is charged for a smaller upload.
	minUploadBytes = 1 << 10
)

// uploadLimits hold back the uploads of outboxes, whose callers do not wait. Both serve in order of arrival.
type uploadLimits struct {
	// verifiers leaves three quarters of the cores to the other writes, whatever the signatures cost.
	verifiers *semaphore.Weighted
	window    *semaphore.Weighted
	signer    atomic.Pointer[ResultSigner]
}

// ResultSigner returns the signed form of the committed result of upload.
type ResultSigner func(upload, result []byte) []byte

// SetResultSigner lets the leader take the uploads that need a signed result.
func (s *Service) SetResultSigner(signer ResultSigner) { s.uploads.signer.Store(&signer) }

func newUploadLimits() uploadLimits {
	return uploadLimits{
		verifiers: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/4, 1))),
		window:    semaphore.NewWeighted(uploadWindowBytes),
	}
}

// enqueueUpload verifies the signatures of write on a goroutine of its own, and then passes it to the evaluator.
// The memory limit of the sender's stream bounds those goroutines.
func (s *Service) enqueueUpload(write queuedWrite) {
	if upload := write.Request.Upload; queued.NeedsSignedResult(upload) {
		signer := s.uploads.signer.Load()
		if signer == nil {
			write.done(nil, protocol.Errorf(protocol.CodeUnavailable, "the node is starting"))
			return
		}
		// An early outcome may never commit, and its confirmation could not carry the signature.
		write.early, write.done = nil, signer.wrapDone(upload, write.done)
	}
	ctx, finish, err := s.registerBlocking(write.ctx)
	if err != nil {
		write.done(nil, err)
		return
	}
	go func() {
		defer finish()
		weight := int64(min(max(len(write.Request.Upload), minUploadBytes), uploadWindowBytes))
		if err := s.uploads.window.Acquire(ctx, weight); err != nil {
			write.done(nil, convertError(ctx, err))
			return
		}
		done := write.done
		write.done = func(response *protocol.Response, err error) {
			s.uploads.window.Release(weight)
			done(response, err)
		}
		if write.Upload, err = s.prepareUpload(ctx, write.Request); err != nil {
			write.done(nil, convertError(ctx, err))
			return
		}
		s.proposer.enqueue(write)
	}()
}

// wrapDone returns a function that passes done a signed result. It signs on a goroutine of its own, so that
// the replies to other writes do not wait.
func (sign ResultSigner) wrapDone(upload []byte, done func(*protocol.Response, error)) func(*protocol.Response, error) {
	return func(response *protocol.Response, err error) {
		if err != nil {
			done(response, err)
			return
		}
		go func() {
			signed := *response
			signed.Status = sign(upload, response.Status)
			done(&signed, nil)
		}()
	}
}

func (s *Service) prepareUpload(ctx context.Context, request *protocol.Request) (*kv.Upload, error) {
	if err := s.uploads.verifiers.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.uploads.verifiers.Release(1)
	var state kv.State
	if !s.config.Store.IsInstalling() { // a lookup would wait for the install
		state = s.config.Store
	}
	return kv.PrepareUpload(request.Upload, s.config.ClusterID, s.config.MaxRequestBytes, state)
}

// SubmitUpload passes the upload of a leaf's outbox on to the leader, and returns the encoded result.
func (s *Service) SubmitUpload(ctx context.Context, upload []byte) (result []byte, err error) {
	finished := make(chan struct{})
	request := &protocol.Request{Kind: protocol.KindUploadOutbox, Upload: upload}
	s.forwarder.Submit(ctx, request, func(response *protocol.Response, refusal error) {
		if err = refusal; err == nil {
			result = response.Status
		}
		close(finished)
	})
	<-finished // the forwarder ends a call whose context has ended
	return result, err
}
