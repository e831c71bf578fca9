package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestOnlyMembersThatNeedALeafMayLocateIt(t *testing.T) {
	truck7, truck8 := identity.Key{7}, identity.Key{8}
	for name, test := range map[string]struct {
		member             Member
		locates7, locates8 bool
	}{
		"follower":            {member: Member{Role: RoleFollower}, locates7: true, locates8: true},
		"admin":               {member: Member{Role: RoleClient, Admin: true}, locates7: true, locates8: true},
		"dispatcher":          {member: Member{Role: RoleClient, Read: Prefixes{"truck/"}}, locates7: true, locates8: true},
		"leaf with all keys":  {member: Member{Role: RoleLeaf, Read: AllPrefixes}},
		"writer":              {member: Member{Role: RoleClient, Write: AllPrefixes}},
		"unrelated service":   {member: Member{Role: RoleClient, Read: Prefixes{"billing/"}}},
		"part of one truck":   {member: Member{Role: RoleClient, Read: Prefixes{"truck/7/jobs/"}}, locates7: true},
		"one truck":           {member: Member{Role: RoleClient, Read: Prefixes{"truck/7/", "maps/"}}, locates7: true},
		"one truck, and more": {member: Member{Role: RoleClient, Read: Prefixes{"truck/7/a", "maps/", "b"}}, locates7: true},
	} {
		test.member.Name, test.member.Key = "requester", identity.Key{2}
		list, err := NewList([]Member{
			{Name: "voter", Key: identity.Key{1}, Role: RoleVoter}, test.member,
			{Name: "truck-7", Key: truck7, Role: RoleLeaf, Read: Prefixes{"maps/", "truck/7/"}},
			{Name: "truck-8", Key: truck8, Role: RoleLeaf, Read: Prefixes{"maps/", "truck/8/"}},
		})
		require.NoError(t, err)
		require.Equal(t, test.locates7, list.MayLocate(test.member.Key, truck7), name)
		require.Equal(t, test.locates8, list.MayLocate(test.member.Key, truck8), name)
		require.True(t, list.MayLocate(test.member.Key, identity.Key{1}), name)
		require.True(t, list.MayLocate(truck7, truck7))
		require.False(t, list.MayLocate(identity.Key{9}, truck7))
	}
}

func TestOwnLeafFollowsTheNameOrTheGrants(t *testing.T) {
	members := []Member{
		{Name: "voter", Role: RoleVoter},
		{Name: "truck-7", Role: RoleLeaf, Read: Prefixes{"maps/", "truck/7/"}},
		{Name: "truck-70", Role: RoleLeaf, Read: Prefixes{"maps/", "truck/70/"}},
	}
	for _, test := range []struct {
		client   Member
		expected *Member
	}{
		{client: Member{Name: "truck-7-app", Read: Prefixes{"maps/", "truck/7/"}}, expected: &members[1]},
		{client: Member{Name: "truck-70.gps", Read: AllPrefixes}, expected: &members[2]},
		{client: Member{Name: "navigator", Read: Prefixes{"truck/70/route"}}, expected: &members[2]},
		{client: Member{Name: "truck-700-app", Read: Prefixes{"maps/"}}},
		{client: Member{Name: "truck-7-billing", Read: Prefixes{"billing/"}}},
		{client: Member{Name: "dispatch", Read: Prefixes{"truck/"}}},
	} {
		require.Equal(t, test.expected, NewLeafFinder(members).FindOwnLeaf(&test.client), test.client.Name)
	}
	admin := Member{Name: "admin", Role: RoleClient, Admin: true, Read: AllPrefixes}
	require.Nil(t, NewLeafFinder(members[:2]).FindOwnLeaf(&admin))
}
