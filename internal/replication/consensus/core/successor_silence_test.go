package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
)

func TestHandoverReplacesASilentSuccessor(t *testing.T) {
	s := startSites(t, "AAABBCC")
	var paused *coretest.Voter
	s.Filter = func(envelope coretest.Envelope) bool {
		if paused == nil && envelope.Message.Kind == core.KindTimeoutNow {
			paused = envelope.To
		}
		return envelope.To != paused && envelope.From != paused
	}
	leader := s.FindLeader()
	var results []error
	leader.Machine.StartHandover(identity.Key{}, func(err error) { results = append(results, err) })
	s.run(t, "wait 400ms")
	require.Equal(t, []error{nil}, results)
	require.NotContains(t, []int{leader.ID, paused.ID}, s.FindLeader().ID)
}
