package rpc

import (
	"github.com/delvane/peerlog/internal/base/resume"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
)

// resumeState lets one request stream continue the messages that the end of another has interrupted.
type resumeState struct {
	chunks            *resume.Cache // of responses and member lists
	offeredGeneration uint64        // of chunks; the writer's
	offer             resume.Offer  // the chunks of requests that the node has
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
	if len(offer) == 0 || stream.Version() < version.V2 {
		return nil
	}
	return stream.WriteFrame(protocol.FrameChunkOffer, offer)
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
