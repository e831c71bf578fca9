package inventory

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

const exampleInventory = `
relay_only_percent = 20
leaf_prefix_count = 4
hosts = [
  { name = "voter-1", address = "192.0.2.1", site = "A", voters = 1, relays = 1 },
  { address = "b.example", site = "B", first_port = 9000, voters = 2, leaves = 10, clients = 1 },
]
[settings.voter]
retention_bytes = 1_000_000_000
`

func loadText(t *testing.T, text string) (*Inventory, error) {
	path := filepath.Join(t.TempDir(), "inventory.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path)
}

func TestWriteClusterGivesEachHostItsMembers(t *testing.T) {
	inventory, err := loadText(t, "\ufeff"+strings.ReplaceAll(exampleInventory, "\n", "\r\n"))
	require.NoError(t, err)
	directory := t.TempDir()
	clusterID, err := WriteCluster(directory, inventory.ListPlacements())
	require.NoError(t, err)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 2)
	var permit node.Permit
	require.NoError(t, configfile.Load(filepath.Join(directory, "b.example", "voter-3", node.PermitFileName), &permit))
	members, err := membership.NewList(permit.Members)
	require.NoError(t, err)

	configs := map[string]node.Config{}
	var relayOnlyNames []string
	for index, placement := range inventory.ListPlacements() {
		if placement.Member.Role == membership.RoleClient {
			_, err := client.LoadConfig(placement.GetConfigPath(directory))
			require.NoError(t, err)
			continue
		}
		config, err := node.LoadConfig(placement.GetConfigPath(directory))
		require.NoError(t, err)
		require.Equal(t, clusterID, config.ClusterID)
		privateKey, err := identity.LoadPrivateKey(config.KeyFile)
		require.NoError(t, err)
		require.Equal(t, members.Members()[index].Key, privateKey.Public())
		if configs[placement.Member.Name] = config; config.RelayOnly {
			relayOnlyNames = append(relayOnlyNames, placement.Member.Name)
		}
	}
	require.Equal(t, []string{"leaf-5", "leaf-10"}, relayOnlyNames)
	require.Equal(t, []string{"b.example:9010"}, configs["voter-3"].AdvertiseAddresses)
	require.Equal(t, ":9010", configs["voter-3"].ListenAddress)
	require.Equal(t, "127.0.0.1:7111", configs["relay-1"].HTTPAddress)
	require.Empty(t, configs["voter-1"].EtcdAddress)
	require.EqualValues(t, 1_000_000_000, configs["voter-2"].RetentionBytes)
	require.Zero(t, configs["leaf-1"].RetentionBytes)
	require.Equal(t, membership.Prefixes{"truck/2/"}, members.FindByName("leaf-6").Read)

	_, err = WriteCluster(directory, inventory.ListPlacements())
	require.ErrorContains(t, err, "already exists")
}

func TestLoadNamesTheCause(t *testing.T) {
	const voterHost = "hosts = [{address = 'a', voters = 1}]\n"
	for _, testCase := range [][2]string{
		{"", "0 voters"},
		{"hosts = [{address = 'a', voters = 16}]", "16 voters"},
		{"hosts = [{voters = 1}]", `host 1: address is ""`},
		{"hosts = [{address = 'a:7100', voters = 1}]", "with no port"},
		{"hosts = [{address = 'a', name = '../b', voters = 1}]", `name is "../b"`},
		{"hosts = [{address = 'a', voters = 1, leaves = -1}]", "leaf count is -1"},
		{"hosts = [{address = 'a', voters = 1, leaves = 6000}]", "last port 67109"},
		{"hosts = [{address = 'a', voters = 1, clients = 100000}]", "100001 members"},
		{"hosts = [{address = 'a', voters = 1}, {address = 'a'}]", "already in use"},
		{"hosts = [{address = 'a', voters = 1}, {name = 'b', address = 'a', first_port = 7109, leaves = 1}]", "overlapping ports"},
		{voterHost + "relay_only_percent = 20", "needs a host with relays"},
		{voterHost + "[settings.depot]", "settings.depot"},
		{voterHost + "[settings.voter]\ndata_dir = 'd'", "data_dir is generated"},
	} {
		_, err := loadText(t, testCase[0])
		require.ErrorContains(t, err, testCase[1], testCase[0])
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(exampleInventory)
	f.Fuzz(func(t *testing.T, text string) {
		inventory, err := loadText(t, text)
		if err != nil {
			return
		}
		for _, placement := range inventory.ListPlacements() {
			require.True(t, filepath.IsLocal(placement.GetConfigPath("")))
			for _, address := range placement.Config.AdvertiseAddresses {
				require.NoError(t, membership.ValidateAddress(address))
			}
		}
	})
}

func TestFeedServersAreStableFollowersWithTheirOwnNumbers(t *testing.T) {
	hosts := &Inventory{RelayOnlyPercent: 100, Hosts: []Host{
		{Name: "a", Address: "192.0.2.1", FirstPort: 7100, Voters: 1, Relays: 1, FeedServers: 1, Followers: 1},
	}}
	require.NoError(t, hosts.validate())
	placements := hosts.ListPlacements()
	server, depot := placements[2], placements[3]
	require.Equal(t, membership.Member{
		Name: "feed-server-1", Role: membership.RoleFollower, FeedServer: true, Addresses: []string{"192.0.2.1:7120"},
	}, server.Member)
	require.False(t, server.Config.RelayOnly)
	require.Equal(t, "follower-1", depot.Member.Name)
	require.True(t, depot.Config.RelayOnly)
	require.Equal(t, 7139, hosts.Hosts[0].GetLastPort())
}
