package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFirstStartWaitsForEveryVoter(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		startVoters(c.voters[1:])
		c.requireNoLeader(c.voters, 5*time.Second)
		require.ErrorContains(c.t, c.voters[1].node.CheckReadable(), "2 of its 3 voters")
		c.voters[0].start()
		c.verify()
	})
}

func TestInterruptedFirstStartCompletes(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 20*time.Millisecond; delay += 4 * time.Millisecond {
		runCluster(t, 3, 1, func(c *testCluster) {
			startVoters(c.voters)
			c.waitUntil("an election starts", func() bool { return c.voters[0].node.GetStatus().Term > 0 })
			time.Sleep(delay)
			c.network.Isolate(c.voters[0].name)
			for _, v := range c.voters {
				v.cutPower()
			}
			c.network.Heal()
			startVoters(c.voters)
			c.verify()
		})
	}
}

func TestQuorumResumesAfterEveryProcessIsKilled(t *testing.T) {
	runStartedCluster(t, 7, func(c *testCluster, _ *testVoter) {
		c.history.isLoaded.Store(true)
		time.Sleep(300 * time.Millisecond)
		for _, v := range c.voters {
			v.kill()
		}
		startVoters(c.voters[3:])
		c.verify()
	})
}

func TestLaggingVoterCatchesUpThroughTheFeed(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others := exclude(c.voters, leader)
		others[0].kill()
		leader.commitWrites(300)
		c.history.isLoaded.Store(true)
		time.Sleep(4 * time.Second) // until the leader stops keeping entries for it
		others[0].start()
		c.waitUntil("it catches up", func() bool { return others[0].node.GetStatus().State == StateCatchingUp })
		others[1].kill() // the quorum now needs it
		c.verify()
	})
}

// runDiskLoss commits a write on exactly a quorum of five voters, then takes it
// from one of them. That voter and the two that never had it are a quorum too.
func runDiskLoss(t *testing.T, isEmpty, isRebooted bool, test func(c *testCluster, damaged *testVoter, lagging, holders []*testVoter)) {
	runStartedCluster(t, 5, func(c *testCluster, leader *testVoter) {
		others := exclude(c.voters, leader)
		damaged, lagging, holders := others[0], others[1:3], []*testVoter{leader, others[3]}
		leader.commitWrites(3)
		time.Sleep(time.Second)
		oldDisk := damaged.copyDisk()
		for _, v := range lagging {
			v.kill()
		}
		leader.commitWrites(3)
		time.Sleep(DefaultElectionTimeout + 50*time.Millisecond) // syncs the commit index
		for _, v := range append(holders, damaged) {
			v.kill()
		}
		if damaged.dataFS = oldDisk; isEmpty {
			damaged.dataFS = vfs.NewCrashableMem()
		}
		if isRebooted {
			damaged.markerFS = vfs.NewCrashableMem()
		}
		test(c, damaged, lagging, holders)
	})
}

func TestLostDiskDoesNotCompleteQuorum(t *testing.T) {
	for name, fault := range map[string]struct{ isEmpty, isRebooted bool }{
		"old": {}, "old and rebooted": {isRebooted: true}, "empty": {isEmpty: true}, "empty and rebooted": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runDiskLoss(t, fault.isEmpty, fault.isRebooted, func(c *testCluster, damaged *testVoter, lagging, holders []*testVoter) {
				startVoters(append(slices.Clone(lagging), damaged))
				c.requireNoLeader(c.voters, 5*time.Second)
				require.False(c.t, damaged.node.GetStatus().IsVerified)
				require.ErrorContains(c.t, damaged.node.CheckReadable(), "start the missing voters")
				holders[0].start()
				c.verify()
			})
		})
	}
}

// declareLost sends the declaration to every running voter.
func (c *testCluster) declareLost(lost ...*testVoter) {
	var names []string
	for _, v := range lost {
		names = append(names, v.name)
	}
	for _, v := range c.getRunning() {
		require.NoError(c.t, v.node.DeclareLost(c.t.Context(), names))
	}
}

