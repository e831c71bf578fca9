package retention

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store"
)

// The intervals rarely coincide with the other timers; see race.SerializeGoroutines.
const (
	// ownInterval is how often a leader measures its own log, and so bounds the lag of the floor.
	ownInterval = 103 * time.Millisecond
	// peerInterval is how often a leader, or a voter that lacks space, asks the other voters.
	peerInterval = 1009 * time.Millisecond
	// queryTimeout is how long a silent voter delays a removal.
	queryTimeout = time.Second
	// reportLifetime covers the wait of a removal in the leader's queue.
	reportLifetime = 5 * time.Second
)

var errNotVerified = errors.New("the voter has not caught up since its start")

// Config configures a Monitor.
type Config struct {
	Self  identity.Key
	Store *store.Store
	// ConfiguredBytes is retention_bytes, or 0 if that is not set.
	ConfiguredBytes int64
	// QueryReport asks voter, which first waits briefly to apply minRaftIndex.
	QueryReport func(ctx context.Context, voter identity.Key, minRaftIndex uint64) (Report, error)
	IsLeader    func() bool
	// IsServing reports whether Store has every entry that this voter's disk holds.
	IsServing  func() bool
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Monitor collects the reports of the voters, on a leader and on a voter that lacks space.
type Monitor struct {
	config      Config
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	measurement atomic.Pointer[diskMeasurement]
	archives    atomic.Pointer[[]ArchiveStatus]

	mutex sync.Mutex // guards the fields below
	// voters is the latest list that the Monitor has seen, and changeIndex is at or after the entry that made it.
	voters      []*membership.Member
	changeIndex uint64
	replies     map[identity.Key]reply
}

// reply is the outcome of the latest query of one voter.
type reply struct {
	report    Report
	err       error
	queryTime time.Time
}

// StartMonitor starts a Monitor on a voter.
func StartMonitor(config Config) *Monitor {
	ctx, cancel := context.WithCancel(context.Background())
	m := &Monitor{config: config, cancel: cancel, replies: map[identity.Key]reply{}}
	m.measureDisk()
	m.registerMetrics()
	m.goroutines.Go(func() { m.trackOwnLog(ctx) })
	m.goroutines.Go(func() { m.trackPeers(ctx) })
	return m
}

// Close returns once the Monitor no longer uses the store. If the log is full, it first adopts the peers' floor.
func (m *Monitor) Close() {
	m.cancel()
	m.goroutines.Wait()
	// An append can stop a full log before the first query ends, and again after each reopening.
	if m.config.Store.HasFullLog() {
		m.queryVoters(context.Background(), func(voters []*membership.Member, reports map[identity.Key]Report) bool {
			return len(reports) > len(voters)/2
		})
	}
}

// trackOwnLog has its own goroutine, so that a silent voter does not delay the floor.
func (m *Monitor) trackOwnLog(ctx context.Context) {
	for syncutil.Sleep(ctx, ownInterval) == nil {
		if m.config.IsLeader() {
			m.queryVoter(ctx, m.config.Self, 0)
		}
	}
}

func (m *Monitor) trackPeers(ctx context.Context) {
	// The first policy takes several rounds, and a promotion waits for one, so those come sooner.
	const urgentInterval = 2*ownInterval + time.Millisecond
	var lastTime time.Time
	for ; ctx.Err() == nil; _ = syncutil.Sleep(ctx, urgentInterval) {
		isDue := time.Since(lastTime) >= peerInterval
		if isDue {
			lastTime = time.Now()
			m.measureDisk()
			m.updateArchives()
		}
		isLeaderDue := m.config.IsLeader() && (isDue || m.isUrgent())
		if isLeaderDue || (isDue && m.config.Store.IsFloorFillingDisk()) {
			m.queryVoters(ctx, nil)
		}
	}
}

func (m *Monitor) isUrgent() bool {
	policy, _ := m.config.Store.GetRetentionPolicy()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isSettling := !policy.IsSettled && m.config.Store.ClusterVersion() >= version.V3
	return isSettling || !hasSameVoters(m.voters, listVoters(m.config.Store.Members()))
}

// SurveyVoters renews the reports that CheckVoterChange needs for the step to next.
// It returns as soon as they permit that step, so a dead voter does not delay its own removal.
func (m *Monitor) SurveyVoters(ctx context.Context, next []*membership.Member) {
	policy, _ := m.config.Store.GetRetentionPolicy()
	m.queryVoters(ctx, func(current []*membership.Member, reports map[identity.Key]Report) bool {
		return checkVoterChange(current, next, reports, policy.IsSettled) == nil
	})
}

// queryVoters returns once all voters have answered or timed out, or once isEnough, if not nil, accepts their reports.
func (m *Monitor) queryVoters(
	ctx context.Context, isEnough func(voters []*membership.Member, reports map[identity.Key]Report) bool,
) {
	m.mutex.Lock()
	voters := listVoters(m.config.Store.Members())
	if !hasSameVoters(m.voters, voters) {
		m.voters, m.changeIndex = voters, m.config.Store.Position().RaftIndex
	}
	changeIndex := m.changeIndex
	m.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var queries sync.WaitGroup
	var reportsMutex sync.Mutex
	reports := map[identity.Key]Report{}
	for _, voter := range voters {
		queries.Go(func() {
			report := m.queryVoter(ctx, voter.Key, changeIndex)
			reportsMutex.Lock()
			defer reportsMutex.Unlock()
			if report.AppliedIndex >= changeIndex {
				reports[voter.Key] = report
			}
			if isEnough != nil && isEnough(voters, reports) {
				cancel()
			}
		})
	}
	queries.Wait()
}

// queryVoter records the outcome of one query. It returns the zero Report after a failure.
func (m *Monitor) queryVoter(ctx context.Context, voter identity.Key, minRaftIndex uint64) Report {
	outcome := reply{queryTime: time.Now()}
	switch {
	case voter != m.config.Self:
		outcome.report, outcome.err = m.config.QueryReport(ctx, voter, minRaftIndex)
	case m.config.IsServing():
		outcome.report, outcome.err = m.BuildReport()
	default:
		outcome.err = errNotVerified
	}
	if outcome.err != nil {
		outcome.report = Report{}
	}
	m.config.Store.AdoptFloor(outcome.report.AppliedFloor)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isAbandoned := outcome.err != nil && errors.Is(ctx.Err(), context.Canceled)
	if !isAbandoned && !outcome.queryTime.Before(m.replies[voter].queryTime) {
		m.replies[voter] = outcome
	}
	return outcome.report
}

// listReports returns the recent reports of voters that have applied the entry which made that list.
// hasAskedAll is false while the first query of one of them has yet to end.
func (m *Monitor) listReports(voters []*membership.Member) (reports map[identity.Key]Report, hasAskedAll bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !hasSameVoters(m.voters, voters) {
		return nil, false
	}
	reports, hasAskedAll = map[identity.Key]Report{}, true
	for _, voter := range voters {
		switch latest := m.replies[voter.Key]; {
		case time.Since(latest.queryTime) >= reportLifetime:
			hasAskedAll = false
		case latest.err == nil && latest.report.AppliedIndex >= m.changeIndex:
			reports[voter.Key] = latest.report
		}
	}
	return reports, hasAskedAll
}

// PlanPolicy returns the policy that the leader should log after current, which is zero if the cluster has none.
func (m *Monitor) PlanPolicy(current store.RetentionPolicy) store.RetentionPolicy {
	voters := listVoters(m.config.Store.Members())
	reports, hasAskedAll := m.listReports(voters)
	if current.Bytes == 0 && !hasAskedAll {
		return current // the smallest disk may be that of the last voter to answer
	}
	survey := Survey{VoterCount: len(voters), FoundingIndex: m.config.Store.FoundingIndex()}
	for key, report := range reports {
		survey.Reports = append(survey.Reports, report)
		if key == m.config.Self {
			survey.Own = &report
		}
	}
	next := PlanPolicy(current, &survey)
	if next.Bytes != current.Bytes {
		m.config.Logger.Info("setting the cluster's retention from the voters' retention_bytes and disks",
			"retention_bytes", next.Bytes)
	}
	return next
}

// CheckVoterChange fails if the step from the applied list current to next could lose entries above the floor.
func (m *Monitor) CheckVoterChange(current, next *membership.List) error {
	currentVoters, nextVoters := listVoters(current), listVoters(next)
	if hasSameVoters(currentVoters, nextVoters) {
		return nil
	}
	reports, _ := m.listReports(currentVoters)
	policy, _ := m.config.Store.GetRetentionPolicy()
	return checkVoterChange(currentVoters, nextVoters, reports, policy.IsSettled)
}
