package simulation

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMinorityRefusesInTimeAfterAnEarlierPartition(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, rand.New(rand.NewPCG(1, 0)), directory, t.Output())
		require.True(t, c.verifyConvergence())
		inside := c.clients[1]
		for range 2 { // the second write finds the client connected to every voter
			time.Sleep(time.Second)
			require.NoError(t, c.execute(inside, c.newInsert(), requestTimeout).Err)
		}
		group := append(getHosts(exclude(c.listVoters(), c.getLeader())[:c.settings.VoterCount/2]...), inside.host)
		heal := c.network.isolate(group...)
		time.Sleep(3 * electionTimeout) // too short to close a connection, so the held pongs arrive
		heal()
		time.Sleep(electionTimeout)

		defer c.network.isolate(group...)()
		start := time.Now()
		require.ErrorContains(t, c.execute(inside, c.newInsert(), requestTimeout).Err, "minority")
		require.LessOrEqual(t, time.Since(start), time.Second)
	})
}
