package node

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
)

func TestRepairKeepsNoForeignLogThatEndsBeforeTheLogsOfTheVoters(t *testing.T) {
	runUpgradedClusterWithWrites(t, 30, func(t *testing.T, c *testCluster, foreignDisks []vfs.FS) {
		for _, v := range c.voters {
			c.start(v)
		}
		c.requireOnlyAcknowledgedKey()
		c.setRetention(1 << 20)
		c.overwrite(6)
		for _, v := range c.voters[1:] {
			c.waitForStatus([]*testVoter{v}, func(status Status) bool { return status.OldestLogIndex > 30 })
		}
		wrong := c.voters[0]
		require.NoError(t, wrong.stop())
		wrong.removeLabels(t)
		wrong.replacePart(t, foreignDisks[0], "replica/log")
		wrong.damageLog(t, "PLOGMANI")
		c.start(wrong)
		c.requireOnlyAcknowledgedKey()
		c.waitForStatus([]*testVoter{wrong}, func(status Status) bool { return status.Backfill.IsComplete })
		require.NoError(t, wrong.stop())
		path, _, _ := wrong.findInLog(t, "foreign")
		require.Empty(t, path)
	})
}

// newReadOnlySpec describes the member "reader", which listens.
func newReadOnlySpec(t *testing.T, role membership.Role) MemberSpec {
	addresses := []string{"reader:7000"}
	spec := MemberSpec{
		Member: membership.Member{Name: "reader", Role: role, Addresses: addresses},
		Config: Config{
			ListenAddress: addresses[0], AdvertiseAddresses: addresses, MarkerFile: filepath.Join(t.TempDir(), "marker"),
		},
	}
	if role == membership.RoleLeaf {
		spec.Member.Read = []string{"key/"}
	}
	return spec
}

// startReader starts the member of newReadOnlySpec on dataFS, and waits until it is ready.
func (c *testCluster) startReader(dataFS vfs.FS) *testVoter {
	member := c.members.FindByName("reader")
	config, err := LoadConfig(GetConfigPath(c.directory, member))
	require.NoError(c.t, err)
	reader := &testVoter{name: member.Name, key: member.Key, config: config, dataFS: dataFS, markerFS: vfs.NewMem()}
	c.start(reader)
	c.client.SetMembers(c.members)
	c.waitForStatus([]*testVoter{reader}, func(status Status) bool { return status.IsReady })
	return reader
}

// putAndStop puts key 20 times, and stops reader once it has them. Its files then look like those of version 2.
func (c *testCluster) putAndStop(reader *testVoter, key string) {
	leader := c.waitForLeader(c.voters)
	for range 20 {
		time.Sleep(time.Duration(len(key)) * time.Microsecond) // the fake clock would repeat the cluster times
		c.mustExecute(leader, makeTxn(makePut("%s", key)))
	}
	time.Sleep(time.Second)
	require.NoError(c.t, reader.stop())
	reader.removeLabels(c.t)
}

func (c *testCluster) expireFirstEntries() {
	c.setRetention(1 << 20)
	c.overwrite(6)
	for _, v := range c.voters {
		c.waitForStatus([]*testVoter{v}, func(status Status) bool { return status.OldestLogIndex > 30 })
	}
}

func TestReadOnlyNodeKeepsAnUnidentifiedLogOnlyIfItIsCompared(t *testing.T) {
	for _, role := range []membership.Role{membership.RoleFollower, membership.RoleLeaf} {
		var foreign *testVoter
		runCluster(t, func(_ *testing.T, c *testCluster) {
			foreign = c.startReader(vfs.NewMem())
			c.putAndStop(foreign, "key/foreign")
		}, newReadOnlySpec(t, role))

		for name, part := range map[string]string{"own": "", "foreign log": "replica/log", "foreign replica": "replica"} {
			t.Run(fmt.Sprint(role, " with ", name), func(t *testing.T) {
				runCluster(t, func(t *testing.T, c *testCluster) {
					reader := c.startReader(vfs.NewMem())
					c.putAndStop(reader, "key/own")
					if part != "" {
						c.expireFirstEntries()
						path := filepath.Join(reader.config.DataDirectory, part)
						require.NoError(t, reader.dataFS.RemoveAll(path))
						_, err := vfs.Clone(foreign.dataFS, reader.dataFS, filepath.Join(foreign.config.DataDirectory, part), path)
						require.NoError(t, err)
					}
					if part != "replica" {
						reader.damageLog(t, "PLOGMANI")
					}
					c.start(reader)
					c.waitForStatus([]*testVoter{reader}, func(status Status) bool {
						return status.IsReady && status.Backfill.IsComplete
					})
					require.NoError(t, reader.stop())
					path, _, _ := reader.findInLog(t, "key/foreign")
					require.Empty(t, path)
					require.Equal(t, part != "", strings.Contains(reader.readLog(), "dropping the damaged log"))
				}, newReadOnlySpec(t, role))
			})
		}
	}
}

// Below cluster version 3 no floor proves that the entries have expired.
func TestVoterServesNoUncomparedLogWhileAnotherVoterIsSilent(t *testing.T) {
	holdVersion := func(_ int, v *testVoter) {
		v.foundAtHeldVersion2(t)
		v.config.RetentionBytes = segmentsPerRetention * minSegmentBytes
	}
	runPreparedCluster(t, holdVersion, func(t *testing.T, c *testCluster) {
		voters := c.voters
		damaged := c.listOthers(c.waitForLeader(voters))[0]
		c.putAndStop(damaged, "uncompared")
		c.voters = c.listOthers(damaged)
		c.overwrite(int(3 * damaged.config.RetentionBytes >> 20))
		for _, v := range c.voters {
			c.waitForStatus([]*testVoter{v}, func(status Status) bool { return status.OldestLogIndex > 30 })
		}
		silent := c.listOthers(c.waitForLeader(c.voters))[0]
		c.network.Partition([]string{damaged.name}, []string{silent.name})
		damaged.damageLog(t, "PLOGMANI")
		c.start(damaged)
		c.waitForStatus([]*testVoter{damaged}, func(status Status) bool {
			require.False(t, status.IsReady)
			return strings.Contains(status.Problem, "names no owner")
		})
		path, _, _ := damaged.findInLog(t, "uncompared")
		require.NotEmpty(t, path)

		c.network.Heal()
		c.waitForLeader(voters)
		require.Contains(t, damaged.readLog(), "dropping the damaged log")
	})
}
