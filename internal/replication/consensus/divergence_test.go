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

// forceSecondHistory loses lostCount writes of holder, which has the terms that the other two voters would use next.
func forceSecondHistory(c *testCluster, lostCount int) (holder, leader *testVoter, lostPosition store.Position) {
	startVoters(c.voters)
	c.waitUntilReadable(c.voters)
	holder = c.waitForLeader(c.voters)
	others := exclude(c.voters, holder)
	damaged, lagging := others[0], others[1]
	holder.commitWrites(1)
	time.Sleep(time.Second)
	oldDisk := damaged.copyDisk()
	lagging.kill()
	require.NoError(c.t, holder.node.TransferLeadership(c.t.Context(), damaged.key))
	c.waitForLeader(c.voters).commitWrites(lostCount)
	time.Sleep(time.Second) // syncs the commit index
	lostPosition = holder.store.Position()
	holder.kill()
	damaged.kill()
	damaged.dataFS, damaged.markerFS, damaged.isForced = oldDisk, vfs.NewCrashableMem(), true
	startVoters(others)
	c.waitUntilReadable(others)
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
						holder, leader, _ := forceSecondHistory(c, 10)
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
		_, leader, lostPosition := forceSecondHistory(c, 10)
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
		firstLostIndex := lostPosition.RaftIndex - 10 // the empty entry of the lost term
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

func TestLaterForcedRecoveryHasTheHigherTerm(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		startVoters(c.voters)
		c.waitUntilReadable(c.voters)
		c.waitForLeader(c.voters).commitWrites(1)
		time.Sleep(time.Second)
		for _, v := range c.voters {
			v.kill()
		}
		recovered := c.voters[:2]
		var previousTerm uint64
		for range 8 {
			firstDisk, secondDisk := recovered[0].copyDisk(), recovered[1].copyDisk()
			for _, v := range recovered {
				v.markerFS, v.isForced = vfs.NewCrashableMem(), true
			}
			startVoters(recovered)
			c.waitUntilReadable(recovered)
			leader := c.waitForLeader(recovered)
			leader.commitWrites(1)
			term := leader.node.GetStatus().Term
			require.Greater(c.t, term, previousTerm)
			previousTerm = term
			for _, v := range recovered {
				v.kill()
			}
			recovered[0].dataFS, recovered[1].dataFS = firstDisk, secondDisk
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
				holder, leader, _ := forceSecondHistory(c, 10)
				leader.commitWrites(1)
				others := exclude(c.voters, holder)
				for _, v := range others {
					v.kill()
				}
				for _, v := range c.voters {
					v.markerFS, v.isForced = vfs.NewCrashableMem(), false
				}
				startVoters(c.voters)
				c.waitUntil("the holder stops", func() bool { return holder.node.Err() != nil })
				require.Regexp(c.t, fmt.Sprint(ErrDiverged, "|", feed.ErrDiverged), holder.node.Err().Error())
				holder.kill()
				c.waitUntil("the others advise a forced recovery", func() bool {
					return strings.Contains(others[0].node.GetStatus().Problem, "--force-recovery")
				})
			})
		})
	}
}
