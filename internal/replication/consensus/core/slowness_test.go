package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
	"github.com/delvane/peerlog/internal/testkit/race"
)

const (
	tick = coretest.TickInterval
	// maxHandoverDelay leaves the clients a second of their five to follow the new leader.
	maxHandoverDelay = 4 * time.Second
)

// timedCluster gives the messages, the syncs and the processes of a script a duration, in whole ticks.
// Its voters are 20 ms apart.
type timedCluster struct {
	*script
	random             *rand.Rand
	now, writeInterval time.Duration
	machines           []*timedMachine
	inFlight           []timedEnvelope
	// causes has the cause of each handover, and CauseNone for each election, since the start.
	causes []core.HandoverCause
	term   uint64
}

type timedEnvelope struct {
	coretest.Envelope
	arrivalTime time.Duration
}

// timedMachine is the core.Clock of one voter.
type timedMachine struct {
	*coretest.Voter
	cluster *timedCluster
	faults
	cpuTime   time.Duration
	hostTimes core.HostTimes
	// The sync in progress began at syncStart. The next reading of the clock adds finishedSyncTime.
	syncStart, finishedSyncTime time.Duration
}

// faults apply to one voter for one tick.
type faults struct {
	isStopped  bool // the process gets no CPU
	isBusy     bool // it uses all of its CPU, and its event loop gets none
	isSyncing  bool // its sync does not finish
	sendDelay  time.Duration
	stolenTime time.Duration // of hostDemand
}

// hostDemand is the CPU time that each machine asks for in one tick.
const hostDemand = 2 * tick

func (m *timedMachine) ReadHostTimes() core.HostTimes { return m.hostTimes }

func (m *timedMachine) GetCPUTime() time.Duration { return m.cpuTime }

func (m *timedMachine) Now() time.Duration {
	now := m.cluster.now + m.finishedSyncTime
	m.finishedSyncTime = 0
	return now
}

func startTimedCluster(t *testing.T, layout string, configure func(voterID int, config *core.Config)) *timedCluster {
	if race.IsEnabled {
		t.Skip("one goroutine runs the whole cluster")
	}
	t.Parallel()
	c := &timedCluster{script: &script{}, random: rand.New(rand.NewPCG(1, 0)), now: tick}
	c.writeInterval = 10 * tick
	c.run(t, "cluster "+layout)
	for _, v := range c.Voters {
		c.machines = append(c.machines, &timedMachine{Voter: v, cluster: c})
	}
	c.Configure = func(config *core.Config) {
		config.Clock = c.machines[config.Key[0]-1]
		if configure != nil {
			configure(int(config.Key[0]), config)
		}
	}
	c.Filter = func(envelope coretest.Envelope) bool {
		arrivalTime := c.now + tick + c.machines[envelope.From.ID-1].sendDelay
		c.inFlight = append(c.inFlight, timedEnvelope{Envelope: envelope, arrivalTime: arrivalTime})
		return false
	}
	for _, m := range c.machines {
		m.Start()
		m.BeforeWrite = func(operation string) error {
			if operation == "sync" {
				m.finishedSyncTime = time.Millisecond + c.now - m.syncStart
				m.syncStart = c.now
			}
			return nil
		}
	}
	c.runFaults(3*time.Second, func(*timedMachine, time.Duration) faults { return faults{} })
	require.Equal(t, 1, c.FindLeader().ID)
	c.causes = nil
	return c
}

// runFaults runs for duration. getFaults gets the time since the call.
func (c *timedCluster) runFaults(duration time.Duration, getFaults func(*timedMachine, time.Duration) faults) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed += tick {
		for _, m := range c.machines {
			if !m.IsDiskHung {
				m.syncStart = c.now + tick
			}
			m.faults = getFaults(m, elapsed)
			m.IsDiskHung = m.isSyncing || !m.isRunning()
		}
		c.step()
	}
	require.NoError(c.t, c.Violation)
}

func (m *timedMachine) isRunning() bool { return !m.isStopped && !m.isBusy }

func (c *timedCluster) step() {
	c.now += tick
	c.inFlight = slices.DeleteFunc(c.inFlight, func(envelope timedEnvelope) bool {
		isDue := envelope.arrivalTime <= c.now && c.machines[envelope.To.ID-1].isRunning()
		if isDue {
			c.Redeliver(envelope.Envelope)
		}
		return isDue
	})
	for _, m := range c.machines {
		m.hostTimes.Busy += hostDemand - m.stolenTime
		m.hostTimes.Stolen += m.stolenTime
		if m.isBusy {
			m.cpuTime += tick
		}
		if !m.isRunning() {
			continue
		}
		m.Machine.Tick()
		m.Machine.Flush()
		if m.IsAccepting() && c.now%c.writeInterval == 0 {
			m.Propose("key", nil, func(error) {})
		}
		if m.Status.IsLeader && m.Status.Term > c.term {
			c.term, c.causes = m.Status.Term, append(c.causes, m.Status.HandoverCause)
		}
	}
	c.Settle()
}

