package consensus

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
)

// The reasons for dropping a message.
const (
	dropInvalid   = "invalid"
	dropWrongPeer = "wrong_peer"
	dropInboxFull = "inbox_full"
	dropSendQueue = "send_queue"
	dropBacklog   = "storage_backlog"
)

type metrics struct {
	registerer prometheus.Registerer
	registered []prometheus.Collector

	droppedMessages *prometheus.CounterVec
	leaderChanges   prometheus.Counter
	stalls          prometheus.Counter
	catchUps        prometheus.Counter
	recoveryRounds  prometheus.Counter
	forwardFailures prometheus.Counter
}

func newMetrics(n *Node) (*metrics, error) {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: "peerlog_raft_" + name, Help: help})
	}
	newGauge := func(name, help string, getValue func(Status) uint64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "peerlog_raft_" + name, Help: help},
			func() float64 { return float64(getValue(n.GetStatus())) })
	}
	m := &metrics{
		registerer: n.config.Registerer,
		droppedMessages: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "peerlog_raft_dropped_messages_total", Help: "Raft messages dropped, by reason."}, []string{"reason"}),
		leaderChanges:  newCounter("leader_changes_total", "Terms in which this voter saw a leader."),
		stalls:         newCounter("stalls_total", "Times this voter stepped down because it could not commit."),
		catchUps:       newCounter("catch_ups_total", "Times this voter left Raft to catch up through the feed."),
		recoveryRounds: newCounter("recovery_rounds_total", "Joint recovery elections that this voter started."),

		forwardFailures: newCounter("forward_failures_total", "Times this leader went back from forwarded to direct appends."),
	}
	if m.registerer == nil {
		return m, nil
	}
	for _, collector := range []prometheus.Collector{
		m.droppedMessages, m.leaderChanges, m.stalls, m.catchUps, m.recoveryRounds, m.forwardFailures,
		newGauge("term", "The current Raft term.", func(status Status) uint64 { return status.Term }),
		newGauge("commit_index", "The highest raft index known to be committed.", func(status Status) uint64 { return status.CommitIndex }),
	} {
		if err := m.registerer.Register(collector); err != nil {
			m.unregister()
			return nil, fmt.Errorf("register Raft metrics: %w", err)
		}
		m.registered = append(m.registered, collector)
	}
	return m, nil
}

// unregister lets another Node use the same Registerer.
func (m *metrics) unregister() {
	for _, collector := range m.registered {
		m.registerer.Unregister(collector)
	}
}

func (m *metrics) countDrop(reason string) { m.droppedMessages.WithLabelValues(reason).Inc() }
