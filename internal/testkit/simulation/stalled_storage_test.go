package simulation

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func (c *cluster) requireHandover(successor *machine) {
	c.requireWithin(recoveryLimit, "handover", func(ctx context.Context) error {
		return c.admin.MoveLeader(ctx, successor.name)
	})
}

func TestLeaderWithHungReadIsReplaced(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		leader := exclude(c.listVoters(), c.getLeader())[0]
		c.requirePut("owner")
		c.writeFiller(c.newRandom(), "filler/%d", 8<<20)
		time.Sleep(5 * time.Second)
		leader.kill() // empties its caches
		leader.restart()
		c.requireHandover(leader)
		c.requirePut("warm-up")

		heal := addDiskFault([]*machine{leader}, 1, func(m *machine) *atomic.Int64 { return &m.readStallCount })
		defer heal()
		ctx, cancel := context.WithTimeout(t.Context(), 10*electionTimeout)
		defer cancel()
		_, err := c.admin.Put(ctx, "owner", []byte("next"), client.If(client.Value("owner").Equal([]byte("value"))))
		require.NoError(t, err)
		require.NotEqual(t, leader.name, c.getLeader().name)
		time.Sleep(10 * electionTimeout)
		require.False(t, c.isReady(leader))
	})
}

func TestRemovalCountsNoVoterWithStalledStorage(t *testing.T) {
	for name, inject := range map[string]func(...*machine) func(){"hung": stallDisks, "full": fillDisks} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
				others := exclude(c.listVoters(), c.getLeader())
				heal := inject(others[0])
				c.requirePut("during")
				time.Sleep(5 * electionTimeout)
				change := client.MemberChange{Remove: []string{others[1].name}, Force: true}
				for startTime := time.Now(); time.Since(startTime) < 30*time.Second; time.Sleep(electionTimeout / 3) {
					_, err := c.admin.ChangeMembers(t.Context(), change)
					require.ErrorContains(t, err, "would lose the quorum")
					require.ErrorIs(t, err, client.ErrNotApplied)
				}
				c.requirePut("later")
				heal()
				require.True(t, c.removeVoterWith(change, others[1]))
			})
		})
	}
}

func TestLearnerWithSlowDiskIsNotPromoted(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		added := c.startNewVoter("A")
		heal := addDiskFault([]*machine{added}, int64(3*time.Second), getExtraSyncDelay)
		require.True(t, c.changeMembers("addition", client.MemberChange{Add: []client.Member{added.member}}))
		checkPromoted := func(ctx context.Context) error {
			member, err := c.findMember(ctx, added.name)
			if member.Learner {
				return errors.New("it is a learner")
			}
			return err
		}
		time.Sleep(2 * time.Minute)
		require.ErrorContains(t, checkPromoted(t.Context()), "it is a learner")
		heal()
		c.requireWithin(recoveryLimit, "promotion", checkPromoted)
	})
}
