package proxydial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/http/httpproxy"
)

const (
	// routeStagger is how long the preferred route has before the other one starts.
	routeStagger = 250 * time.Millisecond
	// maxRememberedAddresses bounds the memory, because peers choose their addresses.
	maxRememberedAddresses = 1024
)

// route is how an address was last reached.
type route uint8

const (
	routeUnknown route = iota
	routeDirect
	routeProxy
)

// preference is the route with which the next dial of an address starts.
type preference struct {
	route route
	// connectTime is when route last connected. It is zero if the other route has failed a handshake since.
	connectTime time.Time
}

// Environment uses the proxy of HTTPS_PROXY beside the direct route. The variable is often set for other programs, and
// a truck changes between networks, so it must not cut off a peer that a direct dial reaches.
type Environment struct {
	findProxy func(*url.URL) (*url.URL, error)

	mutex  sync.Mutex
	routes map[string]preference // by address
}

// LoadEnvironment returns nil if HTTPS_PROXY is not set. NO_PROXY and loopback addresses never use the proxy.
func LoadEnvironment() *Environment {
	config := httpproxy.FromEnvironment()
	if config.HTTPSProxy == "" {
		return nil
	}
	return &Environment{findProxy: config.ProxyFunc(), routes: map[string]preference{}}
}

// Dial races the two routes to address, starting with the one that has worked last, or else the direct one.
func (e *Environment) Dial(ctx context.Context, address string, dial DialFunc) (net.Conn, error) {
	proxyURL, _ := e.findProxy(&url.URL{Scheme: "https", Host: address}) // it fails only for plain HTTP
	if proxyURL == nil {
		return dial(ctx, address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan attempt, 2)
	start := func(started route) {
		go func() { results <- runAttempt(ctx, started, proxyURL, address, dial) }()
	}
	first, second := routeDirect, routeProxy
	remembered := e.getRoute(address)
	if remembered == routeProxy {
		first, second = second, first
	}
	start(first)
	var finished []attempt
	select {
	case result := <-results:
		if result.err == nil {
			return e.acceptAttempt(address, result)
		}
		if remembered == routeDirect && errors.Is(result.err, syscall.ECONNREFUSED) {
			// The node has exited, which its clients must learn at once. If a firewall refuses, the next dial finds out.
			e.setRoute(address, routeUnknown)
			return nil, result.err
		}
		finished = append(finished, result)
	case <-time.After(routeStagger):
	}
	start(second)
	for len(finished) < 2 {
		if finished = append(finished, <-results); finished[len(finished)-1].err == nil {
			cancel()
		}
	}
	return e.acceptAttempt(address, selectAttempt(finished[0], finished[1]))
}

type attempt struct {
	route route
	conn  net.Conn
	err   error
}

func runAttempt(ctx context.Context, started route, proxyURL *url.URL, address string, dial DialFunc) attempt {
	result := attempt{route: started}
	if started == routeDirect {
		result.conn, result.err = dial(ctx, address)
	} else if selected, err := newProxy(proxyURL); err != nil {
		result.err = fmt.Errorf("HTTPS_PROXY is invalid: %w", err)
	} else {
		result.conn, result.err = selected.Dial(ctx, address, dial)
	}
	return result
}

// selectAttempt returns the earlier success and closes the later one. If both have failed, it describes both.
func selectAttempt(earlier, later attempt) attempt {
	switch {
	case earlier.err == nil && later.err == nil:
		later.conn.Close()
		return earlier
	case earlier.err == nil:
		return earlier
	case later.err == nil:
		return later
	}
	direct, proxied := earlier.err, later.err
	if earlier.route == routeProxy {
		direct, proxied = proxied, direct
	}
	// A firewall may have sent a direct refusal, so that error is not wrapped.
	return attempt{err: fmt.Errorf("%s, and %w", direct.Error(), proxied)}
}

func (e *Environment) acceptAttempt(address string, result attempt) (net.Conn, error) {
	if result.err == nil {
		e.setRoute(address, result.route)
	}
	return result.conn, result.err
}

func (e *Environment) getRoute(address string) route {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.routes[address].route
}

func (e *Environment) setRoute(address string, next route) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.routes) >= maxRememberedAddresses {
		clear(e.routes)
	}
	e.routes[address] = preference{route: next, connectTime: time.Now()}
}

// RecordHandshakeFailure puts the other route to address first, if one has connected since startTime. A proxy that
// inspects TLS, or a firewall, accepts each connection and then drops its data.
func (e *Environment) RecordHandshakeFailure(address string, startTime time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch failed := e.routes[address]; {
	case failed.connectTime.Before(startTime):
	case failed.route == routeProxy:
		e.routes[address] = preference{route: routeUnknown}
	case failed.route == routeDirect:
		e.routes[address] = preference{route: routeProxy}
	}
}
