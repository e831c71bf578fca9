package core_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

var oneHandoverForPauses = []core.HandoverCause{core.CauseStarvedCPU}

// newPauses stops each voter for 10 to 50 ms at a time, and for the percent of the time that getPercent returns.
func (c *timedCluster) newPauses(getPercent func(*timedMachine) int) func(*timedMachine, time.Duration) faults {
	const meanPauseTicks = 3
	endTimes := map[int]time.Duration{}
	return func(m *timedMachine, _ time.Duration) faults {
		percent := getPercent(m)
		if c.now > endTimes[m.ID] && c.random.IntN(meanPauseTicks*(100-percent)) < percent {
			endTimes[m.ID] = c.now + time.Duration(1+c.random.IntN(5))*tick
		}
		return faults{isStopped: c.now < endTimes[m.ID]}
	}
}

// newPausesByID takes the percents of the first voters.
func (c *timedCluster) newPausesByID(percents ...int) func(*timedMachine, time.Duration) faults {
	return c.newPauses(func(m *timedMachine) int {
		if m.ID > len(percents) {
			return 0
		}
		return percents[m.ID-1]
	})
}

func runWithSeeds(t *testing.T, layout string, test func(t *testing.T, c *timedCluster)) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := startTimedCluster(t, layout, func(_ int, config *core.Config) {
				config.PlacementDelay = 30 * time.Second
			})
			c.random, c.writeInterval = rand.New(rand.NewPCG(seed, 1)), time.Second
			test(t, c)
		})
	}
}

func TestSeverelyPausedLeaderHandsOverToAQuietVoter(t *testing.T) {
	runWithSeeds(t, "7 0", func(t *testing.T, c *timedCluster) {
		c.runFaults(maxHandoverDelay, c.newPausesByID(50, 50, 10, 10))
		require.Equal(t, oneHandoverForPauses, c.causes)
		require.Greater(t, c.FindLeader().ID, 2)
	})
}

func TestMildlyPausedLeaderHandsOverAfterThePlacementDelay(t *testing.T) {
	runWithSeeds(t, "5 0", func(t *testing.T, c *timedCluster) {
		pauses := c.newPausesByID(8, 30, 30, 30)
		c.runFaults(30*time.Second, pauses)
		require.Empty(t, c.causes)
		c.runFaults(30*time.Second, pauses)
		require.Equal(t, oneHandoverForPauses, c.causes)
		require.Equal(t, 5, c.FindLeader().ID)
	})
}

func TestLeaderStaysAmongEquallyPausedVoters(t *testing.T) {
	for _, percent := range []int{3, 10, 50} {
		t.Run(fmt.Sprint(percent, " percent"), func(t *testing.T) {
			runWithSeeds(t, "3 0", func(t *testing.T, c *timedCluster) {
				c.runFaults(2*time.Minute, c.newPausesByID(percent, percent, percent))
				require.Empty(t, c.causes)
			})
		})
	}
}

func TestLeaderStaysAfterPausesThatHaveEnded(t *testing.T) {
	runWithSeeds(t, "3 0", func(t *testing.T, c *timedCluster) {
		c.runFaults(2*time.Second, c.newPausesByID(50))
		c.runFaults(5*time.Second, c.newPausesByID())
		c.runFaults(15*time.Second, c.newPausesByID(5))
		c.runFaults(time.Minute, c.newPausesByID())
		require.Empty(t, c.causes)
	})
}

func TestPausesThatFollowTheLeaderMoveItLessAndLessOften(t *testing.T) {
	runWithSeeds(t, "7 0", func(t *testing.T, c *timedCluster) {
		pauses := c.newPauses(func(m *timedMachine) int {
			if m.Status.IsLeader {
				return 50
			}
			return 0
		})
		for index, duration := range []time.Duration{15, 25, 50} {
			c.runFaults(duration*time.Second, pauses)
			require.Len(t, c.causes, index+1)
		}
	})
}

func TestSuccessorThatIsPausedLaterHandsOver(t *testing.T) {
	runWithSeeds(t, "7 0", func(t *testing.T, c *timedCluster) {
		for range 3 {
			percents := make([]int, c.FindLeader().ID)
			percents[len(percents)-1] = 50
			c.runFaults(10*time.Second, c.newPausesByID(percents...))
		}
		require.Len(t, c.causes, 3)
	})
}

func TestPausedForwarderIsReplaced(t *testing.T) {
	// Voters 2 and 5 share a site, which is not the leader's.
	for pausedID, expectedID := range map[int]int{2: 5, 5: 2} {
		t.Run(fmt.Sprint("voter ", pausedID), func(t *testing.T) {
			c := startTimedCluster(t, "5 0", func(_ int, config *core.Config) { config.ForwardAppends = true })
			percents := make([]int, pausedID)
			percents[pausedID-1], c.writeInterval = 50, tick
			pauses := c.newPausesByID(percents...)
			c.runFaults(3*time.Second, pauses)
			routes := c.recordRoutes(isForwarded)
			c.runFaults(5*time.Second, pauses)
			require.Equal(t, map[[2]int]bool{{1, expectedID}: true, {expectedID, pausedID}: true}, routes)
		})
	}
}
