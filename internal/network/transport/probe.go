package transport

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
)

// routeProbeTimeout allows a circuit its six round trips on a path of 500 ms.
const routeProbeTimeout = 3 * time.Second

// RouteResult is the outcome of one handshake on one route.
type RouteResult struct {
	// Exactly one of Address and Relay is set.
	Address string
	Relay   identity.Key
	// HandshakeDuration is set if the peer proved its key, and otherwise Err.
	HandshakeDuration time.Duration
	Err               error
}

// ProbeRoutes looks up the addresses of key, and tries every address and relay
// that a dial could use. It sends no hello, so pooled connections are unaffected.
func (t *Transport) ProbeRoutes(ctx context.Context, key identity.Key) ([]RouteResult, error) {
	t.mutex.Lock()
	err := t.checkDialableLocked(key)
	t.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	t.locator.lookUpAddresses(ctx, key)
	t.mutex.Lock()
	routes := t.routes.listRoutesLocked(t.getPeerLocked(peerID{key: key}), laneData, goalAny)
	t.mutex.Unlock()
	routes = slices.DeleteFunc(routes, func(r route) bool { return r.kind != routeDirect && r.kind != routeRelayed })
	slices.SortStableFunc(routes, func(a, b route) int { return int(a.kind) - int(b.kind) })

	ctx, cancel := context.WithTimeout(ctx, routeProbeTimeout)
	defer cancel()
	results := make([]RouteResult, len(routes))
	var probes sync.WaitGroup
	for index, probed := range routes {
		probes.Go(func() {
			duration, err := t.probeRoute(ctx, probed, key)
			if err != nil && ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded) {
				err = ErrNoReply
			}
			results[index] = RouteResult{probed.address, probed.relay, duration, err}
		})
	}
	probes.Wait()
	return results, nil
}

func (t *Transport) probeRoute(ctx context.Context, probed route, key identity.Key) (handshakeDuration time.Duration, err error) {
	var authenticated *link
	if probed.kind == routeRelayed {
		authenticated, err = t.circuits.dialCircuit(ctx, probed.relay, key, laneData, nil)
	} else if raw, dialErr := t.sockets.dialAddress(ctx, probed.address); dialErr != nil {
		err = dialErr
	} else {
		authenticated, err = t.tls.authenticate(ctx, raw, nil, key)
	}
	if err != nil {
		return 0, err
	}
	authenticated.Close()
	return authenticated.rtt, nil
}

// Relay returns the relay that carries the stream, or a zero key if it is direct.
func (s *Stream) Relay() identity.Key {
	if path := s.conn.sharedPath.Load(); path != nil {
		return path.relay
	}
	return identity.Key{}
}
