package outbox

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/queued"
)

// replyPipe carries the types of an upstream's frames to a leaf, and discards the leaf's upload.
type replyPipe chan uint8

func (p replyPipe) WriteFrame(frameType uint8, _ ...[]byte) error {
	if frameType != queued.FrameUpload {
		p <- frameType
	}
	return nil
}

func (replyPipe) Flush() error { return nil }

func (p replyPipe) ReadFrameWithin(timeout time.Duration) (frameType uint8, _ []byte, _ error) {
	select {
	case frameType = <-p:
		return frameType, nil, nil
	case <-time.After(timeout):
		return 0, nil, os.ErrDeadlineExceeded
	}
}

func TestLongQueueAtAnUpstreamSendsEachUploadOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leafCount = 200
		var submittedCount atomic.Int64
		f := &Forwarder{inFlight: semaphore.NewWeighted(maxForwardedBytes)}
		f.submit = func(ctx context.Context, _ []byte) ([]byte, error) {
			submittedCount.Add(1)
			return nil, syncutil.Sleep(ctx, time.Second)
		}
		upload, errs := make([]byte, maxForwardedBytes), make([]error, leafCount)
		var running sync.WaitGroup
		for index := range leafCount {
			pipe := make(replyPipe, leafCount)
			running.Go(func() {
				result, err := f.forwardUpload(t.Context(), pipe, upload)
				queued.SendOutcome(pipe, result, err)
			})
			running.Go(func() {
				_, errs[index] = queued.ExchangeFrames(pipe, queued.FrameUpload, upload, queued.FrameDone, uploadTimeout)
			})
		}
		running.Wait()
		require.NoError(t, errors.Join(errs...))
		require.EqualValues(t, leafCount, submittedCount.Load())
	})
}
