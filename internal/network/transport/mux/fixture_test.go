package mux

import (
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/testkit/race"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

func TestMain(m *testing.M) {
	race.SerializeGoroutines()
	m.Run()
}

var testOptions = StreamOptions{MaxFrameBytes: 32 << 20, WindowBytes: 16 << 20, MaxStreams: 4}

// link is a simulated path from the host "dialer" to the host "acceptor".
type link struct {
	*simnet.Network
	t        *testing.T
	tasks    sync.WaitGroup
	sessions []*Session
}

func runLink(t *testing.T, rtt time.Duration, test func(*testing.T, *link)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		l := &link{Network: simnet.New(), t: t}
		l.SetDefaultDelay(rtt / 2)
		defer func() {
			for _, session := range l.sessions {
				session.Abort(errors.New("test ended"))
			}
			l.tasks.Wait()
		}()
		test(t, l)
	})
}

func newTestConfig(options StreamOptions, onStream func(*Stream)) Config {
	return Config{
		GetStreamOptions: func(uint8) (StreamOptions, error) { return options, nil },
		OnStream:         onStream,
		OnMessage:        func([]byte) error { return nil },
		DecodeReason:     func(reason []byte) error { return errors.New(string(reason)) },
	}
}

// sessionPair is one connection.
type sessionPair struct {
	t                *testing.T
	dialer, acceptor *Session
	options          StreamOptions
	accepted         chan *Stream
}

func (l *link) connectSockets() (outbound, inbound net.Conn) {
	listener, err := l.Host("acceptor").Listen(":0")
	require.NoError(l.t, err)
	defer listener.Close()
	outbound, err = l.Host("dialer").Dial(l.t.Context(), listener.Addr().String())
	require.NoError(l.t, err)
	inbound, err = listener.Accept()
	require.NoError(l.t, err)
	return outbound, inbound
}

func (l *link) connect(options StreamOptions) *sessionPair {
	return l.connectWith(options, func(*Config) {})
}

func (l *link) connectWith(options StreamOptions, configure func(*Config)) *sessionPair {
	outbound, inbound := l.connectSockets()
	pair := &sessionPair{t: l.t, options: options, accepted: make(chan *Stream, options.MaxStreams)}
	config := newTestConfig(options, func(stream *Stream) { pair.accepted <- stream })
	configure(&config)
	pair.acceptor = NewSession(inbound, config)
	config.IsDialer = true
	pair.dialer = NewSession(outbound, config)
	for _, session := range []*Session{pair.dialer, pair.acceptor} {
		l.sessions = append(l.sessions, session)
		l.tasks.Go(func() { _ = session.Run() })
	}
	return pair
}

func (p *sessionPair) openStream() (local, remote *Stream) {
	local, err := p.dialer.OpenStream(1, p.options)
	require.NoError(p.t, err)
	return local, <-p.accepted
}

func sendFrame(stream *Stream, payload []byte) error {
	if err := stream.WriteFrame(1, payload); err != nil {
		return err
	}
	return stream.Flush()
}
