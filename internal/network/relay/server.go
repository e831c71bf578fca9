// Package relay splices connections between members that cannot reach each other directly.
//
// Promises:
//   - A circuit carries its ends' own TLS session, so the relay can neither read nor forge it.
//   - Each circuit is its own pair of sockets. A slow one delays no other.
//   - Only members get circuits, within per-key limits, and a removed key loses them.
//
// The transport carries the signalling; see transport.CircuitBroker.
package relay

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/network/transport"
)

const (
	// DefaultMaxCircuitsPerKey leaves room for many processes that share a client key.
	DefaultMaxCircuitsPerKey = 256
	joinTimeout              = 5 * time.Second
)

// Config configures a Server.
type Config struct {
	// MaxCircuitsPerKey bounds the circuits that one key has opened. Zero means the default.
	MaxCircuitsPerKey int
	// MaxBytesPerSecondPerKey bounds what one key sends over all of its circuits. Zero means no limit.
	MaxBytesPerSecondPerKey int
	Logger                  *slog.Logger
	Registerer              prometheus.Registerer
}

// Server is a relay.
type Server struct {
	transport     *transport.Transport
	config        Config
	circuitGauge  prometheus.Gauge
	relayedBytes  prometheus.Counter
	limitRefusals prometheus.Counter
	tasks         sync.WaitGroup

	// membershipMutex keeps a circuit from opening between a removal and the sweep
	// that follows it. The transport is called under it, and never under mutex.
	membershipMutex sync.Mutex

	mutex    sync.Mutex // guards the rest, each account, and the conn of each end
	circuits map[*circuit]struct{}
	tokens   map[transport.Token]*end // ends that have not joined
	accounts map[identity.Key]*account
	isClosed bool
}

// account is the usage of one key. It exists while the key has a circuit.
type account struct {
	openedCount int
	endCount    int
	limiter     *rate.Limiter // nil without a limit
}

type circuit struct {
	ends   [2]end // source, target
	ctx    context.Context
	cancel context.CancelFunc
	joined chan struct{} // closed when both ends have a conn
}

type end struct {
	circuit *circuit
	key     identity.Key
	token   transport.Token
	account *account
	conn    net.Conn
}

// New makes t, which must have the role relay, serve circuits until Close.
func New(t *transport.Transport, config Config) (*Server, error) {
	if config.MaxCircuitsPerKey < 0 || config.MaxBytesPerSecondPerKey < 0 {
		return nil, fmt.Errorf("relay limits must not be negative: %d circuits and %d bytes per second per key",
			config.MaxCircuitsPerKey, config.MaxBytesPerSecondPerKey)
	}
	config.MaxCircuitsPerKey = cmp.Or(config.MaxCircuitsPerKey, DefaultMaxCircuitsPerKey)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	factory := promauto.With(config.Registerer)
	server := &Server{
		transport: t, config: config,
		circuits: map[*circuit]struct{}{}, tokens: map[transport.Token]*end{}, accounts: map[identity.Key]*account{},
		circuitGauge:  factory.NewGauge(prometheus.GaugeOpts{Name: "peerlog_relay_circuits", Help: "Open circuits."}),
		relayedBytes:  factory.NewCounter(prometheus.CounterOpts{Name: "peerlog_relay_bytes_total", Help: "Bytes relayed."}),
		limitRefusals: factory.NewCounter(prometheus.CounterOpts{Name: "peerlog_relay_refusals_total", Help: "Circuits refused at a key's limit."}),
	}
	if err := t.SetCircuitBroker(server); err != nil {
		return nil, fmt.Errorf("start relay: %w", err)
	}
	return server, nil
}

// Close ends every circuit.
func (s *Server) Close() error {
	s.mutex.Lock()
	s.isClosed = true
	for circuit := range s.circuits {
		circuit.cancel()
	}
	s.mutex.Unlock()
	s.tasks.Wait()
	return nil
}

