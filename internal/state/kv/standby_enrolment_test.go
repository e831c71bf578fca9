package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestPromotedStandbyMayChangeMembersOnlyForAnEnrolment(t *testing.T) {
	f := newFixtureWithStandby(t, version.Current)
	require.NoError(t, f.changeRole(membership.AddLearner, standby.Name))
	require.NoError(t, f.changeRole(membership.Promote, standby.Name))
	added := []membership.Member{{Name: "device", Key: identity.Key{41}, Role: membership.RoleClient}}
	access := f.getAccess(standby.Key)
	err := access.Authorize(makeMemberChange(protocol.MemberChange{Add: added}))
	require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))

	terms := &protocol.EnrolmentTerms{MembersVersion: f.replica.Members().Version()}
	join := makeMemberChange(protocol.MemberChange{Add: added, Enrolment: terms})
	require.NoError(t, access.Authorize(join))
	_, err = f.evaluateAs(standby.Key, join)
	require.NoError(t, err)
}
