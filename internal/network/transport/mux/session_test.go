package mux

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/wire"
)

const testRTT = 30 * time.Millisecond

func TestConcurrentStreamsDeliverEveryByte(t *testing.T) {
	t.Parallel()
	content := make([]byte, 6<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	runLink(t, testRTT, func(t *testing.T, l *link) {
		options := testOptions
		options.WindowBytes = 0 // the minimum, so that frames exceed it
		pair := l.connect(options)
		var tasks sync.WaitGroup
		for seed := range uint64(4) {
			random := rand.New(rand.NewPCG(seed, 0))
			payloads := [][]byte{nil, content}
			for range 300 {
				payloads = append(payloads, content[random.IntN(1000):][:random.IntN(1<<random.IntN(19))])
			}
			local, remote := pair.openStream()
			tasks.Go(func() {
				for _, payload := range payloads {
					split := random.IntN(len(payload) + 1)
					local.SetPaced(random.IntN(4) == 0)
					assert.NoError(t, local.WriteFrame(uint8(len(payload)), payload[:split], payload[split:]))
					if random.IntN(3) == 0 {
						assert.NoError(t, local.Flush())
					}
				}
				assert.NoError(t, local.Flush())
				local.Close()
			})
			tasks.Go(func() {
				for index, expected := range payloads {
					frameType, payload, err := remote.ReadFrame()
					assert.NoError(t, err)
					assert.True(t, frameType == uint8(len(expected)) && bytes.Equal(expected, payload), "frame %d", index)
				}
				_, _, err := remote.ReadFrame()
				assert.Equal(t, io.EOF, err)
			})
		}
		tasks.Wait()
	})
}

func TestStalledStreamStallsNoOther(t *testing.T) {
	t.Parallel()
	runLink(t, testRTT, func(t *testing.T, l *link) {
		pair := l.connect(testOptions)
		stalled, unread := pair.openStream()
		written := make(chan error, 1)
		go func() { written <- sendFrame(stalled, make([]byte, 20<<20)) }()
		time.Sleep(time.Minute)
		require.Empty(t, written)
		require.Equal(t, testOptions.WindowBytes, unread.Buffered())

		local, remote := pair.openStream()
		require.NoError(t, sendFrame(local, []byte("append")))
		_, payload, err := remote.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, "append", string(payload))

		_, payload, err = unread.ReadFrame()
		require.NoError(t, err)
		require.Len(t, payload, 20<<20)
		require.NoError(t, <-written)
	})
}

func TestWindowSustains200MegabytesPerSecond(t *testing.T) {
	t.Parallel()
	runLink(t, testRTT, func(t *testing.T, l *link) {
		local, remote := l.connect(testOptions).openStream()
		payload := make([]byte, 1_000_000)
		l.tasks.Go(func() {
			for sendFrame(local, payload) == nil {
			}
		})
		startTime := time.Now()
		for range 100 {
			_, _, err := remote.ReadFrame()
			require.NoError(t, err)
		}
		require.Less(t, time.Since(startTime), 500*time.Millisecond)
	})
}

func TestDeadlinesAndClose(t *testing.T) {
	t.Parallel()
	runLink(t, testRTT, func(t *testing.T, l *link) {
		pair := l.connect(testOptions)
		local, remote := pair.openStream()

		l.SetBandwidth("dialer", "acceptor", 100_000)
		require.NoError(t, sendFrame(local, make([]byte, 200_000)))
		require.NoError(t, remote.SetReadDeadline(time.Now().Add(time.Second)))
		_, _, err := remote.ReadFrame()
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, remote.SetReadDeadline(time.Time{}))
		_, payload, err := remote.ReadFrame()
		require.NoError(t, err)
		require.Len(t, payload, 200_000, "the read resumes inside the frame")
		l.SetBandwidth("dialer", "acceptor", 0)

		require.NoError(t, local.SetWriteDeadline(time.Now().Add(time.Second)))
		require.ErrorIs(t, sendFrame(local, make([]byte, 20<<20)), os.ErrDeadlineExceeded)
		require.NoError(t, local.SetWriteDeadline(time.Time{}))
		require.ErrorIs(t, sendFrame(local, nil), os.ErrDeadlineExceeded, "half a frame has been sent")
		local.Close()
		_, _, err = remote.ReadFrame()
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)

		blocked, _ := pair.openStream()
		time.AfterFunc(time.Second, func() { blocked.Close() })
		var reader sync.WaitGroup
		reader.Go(func() {
			_, _, err := blocked.ReadFrame()
			assert.ErrorIs(t, err, ErrStreamClosed)
		})
		require.ErrorIs(t, sendFrame(blocked, make([]byte, 20<<20)), ErrStreamClosed)
		reader.Wait()
	})
}

