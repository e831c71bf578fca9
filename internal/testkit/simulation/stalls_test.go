package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func TestRebootedVotersElectLeaderWhenLongestLogHasHungDisk(t *testing.T) {
	runScript(t, settings{VoterCount: 7}, nil, func(t *testing.T, c *cluster) {
		leader := c.getLeader()
		heal := c.network.isolate(leader.host)
		c.executeOnNode(leader, c.newPut("uncommitted"), electionTimeout/3)
		cutPowerOf(c.listVoters()...)
		heal()
		leader.restart()
		time.Sleep(time.Second)
		defer stallDisks(leader)()
		restartMachines(exclude(c.listVoters(), leader)...)
		c.requireRefusal()
		status, err := c.fetchStatus(t.Context(), exclude(c.listVoters(), leader)[0])
		require.NoError(t, err)
		require.Equal(t, listMachineNames(leader), status.AwaitedVoters)
		require.Equal(t, 6, c.declareLost(leader))
		c.requirePut("later")
	})
}

func TestRebootedVotersElectLeaderWhenOneIsPartlyCutOff(t *testing.T) {
	runScript(t, settings{VoterCount: 7}, nil, func(t *testing.T, c *cluster) {
		voters := c.listVoters()
		cutPowerOf(voters...)
		c.network.partition(getHosts(voters[0]), getHosts(voters[4:]...))
		restartMachines(voters...)
		c.requirePut("later")
	})
}

// The majority needs the vote of the lagging voter, whose member list lacks the only voter that can win.
func TestMajorityElectsLeaderWhenOneVoterMissedReplacement(t *testing.T) {
	for _, voterCount := range []int{3, 7} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			runScript(t, settings{VoterCount: voterCount}, nil, func(t *testing.T, c *cluster) {
				founders := c.listVoters()
				lagging, replaced, failing := founders[0], founders[1], founders[2:2+voterCount/2]
				lagging.kill()
				added := c.requireReplacedVoter(replaced)
				c.requireWithin(recoveryLimit, "handover", func(ctx context.Context) error {
					return c.admin.MoveLeader(ctx, added.name)
				})
				c.requirePut("acknowledged")
				heal := c.network.isolate(added.host)
				_, err := c.putKey(c.admin, "uncommitted", electionTimeout/3)
				require.Error(t, err)
				killMachines(failing...)
				c.dropInFlight(added)
				time.Sleep(3 * electionTimeout)
				heal()
				lagging.restart()
				c.requirePut("later")
				c.requireKeyOn("acknowledged", lagging)
			})
		})
	}
}

func TestNodeCatchesUpAfterEveryVoterWasReplaced(t *testing.T) {
	for _, role := range []membership.Role{membership.RoleFollower, membership.RoleLeaf, membership.RoleRelay} {
		t.Run(role.String(), func(t *testing.T) {
			spec := describeNode("absent", role, "A")
			if role == membership.RoleLeaf {
				spec.Member.Read = membership.Prefixes{"acknowledged"}
			}
			runScript(t, settings{VoterCount: 3}, []node.MemberSpec{spec}, func(t *testing.T, c *cluster) {
				absent := c.listMachines(role)[0]
				absent.kill()
				for _, founder := range c.listVoters() {
					c.requireReplacedVoter(founder)
				}
				c.requirePut("acknowledged")
				c.updateSeeds()
				absent.restart()
				if role == membership.RoleRelay {
					c.requireRelayFeed()
				} else {
					c.requireKeyOn("acknowledged", absent)
				}
			})
		})
	}
}

// requireRelayFeed requires a current voter to feed the member list to a relay.
func (c *cluster) requireRelayFeed() {
	c.t.Helper()
	c.requireWithin(recoveryLimit, "feed to the relay", func(ctx context.Context) error {
		for _, voter := range c.listVoters() {
			status, _ := c.fetchStatus(ctx, voter)
			if status.Children != nil && status.Children.RelayCount > 0 {
				return nil
			}
		}
		return errors.New("no voter has a relay among its children")
	})
}

func TestLastFounderRejoinsWithEmptyDisk(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		founders := c.listVoters()
		c.requireReplacedVoter(founders[1])
		c.requireReplacedVoter(founders[2])
		c.requirePut("acknowledged")
		c.updateSeeds()
		founders[0].cutPower()
		founders[0].replaceDisk(vfs.NewMem(), false)
		founders[0].restart()
		c.requireKeyOn("acknowledged", founders[0])
	})
}

