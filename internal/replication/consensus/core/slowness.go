package core

import (
	"slices"
	"time"
)

// Each voter measures its slowness: the latency that its disk, its processors and its network paths would add
// to a write if it led. No rule of safety depends on it. See journal/slow-leader.md.
const (
	// A voter takes one sample in each election timeout or minSamplePeriod, and keeps the last sampleCount.
	minSamplePeriod = 300 * time.Millisecond
	sampleCount     = 16
	// An intermittent slowness is lasting too, except for the worst ignoredSampleCount samples in a row.
	ignoredSampleCount = 7
	// A slowness is lasting if it is in each of the last steadySampleCount samples. They span more than
	// the interval at which the commit window drains the leader's own queue, so that queue never counts.
	steadySampleCount = 11
	// A tick is late, and the process counts as stalled, from minTickLateness on.
	minTickLateness = 10 * time.Millisecond
	// A write waits for the leader's processors on its way in, for its appends, and for its outcome.
	schedulingWaitsPerWrite = 3
	// A process is starved if it gets no CPU for minStarvedPercent of the time. Noisy virtual machines lose up to 40%.
	minStarvedPercent = 66
	// A path delay counts from minPathDelay on. Batches that are too large for the commit window to limit
	// can keep a router's queue full, and no probe can tell that from a longer route.
	minPathDelay = 80 * time.Millisecond
	// A voter reports its longest wait for its storage for storageStallTicks.
	storageStallTicks = 30 * ElectionTicks
)

// Clock lets a Machine measure what ticks cannot. It must be safe for concurrent use. No timeout depends on it.
type Clock interface {
	// Now returns a monotonic time that is not negative.
	Now() time.Duration
	// GetCPUTime returns the CPU time that the process has used, divided by the number of its processors.
	GetCPUTime() time.Duration
	// ReadHostTimes is called once for each sample.
	ReadHostTimes() HostTimes
}

// slowness has a latency for each HandoverCause, which is 0 except for the four that a voter measures.
type slowness [handoverCauseCount]time.Duration

func (s slowness) getTotal() (total time.Duration) {
	for _, latency := range s {
		total += latency
	}
	return total
}

func (s slowness) getMainCause() HandoverCause {
	return HandoverCause(slices.Index(s[:], slices.Max(s[:])))
}

// sample describes one period.
type sample struct {
	slowness
	starvedTime time.Duration
	// pausedTime is the part of that and of shorter pauses that exceeds toleratedLateness.
	pausedTime time.Duration
	// Late ticks, whatever their cause, make the syncs and the probes of the period seem slower than they were.
	lateTickCount int
	maxLateness   time.Duration
}

// monitor is a voter's measurement of itself.
type monitor struct {
	*voterGroup
	raft   raftView
	matrix *roundTripMatrix
	send   func(*Message)

	samples [sampleCount]sample // oldest first
	// takenCount counts the samples of this process.
	takenCount int
	// meanSlowness is the estimate that this voter reports. It includes every disturbance.
	meanSlowness time.Duration

	// The period in progress ends at endTime.
	current      sample
	endTime      time.Duration
	shortestSync time.Duration

	// tickTime and cpuTime are those of the last tick, and lateTickTime is that of the last late one.
	tickTime, cpuTime, lateTickTime time.Duration

	// storageStall is the longest recent wait for a write or an apply. It last grew at storageStallTick.
	storageStall     time.Duration
	storageStallTick int64

	probes probeState
	pauses shareWindow
	steal  stealMonitor

	// This voter reports at least demotedSlowness and demotedPausedShare until demotionEndTick.
	demotedSlowness    time.Duration
	demotedPausedShare share
	demotionEndTick    int64
	demotionCount      int
}

func (m *monitor) getSamplePeriod() time.Duration {
	return max(m.config.convertTicks(ElectionTicks), minSamplePeriod)
}

// estimateWait returns what one stall adds to the mean wait of the writes that arrive in a period.
func (m *monitor) estimateWait(stall time.Duration) time.Duration {
	return time.Duration(float64(stall) * float64(stall) / float64(2*m.getSamplePeriod()))
}

// tickSamples reports whether a period has ended. Periods follow the clock, because a starved process drops ticks.
func (m *monitor) tickSamples() (hasNewSample bool) {
	now, cpuTime := m.config.Clock.Now(), m.config.Clock.GetCPUTime()
	if m.endTime == 0 {
		m.tickTime, m.endTime = now, now+m.getSamplePeriod()
	}
	lateness := now - m.tickTime - m.config.TickInterval
	// A tick that the process delays by its own work would be as late on any other leader.
	starvation := max(0, lateness-(cpuTime-m.cpuTime))
	m.current.pausedTime += max(0, starvation-toleratedLateness)
	if lateness >= minTickLateness {
		m.lateTickTime = now
		m.current.lateTickCount++
		m.current.maxLateness = max(m.current.maxLateness, lateness)
		m.current.starvedTime += starvation
		m.current.slowness[CauseStarvedCPU] += schedulingWaitsPerWrite * m.estimateWait(starvation)
	}
	m.tickTime, m.cpuTime = now, cpuTime
	m.recordStorageStall()
	if now < m.endTime {
		return false
	}
	m.finishSample()
	m.endTime += m.getSamplePeriod()
	if m.endTime <= now { // one stall is one sample
		m.endTime = now + m.getSamplePeriod()
	}
	return true
}

// hasStalledSince reports whether a tick has been late since start, or is late now.
func (m *monitor) hasStalledSince(start time.Duration) bool {
	lateness := m.config.Clock.Now() - m.tickTime - m.config.TickInterval
	return lateness >= minTickLateness || m.lateTickTime > start
}