type faultPattern func(elapsed time.Duration) faults

func onVoters(pattern faultPattern, voterIDs ...int) func(*timedMachine, time.Duration) faults {
	return func(m *timedMachine, elapsed time.Duration) faults {
		if !slices.Contains(voterIDs, m.ID) {
			return faults{}
		}
		return pattern(elapsed)
	}
}

func onLeader(pattern faultPattern) func(*timedMachine, time.Duration) faults {
	return func(m *timedMachine, elapsed time.Duration) faults {
		if !m.Status.IsLeader {
			return faults{}
		}
		return pattern(elapsed)
	}
}

// repeatFaults applies given for the first duration of each period, both in milliseconds.
func repeatFaults(given faults, duration, period int64) faultPattern {
	return func(elapsed time.Duration) faults {
		if elapsed.Milliseconds()%period >= duration {
			return faults{}
		}
		return given
	}
}

var slowPatterns = map[string]struct {
	pattern faultPattern
	cause   core.HandoverCause
}{
	"syncs of 100 ms":          {repeatFaults(faults{isSyncing: true}, 100, 110), core.CauseSlowSyncs},
	"syncs of 400 ms":          {repeatFaults(faults{isSyncing: true}, 400, 410), core.CauseSlowSyncs},
	"800 ms sync every 2.3 s":  {repeatFaults(faults{isSyncing: true}, 800, 2300), core.CauseSlowSyncs},
	"runs 10 ms of each 100":   {repeatFaults(faults{isStopped: true}, 90, 100), core.CauseStarvedCPU},
	"runs 30 ms of each 250":   {repeatFaults(faults{isStopped: true}, 220, 250), core.CauseStarvedCPU},
	"100 ms of delay, outward": {repeatFaults(faults{sendDelay: 100 * time.Millisecond}, 1, 1), core.CausePathDelay},
}

func TestSlowLeaderHandsOver(t *testing.T) {
	for name, slow := range slowPatterns {
		for _, voterCount := range []int{3, 7} {
			t.Run(fmt.Sprint(name, ", ", voterCount, " voters"), func(t *testing.T) {
				c := startTimedCluster(t, fmt.Sprint(voterCount, " 0"), nil)
				c.runFaults(maxHandoverDelay+time.Second/2, onVoters(slow.pattern, 1))
				require.Equal(t, []core.HandoverCause{slow.cause}, c.causes)
				require.Equal(t, "voter-1", c.FindLeader().Status.Predecessor)
			})
		}
	}
}

// dropProbeResponses models a direct path that is slower than a relayed one: the transport drops overtaken messages.
func (c *timedCluster) dropProbeResponses() {
	delay := c.Filter
	c.Filter = func(envelope coretest.Envelope) bool {
		return envelope.Message.Kind != core.KindProbeResponse && delay(envelope)
	}
}

func TestHandoverNeedsNoProbeResponse(t *testing.T) {
	for _, name := range []string{"syncs of 100 ms", "runs 10 ms of each 100"} {
		slow := slowPatterns[name]
		t.Run(name+" on three voters", func(t *testing.T) {
			c := startTimedCluster(t, "7 0", nil)
			c.dropProbeResponses()
			c.runFaults(maxHandoverDelay+time.Second/2, onVoters(slow.pattern, 1, 2, 3))
			require.Equal(t, []core.HandoverCause{slow.cause}, c.causes)
			require.Greater(t, c.FindLeader().ID, 3)
		})
		t.Run(name+" on every voter", func(t *testing.T) {
			c := startTimedCluster(t, "5 0", nil)
			c.dropProbeResponses()
			c.runFaults(12*time.Second, onVoters(slow.pattern, 1, 2, 3, 4, 5))
			require.Empty(t, c.causes)
		})
	}
}

func TestLeaderStaysAmongEquallySlowVoters(t *testing.T) {
	for name, slow := range slowPatterns {
		t.Run(name, func(t *testing.T) {
			c := startTimedCluster(t, "5 0", nil)
			c.runFaults(12*time.Second, func(m *timedMachine, elapsed time.Duration) faults {
				return slow.pattern(elapsed + time.Duration(m.ID-1)*330*time.Millisecond)
			})
			require.Empty(t, c.causes)
		})
	}
}

