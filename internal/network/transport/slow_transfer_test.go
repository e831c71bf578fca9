package transport

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/network/transport/mux"
)

func TestStallAllowanceScalesWithTheRecordDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for recordDuration, expectedAllowance := range map[time.Duration]time.Duration{
			time.Millisecond:     0,
			3 * time.Millisecond: 24 * time.Millisecond,
			time.Second:          500 * time.Millisecond,
		} {
			var timer recordTimer
			timer.beginRead()
			time.Sleep(time.Second) // an idle connection
			timer.endRead(1000)
			timer.beginRead()
			time.Sleep(recordDuration)
			timer.endRead(1000)
			timer.endRecord()
			require.Equal(t, expectedAllowance, timer.getStallAllowance())
			time.Sleep(2 * tickInterval)
			require.Zero(t, timer.getStallAllowance())
		}
	})
}

// failingWriteConn fails each write, so its session ends when the read deadline of the linger passes.
type failingWriteConn struct{ net.Conn }

func (failingWriteConn) Write([]byte) (int, error) { return 0, net.ErrClosed }

// The test uses the real clock, because a loop that never blocks would stop a simulated one.
func TestReadFrameWithinEndsWithItsConnectionDuringASlowTransfer(t *testing.T) {
	t.Parallel()
	local, remote := net.Pipe()
	defer remote.Close()
	session := mux.NewSession(failingWriteConn{local}, mux.Config{IsDialer: true})
	muxStream, err := session.OpenStream(1, mux.StreamOptions{MaxFrameBytes: 1 << 10, WindowBytes: 1 << 20})
	require.NoError(t, err)
	require.NoError(t, muxStream.WriteFrame(1, []byte("request")))
	require.NoError(t, muxStream.Flush())
	require.ErrorIs(t, session.Run(), os.ErrDeadlineExceeded)

	const timeout = time.Minute
	stream := &Stream{Stream: muxStream, conn: &connection{session: session}}
	stream.conn.sharedPath.Store(&connectionPath{socket: &socket{}})
	startTime := time.Now()
	stream.conn.receiptTime.Store(startTime.UnixNano())
	_, _, err = stream.ReadFrameWithin(timeout)
	require.Error(t, err)
	require.Less(t, time.Since(startTime), timeout/2)
}
