package succession

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

func TestOnlyAParticipantsRefusalCancelsItsPlan(t *testing.T) {
	participant := identity.GeneratePrivateKey()
	plan := &Plan{Number: 1, Participants: voterchain.Keys{participant.Public()}}
	refusal, err := wire.Decode(SignRefusal(plan, participant).Append(nil), ReadRefusal)
	require.NoError(t, err)
	require.True(t, refusal.Cancels(plan))
	require.False(t, SignRefusal(plan, identity.GeneratePrivateKey()).Cancels(plan))

	other := &Plan{Number: 2, Participants: plan.Participants}
	require.False(t, refusal.Cancels(other))
	other.Superseded = []identity.ClusterID{{1}}
	require.False(t, SignRefusal(other, participant).Cancels(other))
}
