package outbox

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
)

// An upload with one large write can take longer than any connection of a flapping link lasts. So from version 4 on it
// is sent in parts, and the upstream keeps those of an interrupted one. The repetition of an upload has the same bytes.

const (
	// partBytes takes a link of 128 kbit/s half a second.
	partBytes = 8 << 10
	// maxPartialBytes bounds the interrupted uploads of all leaves of one upstream.
	maxPartialBytes = 64 << 20
	// maxUploadFrameBytes is above the encoding of the largest batch.
	maxUploadFrameBytes = 2 * queued.MaxBatchBytes
)

// exchangeParts is ExchangeFrames for an upload, of which it sends only what the upstream lacks.
func exchangeParts(stream queued.Stream, upload []byte) ([]byte, error) {
	digest := sha256.Sum256(upload)
	start := wire.AppendUint(digest[:], uint64(len(upload)))
	reply, err := queued.ExchangeFrames(stream, queued.FrameUploadStart, start, queued.FrameUploadOffset, uploadTimeout)
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(reply)
	offset := decoder.ReadUint()
	if decoder.Finish() != nil || offset > uint64(len(upload)) {
		return nil, fmt.Errorf("%w: the upstream has %d of the %d bytes of an upload", wire.ErrMalformed, offset, len(upload))
	}
	for part := range slices.Chunk(upload[offset:], partBytes) {
		if err := queued.SendFrame(stream, queued.FrameUploadPart, part); err != nil {
			return nil, err
		}
	}
	return queued.ExchangeFrames(stream, queued.FrameUpload, nil, queued.FrameDone, uploadTimeout)
}

// partialUpload has the first bytes of the upload with the SHA-256 digest.
type partialUpload struct {
	digest     string
	content    []byte
	updateTime time.Time
}

// partialUploads has at most one upload of each leaf. It is safe for concurrent use.
type partialUploads struct {
	mutex     sync.Mutex
	byLeaf    map[identity.Key]*partialUpload
	usedBytes int
	maxBytes  int // 0 is maxPartialBytes
}

// addPart appends part to the upload of leaf with digest, if that has offset bytes. It returns what is kept of that
// upload, which is not changed afterwards. An empty part only reads.
func (p *partialUploads) addPart(leaf identity.Key, digest string, offset int, part []byte) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	kept := p.byLeaf[leaf]
	if kept == nil || kept.digest != digest {
		p.deleteLocked(leaf)
		kept = &partialUpload{digest: digest}
		p.byLeaf[leaf] = kept
	}
	if kept.updateTime = time.Now(); len(kept.content) == offset {
		kept.content = append(kept.content, part...)
		p.usedBytes += len(part)
	}
	for p.usedBytes > cmp.Or(p.maxBytes, maxPartialBytes) {
		p.deleteLocked(p.findOldestLocked())
	}
	return slices.Clip(kept.content)
}

func (p *partialUploads) findOldestLocked() (leaf identity.Key) {
	var oldest *partialUpload
	for key, candidate := range p.byLeaf {
		if oldest == nil || candidate.updateTime.Before(oldest.updateTime) {
			leaf, oldest = key, candidate
		}
	}
	return leaf
}

func (p *partialUploads) deleteLocked(leaf identity.Key) {
	if kept := p.byLeaf[leaf]; kept != nil {
		p.usedBytes -= len(kept.content)
		delete(p.byLeaf, leaf)
	}
}

func (p *partialUploads) deleteUpload(leaf identity.Key) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.deleteLocked(leaf)
}

// receiveParts returns the whole upload whose FrameUploadStart has the payload start. The leader verifies its content.
// It reserves the whole size first, so a leaf that is refused sends no part.
func (p *partialUploads) receiveParts(reserving *reservingStream, leaf identity.Key, start []byte) ([]byte, error) {
	stream, decoder := reserving.Stream, wire.NewDecoder(start)
	digest, sizeBytes := string(decoder.ReadRaw(sha256.Size)), decoder.ReadUint()
	if decoder.Finish() != nil || sizeBytes > maxUploadFrameBytes {
		return nil, protocol.Errorf(protocol.CodeTooLarge,
			"the start of an upload has %d bytes, and announces %d", len(start), sizeBytes)
	}
	if err := reserving.reserveMemory(int64(sizeBytes)); err != nil {
		return nil, err
	}
	// The stream has its own copy, so that an upload which is evicted meanwhile still completes.
	upload := append(make([]byte, 0, sizeBytes), p.addPart(leaf, digest, 0, nil)...)
	if err := queued.SendFrame(stream, queued.FrameUploadOffset, wire.AppendUint(nil, uint64(len(upload)))); err != nil {
		return nil, err
	}
	for {
		frameType, part, err := queued.ReceiveFrame(stream, uploadTimeout)
		switch {
		case err != nil:
			return nil, err
		case frameType == queued.FrameUpload:
			return upload, nil
		case frameType != queued.FrameUploadPart || uint64(len(upload)+len(part)) > sizeBytes:
			return nil, protocol.Errorf(protocol.CodeTooLarge,
				"a part of an upload has frame type %d and ends at byte %d", frameType, len(upload)+len(part))
		}
		p.addPart(leaf, digest, len(upload), part)
		upload = append(upload, part...)
	}
}