func TestLostConnectionIsNotANormalClose(t *testing.T) {
	t.Parallel()
	runLink(t, testRTT, func(t *testing.T, l *link) {
		pair := l.connect(testOptions)
		_, remote := pair.openStream()
		pair.dialer.Abort(errors.New("killed"))
		_, _, err := remote.ReadFrame()
		require.ErrorIs(t, err, ErrConnectionLost)
		require.NotErrorIs(t, err, io.EOF)
	})
}

func TestReceiverEnforcesItsLimits(t *testing.T) {
	t.Parallel()
	runLink(t, testRTT, func(t *testing.T, l *link) {
		pair := l.connect(StreamOptions{MaxFrameBytes: 100, MaxStreams: 1})
		pair.options = testOptions
		local, remote := pair.openStream()
		require.NoError(t, sendFrame(local, make([]byte, 101)))
		_, _, err := remote.ReadFrame()
		require.ErrorIs(t, err, wire.ErrFrameTooLarge)

		// A stream counts until its handler closes it, so opening and closing in a loop starts no more handlers.
		local.Close()
		excess, err := pair.dialer.OpenStream(1, testOptions)
		require.NoError(t, err)
		_, _, err = excess.ReadFrame()
		require.ErrorIs(t, err, ErrStreamRefused)
		remote.Close()
		local, remote = pair.openStream()

		pair.dialer.mutex.Lock()
		local.sendCredit = 1 << 20
		pair.dialer.mutex.Unlock()
		_ = sendFrame(local, make([]byte, 1<<20))
		<-remote.Done()
		require.ErrorContains(t, remote.Flush(), "exceeds its window")
	})
}

func TestDrainAdmitsAStreamOpenedInFlight(t *testing.T) {
	t.Parallel()
	runLink(t, testRTT, func(t *testing.T, l *link) {
		pair := l.connect(testOptions)
		pair.acceptor.Drain()
		local, remote := pair.openStream()
		<-local.Draining()
		_, err := pair.dialer.OpenStream(1, testOptions)
		require.ErrorIs(t, err, ErrDraining)
		time.Sleep(time.Second)
		require.NoError(t, sendFrame(remote, []byte("reply")))
		remote.Close()
		l.tasks.Wait()
		_, payload, err := local.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, "reply", string(payload))
	})
}

func TestQueueIsBoundedWhenThePeerDoesNotRead(t *testing.T) {
	t.Parallel()
	local, remote := net.Pipe()
	session := NewSession(local, newTestConfig(testOptions, nil))
	result := make(chan error)
	go func() { result <- session.Run() }()
	var err error
	for count := 0; err == nil; count++ {
		require.Less(t, count, 2*maxQueuedMessageBytes/1000+10)
		err = session.SendMessage(nil, make([]byte, 1000))
	}
	require.ErrorIs(t, err, ErrQueueFull)
	pings := bytes.Repeat(encodeSegment(segmentPing, 0, make([]byte, pingBytes)), 10_000)
	for err = nil; err == nil; {
		_, err = remote.Write(pings)
	}
	require.ErrorIs(t, <-result, ErrQueueFull)
}

func encodeSegment(kind segmentKind, streamID uint32, payload []byte) []byte {
	return append(appendSegmentHeader(nil, segmentHeader{kind, streamID, len(payload)}), payload...)
}

// scriptedConn reads a fixed input and discards writes.
type scriptedConn struct {
	net.Conn
	input io.Reader
}

func (c scriptedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (scriptedConn) Write(data []byte) (int, error)    { return len(data), nil }
func (scriptedConn) SetDeadline(time.Time) error       { return nil }
func (scriptedConn) Close() error                      { return nil }

// Any input ends the session and every reader without a panic, and yields no more bytes than it holds.
func FuzzSession(f *testing.F) {
	open := encodeSegment(segmentOpen, 1, []byte{1})
	for kind := range segmentKindCount {
		f.Add(append(bytes.Clone(open), encodeSegment(kind, 1, make([]byte, payloadLimits[kind].min))...))
	}
	f.Add(append(bytes.Clone(open), encodeSegment(segmentPacedData, 1, wire.AppendFrame(nil, 1, []byte("payload")))...))
	f.Fuzz(func(t *testing.T, input []byte) {
		var streams []*Stream
		config := newTestConfig(testOptions, func(stream *Stream) { streams = append(streams, stream) })
		require.Error(t, NewSession(scriptedConn{input: bytes.NewReader(input)}, config).Run())
		require.LessOrEqual(t, len(streams), testOptions.MaxStreams)
		payloadBytes := 0
		for _, stream := range streams {
			for _, payload, err := stream.ReadFrame(); err == nil; _, payload, err = stream.ReadFrame() {
				payloadBytes += len(payload)
			}
		}
		require.LessOrEqual(t, payloadBytes, len(input))
	})
}
