package fleet

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/network/transport"
)

// pingTimeout bounds the connection attempt of a ping. The routes have their own timeout.
const pingTimeout = 4 * time.Second

// PingResult explains how a node is reached.
type PingResult struct {
	Routes []Route
	// Error says why the node did not answer a request. Otherwise the fields below are set.
	Error string
	// Relay carried the request, unless it is zero.
	Relay  identity.Key
	RTT    time.Duration
	Report Report
}

// Route is the outcome of a handshake at Address or through Relay.
type Route struct {
	Address           string
	Relay             identity.Key
	HandshakeDuration time.Duration
	Error             string
}

// Ping tries every route to target, and sends a request as any caller would. Only
// the request shows a refusal, such as "not a member", or a path that target dialed.
func Ping(ctx context.Context, t *transport.Transport, target identity.Key) (result PingResult, err error) {
	var request sync.WaitGroup
	request.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, pingTimeout)
		defer cancel()
		if err := result.measureRequest(ctx, t, target); err != nil && ctx.Err() != nil {
			result.Error = errNoReply.Error()
		} else if err != nil {
			result.Error = sanitizeText(err.Error(), maxTextBytes)
		}
	})
	probes, err := t.ProbeRoutes(ctx, target)
	request.Wait()
	for _, probe := range probes {
		route := Route{Address: sanitizeText(probe.Address, maxTextBytes), Relay: probe.Relay, HandshakeDuration: probe.HandshakeDuration}
		if probe.Err != nil {
			route.Error = sanitizeText(probe.Err.Error(), maxTextBytes)
		}
		result.Routes = append(result.Routes, route)
	}
	if result.Error != "" && !slices.ContainsFunc(result.Routes, func(route Route) bool { return route.Error == "" }) {
		result.Error = "no route works" // the dial's error would repeat every route
	}
	return result, err
}

func (p *PingResult) measureRequest(ctx context.Context, t *transport.Transport, target identity.Key) error {
	stream, err := t.OpenStream(ctx, target, transport.StreamFleet)
	if err != nil {
		return err
	}
	startTime := time.Now()
	reply, err := sendQuery(ctx, stream, query{membersVersion: math.MaxUint64})
	if err == nil {
		p.Relay, p.RTT, p.Report = stream.Relay(), time.Since(startTime), reply.reports[0]
	}
	return err
}

// PingFrom makes the node source run Ping. It needs the admin grant.
func PingFrom(ctx context.Context, t *transport.Transport, source, target identity.Key) (result PingResult, err error) {
	stream, err := t.OpenStream(ctx, source, transport.StreamFleet)
	if err == nil {
		err = sendRequest(ctx, stream, messagePing, appendKey(nil, target), func(d *wire.Decoder) {
			result = readPingResult(d, stream.Version())
		})
	}
	return result, err
}
