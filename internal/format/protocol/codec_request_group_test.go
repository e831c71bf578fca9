package protocol

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/wire"
)

// requestReceiver reads the frames of a RequestWriter as a node does.
type requestReceiver struct {
	assembler             MessageAssembler
	messages              [][]byte
	groupCount, byteCount int
}

func (r *requestReceiver) WriteFrame(frameType uint8, parts ...[]byte) error {
	payload := slices.Concat(parts...)
	r.byteCount += wire.FrameHeaderBytes + len(payload)
	message, err := r.assembler.Add(frameType, payload)
	switch {
	case err != nil || frameType == FramePart:
		return err
	case frameType == FrameRequestGroup:
		r.groupCount++
		return ReadRequestGroup(message, r.addMessage)
	default:
		return r.addMessage(message)
	}
}

func (r *requestReceiver) addMessage(message []byte) error {
	r.messages = append(r.messages, message)
	return nil
}

func newRequestWriter(allowsGroups bool) (*RequestWriter, *requestReceiver) {
	receiver := &requestReceiver{assembler: MessageAssembler{MaxBytes: MaxRequestMessageBytes}}
	return &RequestWriter{Messages: &MessageWriter{Stream: receiver}, AllowsGroups: allowsGroups}, receiver
}

func generateBody(random *rand.Rand, length int, isCompressible bool) []byte {
	body := bytes.Repeat([]byte{byte(random.Uint32())}, length)
	for index := 0; index < length && !isCompressible; index++ {
		body[index] = byte(random.Uint32())
	}
	return body
}

func TestRequestWriterKeepsContentAndOrder(t *testing.T) {
	for seed := range uint64(40) {
		random, allowsGroups := rand.New(rand.NewPCG(seed, 0)), seed%4 != 0
		writer, receiver := newRequestWriter(allowsGroups)
		var expected [][]byte
		for callID := range uint64(200) {
			length := []int{0, 100, 1000, 10_000, maxGroupBytes - 8, 2 * maxGroupBytes}[random.IntN(6)] + random.IntN(10)
			head, body := wire.AppendUint(nil, callID), generateBody(random, length, callID < 20 || random.IntN(8) > 0)
			require.NoError(t, writer.Write(head, body))
			expected = append(expected, slices.Concat(head, body))
			if random.IntN(5) == 0 || callID == 199 {
				require.NoError(t, writer.EndGroup())
				require.Len(t, receiver.messages, len(expected), "seed %d", seed)
			}
		}
		require.True(t, slices.EqualFunc(expected, receiver.messages, bytes.Equal), "seed %d", seed)
		require.Equal(t, allowsGroups, receiver.groupCount > 0, "seed %d", seed)
	}
}

func TestIncompressibleRequestsAreRarelyTriedAndNeverGrow(t *testing.T) {
	const requestCount, requestBytes = 1000, 1000
	random := rand.New(rand.NewPCG(1, 0))
	writer, receiver := newRequestWriter(true)
	writeRequests := func(isCompressible bool) (triedCount, byteCount int) {
		receiver.byteCount = 0
		for range requestCount {
			require.NoError(t, writer.Write(nil, generateBody(random, requestBytes, isCompressible)))
			triedCount += min(len(writer.pending), 1)
			require.NoError(t, writer.EndGroup())
		}
		return triedCount, receiver.byteCount
	}
	triedCount, byteCount := writeRequests(false)
	require.Less(t, triedCount, requestCount/50)
	require.Equal(t, requestCount*(wire.FrameHeaderBytes+requestBytes), byteCount)
	_, byteCount = writeRequests(true)
	require.Less(t, byteCount, requestCount*requestBytes/8, "compression must resume")
}

func compressGroup(group []byte) []byte {
	return s2.Encode(nil, group) //nolint:staticcheck // as in RequestWriter
}

func TestMalformedRequestGroupIsRefused(t *testing.T) {
	for expected, compressed := range map[string][]byte{
		"expands to 32771 bytes, above the limit": compressGroup(wire.AppendBytes(nil, make([]byte, maxGroupBytes))),
		"decompress request group":                {10, 1, 2, 3},
		"split request group":                     compressGroup([]byte{5, 1}),
	} {
		var receiver requestReceiver
		err := ReadRequestGroup(compressed, receiver.addMessage)
		require.ErrorIs(t, err, wire.ErrMalformed)
		require.ErrorContains(t, err, expected)
		require.Empty(t, receiver.messages)
	}
}

func FuzzReadRequestGroup(f *testing.F) {
	f.Add(compressGroup(wire.AppendBytes(wire.AppendBytes(nil, "first"), make([]byte, 1000))))
	f.Fuzz(func(t *testing.T, compressed []byte) {
		var receiver requestReceiver
		_ = ReadRequestGroup(compressed, receiver.addMessage)
		require.LessOrEqual(t, len(slices.Concat(receiver.messages...)), maxGroupBytes)
	})
}
