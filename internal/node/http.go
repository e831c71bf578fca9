package node

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const httpHeaderTimeout = 10 * time.Second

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
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := p.checkReady(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
	mux.HandleFunc("GET /status", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(p.getStatus()) // fails only if the client has left
	})
	mux.Handle("GET /metrics", p.newMetricsHandler())
	if listener.Addr().(*net.TCPAddr).IP.IsLoopback() { // profiles cost CPU and have no authentication
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: httpHeaderTimeout}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) }) // returns ErrServerClosed
	return func() {
		server.Close()
		serving.Wait()
	}, nil
}

func (p *process) newMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "peerlog_ready", Help: "1 if /readyz succeeds, otherwise 0."}, func() float64 {
		if p.checkReady() != nil {
			return 0
		}
		return 1
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		gatherers := prometheus.Gatherers{registry}
		if running := p.instance.Load(); running != nil {
			gatherers = append(gatherers, running.registry)
		}
		promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
	})
}
