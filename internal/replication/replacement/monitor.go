package replacement

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/retention"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/store"
)

// The intervals rarely coincide with the other timers; see race.SerializeGoroutines.
const (
	// sampleInterval is what each sample counts for, so a pause of this process adds to no voter's downtime.
	sampleInterval = 251 * time.Millisecond
	// queryInterval spaces the rounds of queries to the followers, and bounds each.
	queryInterval = 997 * time.Millisecond
)

// Config configures a Monitor.
type Config struct {
	Self  identity.Key
	Store *store.Store
	Mode  Mode
	// Delay is the downtime after which a voter is dead.
	Delay time.Duration
	// GetLeader returns the zero key if no leader is known.
	GetLeader func() identity.Key
	// IsUp reports, on the leader, whether a voter or learner is verified, near the end of the log and able to write.
	// Elsewhere it reports whether it is reachable, so that a new leader does not begin the delay again.
	IsUp func(identity.Key) bool
	// QueryReport asks a follower, which first waits briefly to apply minRaftIndex.
	QueryReport func(ctx context.Context, follower identity.Key, minRaftIndex uint64) (retention.Report, error)
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// proposal is a Step with the state for which it was planned.
type proposal struct {
	Step
	precondition kv.RolePrecondition
}

// Monitor samples the health of the voters and the candidates. On the leader it offers the steps of Plan.
type Monitor struct {
	config      Config
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	tracker     tracker // belongs to trackMembers
	changeCount *prometheus.CounterVec

	// currentFollowers holds the candidates that were current and complete in the last round of queries.
	currentFollowers atomic.Pointer[map[identity.Key]bool]
	pending          atomic.Pointer[proposal]
	status           atomic.Pointer[Status]
	lastChange       atomic.Pointer[Change]
	lastRefusal      atomic.Pointer[refusal]
}

// StartMonitor starts a Monitor on a voter.
func StartMonitor(config Config) *Monitor {
	ctx, cancel := context.WithCancel(context.Background())
	m := &Monitor{config: config, cancel: cancel, tracker: tracker{delay: config.Delay}}
	m.currentFollowers.Store(new(map[identity.Key]bool))
	m.status.Store(&Status{})
	m.registerMetrics()
	m.goroutines.Go(func() { m.trackMembers(ctx) })
	m.goroutines.Go(func() { m.trackFollowers(ctx) })
	return m
}

// Close returns once the Monitor no longer uses the store.
func (m *Monitor) Close() {
	m.cancel()
	m.goroutines.Wait()
}

// ProposeStep passes the latest step, if there is one, to evaluate, which adds it to the leader's batch or refuses it.
func (m *Monitor) ProposeStep(evaluate func(membership.RoleChange, kv.RolePrecondition) error) {
	next := m.pending.Swap(nil)
	if next == nil {
		return
	}
	if err := evaluate(next.RoleChange, next.precondition); err != nil {
		m.lastRefusal.Store(&refusal{change: next.RoleChange, err: err})
		return
	}
	m.lastRefusal.Store(nil)
	m.lastChange.Store(&Change{Time: time.Now().UTC(), Kind: next.Kind, Member: next.Name, Reason: next.Reason})
	m.changeCount.WithLabelValues(string(next.Kind)).Inc()
	m.config.Logger.Warn("changing the voters automatically",
		"change", next.Kind, "member", next.Name, "reason", next.Reason)
}

func (m *Monitor) trackMembers(ctx context.Context) {
	for syncutil.Sleep(ctx, sampleInterval) == nil {
		members, leader := m.config.Store.Members(), m.config.GetLeader()
		isLeader := leader == m.config.Self
		if members == nil {
			continue
		}
		// A voter without a leader may be the one that is cut off, so that time counts for nothing.
		s := sample{members: members, isLeader: isLeader, isUp: m.isUp}
		if !leader.IsZero() {
			s.duration = sampleInterval
		}
		m.tracker.addSample(s)
		if isLeader {
			m.planStep(members)
		} else {
			m.pending.Store(nil)
			m.status.Store(&Status{})
		}
	}
}

func (m *Monitor) isUp(member *membership.Member) bool {
	if member.Role == membership.RoleFollower {
		return (*m.currentFollowers.Load())[member.Key]
	}
	return member.Key == m.config.Self || m.config.IsUp(member.Key)
}

func (m *Monitor) planStep(members *membership.List) {
	holdDeadline, err := kv.ReadReplacementHold(m.config.Store)
	targetSize, sizeErr := kv.ReadTargetSize(m.config.Store)
	if err != nil || sizeErr != nil {
		return // the node reports a failed store, and an install ends the leadership
	}
	status := &Status{}
	policy, _ := m.config.Store.GetRetentionPolicy()
	switch {
	case m.config.Mode == ModeOff:
		status.Pause = "replacement_mode is off"
	case time.Now().Before(holdDeadline):
		status.HeldUntil = holdDeadline.UTC()
		status.Pause = "an admin holds it until " + status.HeldUntil.Format(time.RFC3339)
	case !policy.IsSettled: // which also needs cluster version 3. Without it, no follower could show that it is complete.
		status.Pause = "the cluster has no retention floor yet"
	}
	survey := &Survey{
		Members: members, Leader: m.config.Self, Health: m.tracker.listHealth(), TargetSize: targetSize,
		MayShrink: m.config.Mode == ModeDemote, IsPaused: status.Pause != "",
	}
	var next *proposal
	if step := Plan(survey); step != nil {
		precondition := kv.RolePrecondition{MembersVersion: members.Version(), HoldDeadline: holdDeadline}
		next = &proposal{Step: *step, precondition: precondition}
		status.Refusal = m.lastRefusal.Load().describe(step.RoleChange)
	}
	m.pending.Store(next)
	status.addMembers(members, &m.tracker)
	m.status.Store(status)
}

// trackFollowers requires of each candidate the entries that the leader had applied one round earlier.
func (m *Monitor) trackFollowers(ctx context.Context) {
	for {
		minRaftIndex := m.config.Store.Position().RaftIndex
		if syncutil.Sleep(ctx, queryInterval) != nil {
			return
		}
		var current map[identity.Key]bool
		if m.config.GetLeader() == m.config.Self {
			current = m.queryFollowers(ctx, minRaftIndex)
		}
		m.currentFollowers.Store(&current)
	}
}

func (m *Monitor) queryFollowers(ctx context.Context, minRaftIndex uint64) map[identity.Key]bool {
	ctx, cancel := context.WithTimeout(ctx, queryInterval)
	defer cancel()
	var queries sync.WaitGroup
	var mutex sync.Mutex
	current := map[identity.Key]bool{}
	for _, follower := range m.config.Store.Members().FilterByRole(membership.RoleFollower) {
		if !follower.IsCandidate() {
			continue
		}
		queries.Go(func() {
			report, err := m.config.QueryReport(ctx, follower.Key, minRaftIndex)
			mutex.Lock()
			defer mutex.Unlock()
			current[follower.Key] = err == nil && report.AppliedIndex >= minRaftIndex && report.IsCompleteAboveSettledFloor()
		})
	}
	queries.Wait()
	return current
}
