package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

func TestUpdateSeedsKeepsEverythingElse(t *testing.T) {
	clusterID := identity.ClusterID{1}
	members := []membership.Member{
		{Name: "new", Key: identity.Key{2}, Role: membership.RoleVoter, Addresses: []string{"new:1"}},
		{Name: "hidden", Key: identity.Key{3}, Role: membership.RoleVoter},
		{Name: "truck", Key: identity.Key{4}, Role: membership.RoleLeaf},
	}
	formatSeed := func(header string, key identity.Key, role string) string {
		return fmt.Sprintf("%s\nkey = '%s'\nrole = '%s'\naddresses = [\n  '%s:1',\n]\n", header, key, role, role)
	}
	settings := fmt.Sprintf("# The dispatcher.\ncluster_id = '%s' # production\nkey_file = 'key.pem'\n\n", clusterID)
	depot := "# The nearest depot.\n" + formatSeed("[nodes.depot]", identity.Key{5}, "follower")
	path := filepath.Join(t.TempDir(), ClientConfigName)
	original := settings + formatSeed("[[seeds]]", identity.Key{1}, "voter") + depot +
		formatSeed("[[ seeds ]] # behind NAT", identity.Key{3}, "voter") + formatSeed("[[seeds]]", identity.Key{4}, "leaf")
	require.NoError(t, os.WriteFile(path, []byte(original), 0o600))

	require.ErrorContains(t, UpdateSeeds(path, identity.ClusterID{2}, members), "its cluster_id is not")
	require.NoError(t, UpdateSeeds(path, clusterID, members))
	updated, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(string(updated), settings+depot), "%s", updated)
	config, err := client.LoadConfig(path)
	require.NoError(t, err)
	require.Equal(t, []client.Seed{
		{Key: identity.Key{2}, Role: client.RoleVoter, Addresses: []string{"new:1"}},
		{Key: identity.Key{3}, Role: client.RoleVoter, Addresses: []string{"voter:1"}},
		{Key: identity.Key{4}, Role: client.RoleLeaf, Addresses: []string{"leaf:1"}},
	}, config.Seeds)

	repeated, err := replaceSeeds(updated, clusterID, members)
	require.NoError(t, err)
	require.Equal(t, string(updated), string(repeated))
	_, err = replaceSeeds([]byte(settings+"seeds = []\n"), clusterID, members)
	require.ErrorContains(t, err, "inline array")
}
