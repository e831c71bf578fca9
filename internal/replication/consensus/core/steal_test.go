package core_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
)

var oneHandoverForSteal = []core.HandoverCause{core.CauseSteal}

func startLoadedCluster(t *testing.T, layout string) *timedCluster {
	c := startTimedCluster(t, layout, nil)
	c.writeInterval = 2 * tick
	return c
}

// stealByID takes the percents of the first voters.
func stealByID(percents ...time.Duration) func(*timedMachine, time.Duration) faults {
	return func(m *timedMachine, _ time.Duration) faults {
		if m.ID > len(percents) {
			return faults{}
		}
		return faults{stolenTime: hostDemand * percents[m.ID-1] / 100}
	}
}

func TestLeaderWithStealHandsOverToTheOnlyVoterWithLittle(t *testing.T) {
	c := startLoadedCluster(t, "5 0")
	c.runFaults(10*time.Second, stealByID(10, 70, 40, 10, 30))
	c.runFaults(maxHandoverDelay, stealByID(50, 70, 40, 10, 30))
	require.Equal(t, oneHandoverForSteal, c.causes)
	require.Equal(t, 4, c.FindLeader().ID)

	c.runFaults(10*time.Second, stealByID(5, 70, 40, 10, 30))
	c.runFaults(maxHandoverDelay, stealByID(5, 70, 40, 50, 30))
	require.Len(t, c.causes, 2)
	require.Equal(t, 1, c.FindLeader().ID, "a voter whose steal has ended may lead again")
}

func TestLeaderStaysUnlessItsStealIsHighLastingAndItsOwn(t *testing.T) {
	for name, getFaults := range map[string]func(*timedMachine, time.Duration) faults{
		"low":             stealByID(25),
		"common":          stealByID(60, 60, 60),
		"little better":   stealByID(60, 35, 35),
		"2 s of each 4 s": onVoters(repeatFaults(faults{stolenTime: hostDemand / 2}, 2000, 4000), 1),
	} {
		t.Run(name, func(t *testing.T) {
			c := startLoadedCluster(t, "3 0")
			c.runFaults(40*time.Second, getFaults)
			require.Empty(t, c.causes)
		})
	}
}

func TestRestartedVoterOfANoisyMachineDoesNotSeemQuiet(t *testing.T) {
	for name, given := range map[string]faultPattern{
		"steal":  repeatFaults(faults{stolenTime: hostDemand * 6 / 10}, 1, 1),
		"pauses": repeatFaults(faults{isStopped: true}, 30, 60),
	} {
		t.Run(name, func(t *testing.T) {
			c := startLoadedCluster(t, "3 0")
			for range 3 {
				c.runFaults(6*time.Second, onVoters(given, 1, 2, 3))
				c.run(t, "kill 2")
				c.run(t, "start 2")
			}
			require.Empty(t, c.causes)
		})
	}
}

func TestIdleLeaderStaysDespiteSteal(t *testing.T) {
	c := startLoadedCluster(t, "3 0")
	c.writeInterval = 10 * tick
	c.runFaults(20*time.Second, stealByID(60))
	require.Empty(t, c.causes)
}

func TestStealThatFollowsTheLeaderMovesItLessAndLessOften(t *testing.T) {
	c := startLoadedCluster(t, "3 0")
	for index, duration := range []time.Duration{10, 15, 30, 60} { // the handovers are at about 3, 18, 48 and 108 s
		c.runFaults(duration*time.Second, onLeader(repeatFaults(faults{stolenTime: hostDemand / 2}, 1, 1)))
		require.Len(t, c.causes, index+1)
	}
}

func TestLeadershipReturnsIfTheStealMovesToTheSuccessor(t *testing.T) {
	c := startLoadedCluster(t, "3 0")
	c.runFaults(maxHandoverDelay, stealByID(60, 10, 50))
	require.Equal(t, 2, c.FindLeader().ID)
	c.runFaults(16*time.Second, stealByID(10, 55, 50))
	require.Equal(t, 1, c.FindLeader().ID)
	require.Len(t, c.causes, 2)
}

