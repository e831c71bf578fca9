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
	require.True(t, CancelAll([]Refusal{refusal}, []*Plan{plan}))
	require.False(t, CancelAll([]Refusal{SignRefusal(plan, identity.GeneratePrivateKey())}, []*Plan{plan}))

	other := &Plan{Number: 2, Participants: plan.Participants, Superseded: []identity.ClusterID{{1}}}
	require.False(t, CancelAll([]Refusal{refusal}, []*Plan{other}))
	otherRefusal := SignRefusal(other, participant)
	require.False(t, CancelAll([]Refusal{otherRefusal}, []*Plan{plan, other}))
	require.True(t, CancelAll([]Refusal{otherRefusal, refusal}, []*Plan{plan, other}))
}