// The removed voter can reach only one voter and the relay at the addresses that it knows.
func TestRemovedVoterExitsAfterMostVotersHaveMoved(t *testing.T) {
	relay := describeNode("relay", membership.RoleRelay, "A")
	runScript(t, settings{VoterCount: 5}, []node.MemberSpec{relay}, func(t *testing.T, c *cluster) {
		removed := exclude(c.listVoters(), c.getLeader())[0]
		removed.kill()
		require.True(t, c.removeVoter(removed))
		for _, m := range c.listVoters()[1:] {
			c.network.roam(m.host)
			m.announceAddress()
			time.Sleep(time.Second)
		}
		c.requirePut("later")
		for range 2 { // a service manager starts it again
			removed.restart()
			err := c.requireExit(removed)
			require.ErrorContains(t, err, "removed")
			require.NotContains(t, err.Error(), "restore")
			removed.kill()
		}
	})
}

// A copy replaces uncommitted entries by committed ones of a lower term, so the last term of the log falls.
func TestVoterStaysVerifiedAfterInterruptedCopyOfLowerTerm(t *testing.T) {
	const writeCount, valueBytes, electionCount = 16, 128 << 10, 12
	chosen := settings{VoterCount: 3, RetentionBytes: 64 << 20, TailBytes: 8 << 10}
	runScript(t, chosen, nil, func(t *testing.T, c *cluster) {
		first := c.getLeader()
		others := exclude(c.listVoters(), first)
		defer c.network.impose(getHosts(others...), getHosts(others...), conditions{delay: 20 * time.Millisecond})()
		// A new leader's commit window holds only one such value, until it has measured a higher rate.
		_, err := c.admin.Put(t.Context(), "warm-up", make([]byte, 4*valueBytes))
		require.NoError(t, err)
		initial, err := c.fetchStatus(t.Context(), first)
		require.NoError(t, err)

		// The first leader logs entries that reach nobody.
		heal := c.network.isolate(first.host)
		source := rand.NewChaCha8([32]byte{})
		ctx, cancel := context.WithCancel(t.Context())
		for number := range writeCount {
			value := make([]byte, valueBytes)
			_, _ = source.Read(value)
			c.nodeRequests.Go(func() { _, _ = c.admin.Put(ctx, fmt.Sprint("large/", number), value) })
			time.Sleep(10 * time.Millisecond)
		}
		cancel()
		c.nodeRequests.Wait()
		first.kill()
		c.dropInFlight(first)

		// So does the second leader, with the first entry of each of several higher terms.
		var second, third *machine
		for round := range electionCount {
			if round > 0 {
				restartMachines(others...)
			}
			second = c.requireNextElection()
			third = exclude(others, second)[0]
			third.kill()
			time.Sleep(electionTimeout / 3)
			second.kill()
		}

		heal()
		restartMachines(first, third)
		c.requirePut("acknowledged")
		count, _, err := c.admin.Count(t.Context(), client.Prefix("large/"))
		require.NoError(t, err)
		require.Greater(t, count, uint64(1), "the entries of the first leader did not commit")

		release := c.network.impose(c.network.listHosts(), getHosts(second), conditions{throttleCount: 1})
		second.restart()
		c.requireWithin(recoveryLimit, "partial copy", func(ctx context.Context) error {
			status, err := c.fetchStatus(ctx, second)
			if err == nil && status.RaftIndex <= initial.RaftIndex {
				return fmt.Errorf("it has applied Raft index %d", status.RaftIndex)
			}
			return err
		})
		killMachines(first, second)
		release()
		second.restart()
		c.requirePut("later")
		c.requireKeyOn("acknowledged", second)
	})
}

// requireNextElection returns the winner within a millisecond of its election.
func (c *cluster) requireNextElection() *machine {
	c.t.Helper()
	deadline := time.Now().Add(recoveryLimit)
	for count := c.counters.add("elections", 0); c.counters.add("elections", 0) == count; time.Sleep(time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "no election within %v", recoveryLimit)
	}
	return c.getLeader()
}

// Empty voters admit only their seeds and the keys of signed links. Their refusal of a learner is no removal.
func TestLearnerKeepsRunningWhenEmptyVotersRefuseItsKey(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		founders, learner := c.listVoters(), c.startNewVoter("A")
		afterInstall := &trigger{event: eventRecoveryStep, fired: make(chan *machine, 1)}
		afterInstall.remainingCount.Store(1)
		learner.trigger.Store(afterInstall)
		require.True(t, c.changeMembers("addition", client.MemberChange{Add: []client.Member{learner.member}}))
		<-afterInstall.fired
		killMachines(founders...)
		for _, m := range founders {
			m.loseDisk(vfs.NewMem(), vfs.NewMem())
		}
		restartMachines(c.listVoters()...)
		c.requireRefusal()
		require.False(t, learner.getProcess().isKilled.Load(), "%v has exited", learner)

		c.applyRemedy()
		c.requireKeyOn("initial", c.listVoters()...)
	})
}
