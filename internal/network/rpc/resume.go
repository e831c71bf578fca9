package rpc

import (
	"errors"

	"github.com/delvane/peerlog/internal/base/resume"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
)

// maxInterruptedResponses leaves a single interruption to an ordinary retry.
const maxInterruptedResponses = 2

// ErrInterrupted is described at Target.WithInterruptionLimit.
var ErrInterrupted = errors.New("long responses were interrupted repeatedly")

// resumeState lets one request stream continue the messages that the end of another has interrupted.
type resumeState struct {
	chunks            *resume.Cache // of responses and member lists
	offeredGeneration uint64        // of chunks; the writer's
	offer             resume.Offer  // the chunks of requests that the node has
	partialBytes      int64         // of the response that the end of the stream has interrupted
}

// writeOffer writes nothing unless a message was interrupted since the stream's last offer.
func (s *resumeState) writeOffer(stream *transport.Stream) error {
	generation := s.chunks.GetGeneration()
	if generation == s.offeredGeneration {
		return nil
	}
	s.offeredGeneration = generation
	return writeChunkOffer(stream, s.chunks)
}

func writeChunkOffer(stream *transport.Stream, chunks *resume.Cache) error {
	offer := chunks.EncodeOffer()
	if len(offer) == 0 {
		return nil
	}
	return stream.WriteFrame(protocol.FrameChunkOffer, offer)
}

// savePartialResponse follows the end of stream.
func (c *Client) savePartialResponse(
	assembler *protocol.MessageAssembler, resumed *resumeState, stream *transport.Stream,
) {
	generation := resumed.chunks.GetGeneration()
	if byteCount := assembler.SavePartial(resumed.chunks, stream); resumed.chunks.GetGeneration() != generation {
		resumed.partialBytes = int64(byteCount)
		c.interruptedCount.Add(1)
	}
}

// recordResumeProgress restarts the retry timeout of each call in flight on ended, if that stream got further within
// a long message than the call's earlier streams did.
func (c *Client) recordResumeProgress(ended *link, byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, call := range ended.sent {
		if byteCount > call.retry.resumedBytes {
			call.retry.resumedBytes, call.retry.isFailing = byteCount, false
		}
	}
}

// getChunkCache returns the cache for the messages from source. The trusted nodes share one, so that any of them
// continues the response of another. A leaf has its own, because it must not learn the hashes of other values.
func (c *Client) getChunkCache(source *link) *resume.Cache {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directory.isTrusted(source.key) {
		return &c.chunks
	}
	return &source.chunks
}

func (c *Client) clearChunkCaches() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.chunks.Clear()
	for _, link := range c.links {
		link.chunks.Clear()
	}
}
