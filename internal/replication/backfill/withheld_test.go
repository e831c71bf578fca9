package backfill

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// startReleased starts n with protocol version 1, and with a feed. It refuses every watch, as after an etcd Compact.
func (n *testNode) startReleased() {
	n.startReleasedFrom(n.Position().LogIndex)
}

// startReleasedFrom is startReleased for a node whose refusals name oldestIndex.
func (n *testNode) startReleasedFrom(oldestIndex uint64) {
	n.maxVersion = version.V1
	n.cluster.startNodes(n)
	feedServer := feed.NewServer(feed.ServerConfig{
		Transport: n.transport, Log: n.Log, Store: n.Store, Logger: quietLogger,
		IsServing: func() bool { return true },
		GetLeader: func() identity.Key { return identity.Key{} },
		ReadIndex: func(context.Context) (uint64, error) { return n.Position().RaftIndex, nil },
	})
	stopNode := n.stop
	n.stop = sync.OnceFunc(func() {
		feedServer.Close()
		stopNode()
	})
	n.transport.Handle(transport.StreamWatch, func(stream *transport.Stream) {
		defer stream.Close()
		if _, _, err := stream.ReadFrame(); err != nil {
			return
		}
		message := protocol.AppendError([]byte{0}, protocol.NewCompactedError(1, oldestIndex))
		_ = stream.WriteFrame(protocol.FrameError, message) // the requester may have left
		_ = stream.Flush()
		_, _, _ = stream.ReadFrame()
	})
}

func (c *testCluster) isCompleteForGuard(n *testNode) bool {
	guard := NewGuard(c.voters[0].filler)
	guard.SurveyVoters(c.t.Context(), []identity.Key{c.voters[0].member.Key, n.member.Key})
	return guard.IsComplete(n.member.Key)
}

func TestGapThatReleasedVotersLackDoesNotBlockTheUpgrade(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.appendEvents(20, c.follower)
		for _, voter := range c.voters {
			voter.installFrom(c.follower)
		}
		c.voters[2].startReleased()
		c.startNodes(c.voters[:2]...)
		for _, voter := range c.voters[:2] {
			voter.waitUntilComplete(time.Second)
			require.NoError(t, voter.GetWithheldError())
		}
	})
}

func TestGapIsWithheldWhileItsOnlyHolderHasNeverAnswered(t *testing.T) {
	for name, change := range map[string]record.Change{
		"version 1": store.NewClusterVersionChange(version.V1, 0),
		"version 2": store.NewClusterVersionChange(version.V2, 0),
		"restored":  store.NewClusterVersionChange(version.V2, 22),
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				holder, others := c.voters[2], c.voters[:2]
				batch := record.Batch{BaseLogIndex: c.logIndex, LastLogIndex: c.logIndex, Changes: []record.Change{change}}
				c.entries = append(c.entries, wal.Entry{Index: 2, Term: c.term, Data: batch.Encode()})
				c.appendEvents(20, holder)
				for _, voter := range others {
					voter.installFrom(holder)
				}
				c.startNodes(others...)
				time.Sleep(time.Minute)
				for _, voter := range others {
					require.ErrorContains(t, voter.GetWithheldError(), "only the voters voter-2, which do not answer")
					require.False(t, voter.filler.GetStatus().IsComplete)
					require.False(t, c.isCompleteForGuard(voter))
				}

				c.startNodes(holder)
				for _, voter := range others {
					voter.waitUntilComplete(time.Minute)
					voter.requireEventsFrom(0)
					require.NoError(t, voter.GetWithheldError())
				}
			})
		})
	}
}

func TestVoterThatHasDeniedAGapDoesNotWithholdItWhileSilent(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.appendEvents(20, c.follower)
		for _, voter := range c.voters {
			voter.installFrom(c.follower)
		}
		c.voters[2].startReleased()
		c.startNodes(c.voters[:2]...)
		c.voters[0].waitUntilComplete(time.Minute)
		c.voters[2].stop()
		time.Sleep(time.Minute)
		require.NoError(t, c.voters[0].GetWithheldError())
	})
}

