package fragment

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/wire"
)

// frameQueue is a Stream that reads what was written. Each frame starts with its type.
type frameQueue struct{ frames [][]byte }

func (q *frameQueue) ReadFrameWithin(time.Duration) (uint8, []byte, error) {
	if len(q.frames) == 0 {
		return 0, nil, io.EOF
	}
	frame := q.frames[0]
	q.frames = q.frames[1:]
	return frame[0], frame[1:], nil
}

func (q *frameQueue) WriteFrame(frameType uint8, parts ...[]byte) error {
	q.frames = append(q.frames, append([]byte{frameType}, bytes.Join(parts, nil)...))
	return nil
}

func (q *frameQueue) GetPartialPayload() []byte        { return nil }
func (q *frameQueue) Flush() error                     { return nil }
func (q *frameQueue) SetWriteDeadline(time.Time) error { return nil }

func TestMessagesRoundTripInShortFrames(t *testing.T) {
	content := make([]byte, 3*MaxFrameBytes+1)
	_, err := rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, err)
	for _, length := range []int{0, 1, MaxFrameBytes, MaxFrameBytes + 1, 2 * MaxFrameBytes, len(content)} {
		var queue frameQueue
		conn, message := NewConn(&queue), content[:length]
		require.NoError(t, conn.WriteMessage(7, message[:length/3], nil, message[length/3:], nil))
		for _, frame := range queue.frames {
			require.LessOrEqual(t, len(frame)-1, MaxFrameBytes)
		}
		messageType, actual, err := conn.ReadMessage(length, time.Second)
		require.NoError(t, err)
		require.EqualValues(t, 7, messageType)
		require.Equal(t, message, actual)
		require.Empty(t, queue.frames)
	}
}

func TestMalformedMessagesAreRejected(t *testing.T) {
	for name, frames := range map[string][][]byte{
		"frame above the limit":   {{1, 1, 2, 3, 4, 5}},
		"message above the limit": {wire.AppendUint([]byte{0, 1}, 1<<63)},
		"truncated header":        {{0, 1}},
		"empty fragment":          {{0, 1, 2}, {0}},
		"overlong fragment":       {{0, 1, 2}, {0, 1, 2, 3}},
		"interleaved message":     {{0, 1, 2}, {1, 1, 2}},
	} {
		_, _, err := NewConn(&frameQueue{frames}).ReadMessage(4, time.Second)
		require.ErrorIs(t, err, wire.ErrMalformed, name)
	}
}

func FuzzReadMessage(f *testing.F) {
	f.Add([]byte{1, 3}, []byte{1, 2}, []byte{3})
	f.Fuzz(func(t *testing.T, header, first, second []byte) {
		var queue frameQueue
		for _, payload := range [][]byte{header, first, second} {
			require.NoError(t, queue.WriteFrame(frameFragment, payload))
		}
		if _, message, err := NewConn(&queue).ReadMessage(16, time.Second); err == nil {
			require.LessOrEqual(t, len(message), 16)
			require.True(t, bytes.HasPrefix(bytes.Join([][]byte{first, second}, nil), message))
		}
	})
}
