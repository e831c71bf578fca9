package consensus

import (
	"fmt"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/base/stage"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

const (
	dropInboxFull core.Event = "inbox_full"
	dropDiskSpace core.Event = "disk_space"
)

type metrics struct {
	registerer prometheus.Registerer
	registered []prometheus.Collector

	droppedMessages *prometheus.CounterVec
	handovers       *prometheus.CounterVec
	leaderChanges   prometheus.Counter
	stalls          prometheus.Counter
	catchUps        prometheus.Counter
	recoveryRounds  prometheus.Counter
	forwardFailures prometheus.Counter
	congestions     prometheus.Counter

	appendLeg       stage.Histogram
	writer, applier workerStages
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
		handovers: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "peerlog_raft_automatic_handovers_total", Help: "Times this leader handed over by itself, by cause.",
		}, []string{"cause"}),
		leaderChanges:  newCounter("leader_changes_total", "Terms in which this voter saw a leader."),
		stalls:         newCounter("stalls_total", "Times this leader could not commit, and abandoned its writes."),
		catchUps:       newCounter("catch_ups_total", "Times this voter left Raft to catch up through the feed."),
		recoveryRounds: newCounter("recovery_rounds_total", "Elections that this voter won with unverified votes."),

		forwardFailures: newCounter("forward_failures_total",
			"Times this leader went back from forwarded to direct appends."),
		congestions: newCounter("congestions_total", "Times this leader found its link to a voter newly congested."),

		appendLeg: stage.NewHistogram(stage.AppendLeg),
		writer:    workerStages{queue: stage.NewHistogram(stage.SyncQueue), work: stage.NewHistogram(stage.Sync)},
		applier:   workerStages{queue: stage.NewHistogram(stage.ApplyQueue), work: stage.NewHistogram(stage.Apply)},
	}
	for cause := core.CausePlacement; cause <= core.CauseSteal; cause++ {
		m.handovers.WithLabelValues(cause.String()) // a series must exist before its first increase
	}
	if m.registerer == nil {
		return m, nil
	}
	for _, collector := range []prometheus.Collector{
		m.droppedMessages, m.leaderChanges, m.stalls, m.catchUps, m.recoveryRounds, m.forwardFailures,
		m.congestions, m.handovers, m.appendLeg, m.writer.queue, m.writer.work, m.applier.queue, m.applier.work,
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "peerlog_raft_slowness_seconds",
			Help: "The latency that this voter's disk, processors and paths add to a write while it leads.",
		}, func() float64 { return n.GetStatus().Slowness.Seconds() }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "peerlog_raft_paused_ratio",
			Help: "The share of the last 5 s in which a write would have waited over 10 ms for this voter's CPU.",
		}, func() float64 { return n.GetStatus().PausedRatio }),
		newGauge("silent_voters", "On the leader, the other voters that a recovery after a power loss would wait for.",
			countSilentVoters),
		newGauge("term", "The current Raft term.", func(status Status) uint64 { return status.Term }),
		newGauge("commit_index", "The highest raft index known to be committed.",
			func(status Status) uint64 { return status.CommitIndex }),
	} {
		if err := m.registerer.Register(collector); err != nil {
			m.unregister()
			return nil, fmt.Errorf("register Raft metrics: %w", err)
		}
		m.registered = append(m.registered, collector)
	}
	return m, nil
}

// countSilentVoters counts the voters that take no part in Raft, or whose storage is stalled. It is 0 on a follower.
func countSilentVoters(status Status) (count uint64) {
	for _, peer := range status.Peers {
		takesPart := peer.IsActive || peer.IsVerifying
		if !peer.IsLearner && (!takesPart || peer.IsStalled) {
			count++
		}
	}
	return count
}

// unregister lets another Node use the same Registerer.
func (m *metrics) unregister() {
	for _, collector := range m.registered {
		m.registerer.Unregister(collector)
	}
}

func (m *metrics) countEvent(event core.Event) {
	if cause, isHandover := strings.CutPrefix(string(event), string(core.HandoverEvent)); isHandover {
		m.handovers.WithLabelValues(cause).Inc()
		return
	}
	switch event {
	case core.EventLeaderChange:
		m.leaderChanges.Inc()
	case core.EventStall:
		m.stalls.Inc()
	case core.EventRecoveryElection:
		m.recoveryRounds.Inc()
	case core.EventForwardFailure:
		m.forwardFailures.Inc()
	case core.EventCongestion:
		m.congestions.Inc()
	default:
		m.droppedMessages.WithLabelValues(string(event)).Inc()
	}
}
