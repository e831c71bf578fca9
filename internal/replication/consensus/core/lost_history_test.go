package core_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
)

// returnHolder makes voter 3 the leader of the second history, and starts holder from its saved disk "lost".
func (s *script) returnHolder(t *testing.T, holder *coretest.Voter) {
	require.Error(t, s.Violation, "no second history has begun")
	s.handOver(s.Voters[2])
	s.copyDisk("return", fmt.Sprint("lost", holder.ID), holder)
	holder.Start()
}

// Below cluster version 2 a read asks the leader for an index, which the lost history has too.
func TestLeadersReadIndexConfirmsNoLostHistory(t *testing.T) {
	s := &script{}
	s.run(t, `cluster 3 0 1
		found 1
		save old 1 2
		kill 3
		`+strings.Repeat("write lost\n", 20)+`wait 1s
		save lost 1
		reboot 1 2
		restore old 1 2
		start 1 2 3
		wait 5s`)
	s.returnHolder(t, s.Voters[0])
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
		save old 1 2
		kill 3
		remove 3
		`+strings.Repeat("write lost\n", 20)+`wait 1s
		reboot 1 2
		save lost 1
		restore old 1 2
		skip-terms 1 2
		start 1 2 3
		wait 5s`)
	holder := s.Voters[0]
	s.returnHolder(t, holder)
	for range 20 * core.ElectionTicks {
		s.Tick()
	}
	require.ErrorIs(t, holder.Err, core.ErrDiverged)
	require.NoError(t, s.Voters[1].Err)
	require.Equal(t, s.Voters[2], s.FindLeader())
}
