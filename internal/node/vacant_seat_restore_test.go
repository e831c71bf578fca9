package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

func TestRestoredMembersHaveNoVacantSeat(t *testing.T) {
	voter := membership.Member{Name: "voter-1", Key: identity.Key{1}, Role: membership.RoleVoter}
	voter.Addresses = []string{"voter-1:1"}
	seat := membership.Member{Name: "vacant", Key: membership.NewVacantKey([8]byte{1}), Role: membership.RoleVoter}
	require.NoError(t, ValidateRestoredMembers([]membership.Member{voter}))
	require.ErrorContains(t, ValidateRestoredMembers([]membership.Member{voter, seat}), "vacant is a vacant seat")
}
