package node

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/server/fleet"
	"github.com/delvane/peerlog/internal/server/statuspage"
)

const (
	httpHeaderTimeout = 10 * time.Second
	// httpIdleTimeout is above the usual intervals between scrapes.
	httpIdleTimeout    = 90 * time.Second
	httpMaxHeaderBytes = 32 << 10
)

// startHTTP serves health, status and metrics. It outlives the instances, so it
// can say why the storage does not open.
func (p *process) startHTTP() (stop func(), err error) {
	if p.config.HTTPAddress == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", p.config.HTTPAddress)
	if err != nil {
		return nil, fmt.Errorf("http_address: %w", err)
	}
	handler := p.newHTTPHandler(listener.Addr().(*net.TCPAddr).IP)
	connections := &httpConnections{limit: share.Limit{Name: "http_connections", Capacity: p.sockets.http}}
	p.limits.Add(connections.limit.Name, connections.getUsage)
	server := &http.Server{
		Handler: handler, ConnState: connections.updateState, MaxHeaderBytes: httpMaxHeaderBytes,
		ReadHeaderTimeout: httpHeaderTimeout, IdleTimeout: httpIdleTimeout,
		ErrorLog: slog.NewLogLogger(p.logger.Handler(), slog.LevelWarn),
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) }) // returns ErrServerClosed
	return func() {
		server.Close()
		serving.Wait()
	}, nil
}

func (p *process) newHTTPHandler(listenerIP net.IP) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", p.serveReadiness)
	mux.HandleFunc("GET /status", func(writer http.ResponseWriter, _ *http.Request) { serveJSON(writer, p.getStatus()) })
	mux.Handle("GET /metrics", p.newMetricsHandler())
	mux.Handle("GET /fleet", p.newFleetHandler(func(writer http.ResponseWriter, _ *http.Request, view *fleet.View) { serveJSON(writer, view) }))
	mux.Handle("GET /fleet/metrics", p.newFleetHandler(func(writer http.ResponseWriter, request *http.Request, view *fleet.View) {
		promhttp.HandlerFor(view.NewGatherer(), promhttp.HandlerOpts{}).ServeHTTP(writer, request)
	}))
	statuspage.Register(mux, p.privateKey.Public(), p.getFleetView)
	if p.config.HTTPProfiles && listenerIP.IsLoopback() {
		mux.HandleFunc("GET /debug/pprof/", refuseCrossSite(pprof.Index))
		mux.HandleFunc("GET /debug/pprof/profile", refuseCrossSite(pprof.Profile))
		mux.HandleFunc("GET /debug/pprof/trace", refuseCrossSite(pprof.Trace))
	} else {
		mux.HandleFunc("GET /debug/pprof/", func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, "profiles need http_profiles = true and an http_address on loopback", http.StatusForbidden)
		})
	}
	return requireKnownHost(p.config.listHTTPHosts(), mux)
}

func serveJSON(writer http.ResponseWriter, document any) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(document) // fails only if the client has left
}

// newFleetHandler calls serve with the view of the fleet, or says why there is none.
func (p *process) newFleetHandler(serve func(http.ResponseWriter, *http.Request, *fleet.View)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if view, err := p.getFleetView(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		} else {
			serve(writer, request, view)
		}
	}
}
