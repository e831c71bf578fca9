package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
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