// OpenCircuit implements transport.CircuitBroker. Only the source is charged,
// so that no key can use up the circuits that others need to reach a target.
func (s *Server) OpenCircuit(source, target identity.Key) (sourceToken, targetToken transport.Token, err error) {
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	if !s.transport.IsTrusted(source) || !s.transport.IsTrusted(target) {
		return sourceToken, targetToken, fmt.Errorf("%w: %s or %s has been removed", transport.ErrUnreachable, source.ShortString(), target.ShortString())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return sourceToken, targetToken, fmt.Errorf("%w: the relay is shutting down", transport.ErrUnreachable)
	}
	if account := s.accounts[source]; account != nil && account.openedCount >= s.config.MaxCircuitsPerKey {
		s.limitRefusals.Inc()
		return sourceToken, targetToken, fmt.Errorf("%w: key %s has opened %d circuits", transport.ErrRelayLimit, source.ShortString(), account.openedCount)
	}
	opened := &circuit{joined: make(chan struct{})}
	opened.ctx, opened.cancel = context.WithCancel(context.Background())
	for index, key := range []identity.Key{source, target} {
		end := &opened.ends[index]
		end.circuit, end.key, end.account = opened, key, s.acquireAccountLocked(key)
		rand.Read(end.token[:])
		s.tokens[end.token] = end
	}
	opened.ends[0].account.openedCount++
	s.circuits[opened] = struct{}{}
	s.circuitGauge.Inc()
	s.tasks.Go(func() { s.superviseCircuit(opened) })
	return opened.ends[0].token, opened.ends[1].token, nil
}

func (s *Server) acquireAccountLocked(key identity.Key) *account {
	if s.accounts[key] == nil {
		s.accounts[key] = &account{}
		if limit := s.config.MaxBytesPerSecondPerKey; limit > 0 {
			s.accounts[key].limiter = rate.NewLimiter(rate.Limit(limit), max(limit/20, smallBufferBytes))
		}
	}
	s.accounts[key].endCount++
	return s.accounts[key]
}

// superviseCircuit waits for a circuit to end, and releases it.
func (s *Server) superviseCircuit(c *circuit) {
	select {
	case <-c.joined:
		<-c.ctx.Done()
	case <-c.ctx.Done():
	case <-time.After(joinTimeout):
		s.config.Logger.Debug("circuit was not joined", "source", c.ends[0].key.ShortString(), "target", c.ends[1].key.ShortString())
		c.cancel()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.ends[0].account.openedCount--
	for index := range c.ends {
		end := &c.ends[index]
		delete(s.tokens, end.token)
		if end.conn != nil {
			end.conn.Close()
		}
		if end.account.endCount--; end.account.endCount == 0 {
			delete(s.accounts, end.key)
		}
	}
	delete(s.circuits, c)
	s.circuitGauge.Dec()
}

// JoinCircuit implements transport.CircuitBroker. The caller's goroutine copies what conn sends.
func (s *Server) JoinCircuit(token transport.Token, conn net.Conn) error {
	s.mutex.Lock()
	joining := s.tokens[token]
	if joining == nil {
		s.mutex.Unlock()
		return errors.New("circuit token is unknown, used or expired")
	}
	delete(s.tokens, token)
	joining.conn = conn
	c := joining.circuit
	other := &c.ends[0]
	if other == joining {
		other = &c.ends[1]
	}
	if other.conn != nil {
		close(c.joined)
	}
	s.mutex.Unlock()

	defer c.cancel()
	select {
	case <-c.joined:
		s.splice(c.ctx, other.conn, conn, joining.account.limiter)
	case <-c.ctx.Done():
	}
	return nil
}

// IsAwaited implements transport.CircuitBroker.
func (s *Server) IsAwaited(token transport.Token) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tokens[token] != nil
}

// CloseRemovedCircuits implements transport.CircuitBroker.
func (s *Server) CloseRemovedCircuits() {
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	s.mutex.Lock()
	circuits := slices.Collect(maps.Keys(s.circuits))
	s.mutex.Unlock()
	for _, c := range circuits {
		if !s.transport.IsTrusted(c.ends[0].key) || !s.transport.IsTrusted(c.ends[1].key) {
			c.cancel()
		}
	}
}
