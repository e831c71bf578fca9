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
	change := func(caller identity.Key, requestID string, change protocol.MemberChange) protocol.Code {
		defer f.commit()
		request := makeMemberChange(change)
		request.ID.Name = requestID
		err := f.getAccess(caller).Authorize(request)
		if err == nil {
			_, err = f.evaluateAs(caller, request)
		}
		return protocol.GetCode(err)
	}
	for range 2 {
		first := protocol.MemberChange{Add: []membership.Member{holder, job}}
		require.Zero(t, change(adminKey, "first", first), "any admin names the first holder, and may retry that")
	}

	granted, revoked, rotated, widened, second := job, holder, holder, holder, holder
	granted.Recover, revoked.Recover, rotated.Key, widened.Admin = true, false, identity.Key{22}, true
	second.Name, second.Key = "second", identity.Key{23}
	for name, denied := range map[string]protocol.MemberChange{
		"grant":   {Update: []membership.Member{granted}},
		"new key": {Update: []membership.Member{rotated}},
		"widen":   {Update: []membership.Member{widened}},
		"add":     {Add: []membership.Member{second}},
		"remove":  {Remove: []string{holder.Name}},
	} {
		require.Equal(t, protocol.CodePermissionDenied, change(job.Key, "", denied), name)
		require.Equal(t, protocol.CodePermissionDenied, change(holder.Key, "", denied), "%s by no admin", name)
	}
	require.Zero(t, change(job.Key, "", protocol.MemberChange{Update: []membership.Member{holder, job}}), "unchanged")
	revocation := protocol.MemberChange{Update: []membership.Member{revoked}}
	require.Equal(t, protocol.CodePermissionDenied, change(job.Key, "", revocation))
	require.Zero(t, change(holder.Key, "", revocation))

	require.Zero(t, change(job.Key, "", protocol.MemberChange{Update: []membership.Member{granted}}))
	require.Zero(t, change(job.Key, "", protocol.MemberChange{Add: []membership.Member{second}}), "an admin and holder")
}
