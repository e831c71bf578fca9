package node

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

func TestSettingsWithoutEffectHaveWarnings(t *testing.T) {
	members, err := membership.NewList([]membership.Member{
		{Name: "voter", Key: identity.Key{1}, Role: membership.RoleVoter, Site: "A"},
		{Name: "depot", Key: identity.Key{2}, Role: membership.RoleFollower, Site: "B"},
		{Name: "truck", Key: identity.Key{3}, Role: membership.RoleLeaf},
	})
	require.NoError(t, err)
	for _, test := range []struct {
		config   Config
		expected string
	}{
		{config: Config{Role: membership.RoleLeaf}},
		{config: Config{Role: membership.RoleLeaf, Upstream: "depot"}},
		{config: Config{Role: membership.RoleVoter, LeaderSite: "A"}},
		{config: Config{Role: membership.RoleLeaf, Upstream: "truck"}, expected: "it is a leaf and must be a follower"},
		{config: Config{Role: membership.RoleLeaf, Upstream: "Depot"}, expected: "no member has that name"},
		{config: Config{Role: membership.RoleVoter, LeaderSite: "B"}, expected: `the sites of the voters are ["A"]`},
	} {
		_, reason, _ := strings.Cut(strings.Join(test.config.listWarnings(members), "\n"), " is ignored, because ")
		require.Equal(t, test.expected, reason)
		require.Empty(t, test.config.listWarnings(nil))
	}
}

func TestNodeReportsASettingWithoutEffect(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		v := c.waitForLeader(c.voters)
		require.NoError(t, v.stop())
		v.config.LeaderSite = "a"
		c.start(v)
		c.waitForStatus([]*testVoter{v}, func(status Status) bool { return len(status.ConfigWarnings) == 1 })
		require.Equal(t, 1, strings.Count(v.readLog(), `leader_site \"a\" is ignored`))
	})
}

func TestExplicitZeroMaxChildrenDiffersFromTheDefault(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		path := GetConfigPath(c.directory, c.members.FindByName("voter-1"))
		config, err := LoadConfig(path)
		require.NoError(t, err)
		require.Nil(t, config.MaxChildren)
		config, err = LoadConfigWith(path, configfile.Overrides{"max_children": {Source: "--max-children", Text: "0"}})
		require.NoError(t, err)
		require.NoError(t, config.Save(path))
		config, err = LoadConfig(path)
		require.NoError(t, err)
		require.Equal(t, new(0), config.MaxChildren)
	})
}
