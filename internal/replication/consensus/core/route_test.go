package core_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
)

// routeScript has seven voters that 1 leads. Their sites are {1, 4, 7}, {2, 5} and {3, 6}.
type routeScript struct {
	script
	t *testing.T
	// congested and stalling hold the IDs of the voters to which the leader's link is so.
	congested, stalling []int
}

func newRouteScript(t *testing.T, tailBytes int) *routeScript {
	s := &routeScript{t: t}
	s.run(t, "cluster 7 0")
	s.Configure = func(config *core.Config) { config.TailBytes = tailBytes }
	s.GetLinkConditions = func(from, to *coretest.Voter) (isCongested, hasStalls bool) {
		return from.ID == 1 && slices.Contains(s.congested, to.ID), from.ID == 1 && slices.Contains(s.stalling, to.ID)
	}
	s.run(t, "found 1\nwait 1s")
	return s
}

// runFiltered runs commands, and delivers only the messages that filter accepts.
func (s *routeScript) runFiltered(commands string, filter func(coretest.Envelope) bool) {
	previous := s.Filter
	defer func() { s.Filter = previous }()
	s.Filter = filter
	s.run(s.t, commands)
}

// findRoutes commits a write. For each voter it returns those over whose links the leader sent its append.
func (s *routeScript) findRoutes() map[uint64][]int {
	routes := map[uint64][]int{}
	s.runFiltered("write a", func(envelope coretest.Envelope) bool {
		if message := envelope.Message; envelope.From.ID == 1 && len(message.Entries) > 0 {
			routes[message.To] = append(routes[message.To], envelope.To.ID)
			slices.Sort(routes[message.To])
		}
		return true
	})
	s.requireEqualLogs()
	return routes
}

func (s *routeScript) requireEqualLogs() {
	for _, voter := range s.Voters {
		require.Equal(s.t, s.Voters[0].Entries, voter.Entries, "voter %d", voter.ID)
	}
}

var directRoutes = map[uint64][]int{2: {2}, 3: {3}, 4: {4}, 5: {5}, 6: {6}, 7: {7}}

func TestCongestedLinksCarryOneCopyForEachSite(t *testing.T) {
	s := newRouteScript(t, 1<<20)
	require.Equal(t, directRoutes, s.findRoutes())

	s.congested = []int{5}
	s.run(t, "wait 320ms")
	require.Equal(t, map[uint64][]int{2: {2}, 5: {2}, 3: {3}, 6: {6}, 4: {4}, 7: {7}}, s.findRoutes())

	s.congested = []int{2}
	s.run(t, "wait 1s")
	require.Equal(t, map[uint64][]int{2: {5}, 5: {5}, 3: {3}, 6: {6}, 4: {4}, 7: {7}}, s.findRoutes())

	s.congested = []int{4, 7} // the leader's own site
	s.run(t, "wait 20ms")
	require.Equal(t, map[uint64][]int{2: {5}, 5: {5}, 3: {6}, 6: {6}, 4: {4}, 7: {7}}, s.findRoutes())
	s.run(t, "wait 300ms")
	require.Equal(t, map[uint64][]int{2: {5}, 5: {5}, 3: {6}, 6: {6}, 4: {7}, 7: {7}}, s.findRoutes())

	getConditions := s.GetLinkConditions
	s.GetLinkConditions = func(from, to *coretest.Voter) (isCongested, hasStalls bool) { return from.ID == 6, false }
	s.run(t, "wait 60ms")
	require.Equal(t, map[uint64][]int{2: {5}, 5: {5}, 3: {3}, 6: {3}, 4: {7}, 7: {7}}, s.findRoutes())
	s.GetLinkConditions = getConditions

	s.congested = nil
	s.run(t, "wait 15s")
	require.Equal(t, directRoutes, s.findRoutes())
}

// setCongestedLinks makes exactly the given links congested. Each is the ID of a sender and that of a receiver.
func (s *routeScript) setCongestedLinks(links ...[2]int) {
	s.GetLinkConditions = func(from, to *coretest.Voter) (isCongested, hasStalls bool) {
		return slices.Contains(links, [2]int{from.ID, to.ID}), false
	}
}

// newForwardingScript returns a script in which 2 forwards to 5, because the link from 1 to 5 is congested.
// extraLinks are congested too.
func newForwardingScript(t *testing.T, extraLinks ...[2]int) *routeScript {
	s := newRouteScript(t, 1<<20)
	s.setCongestedLinks(append(extraLinks, [2]int{1, 5})...)
	s.run(t, "wait 320ms")
	require.Equal(t, []int{2}, s.findRoutes()[5])
	return s
}

// The forwarder's own report waits in the queue of its uplink, so here it sends none.
func TestRecipientReportReplacesAForwarderWithAFullUplink(t *testing.T) {
	s := newForwardingScript(t)
	s.setCongestedLinks([2]int{1, 2}, [2]int{5, 2})
	s.run(t, "wait 80ms")
	require.Equal(t, map[uint64][]int{2: {5}, 5: {5}, 3: {3}, 6: {6}, 4: {4}, 7: {7}}, s.findRoutes())
}

// The recipient's own uplink was full, and then the leader's is, which only the link with the appends shows.
func TestEarlierRecipientReportKeepsTheForwarder(t *testing.T) {
	s := newForwardingScript(t, [2]int{5, 2})
	s.setCongestedLinks([2]int{1, 2})
	s.run(t, "wait 80ms")
	require.Equal(t, []int{2}, s.findRoutes()[5])
}

func TestBriefQueuesOnOneLinkCauseNoForwarding(t *testing.T) {
	s := newRouteScript(t, 1<<20)
	for _, voterID := range []int{2, 3, 4, 5, 2} {
		s.congested = []int{voterID}
		s.run(t, "wait 250ms")
		require.Equal(t, directRoutes, s.findRoutes())
	}
}

