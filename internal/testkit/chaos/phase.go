package chaos

import (
	"time"

	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// Limit names a measured duration and bounds it. A zero bound is not checked.
type Limit struct {
	Name          string
	P90, P99, Max time.Duration
}

const electionTimeout = 300 * time.Millisecond

// The targets that several scenarios share.
var (
	SteadyAckGap   = Limit{Name: "ack gap under a stable leader", Max: 150 * time.Millisecond}
	FailoverAckGap = Limit{Name: "ack gap at a leader failure", P90: 700 * time.Millisecond, Max: 1500 * time.Millisecond}
	// HandoverAckGap is 100 ms plus two of the longest round trips between sites.
	HandoverAckGap    = Limit{Name: "ack gap at a planned handover", Max: 100*time.Millisecond + 2*devcluster.ReferenceSiteRTT[2]}
	SeenChangeResume  = Limit{Name: "replication resumes after a change that the node sees", Max: time.Second}
	SilentFaultResume = Limit{Name: "replication resumes after a silent fault", Max: 3 * time.Second}
)

// Phase states what may happen during part of a scenario. Outside any phase,
// elections and failed writes are violations and no gap is checked.
type Phase struct {
	Name string
	// AckGap bounds the longest time without an acknowledged write; the zero value is not checked.
	AckGap Limit
	// CausesElection marks the phase's term changes as intended.
	CausesElection bool
	// AllowsHandover marks the phase's last term change as intended if a slow leader handed over in it.
	AllowsHandover bool
	// AllowsErrors permits the load's writes to fail if they overlap the phase.
	AllowsErrors bool
	// ChecksLag requires each sampled replica's p99 lag to be within the target.
	ChecksLag bool
}

type recordedPhase struct {
	Phase
	interval history.Interval
}

// RunPhase runs body as a phase. Phases do not nest. If the phase causes an
// election, it lasts until a leader is acknowledging writes again.
func (r *Run) RunPhase(phase Phase, body func()) {
	r.terms.countElections(false)
	r.Logf("%s", phase.Name)
	r.terms.phaseName = phase.Name
	start := r.Now()
	defer func() {
		r.mutex.Lock()
		r.phases = append(r.phases, recordedPhase{phase, history.Interval{Start: start, End: r.Now()}})
		r.mutex.Unlock()
		if phase.AllowsHandover {
			r.terms.excuseHandover()
		}
		r.terms.countElections(phase.CausesElection)
	}()
	body()
	if phase.CausesElection || phase.AllowsHandover {
		r.WaitForWrites()
	}
}

// RunSteadyPhase runs body as a phase that clients must not notice.
func (r *Run) RunSteadyPhase(name string, body func()) {
	r.RunPhase(Phase{Name: name, AckGap: SteadyAckGap}, body)
}

// Measure records the time from start until now as one sample of limit.
func (s *supervisor) Measure(limit Limit, start time.Duration) {
	s.AddSample(limit, history.Interval{Start: start, End: s.Now()})
}

// AddSample records the length of interval as one sample of limit.
func (s *supervisor) AddSample(limit Limit, interval history.Interval) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.samples[limit] = append(s.samples[limit], interval)
}