func TestGapThatEveryVoterHasDeniedIsNotWithheldAfterARestart(t *testing.T) {
	for _, isDenialOutdated := range []bool{false, true} {
		t.Run(fmt.Sprint("isDenialOutdated=", isDenialOutdated), func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				silent, others := c.voters[2], c.voters[:2]
				holder := c.newNode(silent.member.Name, silent.member.Role)
				holder.member, holder.privateKey = silent.member, silent.privateKey
				c.addVersion2Entry()
				c.appendEvents(20, holder)
				for _, voter := range c.voters {
					voter.installFrom(holder)
				}
				c.startNodes(c.voters...)
				time.Sleep(time.Minute)
				silent.stop()
				if isDenialOutdated {
					c.startNodes(holder)
					time.Sleep(time.Minute)
					holder.stop()
				}

				for _, voter := range others {
					voter.stop()
					voter.Reopen(t, voter.Options.FS)
				}
				c.startNodes(others...)
				time.Sleep(time.Minute)
				for _, voter := range others {
					require.Equal(t, isDenialOutdated, voter.GetWithheldError() != nil)
					require.Equal(t, !isDenialOutdated, c.isCompleteForGuard(voter))
				}
			})
		})
	}
}

func TestGuardDoesNotCountReleasedVotersForTheRemovalOfTheLeader(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader := c.voters[0]
		c.appendEvents(20, leader)
		var remaining []identity.Key
		for _, voter := range c.voters[1:] {
			voter.installFrom(leader)
			voter.startReleased()
			remaining = append(remaining, voter.member.Key)
		}
		c.startNodes(leader)
		leader.waitUntilComplete(time.Minute)
		guard := NewGuard(leader.filler)
		guard.SurveyVoters(t.Context(), remaining)
		require.False(t, guard.IsComplete(remaining[0]) || guard.IsComplete(remaining[1]))
	})
}

// startWithSilentHolder starts voters[0] with trimmedBytes of retention, and voters[1] with erasedBytes and a new disk.
// Only voters[2], which stays down, has the oldest entries.
func (c *testCluster) startWithSilentHolder(trimmedBytes, erasedBytes int64) {
	c.addVersion2Entry()
	trimmed, erased, holder := c.voters[0], c.voters[1], c.voters[2]
	c.appendEvents(int(4*trimmedBytes/eventBytes), holder)
	for voter, retentionBytes := range map[*testNode]int64{trimmed: trimmedBytes, erased: erasedBytes} {
		voter.Options.RetentionBytes = retentionBytes
		voter.Reopen(c.t, voter.Options.FS)
		voter.installFrom(holder)
	}
	c.startNodes(trimmed, holder)
	trimmed.waitUntilComplete(time.Minute)
	holder.stop()
	c.startNodes(erased)
}

func TestVoterWithAShorterRetentionDoesNotHideASilentHolder(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		erased, holder := c.voters[1], c.voters[2]
		c.startWithSilentHolder(256<<10, 64<<20)
		time.Sleep(3 * time.Minute)
		require.ErrorContains(t, erased.GetWithheldError(), "only the voters voter-2, which do not answer")
		require.False(t, erased.filler.GetStatus().IsComplete)
		require.False(t, c.isCompleteForGuard(erased))

		c.startNodes(holder)
		erased.waitUntilComplete(15 * time.Second)
		erased.requireEventsFrom(0)
	})
}

func TestSilentVoterWithholdsNothingBeyondAnEqualRetention(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.startWithSilentHolder(256<<10, 256<<10)
		c.voters[1].waitUntilComplete(time.Minute)
		require.NoError(t, c.voters[1].GetWithheldError())
	})
}

// restartWithRetention restarts voter with retentionBytes, and lets it survey its gaps.
func (c *testCluster) restartWithRetention(voter *testNode, retentionBytes int64) {
	voter.stop()
	voter.Options.RetentionBytes = retentionBytes
	voter.Reopen(c.t, voter.Options.FS)
	c.startNodes(voter)
	time.Sleep(3 * time.Minute)
}

