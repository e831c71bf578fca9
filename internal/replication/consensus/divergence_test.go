package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/store"
)

// startSecondHistory loses lostCount writes by giving both of their holders old disks, which is beyond the promise.
// It then stops one of them, holder, and gives it back its disk and its marker.
func startSecondHistory(c *testCluster, lostCount int) (holder, leader *testVoter, lostPosition store.Position) {
	startVoters(c.voters)
	c.waitUntilReadable(c.voters)
	holder = c.waitForLeader(c.voters)
	others := exclude(c.voters, holder)
	damaged, lagging := others[0], others[1]
	holder.commitWrites(1)
	time.Sleep(time.Second)
	holderImage, damagedImage := holder.copyDisk(), damaged.copyDisk()
	lagging.kill()
	holder.commitWrites(lostCount)
	time.Sleep(time.Second) // syncs the commit index
	lostPosition = holder.store.Position()
	holder.kill()
	damaged.kill()
	lostDisk, lostMarker := holder.dataFS, holder.markerFS
	holder.dataFS, holder.markerFS = holderImage, vfs.NewCrashableMem()
	damaged.dataFS, damaged.markerFS = damagedImage, vfs.NewCrashableMem()
	startVoters(c.voters)
	c.waitUntilReadable(c.voters)
	holder.kill()
	holder.dataFS, holder.markerFS = lostDisk, lostMarker
	return holder, c.waitForLeader(others), lostPosition
}

func TestVoterWithLostHistoryStopsBeforeItAnswers(t *testing.T) {
	for _, clusterVersion := range []version.Protocol{version.V1, version.Current} {
		for _, newCount := range []int{1, 20} {
			for _, isRebooted := range []bool{false, true} {
				t.Run(fmt.Sprintf("version=%d/new=%d/rebooted=%t", clusterVersion, newCount, isRebooted), func(t *testing.T) {
					t.Parallel()
					runCluster(t, 3, 1, func(c *testCluster) {
						c.initialVersion = clusterVersion
						holder, leader, _ := startSecondHistory(c, 10)
						leader.commitWrites(newCount)
						if isRebooted {
							holder.markerFS = vfs.NewCrashableMem()
						}
						holder.start()
						c.waitUntil("the holder stops", func() bool {
							require.Error(c.t, holder.node.CheckReadable())
							return holder.node.Err() != nil
						})
						require.Regexp(c.t, fmt.Sprint(ErrDiverged, "|", feed.ErrDiverged), holder.node.Err().Error())
						leader.commitWrites(1)
					})
				})
			}
		}
	}
}

func TestTermBoundariesContradictTheLostHistory(t *testing.T) {
	for _, clusterVersion := range []version.Protocol{version.V1, version.Current} {
		t.Run(fmt.Sprint("version=", clusterVersion), func(t *testing.T) { checkTermBoundaries(t, clusterVersion) })
	}
}

func checkTermBoundaries(t *testing.T, clusterVersion version.Protocol) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.initialVersion = clusterVersion
		_, leader, lostPosition := startSecondHistory(c, 10)
		var boundaries []record.TermBoundary
		start, end := []byte{record.TermBoundaryTag}, []byte{record.TermBoundaryTag + 1}
		query := store.Query{Space: store.SpaceSystem}
		require.NoError(c.t, leader.store.Scan(start, end, query, func(pair record.KeyValue) bool {
			boundary, err := record.DecodeTermBoundary(pair)
			require.NoError(c.t, err)
			boundaries = append(boundaries, boundary)
			return true
		}))
		isContradicted := func(raftIndex, term uint64) bool {
			return slices.ContainsFunc(boundaries, func(b record.TermBoundary) bool { return b.Contradicts(raftIndex, term) })
		}
		firstLostIndex := lostPosition.RaftIndex - 9
		for raftIndex := firstLostIndex; raftIndex <= lostPosition.RaftIndex; raftIndex++ {
			require.True(c.t, isContradicted(raftIndex, lostPosition.Term), "lost raft index %d", raftIndex)
		}
		for raftIndex := uint64(2); raftIndex <= leader.store.Position().RaftIndex; raftIndex++ {
			term, err := leader.log.Term(raftIndex)
			require.NoError(c.t, err)
			require.False(c.t, isContradicted(raftIndex, term), "raft index %d", raftIndex)
		}
	})
}

// The recovery quorum needs the holder, so each leader resigns sooner than one term's conflict would stop it.
func TestVoterWithLostHistoryStopsAlthoughItsLeadersResign(t *testing.T) {
	for _, clusterVersion := range []version.Protocol{version.V1, version.Current} {
		t.Run(fmt.Sprint("version=", clusterVersion), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 3, 1, func(c *testCluster) {
				c.initialVersion = clusterVersion
				holder, leader, _ := startSecondHistory(c, 10)
				leader.commitWrites(1)
				others := exclude(c.voters, holder)
				for _, v := range others {
					v.kill()
				}
				for _, v := range c.voters {
					v.markerFS = vfs.NewCrashableMem()
				}
				startVoters(c.voters)
				c.waitUntil("the holder stops", func() bool { return holder.node.Err() != nil })
				require.Regexp(c.t, fmt.Sprint(ErrDiverged, "|", feed.ErrDiverged), holder.node.Err().Error())
				holder.kill()
				c.waitUntil("the others advise a succession", func() bool {
					return strings.Contains(others[0].node.GetStatus().Problem, "successor cluster")
				})
			})
		})
	}
}
