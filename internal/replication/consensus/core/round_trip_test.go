package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// A later leader can still replace an entry of an earlier term that it has copied to a quorum.
func TestEntryOfEarlierTermIsNotAnnounced(t *testing.T) {
	s := &script{}
	s.run(t, "cluster 5 0\nfound 1\ndrop Append 1 3\nwrite a")
	leader, follower := s.Voters[0], s.Voters[2]
	previous, entry := leader.Entries[len(leader.Entries)-2], leader.Entries[len(leader.Entries)-1]
	s.Deliver(coretest.Envelope{From: s.Voters[1], To: follower, Message: &core.Message{
		Kind: core.KindAppend, From: 2, To: 3, Term: entry.Term + 1, Index: previous.Index, LogTerm: previous.Term,
		StartID: 0x301, Entries: []wal.Entry{entry},
	}})
	s.run(t, "trace Announcement 3 0")
	s.Settle()
	require.Equal(t, leader.Entries, follower.Entries)
	require.Empty(t, s.output.String())
}

// An announcement counts by the starts in the log when it is counted, which it may have overtaken.
func TestAnnouncementOfSupersededProcessDoesNotCount(t *testing.T) {
	s := &script{}
	s.run(t, "cluster 3 0\nfound 1\nreboot 3\nstart 3\nwait 1s\n"+
		"drop AppendResponse 0 1\ndrop Announcement 0 2\nwrite a")
	follower := s.Voters[1]
	last := follower.Entries[len(follower.Entries)-1]
	announce := func(from *coretest.Voter, startID uint64) {
		s.Deliver(coretest.Envelope{From: from, To: follower, Message: &core.Message{
			Kind: core.KindAnnouncement, From: uint64(from.ID), To: 2, Index: last.Index, LogTerm: last.Term,
			DiskStatus: core.DiskVerified, StartID: startID,
		}})
		s.Settle()
	}
	announce(s.Voters[2], 0x301)
	require.Empty(t, follower.ListKeys())
	announce(s.Voters[0], 0x101)
	require.Equal(t, []string{"a"}, follower.ListKeys())
}

func TestOnlyUsefulMessagesAreSent(t *testing.T) {
	for sites, expected := range map[string]struct{ announcementCount, requestCount int }{
		"AAABBCC": {announcementCount: 16, requestCount: 4},
		"AAAAAAA": {announcementCount: 0, requestCount: 6},
	} {
		s := &script{}
		s.run(t, "cluster 7 0")
		s.GetRoundTrip = newRoundTrips(sites)
		output := s.run(t, "found 1\nwait 4s\ntrace Announcement 0 0\ntrace PositionRequest 0 0\nwrite a\nread 4")
		require.Equal(t, expected.announcementCount, strings.Count(output, "Announcement"), sites)
		require.Equal(t, expected.requestCount, strings.Count(output, "PositionRequest"), sites)
	}
}

// A voter that always lags by more than the timeout of a read must become readable too.
func TestFirstReadHasNoTimeout(t *testing.T) {
	s := &script{}
	s.run(t, "cluster 3 0\nfound 1\nkill 3\nwrite a\ndrop Append 1 3\nstart 3\nwait 200ms\n"+
		"drop PositionResponse 0 3\nwait 5s")
	lagging := s.Voters[2]
	require.Zero(t, lagging.Status.ReadableIndex)
	s.run(t, "heal\ndrop PositionResponse 0 3\nwait 200ms")
	require.Equal(t, lagging.GetApplied().Index, lagging.Status.ReadableIndex)
}

// The voters have no site labels. A leader in B has the same round trip to a quorum as one in A.
func TestLeadershipMovesByLatencyOfAllSites(t *testing.T) {
	s := &script{}
	s.run(t, "cluster 7 0")
	s.GetRoundTrip = newRoundTrips("AAABBCC")
	s.Configure = func(config *core.Config) { config.PlacementDelay = 5 * time.Second }
	s.run(t, "found 4\nwait 10s")
	require.Equal(t, 4, s.FindLeader().ID, "the operator's choice stays")
	s.run(t, "drop PreVote 1 0\ndrop PreVote 2 0\ndrop PreVote 3 0\ndrop PreVote 6 0\ndrop PreVote 7 0\n"+
		"kill 4\nwait 2s\nstart 4\nheal\nwait 1s")
	require.Equal(t, 5, s.FindLeader().ID)
	s.run(t, "wait 6s")
	require.LessOrEqual(t, s.FindLeader().ID, 3)
}

// newRoundTrips returns the reference round trips for voters in sites, which has one letter for each.
func newRoundTrips(sites string) func(from, to *coretest.Voter) time.Duration {
	siteRoundTrips := map[string]time.Duration{
		"AB": 20 * time.Millisecond, "AC": 30 * time.Millisecond, "BC": 45 * time.Millisecond,
	}
	return func(from, to *coretest.Voter) time.Duration {
		first, second := sites[from.ID-1], sites[to.ID-1]
		return max(siteRoundTrips[string([]byte{min(first, second), max(first, second)})], time.Millisecond)
	}
}
