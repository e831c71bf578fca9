package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

func TestRepeatedHandoverSharesTheResult(t *testing.T) {
	for _, isNamed := range []bool{false, true} {
		s := startSites(t, "AAABBCC")
		leader := s.FindLeader()
		term := leader.Status.Term
		var target identity.Key
		if isNamed {
			target = s.Voters[3].Key
		}
		var results []error
		for range 2 {
			leader.Machine.StartHandover(target, func(err error) { results = append(results, err) })
		}
		var otherResult error
		leader.Machine.StartHandover(s.Voters[6].Key, func(err error) { otherResult = err })
		require.ErrorContains(t, otherResult, "another leadership transfer is in progress")
		s.run(t, "wait 1s")
		require.Equal(t, []error{nil, nil}, results)
		require.NotEqual(t, leader.ID, s.FindLeader().ID)
		require.Equal(t, term+1, s.FindLeader().Status.Term)
	}
}

func TestRefusedHandoverDoesNotHappenLater(t *testing.T) {
	s := &script{}
	// The pending write delays the library's transfer, whose timeout then ends after that of the handover.
	s.run(t, "cluster 3 0\nfound 1\nwait 2s\ndrop Append 1 0\nwrite a")
	leader := s.FindLeader()
	term := leader.Status.Term
	var result error
	leader.Machine.StartHandover(s.Voters[2].Key, func(err error) { result = err })
	s.run(t, "wait 750ms\nheal\ndrop Append 1 3")
	for tickCount := 0; result == nil; tickCount++ {
		require.Less(t, tickCount, core.ElectionTicks)
		s.Tick()
	}
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(result), "%v", result)
	s.run(t, "heal\nwait 1s")
	require.Equal(t, leader.ID, s.FindLeader().ID)
	require.Equal(t, term, leader.Status.Term)
}