func TestRecoveryQuorumElectsTheBestLog(t *testing.T) {
	runDiskLoss(t, false, true, func(c *testCluster, damaged *testVoter, lagging, holders []*testVoter) {
		for _, v := range c.voters {
			v.markerFS = vfs.NewCrashableMem()
		}
		startVoters(append(slices.Clone(lagging), damaged, holders[1]))
		acknowledgedIndex := c.history.getAcknowledgedLogIndex()
		c.waitUntil("the holder has applied its log", func() bool {
			return holders[1].store.Position().LogIndex == acknowledgedIndex
		})
		bestLog := readLogIndexes(c.t, holders[1].store)
		c.requireNoLeader(c.voters, 10*time.Second)
		c.declareLost(holders[0])
		// The others have copied that log (R8), so any of them may win.
		require.Equal(c.t, bestLog, readLogIndexes(c.t, c.waitForLeader(c.voters).store))
		holders[0].start()
		c.verify()
	})
}

func TestDeclarationMakesNoBareMajorityAQuorum(t *testing.T) {
	for name, isEmpty := range map[string]bool{"old": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			runDiskLoss(t, isEmpty, true, func(c *testCluster, damaged *testVoter, lagging, holders []*testVoter) {
				startVoters(append(slices.Clone(lagging), damaged))
				time.Sleep(2 * time.Second)
				err := lagging[0].node.DeclareLost(c.t.Context(), []string{holders[0].name, holders[1].name})
				require.ErrorContains(c.t, err, "needs 4 of the 5 voters")
				c.declareLost(holders[0])
				c.requireNoLeader(c.voters, 10*time.Second)
			})
		})
	}
}

func TestPowerLossOnEveryVoter(t *testing.T) {
	runStartedCluster(t, 7, func(c *testCluster, _ *testVoter) {
		c.history.isLoaded.Store(true)
		time.Sleep(300 * time.Millisecond)
		for _, v := range c.voters {
			v.cutPower()
		}
		startVoters(c.voters[:4])
		c.requireNoLeader(c.voters, 4*time.Second)
		require.Contains(c.t, c.voters[0].node.GetStatus().Problem, "recovery requires 5 with data")
		c.voters[4].start()
		c.requireNoLeader(c.voters, 10*time.Second)
		lostNames := []string{c.voters[5].name, c.voters[6].name}
		require.Equal(c.t, lostNames, c.voters[0].node.GetStatus().AwaitedVoters)
		c.declareLost(c.voters[5:]...)
		require.Equal(c.t, lostNames, c.voters[0].node.GetStatus().DeclaredLostVoters)
		leader := c.waitForLeader(c.voters)
		c.waitUntilReadable(c.voters[:5])
		time.Sleep(time.Second)
		require.Empty(c.t, c.voters[0].node.GetStatus().DeclaredLostVoters)
		require.EqualValues(c.t, 2, countSilentVoters(leader.node.GetStatus()))
		startVoters(c.voters[5:])
		c.verify()
	})
}

// The library panics, or loops on rejections, when a voter has less log than it acknowledged.
func TestShortenedLogUnderTheSameLeader(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		leadership, others := leader.getLeadership(), exclude(c.voters, leader)
		c.history.isLoaded.Store(true)
		for _, disk := range []*vfs.MemFS{others[0].copyDisk(), vfs.NewCrashableMem()} {
			time.Sleep(300 * time.Millisecond)
			others[0].kill()
			others[0].dataFS = disk
			others[0].start()
			require.False(c.t, others[0].node.GetStatus().IsVerified)
			c.waitUntilReadable(c.voters)
		}
		time.Sleep(200 * time.Millisecond)
		others[1].kill()
		c.verify()
		leader.requireLeadership(leadership)
	})
}
