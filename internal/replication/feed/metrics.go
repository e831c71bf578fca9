package feed

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type serverMetrics struct {
	sentBytes, snapshots, refusals prometheus.Counter
}

func newServerMetrics(registerer prometheus.Registerer, server *Server) serverMetrics {
	factory := promauto.With(registerer)
	addGauge(factory, "followers", "Followers that this node feeds.", func() float64 { return float64(server.GetStatus().FollowerCount) })
	addGauge(factory, "leaves", "Leaves that this node feeds.", func() float64 { return float64(server.GetStatus().LeafCount) })
	return serverMetrics{
		sentBytes: addCounter(factory, "sent_bytes_total", "Bytes of entries and snapshots sent to children."),
		snapshots: addCounter(factory, "snapshots_sent_total", "Snapshots sent to their end."),
		refusals:  addCounter(factory, "refusals_total", "Subscriptions refused or redirected."),
	}
}

func registerReceiverMetrics(registerer prometheus.Registerer, r *receiver) {
	factory := promauto.With(registerer)
	addGauge(factory, "depth", "Hops from a voter to this node.", func() float64 { return float64(r.getStatus().Depth) })
	addGauge(factory, "staleness_seconds", "Upper bound of the age of the newest acknowledged write that this node may lack.", func() float64 {
		if staleness := r.freshness.getStaleness(); staleness != UnknownStaleness {
			return staleness.Seconds()
		}
		return math.Inf(1)
	})
	addGauge(factory, "too_slow", "1 while the log grows faster than this node catches up.", func() float64 {
		if progress := r.getStatus().CatchUp; progress != nil && progress.IsTooSlow {
			return 1
		}
		return 0
	})
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "peerlog_feed_subscriptions_total", Help: "Subscriptions that this node has started."},
		func() float64 { return float64(r.getStatus().SubscriptionCount) })
	factory.NewCounterFunc(
		prometheus.CounterOpts{Name: "peerlog_feed_pulls_total", Help: "Times that this node began to pull from a neighbor."},
		func() float64 { return float64(r.getStatus().PullCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "peerlog_feed_snapshots_installed_total", Help: "Snapshots that this node has installed."},
		func() float64 { return float64(r.getStatus().SnapshotCount) })
}

func addGauge(factory promauto.Factory, name, help string, getValue func() float64) {
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "peerlog_feed_" + name, Help: help}, getValue)
}

func addCounter(factory promauto.Factory, name, help string) prometheus.Counter {
	return factory.NewCounter(prometheus.CounterOpts{Name: "peerlog_feed_" + name, Help: help})
}
