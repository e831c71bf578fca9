package mux

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/wire"
)

// directConn is a DirectWriter whose output is forwarded to a pipe.
type directConn struct {
	net.Conn
	output chan []byte
	// countAccepted returns how many of byteCount bytes TryWrite sends.
	countAccepted func(byteCount int) int
	remainder     []byte

	directCount, backgroundCount atomic.Int64
}

func (c *directConn) TryWrite(data []byte) (isSent bool) {
	c.directCount.Add(1)
	sentBytes := c.countAccepted(len(data))
	c.output <- bytes.Clone(data[:sentBytes])
	c.remainder = bytes.Clone(data[sentBytes:])
	return len(c.remainder) == 0
}

func (c *directConn) Write(data []byte) (int, error) {
	c.backgroundCount.Add(1)
	c.output <- append(c.remainder, data...)
	c.remainder = nil
	return len(data), nil
}

// connectDirectly returns a pair whose dialer writes to conn, and a function that runs the dialer.
func connectDirectly(t *testing.T, countAccepted func(int) int) (pair *sessionPair, conn *directConn, run func()) {
	outbound, inbound := net.Pipe()
	conn = &directConn{Conn: outbound, output: make(chan []byte, 1<<16), countAccepted: countAccepted}
	pair = &sessionPair{t: t, options: testOptions, accepted: make(chan *Stream, testOptions.MaxStreams)}
	config := newTestConfig(testOptions, func(stream *Stream) { pair.accepted <- stream })
	pair.acceptor = NewSession(inbound, config)
	config.IsDialer = true
	pair.dialer = NewSession(conn, config)
	go func() { _ = pair.acceptor.Run() }()
	go func() {
		for {
			select {
			case data := <-conn.output:
				_, _ = outbound.Write(data)
			case <-t.Context().Done():
				pair.dialer.Abort(errors.New("test ended"))
				return
			}
		}
	}()
	return pair, conn, func() { go func() { _ = pair.dialer.Run() }() }
}

func acceptAll(byteCount int) int { return byteCount }

func TestOutboxWritesOncePerSessionOnTheCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair, conn, run := connectDirectly(t, acceptAll)
		run()
		local, remote := pair.openStream()
		synctest.Wait()
		backgroundCount := conn.backgroundCount.Load()

		var outbox Outbox
		payload := make([]byte, 2*directWriteBytes)
		require.NoError(t, pair.dialer.QueueMessage(&outbox, []byte{1}, nil))
		require.True(t, local.CanWrite(len(payload)+100))
		require.NoError(t, local.WriteFrame(1, payload))
		require.NoError(t, local.FlushTo(&outbox))
		synctest.Wait()
		require.Zero(t, remote.Buffered())
		outbox.Flush()
		require.EqualValues(t, 1, conn.directCount.Load())

		_, received, err := remote.ReadFrame()
		require.NoError(t, err)
		require.Len(t, received, len(payload))
		require.Equal(t, backgroundCount, conn.backgroundCount.Load())
	})
}

func TestNothingIsWrittenBeforeRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair, conn, run := connectDirectly(t, acceptAll)
		local, err := pair.dialer.OpenStream(1, testOptions)
		require.NoError(t, err)
		require.NoError(t, sendFrame(local, []byte("early")))
		require.Zero(t, conn.directCount.Load(), "the connection may still carry its handshake")
		run()
		_, payload, err := (<-pair.accepted).ReadFrame()
		require.NoError(t, err)
		require.Equal(t, "early", string(payload))
	})
}

func TestCanWriteKeepsItsPromiseWhenTheQueueFills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair, _, run := connectDirectly(t, acceptAll)
		defer run()
		local, err := pair.dialer.OpenStream(1, testOptions)
		require.NoError(t, err)
		require.False(t, local.CanWrite(maxDirectBytes+1))
		require.True(t, local.CanWrite(100_000))
		for err == nil {
			err = pair.dialer.SendMessage(nil, make([]byte, MaxSegmentBytes))
		}
		require.NoError(t, sendFrame(local, make([]byte, 99_000))) // synctest reports a wait as a deadlock
		require.False(t, local.CanWrite(1))
	})
}

func TestPartialDirectWritesDeliverEveryByteInOrder(t *testing.T) {
	content := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	synctest.Test(t, func(t *testing.T) {
		socketRandom := rand.New(rand.NewPCG(0, 1))
		pair, conn, run := connectDirectly(t, func(byteCount int) int {
			return min(socketRandom.IntN(2*byteCount), byteCount)
		})
		run()
		var tasks sync.WaitGroup
		for seed := range uint64(4) {
			local, remote := pair.openStream()
			synctest.Wait()
			tasks.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for index := range 500 {
					assert.NoError(t, sendFrame(local, content[:random.IntN(1<<random.IntN(19))]))
					time.Sleep(time.Duration(index%2) * time.Millisecond) // lets the session become idle
				}
				local.Close()
			})
			tasks.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for index := range 500 {
					_, payload, err := remote.ReadFrame()
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(content[:random.IntN(1<<random.IntN(19))], payload), "frame %d", index)
				}
				_, _, err := remote.ReadFrame()
				assert.Equal(t, io.EOF, err)
			})
		}
		tasks.Wait()
		assert.Positive(t, conn.directCount.Load())
	})
}

func TestCanWriteRefusesWhatTheReaderHasNotGranted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair, _, run := connectDirectly(t, acceptAll)
		run()
		local, remote := pair.openStream()
		synctest.Wait()
		payload := make([]byte, 100_000)
		frameBytes := wire.FrameHeaderBytes + len(payload)
		for local.CanWrite(frameBytes) {
			require.NoError(t, sendFrame(local, payload)) // synctest reports a wait as a deadlock
		}
		synctest.Wait()
		require.Equal(t, testOptions.WindowBytes/frameBytes*frameBytes, remote.Buffered())
	})
}
