package relay

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/delvane/peerlog/internal/network/transport"
)

const (
	// An idle direction holds only the small buffer. It borrows a large one while data is flowing.
	smallBufferBytes = 4 << 10
	largeBufferBytes = 128 << 10
	// Even a metered leaf polls more often than this, so a direction that makes no progress is dead.
	progressTimeout = 24 * time.Second
	// deadlineInterval separates two extensions of the deadlines, so the timeout may be shorter by that much.
	deadlineInterval = time.Second
)

var largeBufferPool = sync.Pool{New: func() any { return new([largeBufferBytes]byte) }}

// splice copies one direction until it fails. It does not use splice(2),
// whose pipe would add two descriptors and a hidden 1 MiB queue per direction.
func (s *Server) splice(ctx context.Context, destination, source net.Conn, limiter *rate.Limiter) {
	small := make([]byte, smallBufferBytes)
	var large *[largeBufferBytes]byte
	var extendTime time.Time
	var poller transport.TCPPoller
	for startTime := time.Now(); ; {
		poller.PollSocket(destination, time.Since(startTime))
		if now := time.Now(); !now.Before(extendTime) {
			extendTime = now.Add(deadlineInterval)
			_ = source.SetReadDeadline(now.Add(progressTimeout))
			_ = destination.SetWriteDeadline(now.Add(progressTimeout))
		}
		buffer := small
		if large != nil {
			buffer = large[:]
		}
		if limiter != nil {
			buffer = buffer[:min(len(buffer), limiter.Burst())]
		}
		count, err := source.Read(buffer)
		if err != nil || limiter != nil && limiter.WaitN(ctx, count) != nil {
			return
		}
		if _, err := destination.Write(buffer[:count]); err != nil {
			return
		}
		s.relayedBytes.Add(float64(count))
		if count >= smallBufferBytes && large == nil {
			large = largeBufferPool.Get().(*[largeBufferBytes]byte)
		} else if count < smallBufferBytes && large != nil {
			largeBufferPool.Put(large)
			large = nil
		}
	}
}
