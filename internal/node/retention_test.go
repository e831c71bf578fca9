package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const putsPerMiB = 8 // of putRandom

type limitedDisks []*storetest.LimitedDisk

// runOnDisks founds a cluster on disks of diskSizes, and waits for its floor.
func runOnDisks(t *testing.T, diskSizes [3]int64, test func(*testing.T, *testCluster, limitedDisks)) {
	var disks limitedDisks
	prepare := func(position int, v *testVoter) {
		disks = append(disks, storetest.NewLimitedDisk(v.dataFS, diskSizes[position], syscall.ENOSPC))
		v.dataFS = disks[position]
	}
	runPreparedCluster(t, prepare, func(t *testing.T, c *testCluster) {
		c.waitForCompleteVoters(c.voters)
		test(t, c, disks)
	})
}

func (c *testCluster) getStatus(v *testVoter) (status Status) {
	c.t.Helper()
	response := c.mustExecute(v, &protocol.Request{Kind: protocol.KindGetStatus})
	require.NoError(c.t, json.Unmarshal(response.Status, &status))
	return status
}

// waitForCompleteVoters waits until each of voters holds every write so far above a settled floor.
func (c *testCluster) waitForCompleteVoters(voters []*testVoter) {
	c.t.Helper()
	logIndex := c.getStatus(c.waitForLeader(voters)).LogIndex
	for _, v := range voters {
		c.waitForStatus([]*testVoter{v}, func(status Status) bool {
			isCurrent := status.IsReady && status.LogIndex >= logIndex && status.Retention.IsSettled
			return isCurrent && status.Backfill.IsComplete && status.OldestLogIndex <= max(status.Retention.FloorLogIndex+1, 2)
		})
	}
}

func (c *testCluster) overwrite(mebibyteCount int) {
	c.t.Helper()
	for range mebibyteCount * putsPerMiB {
		require.NoError(c.t, c.putRandom("position"))
	}
	time.Sleep(2 * time.Second) // for the floor, retention and the status
}

// removeVoter forces the removal only once the size of the remaining list is the only objection to it.
func (c *testCluster) removeVoter(removed *testVoter) error {
	change := &protocol.MemberChange{Remove: []string{removed.name}}
	leader := c.waitForLeader(c.listOthers(removed))
	request := &protocol.Request{Kind: protocol.KindChangeMembers, MemberChange: change}
	_, err := c.execute(leader, request)
	if err != nil && strings.Contains(err.Error(), "leave its seat vacant") {
		change.Force = true
		_, err = c.execute(leader, request)
	}
	return err
}

func (c *testCluster) downloadBackup(voters []*testVoter) (backup.Summary, error) {
	request := backup.Request{ClusterID: voters[0].config.ClusterID, Node: voters[0].key, MinLogIndex: 1}
	for _, v := range voters {
		request.EventSources = append(request.EventSources, v.key)
	}
	return backup.Download(c.t.Context(), c.client, request, io.Discard)
}

func TestFullDisksDeleteNoEvent(t *testing.T) {
	runOnDisks(t, [3]int64{64 << 20, 64 << 20, 64 << 20}, func(t *testing.T, c *testCluster, disks limitedDisks) {
		c.overwrite(12)
		for range 5 {
			for _, disk := range disks {
				disk.FillUp()
			}
			time.Sleep(time.Second)
		}
		for _, disk := range disks {
			disk.FreeUp()
		}
		time.Sleep(3 * time.Second) // until the leader has measured the disks again
		c.overwrite(1)
		for _, v := range c.voters {
			require.EqualValues(t, 2, c.getStatus(v).OldestLogIndex, v.name)
		}
	})
}

func TestRemovalOfTheVoterWithTheHighestRetentionBytesLosesNoEvent(t *testing.T) {
	for name, laterBytes := range map[string]int64{"unchanged": 4 << 20, "raised": 16 << 20} {
		t.Run(name, func(t *testing.T) {
			prepare := func(position int, v *testVoter) {
				v.config.RetentionBytes = []int64{4 << 20, 4 << 20, 16 << 20}[position]
			}
			runPreparedCluster(t, prepare, func(t *testing.T, c *testCluster) {
				c.waitForLeader(c.voters)
				c.overwrite(8)
				remaining := c.voters[:2]
				for _, v := range c.voters {
					require.NoError(t, v.stop())
				}
				for _, v := range remaining {
					v.config.RetentionBytes = laterBytes
					c.start(v)
				}
				c.waitForCompleteVoters(remaining)
				require.NoError(t, c.removeVoter(c.voters[2]))
				c.overwrite(1)
				for _, v := range remaining {
					require.EqualValues(t, 2, c.getStatus(v).OldestLogIndex, v.name)
				}
			})
		})
	}
}

