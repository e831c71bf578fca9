package outbox

import (
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
)

var errUploadMemoryUsed = protocol.Errorf(protocol.CodeOverloaded,
	"the uploads of other leaves use a tenth of the upstream's memory_bytes")

// reservingStream reserves the payload of each frame that it reads, until releaseMemory.
type reservingStream struct {
	queued.Stream
	memory        *semaphore.Weighted
	reservedBytes int64
}

func (s *reservingStream) ReadFrameWithin(timeout time.Duration) (frameType uint8, payload []byte, err error) {
	if frameType, payload, err = s.Stream.ReadFrameWithin(timeout); err != nil {
		return 0, nil, err
	}
	if err := s.reserveMemory(int64(len(payload))); err != nil {
		return 0, nil, err
	}
	return frameType, payload, nil
}

func (s *reservingStream) reserveMemory(sizeBytes int64) error {
	if !s.memory.TryAcquire(sizeBytes) {
		return errUploadMemoryUsed
	}
	s.reservedBytes += sizeBytes
	return nil
}

func (s *reservingStream) releaseMemory() { s.memory.Release(s.reservedBytes) }
