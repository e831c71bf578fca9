package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func applyAndDecode(t *testing.T, list *List, kind RoleChangeKind) *List {
	next, err := list.ApplyRoleChange(RoleChange{Kind: kind, Name: "other"})
	require.NoError(t, err)
	decoded, err := DecodeList(next.Append(nil))
	require.NoError(t, err)
	require.Equal(t, next.Members(), decoded.Members())
	applied, err := list.Apply(NewDelta(list, next))
	require.NoError(t, err)
	require.Equal(t, next.GetIdentity(), applied.GetIdentity())
	return decoded
}

func TestRoleChangesKeepGrantsAndReturnToConfiguredMember(t *testing.T) {
	for name, test := range map[string]struct {
		member Member
		kinds  []RoleChangeKind
	}{
		"standby": {
			Member{Role: RoleFollower, FeedServer: true, StandbyVoter: true, Write: Prefixes{"jobs/"}},
			[]RoleChangeKind{AddLearner, Demote, AddLearner, Promote, Demote},
		},
		"voter": {Member{Role: RoleVoter}, []RoleChangeKind{Demote, AddLearner, Demote, AddLearner, Promote}},
	} {
		t.Run(name, func(t *testing.T) {
			list, err := newListWithVoter(test.member)
			require.NoError(t, err)
			configured := *list.FindByName("other")
			lastRaftID := uint64(list.CountVoters())
			for _, kind := range test.kinds {
				list = applyAndDecode(t, list, kind)
				member := list.FindByName("other")
				require.Equal(t, configured.Role, member.GetConfiguredRole())
				require.Equal(t, configured.IsAdmin(), member.IsAdmin())
				require.Equal(t, configured.GetWritePrefixes(), member.GetWritePrefixes())
				require.True(t, member.ObeysFloor())
				require.Equal(t, *member, configured.AdoptClusterState(member))
				if kind == AddLearner {
					require.Greater(t, member.RaftID, lastRaftID)
					lastRaftID = member.RaftID
				}
			}
			final := *list.FindByName("other")
			final.RaftID = configured.RaftID
			require.Equal(t, configured, final)
		})
	}
}

func TestRoleChangeRefusesOtherMembers(t *testing.T) {
	for _, member := range []Member{{Role: RoleFollower, FeedServer: true}, {Role: RoleLeaf}} {
		list, err := newListWithVoter(member)
		require.NoError(t, err)
		for _, kind := range []RoleChangeKind{AddLearner, Promote, Demote} {
			_, err := list.ApplyRoleChange(RoleChange{Kind: kind, Name: "other"})
			require.ErrorContains(t, err, "does not apply")
		}
	}
}

func TestOnlyFeedServerIsStandby(t *testing.T) {
	for _, role := range []Role{RoleFollower, RoleLeaf} {
		_, err := newListWithVoter(Member{Role: role, StandbyVoter: true})
		require.ErrorContains(t, err, "only a feed server can be a standby")
	}
}

// A node of version 2 takes the markers for prefixes, so it can log them in any order and with any role.
func TestEveryOrderOfMarkersKeepsItsEncoding(t *testing.T) {
	prefixes := []string{"jobs/", standbyMarker, demotedMarker, feedServerMarker}
	for _, role := range []Role{RoleVoter, RoleFollower, RoleLeaf} {
		for number := range 4 * 4 * 4 {
			write := Prefixes{prefixes[number%4], prefixes[number/4%4], prefixes[number/16]}
			list, err := NewList([]Member{
				{Name: "voter", Key: identity.Key{1}, Role: RoleVoter},
				{Name: "other", Key: identity.Key{2}, Role: role, Write: write},
			})
			require.NoError(t, err)
			decoded, err := DecodeList(list.Append(nil))
			require.NoError(t, err, "%s %q", role, write)
			require.Equal(t, list.Append(nil), decoded.Append(nil))
		}
	}
}
