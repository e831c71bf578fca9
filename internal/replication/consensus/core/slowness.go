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
}

func (m *Machine) getSamplePeriod() time.Duration {
	return max(m.config.convertTicks(ElectionTicks), minSamplePeriod)
}

// estimateWait returns what one stall adds to the mean wait of the writes that arrive in a period.
func (m *Machine) estimateWait(stall time.Duration) time.Duration {
	return time.Duration(float64(stall) * float64(stall) / float64(2*m.getSamplePeriod()))
}

// tickMonitor reports whether a period has ended. Periods follow the clock, because a starved process drops ticks.
func (m *Machine) tickMonitor() (hasNewSample bool) {
	state, now, cpuTime := &m.monitor, m.config.Clock.Now(), m.config.Clock.GetCPUTime()
	if state.endTime == 0 {
		state.tickTime, state.endTime = now, now+m.getSamplePeriod()
	}
	lateness := now - state.tickTime - m.config.TickInterval
	// A tick that the process delays by its own work would be as late on any other leader.
	starvation := max(0, lateness-(cpuTime-state.cpuTime))
	state.current.pausedTime += max(0, starvation-toleratedLateness)
	if lateness >= minTickLateness {
		state.lateTickTime = now
		state.current.lateTickCount++
		state.current.maxLateness = max(state.current.maxLateness, lateness)
		state.current.starvedTime += starvation
		state.current.slowness[CauseStarvedCPU] += schedulingWaitsPerWrite * m.estimateWait(starvation)
	}
	state.tickTime, state.cpuTime = now, cpuTime
	m.recordStorageStall()
	if now < state.endTime {
		return false
	}
	m.finishSample()
	state.endTime += m.getSamplePeriod()
	if state.endTime <= now { // one stall is one sample
		state.endTime = now + m.getSamplePeriod()
	}
	return true
}

// hasStalledSince reports whether a tick has been late since start, or is late now.
func (m *Machine) hasStalledSince(start time.Duration) bool {
	lateness := m.config.Clock.Now() - m.monitor.tickTime - m.config.TickInterval
	return lateness >= minTickLateness || m.monitor.lateTickTime > start
}

func (m *Machine) recordStorageStall() {
	state := &m.monitor
	var wait time.Duration
	if m.mode == modeRaft {
		wait = m.config.convertTicks(max(m.replica.writeWaitTicks, m.replica.applyWaitTicks))
	}
	if wait >= state.storageStall || m.now-state.storageStallTick > storageStallTicks {
		state.storageStall, state.storageStallTick = wait, m.now
	}
}

// recordSyncTime counts one sync. A write waits for the rest of the sync in progress, and then for its own.
func (m *Machine) recordSyncTime(duration time.Duration) {
	state := &m.monitor
	if duration == 0 {
		return
	}
	state.current.slowness[CauseSlowSyncs] += m.estimateWait(duration)
	if state.shortestSync == 0 || duration < state.shortestSync {
		state.shortestSync = duration
	}
}

func (m *Machine) finishSample() {
	state := &m.monitor
	finished := state.current
	// The leader syncs while its entries travel to a quorum.
	syncWait := finished.slowness[CauseSlowSyncs] + state.shortestSync
	finished.slowness[CauseSlowSyncs] = max(0, syncWait-m.self.quorumRoundTrip)
	finished.slowness[CausePathDelay], finished.slowness[CausePacketLoss] = m.finishPathSamples()
	state.steal.addSample(m.config.Clock.ReadHostTimes(), m.getSamplePeriod())
	if state.steal.shares.getNewest() >= severeStolenShare {
		finished.slowness[CausePacketLoss] = 0 // a stalled processor delays some probes and not others, as loss does
	}
	copy(state.samples[:], state.samples[1:])
	state.samples[sampleCount-1] = finished
	state.takenCount++
	state.pauses.addSample(finished.pausedTime, m.getSamplePeriod())
	state.current, state.shortestSync = sample{}, 0
	state.probes.surveySampleCount = max(0, state.probes.surveySampleCount-1)
	state.meanSlowness = state.computeMeanSlowness()
}

// isMeasured reports whether the samples are real. Until then a process would seem quiet, whatever its machine.
func (s *monitor) isMeasured() bool { return s.takenCount >= sampleCount }

func (s *monitor) getSteadySamples() []sample { return s.samples[sampleCount-steadySampleCount:] }

func (s *monitor) computeMeanSlowness() (mean time.Duration) {
	for _, taken := range s.samples {
		mean += (taken.slowness[CauseSlowSyncs] + taken.slowness[CausePacketLoss]) / sampleCount
	}
	for _, taken := range s.getSteadySamples() {
		mean += (taken.slowness[CauseStarvedCPU] + taken.slowness[CausePathDelay]) / steadySampleCount
	}
	return mean
}

// computeLastingSlowness returns the part of this voter's slowness that no noise explains. It is far below twice
// meanSlowness, so a leader that compares it with the reports of equally slow voters finds no gain.
func (m *Machine) computeLastingSlowness() (lasting slowness) {
	for cause := CauseSlowSyncs; cause < handoverCauseCount; cause++ {
		var latencies [sampleCount]time.Duration
		for index := range latencies {
			latencies[index] = m.monitor.samples[index].subtractLateness(cause)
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
	for _, taken := range m.monitor.getSteadySamples() {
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
