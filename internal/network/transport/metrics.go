package transport

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	connections                                                   *prometheus.GaugeVec
	refusals                                                      *prometheus.CounterVec
	sentBytes                                                     prometheus.Counter
	handshakes, dialFailures, timeouts, failovers, networkChanges prometheus.Counter
	linkConflicts, resumptions                                    prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "peerlog_transport_" + name, Help: help})
	}
	return &metrics{
		connections: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "peerlog_transport_connections", Help: "Open peer connections.",
		}, []string{"lane", "path"}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "peerlog_transport_refusals_total", Help: "Inbound connections that were refused or did not finish the handshake.",
		}, []string{"reason"}),
		sentBytes:      newCounter("sent_bytes_total", "Bytes sent to peers, before encryption."),
		handshakes:     newCounter("handshakes_total", "Completed TLS handshakes."),
		dialFailures:   newCounter("dial_failures_total", "Dials in which every route failed."),
		timeouts:       newCounter("timeouts_total", "Connections closed because the peer was silent."),
		failovers:      newCounter("failovers_total", "Times that a data connection lagged behind another path."),
		linkConflicts:  newCounter("voter_list_conflicts_total", "Signed voter lists that contradict this node's."),
		resumptions:    newCounter("resumptions_total", "Connections that have continued on a new socket."),
		networkChanges: newCounter("network_changes_total", "Local address changes and wake-ups."),
	}
}

func (m *metrics) countRefusal(err error) {
	reason := "handshake failed"
	if refused, ok := errors.AsType[*refusal](err); ok && refused.cause != nil {
		reason = refused.cause.Error()
	}
	m.refusals.WithLabelValues(reason).Inc()
}
