package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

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
	c := startTimedCluster(t, "5 0", nil)
	c.runFaults(10*time.Second, stealByID(10, 70, 40, 10, 30))
	c.runFaults(maxHandoverDelay, stealByID(50, 70, 40, 10, 30))
	require.Equal(t, oneHandoverForPauses, c.causes)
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
			c := startTimedCluster(t, "3 0", nil)
			c.runFaults(40*time.Second, getFaults)
			require.Empty(t, c.causes)
		})
	}
}

func TestStealUnderLeadersLoadMovesLeadershipOnce(t *testing.T) {
	c := startTimedCluster(t, "5 0", nil)
	c.runFaults(time.Minute, onLeader(repeatFaults(faults{stolenTime: hostDemand / 2}, 1, 1)))
	require.Equal(t, []core.HandoverCause{core.CauseStarvedCPU}, c.causes)
}
