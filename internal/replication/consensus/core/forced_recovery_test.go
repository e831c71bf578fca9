package core_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

// Below cluster version 2 a read asks the leader for an index, which the lost history has too.
func TestLeadersReadIndexConfirmsNoLostHistory(t *testing.T) {
	s := &script{}
	s.run(t, `cluster 3 0 1
		found 1
		save old 2
		kill 3
		write a
		write b
		write c
		wait 1s
		isolate 1
		reboot 2
		restore old 2
		force 2 3
		wait 5s`)
	require.Error(t, s.Violation, "no second history has begun")
	clear(s.Cuts)
	s.rules = []messageRule{{action: "drop", kind: "Append", to: 1}}
	for range 100 {
		s.Tick()
	}
	holder := s.Voters[0]
	require.Equal(t, s.FindLeader().Key, holder.Status.Leader)
	require.GreaterOrEqual(t, holder.GetApplied().Index, s.FindLeader().GetApplied().Index)
	s.beginRead(holder)
	for range 400 {
		s.Tick()
	}
	require.Error(t, s.lastRead.err)
}

func TestVoterWhoseLostListLacksTheLeaderStops(t *testing.T) {
	s := &script{}
	s.run(t, `cluster 3 0
		found 1
		save old 2
		kill 3
		remove 3
		`+strings.Repeat("write lost\n", 20)+`wait 1s
		reboot 1 2
		restore old 2
		force 2 3
		wait 5s`)
	require.Error(t, s.Violation, "no second history has begun")
	s.handOver(s.Voters[2])
	require.Equal(t, s.Voters[2], s.FindLeader())
	holder := s.Voters[0]
	holder.Start(false)
	for range 20 * core.ElectionTicks {
		s.Tick()
	}
	require.ErrorIs(t, holder.Err, core.ErrDiverged)
	require.NoError(t, s.Voters[1].Err)
	require.Equal(t, s.Voters[2], s.FindLeader())
}
