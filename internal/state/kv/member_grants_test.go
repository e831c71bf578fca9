package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestStandbyKeepsItsMarkWhileItIsALearnerOrAVoter(t *testing.T) {
	f := newFixtureWithStandby(t, version.Current)
	for _, kind := range []membership.RoleChangeKind{membership.AddLearner, membership.Promote} {
		require.NoError(t, f.changeRole(kind, standby.Name))
		unmarked := *f.replica.Members().FindByName(standby.Name)
		unmarked.StandbyVoter = false
		f.requireRefusal(protocol.CodeMembershipRefused,
			makeMemberChange(protocol.MemberChange{Update: []membership.Member{unmarked}}))
		f.commit()
		require.False(t, f.replica.Members().FindByName(standby.Name).IsAdmin())
	}
}

func TestOnlyAHolderChangesTheHoldersOfTheRecoverGrant(t *testing.T) {
	f := newFixture(t)
	holder := membership.Member{Name: "offline", Key: identity.Key{20}, Role: membership.RoleClient, Recover: true}
	job := membership.Member{Name: "backup-job", Key: identity.Key{21}, Role: membership.RoleClient, Admin: true}
	authorize := func(caller identity.Key, change protocol.MemberChange) protocol.Code {
		return protocol.GetCode(f.getAccess(caller).Authorize(makeMemberChange(change)))
	}
	first := protocol.MemberChange{Add: []membership.Member{holder, job}}
	require.Zero(t, authorize(adminKey, first), "any admin names the first holder")
	f.mustEvaluate(makeMemberChange(first))
	f.commit()

	granted, revoked, rotated, second := job, holder, holder, holder
	granted.Recover, revoked.Recover, rotated.Key = true, false, identity.Key{22}
	second.Name, second.Key = "second", identity.Key{23}
	for name, change := range map[string]protocol.MemberChange{
		"grant":   {Update: []membership.Member{granted}},
		"revoke":  {Update: []membership.Member{revoked}},
		"new key": {Update: []membership.Member{rotated}},
		"add":     {Add: []membership.Member{second}},
		"remove":  {Remove: []string{holder.Name}},
	} {
		require.Equal(t, protocol.CodePermissionDenied, authorize(job.Key, change), name)
		require.Zero(t, authorize(holder.Key, change), name)
	}
	require.Zero(t, authorize(job.Key, protocol.MemberChange{Update: []membership.Member{holder, job}}), "unchanged")
	mixed := protocol.MemberChange{Add: []membership.Member{second}, Remove: []string{job.Name}}
	require.Equal(t, protocol.CodePermissionDenied, authorize(holder.Key, mixed), "the holder is no admin")
}