func TestSlownessUnderLeadersLoadMovesLeadershipOnce(t *testing.T) {
	for name, slow := range slowPatterns {
		t.Run(name, func(t *testing.T) {
			c := startTimedCluster(t, "5 0", nil)
			c.runFaults(15*time.Second, onLeader(slow.pattern))
			require.Equal(t, []core.HandoverCause{slow.cause}, c.causes)
		})
	}
}

func TestSuccessorThatBecomesSlowLaterHandsOver(t *testing.T) {
	c := startTimedCluster(t, "7 0", nil)
	slow := slowPatterns["syncs of 100 ms"]
	for range 3 {
		c.runFaults(10*time.Second, onVoters(slow.pattern, c.FindLeader().ID))
	}
	require.Equal(t, slices.Repeat([]core.HandoverCause{slow.cause}, 3), c.causes)
}

func TestLeadershipReturnsOnlyToRecoveredVoter(t *testing.T) {
	for _, name := range []string{"syncs of 100 ms", "100 ms of delay, outward"} {
		t.Run(name, func(t *testing.T) {
			slow := slowPatterns[name]
			c := startTimedCluster(t, "3 0", func(voterID int, config *core.Config) {
				config.PlacementDelay, config.LeaderSite = 10*time.Second, "site-1"
			})
			c.runFaults(maxHandoverDelay+time.Second, onVoters(slow.pattern, 1))
			c.writeInterval = time.Second
			c.runFaults(6*time.Minute, onVoters(slow.pattern, 1))
			require.Equal(t, []core.HandoverCause{slow.cause}, c.causes)
			c.runFaults(20*time.Second, onVoters(slow.pattern))
			require.Equal(t, []core.HandoverCause{slow.cause, core.CausePlacement}, c.causes)

			// The fault now shows only while the voter leads, and this second demotion lasts for 10 minutes.
			c.writeInterval = 10 * tick
			c.runFaults(maxHandoverDelay+time.Second, onVoters(slow.pattern, 1))
			c.writeInterval = time.Minute
			c.runFaults(6*time.Minute, onVoters(slow.pattern))
			require.Equal(t, []core.HandoverCause{slow.cause, core.CausePlacement, slow.cause}, c.causes)
		})
	}
}

func TestDemotedVoterCampaignsLast(t *testing.T) {
	c := startTimedCluster(t, "5 0", nil)
	slow := slowPatterns["syncs of 100 ms"]
	c.runFaults(6*time.Second, onVoters(slow.pattern, 1))
	failed := c.FindLeader()
	c.runFaults(time.Second, onVoters(slow.pattern))
	c.runFaults(time.Second, onVoters(repeatFaults(faults{isStopped: true}, 1, 1), failed.ID))
	require.Equal(t, []core.HandoverCause{slow.cause, core.CauseNone}, c.causes)
	require.NotContains(t, []int{1, failed.ID}, c.FindLeader().ID)
}

func TestSlowLeaderAvoidsSlowSuccessor(t *testing.T) {
	for name, slow := range slowPatterns {
		t.Run(name, func(t *testing.T) {
			c := startTimedCluster(t, "7 0", nil)
			c.runFaults(10*time.Second, onVoters(slow.pattern, 1, 2, 3))
			require.Equal(t, []core.HandoverCause{slow.cause}, c.causes)
			require.Greater(t, c.FindLeader().ID, 3)
		})
	}
}

func TestLeaderIgnoresWhatIsBriefOrItsOwnWork(t *testing.T) {
	slowSyncs := repeatFaults(faults{isSyncing: true}, 600, 610)
	for name, pattern := range map[string]faultPattern{
		"busy processors":              repeatFaults(faults{isBusy: true}, 90, 100),
		"a queue that drains each 3 s": repeatFaults(faults{sendDelay: 100 * time.Millisecond}, 2900, 3000),
		"a full queue of 60 ms":        repeatFaults(faults{sendDelay: 60 * time.Millisecond}, 1, 1),
		"an 800 ms sync every 6 s":     repeatFaults(faults{isSyncing: true}, 800, 6000),
		"a 200 ms sync every second":   repeatFaults(faults{isSyncing: true}, 200, 1000),
		"2 s of starvation every 4 s": func(elapsed time.Duration) faults {
			return faults{isStopped: elapsed%(4*time.Second) < 2*time.Second && elapsed%(20*tick) >= 3*tick}
		},
		"2 s of slow syncs every 7 s": func(elapsed time.Duration) faults {
			return faults{isSyncing: elapsed%(7*time.Second) < 2*time.Second && slowSyncs(elapsed).isSyncing}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTimedCluster(t, "5 0", nil)
			c.runFaults(20*time.Second, onVoters(pattern, 1))
			require.Empty(t, c.causes)
		})
	}
}