func TestDeadVoterBlocksNeitherABackupNorItsRemoval(t *testing.T) {
	runOnDisks(t, [3]int64{32 << 20, 32 << 20, 33 << 20}, func(t *testing.T, c *testCluster, _ limitedDisks) {
		c.overwrite(20)
		dead, remaining := c.voters[2], c.voters[:2]
		require.NoError(t, dead.stop())
		c.waitForLeader(remaining)
		for number := range 2 * putsPerMiB { // the live data grows
			require.NoError(t, c.putRandom(string(rune('a'+number))))
		}
		c.waitForCompleteVoters(remaining)
		status := c.getStatus(remaining[0])
		require.Greater(t, status.Retention.FloorLogIndex, uint64(2))
		require.InDelta(t, 16<<20, status.Retention.Bytes, 1<<20)

		summary, err := c.downloadBackup(remaining)
		require.NoError(t, err)
		require.Len(t, summary.Events.Ranges, 1)
		require.LessOrEqual(t, summary.Events.Ranges[0].First, c.getStatus(remaining[0]).Retention.FloorLogIndex+1)
		require.NoError(t, c.removeVoter(dead))
		c.waitForCompleteVoters(remaining)
	})
}

func TestFullVotersGetOutByALowerRetention(t *testing.T) {
	runOnDisks(t, [3]int64{24 << 20, 24 << 20, 24 << 20}, func(t *testing.T, c *testCluster, disks limitedDisks) {
		c.setRetention(1 << 30)
		var err error
		for err == nil {
			err = c.putRandom("position")
		}
		require.ErrorContains(t, err, "peerlog retention set")
		for _, disk := range disks {
			disk.FillUp()
		}
		time.Sleep(5 * time.Second)
		status := c.getStatus(c.waitForLeader(c.voters))
		require.EqualValues(t, 2, status.OldestLogIndex)
		require.Negative(t, *status.Retention.RoomBytes)

		c.setRetention(4 << 20)
		time.Sleep(5 * time.Second)
		c.overwrite(24)
		c.waitForCompleteVoters(c.voters)
	})
}

func TestVoterThatCannotAppendLearnsTheFloorFromItsPeers(t *testing.T) {
	runOnDisks(t, [3]int64{256 << 20, 256 << 20, 16 << 20}, func(t *testing.T, c *testCluster, _ limitedDisks) {
		c.setRetention(64 << 20)
		c.overwrite(32)
		require.Contains(t, c.voters[2].readLog(), "no space left on device")
		for number := range 3 * putsPerMiB { // the snapshot with the new floor then needs space too
			require.NoError(t, c.putRandom(fmt.Sprint("key/", number)))
		}
		c.mustExecute(c.waitForLeader(c.voters[:2]), &protocol.Request{Kind: protocol.KindSetRetention, Index: 4 << 20})
		c.overwrite(1)
		c.waitForCompleteVoters(c.voters)
	})
}

// Two of three disks are lost, which is beyond the promise. The loss must be reported, and an admin can accept it.
func TestRangeThatNoVoterHasBlocksBackupsUntilItIsExpired(t *testing.T) {
	runOnDisks(t, [3]int64{256 << 20, 256 << 20, 256 << 20}, func(t *testing.T, c *testCluster, _ limitedDisks) {
		c.overwrite(4)
		lostIndex := c.getStatus(c.waitForLeader(c.voters)).LogIndex
		c.setRetention(1 << 30)
		for _, v := range c.voters {
			c.dropOlderLog(v)
		}
		for _, v := range c.voters {
			c.start(v)
		}
		c.waitForLeader(c.voters)
		c.waitForStatus(c.voters, func(status Status) bool {
			return strings.Contains(status.Backfill.Error, "peerlog retention expire")
		})
		_, err := c.downloadBackup(c.voters)
		require.ErrorIs(t, err, backup.ErrNoEventSource)
		require.ErrorContains(t, c.removeVoter(c.listOthers(c.waitForLeader(c.voters))[0]), "could lose appended events")

		_, err = c.execute(c.waitForLeader(c.voters), &protocol.Request{Kind: protocol.KindRaiseFloor, Index: 3})
		require.ErrorContains(t, err, "the leader lacks the log indexes 4 to")
		c.mustExecute(c.waitForLeader(c.voters), &protocol.Request{Kind: protocol.KindRaiseFloor, Index: lostIndex})
		c.overwrite(1)
		c.waitForCompleteVoters(c.voters)
		summary, err := c.downloadBackup(c.voters)
		require.NoError(t, err)
		require.LessOrEqual(t, summary.Events.Ranges[0].First, lostIndex+1)
	})
}

// dropOlderLog stops v, and deletes all but the last segment of its log, as no voter would.
func (c *testCluster) dropOlderLog(v *testVoter) {
	require.NoError(c.t, v.stop())
	replicaPath := v.dataFS.PathJoin(v.config.DataDirectory, replicaName)
	log, err := wal.Open(wal.Options{FS: v.dataFS, Directory: v.dataFS.PathJoin(replicaPath, logName)})
	require.NoError(c.t, err)
	statePath := v.dataFS.PathJoin(replicaPath, stateName)
	state, err := store.Open(store.Options{FS: v.dataFS, Directory: statePath, Log: log, RetentionBytes: 1})
	require.NoError(c.t, err)
	require.NoError(c.t, errors.Join(state.Maintain(c.t.Context()), state.Close(), log.Close()))
}
