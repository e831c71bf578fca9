package node

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/disk"
)

func TestRepairedFollowerCopiesItsLogBack(t *testing.T) {
	const keyCount, firstLogIndex = 8, 2
	for _, member := range []membership.Member{
		{Name: "follower", Role: membership.RoleFollower},
		{Name: "leaf", Role: membership.RoleLeaf, Read: []string{"key/"}},
	} {
		t.Run(member.Name, func(t *testing.T) {
			addresses := []string{member.Name + ":7000"}
			member.Addresses = addresses
			spec := MemberSpec{Member: member, Config: Config{
				ListenAddress: addresses[0], AdvertiseAddresses: addresses, MarkerFile: filepath.Join(t.TempDir(), "marker"),
			}}
			runCluster(t, func(t *testing.T, c *testCluster) {
				member := c.members.FindByName(member.Name)
				config, err := LoadConfig(GetConfigPath(c.directory, member))
				require.NoError(t, err)
				v := &testVoter{name: member.Name, key: member.Key, config: config, dataFS: vfs.NewMem(), markerFS: vfs.NewMem()}
				c.start(v)
				c.client.SetMembers(c.members)
				c.waitForStatus([]*testVoter{v}, func(status Status) bool { return status.IsReady })
				for number := range keyCount {
					require.NoError(t, c.putRandom(fmt.Sprint("key/", number)))
				}
				hasWholeLog := func(status Status) bool {
					hasOldest := status.OldestLogIndex > 0 && status.OldestLogIndex <= firstLogIndex
					return status.IsReady && status.LogIndex == keyCount+1 && hasOldest
				}
				c.waitForStatus([]*testVoter{v}, hasWholeLog)

				require.NoError(t, v.stop())
				directory := &DataDirectory{fs: v.dataFS, path: config.DataDirectory}
				require.NoError(t, disk.ReplaceFile(directory.fs, directory.join(replicaName, logName, "manifest"), []byte("x")))
				c.start(v)
				c.waitForStatus([]*testVoter{v}, hasWholeLog)
				require.Contains(t, v.readLog(), "data is damaged")
			}, spec)
		})
	}
}
