package outbox

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (o *Outbox) registerMetrics() {
	factory := promauto.With(o.config.Registerer)
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addCounter := func(name, help string, getValue func() float64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, getValue)
	}
	addGauge("peerlog_outbox_pending_writes", "Queued writes that have no outcome yet.",
		func() float64 { return float64(o.GetStatus().PendingCount) })
	addGauge("peerlog_outbox_rejected_writes", "Queued writes that were refused for good, and are not dismissed.",
		func() float64 { return float64(o.GetStatus().RejectedCount) })
	addGauge("peerlog_outbox_used_bytes", "Disk space of the pending and the rejected writes.",
		func() float64 { return float64(o.GetStatus().UsedBytes) })
	addGauge("peerlog_outbox_limit_bytes", "The space at which the outbox refuses new writes.",
		func() float64 { return float64(o.GetStatus().LimitBytes) })
	addCounter("peerlog_outbox_applied_writes_total", "Queued writes that the cluster has reported as applied.",
		func() float64 { return float64(o.uploader.GetStatus().AppliedCount) })
	addCounter("peerlog_outbox_refused_writes_total", "Queued writes that the cluster has refused for good.",
		func() float64 { return float64(o.uploader.GetStatus().RefusedCount) })
	addCounter("peerlog_outbox_failed_uploads_total", "Uploads that failed or were delayed while the leaf was online.",
		func() float64 { return float64(o.uploader.GetStatus().FailedUploadCount) })
}
