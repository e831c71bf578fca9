package replacement

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/delvane/peerlog/internal/format/membership"
)

// changeNoteDuration is how long the leader's note names its last change.
const changeNoteDuration = time.Hour

// Status is the leader's view of the replacement of voters. Scripts depend on its JSON names.
type Status struct {
	// Pause says why no replacement begins, or is empty. HeldUntil is set if the cause is a hold.
	Pause     string    `json:"pause,omitempty"`
	HeldUntil time.Time `json:"held_until,omitzero"`
	// DownVoters lists the voters that have been down for longer than an election takes.
	DownVoters []DownVoter `json:"down_voters,omitempty"`
	// DemotedVoters names the configured voters that have no vote.
	DemotedVoters []string `json:"demoted_voters,omitempty"`
	// UnreadyStandbys names the standbys that are down, behind, or lack entries above the floor.
	UnreadyStandbys []string `json:"unready_standbys,omitempty"`
	// Refusal says why the next change has not passed the checks of a voter change, or is empty.
	Refusal string `json:"refusal,omitempty"`
	// LastChange is the last one that this process has proposed.
	LastChange *Change `json:"last_change,omitempty"`
}

// DownVoter is a voter that does not acknowledge entries.
type DownVoter struct {
	Name string `json:"name"`
	// SecondsLeft is the rest of the delay.
	SecondsLeft int64 `json:"seconds_left"`
}

// Change is an automatic change of the member list.
type Change struct {
	Time   time.Time                 `json:"time"`
	Kind   membership.RoleChangeKind `json:"change"`
	Member string                    `json:"member"`
	Reason string                    `json:"reason"`
}

// refusal is the evaluator's answer to the last step.
type refusal struct {
	change membership.RoleChange
	err    error
}

// describe returns an empty string unless r, which may be nil, is about change.
func (r *refusal) describe(change membership.RoleChange) string {
	if r == nil || r.change != change {
		return ""
	}
	return fmt.Sprintf("the change %s of %s waits: %v", change.Kind, change.Name, r.err)
}

func (s *Status) addMembers(members *membership.List, t *tracker) {
	for _, member := range listParticipants(members) {
		r := t.records[member.Key]
		switch {
		case member.IsVoting() && r.confirmedDowntime >= min(r.timeout, maxConfirmation):
			secondsLeft := int64((r.timeout - r.downtime + time.Second - 1) / time.Second)
			s.DownVoters = append(s.DownVoters, DownVoter{Name: member.Name, SecondsLeft: secondsLeft})
		case member.IsVoting():
		case member.Demoted:
			s.DemotedVoters = append(s.DemotedVoters, member.Name)
		case !r.isUp:
			s.UnreadyStandbys = append(s.UnreadyStandbys, member.Name)
		}
	}
}

// GetStatus returns nil unless this voter leads.
func (m *Monitor) GetStatus() *Status {
	if m.config.GetLeader() != m.config.Self {
		return nil
	}
	status := *m.status.Load()
	status.LastChange = m.lastChange.Load()
	return &status
}

// FormatNote says what the leader waits for and has last changed, or returns an empty string. s may be nil.
func (s *Status) FormatNote(now time.Time) string {
	if s == nil {
		return ""
	}
	var parts []string
	hasWork := len(s.DownVoters)+len(s.DemotedVoters) > 0
	switch {
	case s.Pause != "" && (hasWork || !s.HeldUntil.IsZero()):
		parts = append(parts, "voter replacement is paused: "+s.Pause)
	case s.Refusal != "":
		parts = append(parts, s.Refusal)
	default:
		for _, voter := range s.DownVoters {
			parts = append(parts, voter.formatNote())
		}
	}
	if change := s.LastChange; change != nil && now.Sub(change.Time) < changeNoteDuration {
		age := now.Sub(change.Time).Round(time.Second)
		parts = append(parts, fmt.Sprintf("%s %s %v ago: %s", changeVerbs[change.Kind], change.Member, age, change.Reason))
	}
	return strings.Join(parts, "; ")
}

var changeVerbs = map[membership.RoleChangeKind]string{
	membership.AddLearner: "made a learner of", membership.Promote: "promoted", membership.Demote: "demoted",
}

func (v DownVoter) formatNote() string {
	if v.SecondsLeft == 0 {
		return v.Name + " is dead and needs a standby"
	}
	return fmt.Sprintf("%s counts as dead in %v", v.Name, time.Duration(v.SecondsLeft)*time.Second)
}

func (m *Monitor) registerMetrics() {
	factory := promauto.With(m.config.Registerer)
	m.changeCount = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "peerlog_replacement_changes_total", Help: "Automatic voter changes that this leader has proposed.",
	}, []string{"change"})
	for kind := range changeVerbs {
		m.changeCount.WithLabelValues(string(kind))
	}
	addGauge := func(name, help string, count func(*Status) int) {
		options := prometheus.GaugeOpts{Name: name, Help: help}
		factory.NewGaugeFunc(options, func() float64 { return float64(count(m.status.Load())) })
	}
	addGauge("peerlog_replacement_demoted_voters", "On the leader, the configured voters that have no vote.",
		func(s *Status) int { return len(s.DemotedVoters) })
	addGauge("peerlog_replacement_unready_standbys", "On the leader, the standbys that could not replace a voter now.",
		func(s *Status) int { return len(s.UnreadyStandbys) })
}
