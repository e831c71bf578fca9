package simulation

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

var redialLeafCount = flag.Int("redial-leaves", 24, "leaves in TestMassRedialOfLeavesCausesNoElection")

// Simulated time has no CPU cost, so the voters' links are slow: the handshakes compete with the heartbeats there.
func TestMassRedialOfLeavesCausesNoElection(t *testing.T) {
	const voterLinkBytes = 1_250_000
	specs := []node.MemberSpec{describeNode("relay", membership.RoleRelay, "A")}
	for number := range *redialLeafCount {
		spec := describeNode(fmt.Sprint("leaf-", number), membership.RoleLeaf, "A")
		spec.Member.Read = membership.AllPrefixes
		specs = append(specs, spec)
	}
	runScript(t, settings{VoterCount: 7}, specs, func(t *testing.T, c *cluster) {
		leaves, leader := c.listMachines(membership.RoleLeaf), c.getLeader()
		getStatus := func(m *machine) node.Status {
			status, err := c.fetchStatus(t.Context(), m)
			require.NoError(t, err)
			return status
		}
		requireCurrentLeaves := func() {
			logIndex := c.requirePut("latest")
			for _, leaf := range leaves {
				c.requireWithin(time.Minute, "catch-up of "+leaf.name, func(ctx context.Context) error {
					status, err := c.fetchStatus(ctx, leaf)
					if err == nil && status.LogIndex < logIndex {
						err = fmt.Errorf("log index is %d, expected %d", status.LogIndex, logIndex)
					}
					return err
				})
			}
		}
		requireCurrentLeaves()
		c.requireWithin(time.Minute, "leader without leaves", func(context.Context) error {
			if count := getStatus(leader).Children.LeafCount; count > 0 {
				return fmt.Errorf("the leader feeds %d leaves", count)
			}
			return nil
		})
		for _, voter := range c.listVoters() {
			c.network.applyToHost(voter.host, func(network *simnet.Network, name string) {
				network.SetUplink(name, voterLinkBytes)
				network.SetDownlink(name, voterLinkBytes)
			})
		}
		countHandshakes := func(machines ...*machine) (count uint64) {
			for _, m := range machines {
				count += getStatus(m).HandshakeCount
			}
			return count
		}
		term, startTime := getStatus(leader).Term, time.Now()
		leaderCount, voterCount := countHandshakes(leader), countHandshakes(c.listVoters()...)

		for _, leaf := range leaves {
			c.network.applyToHost(leaf.host, (*simnet.Network).Reset)
		}
		var longestPut time.Duration
		for time.Since(startTime) < 3*time.Second {
			putTime := time.Now()
			c.requirePut("during")
			longestPut = max(longestPut, time.Since(putTime))
			time.Sleep(100 * time.Millisecond)
		}
		leaderCount, voterCount = countHandshakes(leader)-leaderCount, countHandshakes(c.listVoters()...)-voterCount
		t.Logf("%d handshakes on the voters, %d on the leader; the longest put took %v", voterCount, leaderCount, longestPut)
		requireCurrentLeaves()
		require.Equal(t, term, getStatus(leader).Term)
		require.LessOrEqual(t, voterCount, uint64(4*len(leaves)))
		require.LessOrEqual(t, leaderCount, uint64(len(leaves)/10))
	})
}
