package service

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
)

// newVerifierSlots leaves three quarters of the cores to the other writes, whatever the uploads cost.
func newVerifierSlots() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/4, 1)))
}

// enqueueUpload verifies the signatures of write on a goroutine of its own, and then passes it to the evaluator.
// The memory limit of the sender's stream bounds those goroutines.
func (s *Service) enqueueUpload(write queuedWrite) {
	ctx, finish, err := s.registerBlocking(write.ctx)
	if err != nil {
		write.done(nil, err)
		return
	}
	go func() {
		defer finish()
		if write.Upload, err = s.prepareUpload(ctx, write.Request); err != nil {
			write.done(nil, convertError(ctx, err))
			return
		}
		s.proposer.enqueue(write)
	}()
}

func (s *Service) prepareUpload(ctx context.Context, request *protocol.Request) (*kv.Upload, error) {
	if err := s.verifierSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.verifierSlots.Release(1)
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