// newNoise applies given to each of voterIDs for 50 to 200 ms at a time, and for percent of the time.
func (c *timedCluster) newNoise(given faults, percent int, voterIDs ...int) func(*timedMachine, time.Duration) faults {
	const meanStall = 125 * time.Millisecond
	const minGap = 4 * tick // has a heartbeat, so that two stalls do not add up to an election timeout
	endTimes := map[int]time.Duration{}
	return func(m *timedMachine, elapsed time.Duration) faults {
		meanGap := meanStall * time.Duration(100-percent) / time.Duration(percent)
		mayStall := slices.Contains(voterIDs, m.ID) && elapsed >= endTimes[m.ID]+minGap
		if mayStall && c.random.IntN(int((meanGap-minGap)/tick)) == 0 {
			endTimes[m.ID] = elapsed + time.Duration(5+c.random.IntN(16))*tick
		}
		if elapsed >= endTimes[m.ID] {
			return faults{}
		}
		return given
	}
}

func TestNoiseMovesOnlyALeaderThatAloneIsPaused(t *testing.T) {
	for name, given := range map[string]faults{"steal": {isStopped: true}, "disk": {isSyncing: true}} {
		for _, voterIDs := range [][]int{{1}, {2, 3, 4, 5}, {1, 2, 3, 4, 5}} {
			t.Run(fmt.Sprint(name, voterIDs), func(t *testing.T) {
				c := startTimedCluster(t, "5 0", nil)
				c.runFaults(time.Minute, c.newNoise(given, 40, voterIDs...))
				if given.isStopped && len(voterIDs) == 1 {
					require.Equal(t, []core.HandoverCause{core.CauseStarvedCPU}, c.causes)
				} else {
					require.Empty(t, c.causes)
				}
			})
		}
	}
}

func TestVotersOfVersion1GetNoProbe(t *testing.T) {
	c := startTimedCluster(t, "3 0 1", nil)
	delay := c.Filter
	c.Filter = func(envelope coretest.Envelope) bool {
		require.Less(t, envelope.Message.Kind, core.KindPositionRequest)
		return delay(envelope)
	}
	c.runFaults(10*time.Second, onVoters(slowPatterns["syncs of 100 ms"].pattern, 1))
	require.Empty(t, c.causes)
}

func TestLeaderStaysWhenEveryDiskHangs(t *testing.T) {
	c := startTimedCluster(t, "5 0", nil)
	c.runFaults(20*time.Second, func(_ *timedMachine, elapsed time.Duration) faults {
		return faults{isSyncing: elapsed < 15*time.Second}
	})
	require.Empty(t, c.causes)
	require.NotNil(t, c.FindLeader())
}

// A majority of the others is healthy during each stall of the leader.
func TestLeaderStaysWhenDisksStallInTurn(t *testing.T) {
	const stall, period = 1500, 7500
	c := startTimedCluster(t, "5 0", nil)
	pattern := repeatFaults(faults{isSyncing: true}, stall, period)
	c.runFaults(time.Minute, func(m *timedMachine, elapsed time.Duration) faults {
		return pattern(elapsed + time.Duration(m.ID)*stall*time.Millisecond)
	})
	require.Empty(t, c.causes)

	c.runFaults(15*time.Second, onVoters(pattern))
	c.runFaults(stall*time.Millisecond, onVoters(pattern, 1))
	require.Equal(t, []core.HandoverCause{core.CauseNone}, c.causes, "a stall of the leader alone is a failure")
}

// A write that starts a segment takes two syncs, which together exceed the timeout for a stalled disk.
func TestLeaderWithSlowSyncsHandsOverAcrossASegmentStart(t *testing.T) {
	const syncDuration, doubleSyncEnd = 480 * time.Millisecond, 4 * 480 * time.Millisecond
	c := startTimedCluster(t, "5 0", nil)
	c.runFaults(8*time.Second, onVoters(func(elapsed time.Duration) faults {
		return faults{isSyncing: elapsed%syncDuration != 0 || elapsed == doubleSyncEnd-syncDuration}
	}, 1))
	require.Equal(t, []core.HandoverCause{core.CauseSlowSyncs}, c.causes)
}
