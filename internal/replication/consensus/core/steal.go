package core

import "time"

// A hypervisor can withhold the CPU from the kernel's network code and from a tunnel, while this process's ticks are
// on time. So each voter also measures the share of its machine's demand for CPU that was stolen. That share does not
// depend on the load, so a follower's predicts what it would have as the leader. See journal/paused-voter.md.

// severeStolenShare is the lasting share at which a leader hands over.
const severeStolenShare = 30 * wholeShare / 100

// A leader that commits fewer than minLoadedEntryCount entries in a sample stays, because few writes would gain.
const minLoadedEntryCount = 10

// HostTimes are sums over the processors of a machine since its boot. They are zero if the system reports none.
type HostTimes struct {
	Busy time.Duration
	// Stolen is the time for which a processor had work and the hypervisor did not run it.
	Stolen time.Duration
}

// stealMonitor has the stolen share of each of a voter's samples.
type stealMonitor struct {
	last   HostTimes
	shares shareWindow
}

// addSample ends a period. A demand below one processor counts as that much, because the counters are coarse.
func (s *stealMonitor) addSample(current HostTimes, period time.Duration) {
	previous := s.last
	s.last = current
	busy, stolen := current.Busy-previous.Busy, current.Stolen-previous.Stolen
	if previous == (HostTimes{}) || busy < 0 || stolen < 0 {
		stolen = 0
	}
	s.shares.addSample(stolen, max(busy+stolen, period))
}

// leaveSteal runs after each sample of a leader. One better voter is enough, because steal lasts for tens of seconds.
func (pl *placement) leaveSteal(canStart bool) (hasStarted bool) {
	steal, commitIndex := &pl.monitor.steal, pl.raft.getCommitIndex()
	isLoaded := commitIndex >= pl.sampledCommitIndex+minLoadedEntryCount
	pl.sampledCommitIndex = commitIndex
	lastingShare := steal.shares.getLasting()
	if !canStart || !isLoaded || lastingShare < severeStolenShare {
		return false
	}
	return pl.startAutomaticHandover(func(p *peer) bool {
		expectedShare := max(p.condition.stolenShare, pl.getHold().stolenShare)
		return pl.hasRecentShares(p) && quieterFactor*expectedShare <= lastingShare && pl.isAsWellPlaced(p)
	}, CauseSteal, 0)
}