func TestRaisedRetentionWaitsForNoSilentVoterIfMostHaveDroppedTheLog(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.startWithSilentHolder(256<<10, 256<<10)
		c.voters[1].waitUntilComplete(time.Minute)
		for _, retentionBytes := range []int64{128 << 10, 64 << 20} {
			c.restartWithRetention(c.voters[0], retentionBytes)
			c.restartWithRetention(c.voters[1], retentionBytes)
		}
		for _, voter := range c.voters[:2] {
			require.NoError(t, voter.GetWithheldError())
			require.True(t, voter.filler.GetStatus().IsComplete)
		}
	})
}

func TestRaisedRetentionOfOneVoterDoesNotHideASilentHolder(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.startWithSilentHolder(256<<10, 64<<20)
		c.restartWithRetention(c.voters[0], 128<<10)
		c.restartWithRetention(c.voters[0], 64<<20)
		require.True(t, c.voters[0].GetRetention().HasDroppedLog)
		require.ErrorContains(t, c.voters[1].GetWithheldError(), "only the voters voter-2, which do not answer")
	})
}

func TestSmallerDisksLimitTheRetentionOnlyAsAMajority(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		own := store.Retention{ConfiguredBytes: 4000, LimitBytes: 1000}
		isBeyondRetention := func(limits ...int64) bool {
			planned := &plan{members: c.members, self: &c.voters[2].member}
			for index, limit := range limits {
				retention := store.Retention{ConfiguredBytes: own.ConfiguredBytes, LimitBytes: limit}
				reply := inventory{isComplete: true, retention: retention}
				planned.addAnswer(answer{source: c.voters[index].member.Key, inventory: reply})
			}
			return planned.isBeyondRetention(own)
		}
		require.True(t, isBeyondRetention(990), "equal disks never have exactly equal free space")
		require.False(t, isBeyondRetention(500))
		require.True(t, isBeyondRetention(500, 500))
	})
}

// startWithRolledBackHolder starts three voters that deny the oldest entries. upgrade restarts the last one with them.
func (c *testCluster) startWithRolledBackHolder() (upgrade func()) {
	holder := c.voters[2]
	c.appendEvents(20, holder)
	rolledBack := c.newNode(holder.member.Name, holder.member.Role)
	rolledBack.member, rolledBack.privateKey = holder.member, holder.privateKey
	for _, voter := range []*testNode{c.voters[0], c.voters[1], rolledBack} {
		voter.installFrom(holder)
	}
	rolledBack.startReleased()
	c.startNodes(c.voters[:2]...)
	time.Sleep(70 * time.Second)
	require.True(c.t, c.isCompleteForGuard(c.voters[1]))
	return func() {
		rolledBack.stop()
		c.startNodes(holder)
	}
}

func TestLogOfARolledBackVoterIsCopiedSoonAfterItsUpgrade(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *testCluster) {
		upgrade := c.startWithRolledBackHolder()
		upgrade()
		time.Sleep(15 * time.Second)
		c.voters[1].requireEventsFrom(0)
	})
}

func TestRiseOfTheClusterVersionReopensTheGapsAtOnce(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *testCluster) {
		upgrade := c.startWithRolledBackHolder()
		upgrade()
		c.addVersion2Entry()
		c.appendEvents(0, c.voters...)
		c.voters[1].waitUntilComplete(time.Minute)
		require.Zero(c.t, c.voters[1].ListRanges()[0].AfterIndex)
	})
}

func (c *testCluster) addVersion2Entry() {
	changes := []record.Change{store.NewClusterVersionChange(version.V2, 0)}
	batch := record.Batch{BaseLogIndex: c.logIndex, LastLogIndex: c.logIndex, Changes: changes}
	c.entries = append(c.entries, wal.Entry{Index: uint64(len(c.entries) + 1), Term: c.term, Data: batch.Encode()})
}
