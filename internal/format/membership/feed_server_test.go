package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func newListWithVoter(member Member) (*List, error) {
	member.Name, member.Key = "other", identity.Key{2}
	return NewList([]Member{{Name: "voter", Key: identity.Key{1}, Role: RoleVoter}, member})
}

func TestFeedServerMarkSurvivesEncoding(t *testing.T) {
	for _, write := range []Prefixes{nil, {"jobs/"}} {
		list, err := newListWithVoter(Member{Role: RoleFollower, FeedServer: true, Write: write})
		require.NoError(t, err)
		decoded, err := DecodeList(list.Append(nil))
		require.NoError(t, err)
		require.Equal(t, list.Members(), decoded.Members())
		require.Equal(t, []*Member{decoded.FindByName("other")}, decoded.WithVersion(9).FeedServers())
	}
}

func TestOnlyFollowerIsFeedServer(t *testing.T) {
	_, err := newListWithVoter(Member{Role: RoleLeaf, FeedServer: true})
	require.ErrorContains(t, err, "only a follower can be a feed server")
}

// A node of version 2 takes the marker for a prefix, so it can keep it in a change of role or put a prefix after it.
func TestMisplacedFeedServerMarkerKeepsItsEncoding(t *testing.T) {
	for _, member := range []Member{
		{Role: RoleLeaf, Write: Prefixes{feedServerMarker}},
		{Role: RoleFollower, Write: Prefixes{feedServerMarker, "jobs/"}},
	} {
		list, err := newListWithVoter(member)
		require.NoError(t, err)
		decoded, err := DecodeList(list.Append(nil))
		require.NoError(t, err)
		require.Empty(t, decoded.FeedServers())
		require.Equal(t, list.Append(nil), decoded.Append(nil))
	}
}