func TestLeadershipDoesNotMoveToAPreferredSiteWithSteal(t *testing.T) {
	c := startTimedCluster(t, "3 0", func(_ int, config *core.Config) {
		config.PlacementDelay, config.LeaderSite = 10*time.Second, "site-2"
	})
	c.runFaults(20*time.Second, stealByID(0, 60))
	require.Empty(t, c.causes)
	c.runFaults(20*time.Second, stealByID())
	require.Equal(t, []core.HandoverCause{core.CausePlacement}, c.causes)
}

// recordRoutes returns the pairs of voter IDs between which a matching message is sent from now on.
func (c *timedCluster) recordRoutes(matches func(*core.Message) bool) map[[2]int]bool {
	delay, routes := c.Filter, map[[2]int]bool{}
	c.Filter = func(envelope coretest.Envelope) bool {
		if matches(envelope.Message) {
			routes[[2]int{envelope.From.ID, envelope.To.ID}] = true
		}
		return delay(envelope)
	}
	return routes
}

func isForwarded(message *core.Message) bool { return message.Flags.Has(core.FlagForwarded) }

// Voters 4 and 7 are in the leader's site.
func TestVoterWithStealDoesNotForwardForItsNeighbor(t *testing.T) {
	c := startTimedCluster(t, "7 0", nil)
	c.writeInterval = tick
	steal := stealByID(0, 0, 0, 70)
	c.runFaults(3*time.Second, steal)
	c.GetLinkConditions = func(from, to *coretest.Voter) (isCongested, hasStalls bool) {
		// Only a link that carries appends has a queue.
		isDirect := c.now < 7*time.Second
		hasBriefQueue := from.ID == 1 && to.ID == 7 && !isDirect && c.now%time.Second < 3*tick
		return to.ID == 4 && (from.ID == 7 || from.ID == 1 && isDirect) || hasBriefQueue, false
	}
	routes := c.recordRoutes(isForwarded)
	c.runFaults(5*time.Second, steal)
	require.Equal(t, map[[2]int]bool{{1, 7}: true, {7, 4}: true}, routes)
}

// placeInReferenceSites makes the voters report round trips of 20, 30 and 45 ms.
func (c *timedCluster) placeInReferenceSites() {
	const siteC, siteA, siteB = 0, 1, 2 // a voter's ID modulo 3
	millis := [3][3]time.Duration{siteA: {siteB: 20, siteC: 30}, siteB: {siteC: 45}}
	c.GetRoundTrip = func(from, to *coretest.Voter) time.Duration {
		return time.Millisecond*(millis[from.ID%3][to.ID%3]+millis[to.ID%3][from.ID%3]) + 100*time.Microsecond
	}
}

func TestSecondSiteAnnouncesToTheThirdWhileANeighborOfTheLeaderIsNoisy(t *testing.T) {
	c := startTimedCluster(t, "7 0", nil)
	c.placeInReferenceSites()
	listRoutes := func(getFaults func(*timedMachine, time.Duration) faults) map[[2]int]bool {
		c.runFaults(5*time.Second, getFaults)
		routes := c.recordRoutes(func(message *core.Message) bool { return message.Kind == core.KindAnnouncement })
		c.runFaults(time.Second, getFaults)
		return maps.Clone(routes)
	}
	usual := listRoutes(stealByID())
	require.Len(t, usual, 16)
	expected := map[[2]int]bool{{2, 3}: true, {2, 6}: true, {5, 3}: true, {5, 6}: true}
	maps.Copy(expected, usual)
	require.Len(t, expected, 20)
	require.Equal(t, expected, listRoutes(stealByID(0, 0, 0, 70)))
	require.Equal(t, usual, listRoutes(stealByID()))
}

func TestStealAndMildPausesDoNotExchangeTheLeadership(t *testing.T) {
	runWithSeeds(t, "3 0", func(t *testing.T, c *timedCluster) {
		c.writeInterval = 2 * tick
		pauses, steal := c.newPausesByID(0, 5, 5), stealByID(50)
		c.runFaults(100*time.Second, func(m *timedMachine, elapsed time.Duration) faults {
			return faults{isStopped: pauses(m, elapsed).isStopped, stolenTime: steal(m, elapsed).stolenTime}
		})
		require.Equal(t, oneHandoverForSteal, c.causes)
	})
}