func (m *monitor) recordStorageStall() {
	var wait time.Duration
	if m.raft.isRunning() {
		wait = m.config.convertTicks(m.raft.getStorageWaitTicks())
	}
	if wait >= m.storageStall || m.now-m.storageStallTick > storageStallTicks {
		m.storageStall, m.storageStallTick = wait, m.now
	}
}

// recordSyncTime counts one sync. A write waits for the rest of the sync in progress, and then for its own.
func (m *monitor) recordSyncTime(duration time.Duration) {
	if duration == 0 {
		return
	}
	m.current.slowness[CauseSlowSyncs] += m.estimateWait(duration)
	if m.shortestSync == 0 || duration < m.shortestSync {
		m.shortestSync = duration
	}
}

func (m *monitor) finishSample() {
	finished := m.current
	// The leader syncs while its entries travel to a quorum.
	syncWait := finished.slowness[CauseSlowSyncs] + m.shortestSync
	finished.slowness[CauseSlowSyncs] = max(0, syncWait-m.self.quorumRoundTrip)
	finished.slowness[CausePathDelay], finished.slowness[CausePacketLoss] = m.finishPathSamples()
	m.steal.addSample(m.config.Clock.ReadHostTimes(), m.getSamplePeriod())
	if m.steal.shares.getNewest() >= severeStolenShare {
		finished.slowness[CausePacketLoss] = 0 // a stalled processor delays some probes and not others, as loss does
	}
	copy(m.samples[:], m.samples[1:])
	m.samples[sampleCount-1] = finished
	m.takenCount++
	m.pauses.addSample(finished.pausedTime, m.getSamplePeriod())
	m.current, m.shortestSync = sample{}, 0
	m.probes.surveySampleCount = max(0, m.probes.surveySampleCount-1)
	m.meanSlowness = m.computeMeanSlowness()
}

// isMeasured reports whether the samples are real. Until then a process would seem quiet, whatever its machine.
func (m *monitor) isMeasured() bool { return m.takenCount >= sampleCount }

func (m *monitor) getSteadySamples() []sample { return m.samples[sampleCount-steadySampleCount:] }

func (m *monitor) computeMeanSlowness() (mean time.Duration) {
	for _, taken := range m.samples {
		mean += (taken.slowness[CauseSlowSyncs] + taken.slowness[CausePacketLoss]) / sampleCount
	}
	for _, taken := range m.getSteadySamples() {
		mean += (taken.slowness[CauseStarvedCPU] + taken.slowness[CausePathDelay]) / steadySampleCount
	}
	return mean
}

// computeLastingSlowness returns the part of this voter's slowness that no noise explains. It is far below twice
// meanSlowness, so a leader that compares it with the reports of equally slow voters finds no gain.
func (m *monitor) computeLastingSlowness() (lasting slowness) {
	for cause := CauseSlowSyncs; cause < handoverCauseCount; cause++ {
		var latencies [sampleCount]time.Duration
		for index := range latencies {
			latencies[index] = m.samples[index].subtractLateness(cause)
		}
		lasting[cause] = slices.Min(latencies[sampleCount-steadySampleCount:])
		if cause == CauseSlowSyncs || cause == CausePacketLoss { // these can be intermittent
			lasting[cause] = max(lasting[cause], computeTrimmedMean(latencies[:]))
		}
	}
	if lasting[CausePathDelay] < minPathDelay {
		lasting[CausePathDelay] = 0
	}
	var starvedTime time.Duration
	for _, taken := range m.getSteadySamples() {
		starvedTime += taken.starvedTime
	}
	if starvedTime < steadySampleCount*m.getSamplePeriod()*minStarvedPercent/100 {
		lasting[CauseStarvedCPU] = 0
	}
	return lasting
}

// subtractLateness returns the slowness by cause, without the part that late ticks can explain.
func (s *sample) subtractLateness(cause HandoverCause) time.Duration {
	switch cause {
	case CauseSlowSyncs:
		return max(0, s.slowness[cause]-s.maxLateness)
	case CausePacketLoss:
		// What delays one tick can delay the two probes that are sent for each tick.
		return max(0, s.slowness[cause]-time.Duration(2*s.lateTickCount)*lossyPathLatency)
	default:
		return s.slowness[cause]
	}
}

// computeTrimmedMean returns the mean of values, with the worst ignoredSampleCount in a row counted as 0.
func computeTrimmedMean(values []time.Duration) time.Duration {
	var total, runTotal, maxRunTotal time.Duration
	for index, value := range values {
		total += value
		runTotal += value
		if index >= ignoredSampleCount {
			runTotal -= values[index-ignoredSampleCount]
		}
		maxRunTotal = max(maxRunTotal, runTotal)
	}
	return (total - maxRunTotal) / time.Duration(len(values))
}

func (m *monitor) recordDemotion() {
	m.demotedSlowness, m.demotedPausedShare = m.meanSlowness, m.pauses.getCurrent()
	m.demotionEndTick = m.now + demotionTicks<<min(m.demotionCount, maxDemotionDoublings)
	m.demotionCount++
}

func (m *monitor) isDemoted() bool { return m.now < m.demotionEndTick }

func (m *monitor) getReportedSlowness() time.Duration {
	if m.isDemoted() {
		return max(m.meanSlowness, m.demotedSlowness)
	}
	return m.meanSlowness
}

func (m *monitor) getReportedPausedShare() share {
	if m.isDemoted() {
		return max(m.pauses.getCurrent(), m.demotedPausedShare)
	}
	return m.pauses.getCurrent()
}
