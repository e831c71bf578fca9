package outbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
)

// endlessUpload delivers parts of an upload without end.
type endlessUpload struct{ replyPipe }

func (endlessUpload) ReadFrameWithin(time.Duration) (frameType uint8, payload []byte, err error) {
	return queued.FrameUploadPart, make([]byte, partBytes), nil
}

func TestUpstreamRefusesUploadsBeyondItsMemory(t *testing.T) {
	memory := semaphore.NewWeighted(2 * partBytes)
	first := &reservingStream{Stream: endlessUpload{}, memory: memory}
	second := &reservingStream{Stream: endlessUpload{}, memory: memory}
	receivePart := func(stream queued.Stream) error {
		_, _, err := queued.ReceiveFrame(stream, uploadTimeout)
		return err
	}
	require.NoError(t, receivePart(first))
	require.NoError(t, receivePart(second))
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(receivePart(second)))
	second.releaseMemory()
	require.NoError(t, receivePart(first))
}

// startOnlyUpload records the payload of a FrameUploadStart, and answers nothing.
type startOnlyUpload struct {
	replyPipe
	start []byte
}

func (s *startOnlyUpload) WriteFrame(_ uint8, parts ...[]byte) error {
	s.start = parts[0]
	return errInjected
}

func TestUpstreamRefusesALargeUploadBeforeItsFirstPart(t *testing.T) {
	leaf := &startOnlyUpload{}
	_, err := exchangeParts(leaf, make([]byte, 3*partBytes))
	require.ErrorIs(t, err, errInjected)

	replies := make(replyPipe, 1)
	upstream := &reservingStream{Stream: endlessUpload{replies}, memory: semaphore.NewWeighted(2 * partBytes)}
	partial := partialUploads{byLeaf: map[identity.Key]*partialUpload{}}
	_, err = partial.receiveParts(upstream, leafKey.Public(), leaf.start)
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
	require.Empty(t, replies, "the leaf sends its parts after the offset")
}