// fillUplink makes the links within the leader's site congested for duration.
func (s *routeScript) fillUplink(duration string) {
	s.congested = []int{4, 7}
	s.run(s.t, "wait "+duration)
	s.congested = nil
	require.NotEqual(s.t, directRoutes, s.findRoutes())
}

// writeForSeconds commits writesPerStep writes in each 100 ms.
func (s *routeScript) writeForSeconds(secondCount, writesPerStep int) {
	s.run(s.t, strings.Repeat(strings.Repeat("write a\n", writesPerStep)+"wait 100ms\n", 10*secondCount-1)+"wait 100ms")
}

func TestForwardingLastsLongerEachTimeCongestionReturns(t *testing.T) {
	s := newRouteScript(t, 1<<20)
	for range 2 { // isolated events do not add up
		s.writeForSeconds(2, 2)
		s.fillUplink("20ms")
		s.writeForSeconds(3, 2)
		require.Equal(t, directRoutes, s.findRoutes())
	}
	s.fillUplink("20ms")
	s.writeForSeconds(8, 2)
	require.NotEqual(t, directRoutes, s.findRoutes())
	s.writeForSeconds(4, 2)
	require.Equal(t, directRoutes, s.findRoutes())
	s.fillUplink("20ms")
	s.writeForSeconds(30, 2)
	require.NotEqual(t, directRoutes, s.findRoutes())
}

func TestForwardingEndsWhenTheLoadFalls(t *testing.T) {
	s := newRouteScript(t, 1<<20)
	s.congested = []int{2}
	s.writeForSeconds(4, 4)
	s.writeForSeconds(2, 1) // congestion itself can reduce the load
	s.congested = nil
	s.writeForSeconds(5, 4)
	require.NotEqual(t, directRoutes, s.findRoutes())
	s.writeForSeconds(2, 2)
	require.Equal(t, directRoutes, s.findRoutes())
}

func TestLossyLinksGetASecondRoute(t *testing.T) {
	s := newRouteScript(t, 1<<20)
	s.stalling = []int{2, 5}
	s.run(t, "wait 20ms")
	require.Equal(t, map[uint64][]int{2: {2, 5}, 5: {2, 5}, 3: {3}, 6: {6}, 4: {4}, 7: {7}}, s.findRoutes())

	s.runFiltered("write b", func(envelope coretest.Envelope) bool { return envelope.From.ID != 1 || envelope.To.ID != 2 })
	s.requireEqualLogs()

	s.stalling = nil
	s.run(t, "wait 100ms")
	require.Equal(t, directRoutes, s.findRoutes())
}

func TestAppendThatOvertakesOnANewRouteIsNotRejected(t *testing.T) {
	s := newRouteScript(t, 1<<20)
	s.congested = []int{5}
	s.run(t, "wait 300ms") // the route changes on the next tick
	var withheld []coretest.Envelope
	s.runFiltered("write a", func(envelope coretest.Envelope) bool {
		isWithheld := envelope.To.ID == 5 && envelope.Message.Kind == core.KindAppend
		if isWithheld {
			withheld = append(withheld, envelope)
		}
		return !isWithheld
	})
	s.runFiltered("wait 10ms\nwrite b\nwrite c", func(envelope coretest.Envelope) bool {
		require.False(t, envelope.Message.Flags.Has(core.FlagRejected), "%v", envelope.Message)
		return envelope.Message.Kind != core.KindHeartbeat
	})
	require.Less(t, len(s.Voters[4].Entries), len(s.Voters[0].Entries)-2)
	s.Redeliver(withheld[0])
	s.Settle()
	s.requireEqualLogs()
}

func TestVoterBehindASlowForwarderGetsDirectAppends(t *testing.T) {
	s := newRouteScript(t, 1<<20)
	s.congested = []int{5}
	s.run(t, "wait 320ms")
	// The forwarder passes on one append in each 50 ms, of the two that it gets.
	var queued []coretest.Envelope
	for range 10 {
		s.runFiltered("write a\nwrite b\nwait 50ms", func(envelope coretest.Envelope) bool {
			isQueued := envelope.From.ID == 2 && envelope.Message.Kind == core.KindAppend
			if isQueued && len(envelope.Message.Entries) > 0 {
				queued = append(queued, envelope)
			}
			return !isQueued
		})
		if len(queued) > 0 {
			s.Redeliver(queued[0])
			queued = queued[1:]
		}
	}
	require.Equal(t, directRoutes, s.findRoutes())
}

func TestReturningVoterCopiesUnlessItIsNearOrNeeded(t *testing.T) {
	for name, test := range map[string]struct {
		downIDs       []string
		writeCount    int
		laterCommands string
		isCopying     bool
	}{
		"far behind":  {downIDs: []string{"5"}, writeCount: 40, isCopying: true},
		"just behind": {downIDs: []string{"5"}, writeCount: 2},
		"needed for the quorum": {
			downIDs: []string{"2", "3", "5"}, writeCount: 40, laterCommands: "kill 6\nwait 110ms",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newRouteScript(t, 16<<10)
			for _, id := range test.downIDs {
				s.run(t, "kill "+id)
			}
			s.run(t, strings.Repeat("write a\n", test.writeCount)+"wait 1s\n"+test.laterCommands)
			appendedCount := 0
			s.runFiltered("start 5\nwait 1s", func(envelope coretest.Envelope) bool {
				appendedCount += len(envelope.Message.Entries)
				return true
			})
			require.Equal(t, s.Voters[0].Entries, s.Voters[4].Entries)
			require.Equal(t, test.isCopying, appendedCount < test.writeCount, "%d entries were appended", appendedCount)
		})
	}
}
