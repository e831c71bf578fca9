package consensus

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// runForwardingCluster runs test under load, on voters placed 3/2/2 and led by the first.
func runForwardingCluster(t *testing.T, seed uint64, test func(c *testCluster, leader *testVoter)) {
	t.Parallel()
	runCluster(t, 7, seed, func(c *testCluster) {
		c.forwardsAppends = true
		c.placeInSites()
		members := slices.Clone(c.founders.Members())
		for index, site := range "AAABBCC" {
			members[index].Site, members[index].RaftID = string(site), 0
		}
		var err error
		c.founders, err = membership.NewList(members)
		require.NoError(c.t, err)
		startVoters(c.voters)
		c.waitUntilReadable(c.voters)
		require.NoError(c.t, c.waitForLeader(c.voters).node.TransferLeadership(context.Background(), c.voters[0].key))
		c.history.isLoaded.Store(true)
		time.Sleep(DefaultElectionTimeout)
		test(c, c.waitForLeader(c.voters[:1]))
	})
}

// findRecipients commits one write and returns the voters to which v sent its data.
func (v *testVoter) findRecipients() []*testVoter {
	const valueBytes = 100_000
	getSentBytes := func(recipient *testVoter) (byteCount uint64) {
		status, _ := v.transport.GetPeer(recipient.key)
		for _, connection := range status.Connections {
			byteCount += connection.SentBytes
		}
		return byteCount
	}
	others, before := exclude(v.cluster.getRunning(), v), map[*testVoter]uint64{}
	for _, other := range others {
		before[other] = getSentBytes(other)
	}
	require.NoError(v.cluster.t, <-v.cluster.history.propose(v.getLeadership(), v.store, nil, valueBytes))
	v.cluster.waitUntilApplied(others)
	return slices.DeleteFunc(others, func(other *testVoter) bool { return getSentBytes(other) < before[other]+valueBytes })
}

func (c *testCluster) waitUntilApplied(voters []*testVoter) {
	expected := c.history.getAcknowledgedLogIndex()
	c.waitUntil("the voters have applied the acknowledged writes", func() bool {
		return !slices.ContainsFunc(voters, func(v *testVoter) bool { return v.store.Position().LogIndex < expected })
	})
}

// In each case a quorum needs both of the voters that were behind a forwarder.
func TestForwardingSendsOneCopyPerSiteAndSurvivesItsForwarders(t *testing.T) {
	for name, applyFault := range map[string]func(c *testCluster, forwarder, recipient *testVoter){
		"killed":   func(_ *testCluster, forwarder, _ *testVoter) { forwarder.kill() },
		"isolated": func(c *testCluster, forwarder, _ *testVoter) { c.isolate(forwarder) },
		"cut from the leader": func(c *testCluster, forwarder, _ *testVoter) {
			c.network.SetBlocked(c.voters[0].name, forwarder.name, true)
		},
		"cut from its site with a stalled disk": func(c *testCluster, forwarder, recipient *testVoter) {
			forwarder.isSyncStalled.Store(true)
			c.network.SetBlocked(forwarder.name, recipient.name, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForwardingCluster(t, 1, func(c *testCluster, leader *testVoter) {
				c.voters[2].kill()
				recipients, leadership := leader.findRecipients(), leader.getLeadership()
				require.Equal(c.t, 3, len(recipients))
				start := time.Now()
				applyFault(c, recipients[1], exclude(c.voters[3:5], recipients...)[0])
				applyFault(c, recipients[2], exclude(c.voters[5:], recipients...)[0])
				time.Sleep(4 * DefaultElectionTimeout)
				c.t.Log("longest gap:", c.history.getLongestGap(start))
				require.Less(c.t, c.history.getLongestGap(start), 2*DefaultElectionTimeout)
				(&faultSchedule{testCluster: c}).heal()
				c.waitUntil("the leader sends one copy to each other site again", func() bool {
					time.Sleep(time.Second)
					return len(leader.findRecipients()) == 4
				})
				leader.requireLeadership(leadership)
				c.verify()
			})
		})
	}
}

func TestRandomFaultsWithForwarding(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runForwardingCluster(t, seed, func(c *testCluster, _ *testVoter) { c.runRandomFaults() })
		})
	}
}

func TestEntryCacheOmitsOnlyWhatTheReceiverHas(t *testing.T) {
	var sender, receiver entryCache
	newAppend := func(term, index uint64, data []byte) *core.Message {
		return &core.Message{
			Kind: core.KindAppend, Term: term, Index: index - 1, LogTerm: 1, Flags: core.FlagCached,
			Entries: []wal.Entry{{Index: index, Term: term, Data: data}},
		}
	}
	isOmitted := func(expected *core.Message) bool {
		sent := sender.omitData(expected)
		actual, err := core.DecodeMessage(uint8(core.KindAppend), encodeMessage(sent))
		require.NoError(t, err)
		require.NoError(t, receiver.restoreData(actual))
		require.Equal(t, encodeMessage(expected), encodeMessage(actual))
		return sent.Entries[0].Data == nil
	}
	first := newAppend(1, 2, []byte("first"))
	require.False(t, isOmitted(first))
	require.True(t, isOmitted(first))
	require.ErrorContains(t, new(entryCache).restoreData(sender.omitData(first)), "0 are cached")
	require.False(t, isOmitted(newAppend(2, 2, []byte("same index, later term"))))
	require.False(t, isOmitted(newAppend(2, 3, make([]byte, core.EntryCacheBytes))))
	require.False(t, isOmitted(newAppend(2, 4, []byte("evicts the others"))))
	require.False(t, isOmitted(first))

	control := newAppend(2, 5, []byte("a start is invalid without its data"))
	control.Entries[0].Control = []byte{1}
	for range 2 {
		require.Equal(t, control, sender.omitData(control))
	}
}
