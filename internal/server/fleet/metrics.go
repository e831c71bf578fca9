package fleet

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// NewGatherer returns the view as metrics. The number of series does not depend on the number of nodes.
func (v *View) NewGatherer() prometheus.Gatherer {
	registry := prometheus.NewRegistry()
	newGauge := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return promauto.With(registry).NewGaugeVec(prometheus.GaugeOpts{Name: "peerlog_fleet_" + name, Help: help}, labels)
	}
	nodes := newGauge("nodes", "Members by role and health.", "role", "health")
	relayed := newGauge("relayed_nodes", "Online nodes whose connection to their upstream goes through a relay.", "role")
	staleness := newGauge("max_staleness_seconds", "Highest staleness among the online nodes.", "role")
	for _, summary := range SummarizeRoles(v.Nodes) {
		role := summary.Role.String()
		for _, health := range Healths {
			nodes.WithLabelValues(role, string(health)).Set(float64(summary.ByHealth[health]))
		}
		relayedCount, maxStaleness := 0, time.Duration(0)
		for _, n := range v.Nodes {
			if n.Role == summary.Role && n.Health != HealthOffline && n.Relay != "" {
				relayedCount++
			}
			if n.Role == summary.Role && n.Staleness != nil {
				maxStaleness = max(maxStaleness, *n.Staleness)
			}
		}
		relayed.WithLabelValues(role).Set(float64(relayedCount))
		staleness.WithLabelValues(role).Set(maxStaleness.Seconds())
	}
	return registry
}
