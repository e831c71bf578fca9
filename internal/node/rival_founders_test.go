package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// writeFounderOfVersion2 gives fileSystem the data directory with which v would found a cluster of members.
func (v *testVoter) writeFounderOfVersion2(t *testing.T, fileSystem vfs.FS, members []membership.Member) {
	list, err := newFirstList(members)
	require.NoError(t, err)
	directory, err := OpenDataDirectory(fileSystem, &v.config, v.key)
	require.NoError(t, err)
	require.NoError(t, directory.RaiseFormatVersion(version.V2))
	log, err := wal.Open(wal.Options{FS: fileSystem, Directory: directory.GetLogPath()})
	require.NoError(t, err)
	state, err := store.Open(store.Options{
		FS: fileSystem, Directory: directory.GetStatePath(), Log: log, InitialMembers: list, InitialVersion: version.V2,
	})
	require.NoError(t, err)
	require.NoError(t, errors.Join(state.Close(), log.Close(), directory.Close()))
}

// foundAtHeldVersion2 replaces the voter's permit by the data of a founder that holds cluster version 2.
func (v *testVoter) foundAtHeldVersion2(t *testing.T) (permit Permit) {
	require.NoError(t, configfile.Load(v.config.PermitFile, &permit))
	require.NoError(t, os.Remove(v.config.PermitFile))
	v.config.HoldClusterVersion = true
	v.writeFounderOfVersion2(t, v.dataFS, permit.Members)
	return permit
}

// runWithExtraFounders calls test after the last voter has restarted with further voters in its founding list.
func runWithExtraFounders(t *testing.T, extraNames []string, test func(*testing.T, *testCluster)) {
	var permit Permit
	prepare := func(_ int, v *testVoter) { permit = v.foundAtHeldVersion2(t) }
	runPreparedCluster(t, prepare, func(t *testing.T, c *testCluster) {
		c.mustExecute(c.waitForLeader(c.voters), makeTxn(makePut("acknowledged")))
		edited, members := c.voters[2], slices.Clone(permit.Members)
		for _, name := range extraNames {
			key := identity.GeneratePrivateKey().Public()
			members = append(members, membership.Member{Name: name, Key: key, Role: membership.RoleVoter})
		}
		time.Sleep(time.Second)
		require.NoError(t, edited.stop())
		edited.removeLabels(t)
		founder := vfs.NewMem()
		edited.writeFounderOfVersion2(t, founder, members)
		edited.replacePart(t, founder, "replica/state")
		c.start(edited)
		time.Sleep(5 * time.Second)
		test(t, c)
	})
}

func TestVotersWithRivalFoundingListsCommitNothing(t *testing.T) {
	runWithExtraFounders(t, []string{"voter-4", "voter-5"}, func(t *testing.T, c *testCluster) {
		edited, others := c.voters[2], c.voters[:2]
		require.Contains(t, edited.readLog(), "were founded with different voters")
		// It may go on with voter-4 and voter-5, for all that the others can tell.
		require.NoError(t, edited.stop())
		for _, v := range others {
			require.NoError(t, v.stop())
			c.start(v)
		}
		time.Sleep(10 * time.Second)
		for _, v := range others {
			_, err := c.execute(v, makeTxn(makePut("conflict")))
			require.Error(t, err)
			require.Contains(t, v.readLog(), "this voter and voter-3 were founded with different voters")
		}

		edited.dataFS = vfs.NewMem()
		c.start(edited)
		c.requireOnlyAcknowledgedKey()
	})
}

func TestFoundingListsThatDifferInOneVoterStopNoWrite(t *testing.T) {
	runWithExtraFounders(t, []string{"voter-4"}, func(t *testing.T, c *testCluster) {
		c.mustExecute(c.waitForLeader(c.voters[:2]), makeTxn(makePut("key")))
	})
}

// Three different lists would have no majority, and then no voter would ever serve.
func TestFirstComparisonIgnoresDifferentFoundingLists(t *testing.T) {
	runWithExtraFounders(t, []string{"voter-4"}, func(t *testing.T, c *testCluster) {
		for _, v := range c.voters {
			require.NoError(t, v.stop())
			path := filepath.Join(v.config.DataDirectory, replicaName, store.UncomparedName)
			require.NoError(t, disk.ReplaceFile(v.dataFS, path, nil))
		}
		for _, v := range c.voters {
			c.start(v)
		}
		c.waitForLeader(c.voters)
		require.NotContains(t, c.voters[2].readLog(), "differ from those of a majority")
	})
}
