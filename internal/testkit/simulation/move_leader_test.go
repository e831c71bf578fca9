package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestRepeatedMoveLeaderMovesOnce(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		first := c.getLeader()
		require.NoError(t, c.admin.MoveLeaderWithID(t.Context(), "", client.RequestID("drain")))
		term := c.getLastTerm()
		require.NoError(t, c.admin.MoveLeaderWithID(t.Context(), "", client.RequestID("drain")))
		require.Equal(t, term, c.getLastTerm())
		second := c.getLeader()
		require.NotEqual(t, first.name, second.name)

		for range 2 {
			require.NoError(t, c.admin.MoveLeaderWithID(t.Context(), first.name, client.RequestID("return")))
		}
		c.requireHandover(second)
		err := c.admin.MoveLeaderWithID(t.Context(), first.name, client.RequestID("return"))
		require.ErrorIs(t, err, client.ErrUnknownOutcome)
		err = c.admin.MoveLeaderWithID(t.Context(), second.name, client.RequestID("return"))
		require.ErrorIs(t, err, client.ErrRequestIDConflict)
		require.Equal(t, term+2, c.getLastTerm())
	})
}

func TestRefusedMoveLeaderCanBeRepeated(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		target := exclude(c.listVoters(), c.getLeader())[0]
		target.kill()
		time.Sleep(time.Second)
		require.ErrorIs(t, c.admin.MoveLeaderWithID(t.Context(), target.name, client.RequestID("move")), client.ErrNotApplied)
		target.restart()
		time.Sleep(5 * time.Second)
		require.NoError(t, c.admin.MoveLeaderWithID(t.Context(), target.name, client.RequestID("move")))
		require.Equal(t, target.name, c.getLeader().name)
	})
}

// The target gets its request to campaign whenever its link returns.
func TestMoveLeaderToSilentVoterHasUnknownOutcome(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		target := exclude(c.listVoters(), c.getLeader())[0]
		defer c.network.isolate(target.host)()
		require.ErrorIs(t, c.admin.MoveLeader(t.Context(), target.name), client.ErrUnknownOutcome)
	})
}
