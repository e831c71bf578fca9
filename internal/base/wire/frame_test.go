package wire

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestLengthFieldAloneAllocatesLittle(t *testing.T) {
	reader := NewFrameReader(bytes.NewReader(AppendFrameHeader(nil, 1, 1<<30)), 1<<30)
	_, _, err := reader.ReadFrame()
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.LessOrEqual(t, cap(reader.payload), maxEagerBytes)
}

func TestFrameLargerThanTheFirstAllocation(t *testing.T) {
	expected := bytes.Repeat([]byte("0123456"), 3<<20)
	_, payload, err := NewFrameReader(bytes.NewReader(AppendFrame(nil, 1, expected)), len(expected)).ReadFrame()
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, payload))
}

// The frames read are exactly a prefix of the input, even if a read times out, and the error says what follows.
func FuzzFrameReader(f *testing.F) {
	const limit = 300
	valid := AppendFrame(AppendFrame(nil, 1, []byte("payload")), 2, nil)
	for length := range len(valid) + 1 {
		f.Add(valid[:length])
	}
	f.Add(AppendFrame(nil, 1, make([]byte, limit+1)))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := NewFrameReader(iotest.TimeoutReader(iotest.HalfReader(bytes.NewReader(input))), limit)
		var consumed []byte
		for {
			frameType, payload, err := reader.ReadFrame()
			if err == nil {
				require.LessOrEqual(t, len(payload), limit)
				consumed = AppendFrame(consumed, frameType, payload)
			} else if !errors.Is(err, iotest.ErrTimeout) {
				require.True(t, bytes.HasPrefix(input, consumed))
				require.Equal(t, len(consumed) == len(input), errors.Is(err, io.EOF), "error: %v", err)
				return
			}
		}
	})
}
