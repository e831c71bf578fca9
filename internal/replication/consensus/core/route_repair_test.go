package core_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
)

// oneCopyRoutes has the forwarders 5, 6 and 7.
var oneCopyRoutes = map[uint64][]int{2: {5}, 5: {5}, 3: {6}, 6: {6}, 4: {7}, 7: {7}}

// newFullUplinkScript returns a script whose leader has oneCopyRoutes, and holds them for several seconds.
func newFullUplinkScript(t *testing.T) *routeScript {
	s := newRouteScript(t, 1<<20)
	s.congested = []int{2, 3, 4, 5, 6, 7}
	s.writeForSeconds(2, 2)
	s.congested = nil
	require.Equal(t, oneCopyRoutes, s.findRoutes())
	return s
}

// runWithheld commits a write in each 20 ms of stepCount, and returns the messages that isWithheld selects.
func (s *routeScript) runWithheld(stepCount int, isWithheld func(coretest.Envelope) bool) []coretest.Envelope {
	var withheld []coretest.Envelope
	commands := strings.TrimSpace(strings.Repeat("write a\nwait 20ms\n", stepCount))
	s.runFiltered(commands, func(envelope coretest.Envelope) bool {
		if isWithheld(envelope) {
			withheld = append(withheld, envelope)
			return false
		}
		return true
	})
	return withheld
}

// pauseVoter delays every message to the voter with id for 200 ms.
func (s *routeScript) pauseVoter(id int) {
	for _, envelope := range s.runWithheld(10, func(envelope coretest.Envelope) bool { return envelope.To.ID == id }) {
		s.Redeliver(envelope)
	}
	s.run(s.t, "wait 60ms")
}

func isForwardedEntry(envelope coretest.Envelope, recipientID int) bool {
	return envelope.To.ID == recipientID && envelope.From.ID != 1 && len(envelope.Message.Entries) > 0
}

func TestPausedVoterKeepsItsForwarder(t *testing.T) {
	s := newFullUplinkScript(t)
	s.pauseVoter(2)
	require.Equal(t, oneCopyRoutes, s.findRoutes())
}

func TestPausedForwarderExchangesRolesWithItsRecipient(t *testing.T) {
	s := newFullUplinkScript(t)
	s.pauseVoter(5)
	require.Equal(t, map[uint64][]int{2: {2}, 5: {2}, 3: {6}, 6: {6}, 4: {7}, 7: {7}}, s.findRoutes())
}

func TestAppendThatAForwarderLosesTakesItAgain(t *testing.T) {
	s := newFullUplinkScript(t)
	require.Len(t, s.runWithheld(1, func(envelope coretest.Envelope) bool { return isForwardedEntry(envelope, 2) }), 1)
	s.runWithheld(10, func(coretest.Envelope) bool { return false })
	require.Equal(t, oneCopyRoutes, s.findRoutes())
}

func TestBacklogTakesTheForwarderIfItsLinkHasCarriedIt(t *testing.T) {
	s := newFullUplinkScript(t)
	s.run(t, "kill 2\n"+strings.Repeat("write a\n", 10)+"wait 200ms")
	var directCount, forwardedCount int
	s.runFiltered("start 2\nwait 100ms\nwrite a\nwait 200ms", func(envelope coretest.Envelope) bool {
		if isForwardedEntry(envelope, 2) {
			forwardedCount += len(envelope.Message.Entries)
		} else if envelope.To.ID == 2 && len(envelope.Message.Entries) > 0 {
			directCount++
		}
		return true
	})
	s.requireEqualLogs()
	require.LessOrEqual(t, directCount, 1, "only a probe is direct")
	require.Positive(t, forwardedCount)
}

func TestReturningVoterDoesNotForwardBeforeItHasItsBacklog(t *testing.T) {
	s := newFullUplinkScript(t)
	s.setCongestedLinks([2]int{5, 2}) // as while 2 copies from 5
	s.run(t, "kill 2\n"+strings.Repeat("write a\n", 10)+"wait 200ms")
	var carrierID int
	s.runFiltered("start 2\nwait 100ms\nwrite a\nwait 100ms\nwrite a", func(envelope coretest.Envelope) bool {
		hasEntries := len(envelope.Message.Entries) > 0
		if hasEntries && envelope.From.ID == 1 && envelope.Message.To == 2 {
			carrierID = envelope.To.ID
		}
		return envelope.To.ID != 2 || !hasEntries
	})
	require.Equal(t, 5, carrierID)
}

func TestLaggingVoterGetsNoCopyFromAFullUplinkUnlessTheQuorumNeedsIt(t *testing.T) {
	for name, isNeeded := range map[string]bool{"needed": true, "not needed": false} {
		t.Run(name, func(t *testing.T) {
			s := newFullUplinkScript(t)
			if isNeeded {
				s.run(t, "kill 3\nkill 6\nkill 4")
			}
			// The forwarder passes on one append in each 40 ms, of the two that it gets.
			var queued []coretest.Envelope
			for range 15 {
				queued = append(queued, s.runWithheld(2, func(envelope coretest.Envelope) bool {
					return isForwardedEntry(envelope, 2)
				})...)
				if len(queued) > 0 {
					s.Redeliver(queued[0])
					queued = queued[1:]
				}
			}
			isForwarded := len(s.runWithheld(1, func(envelope coretest.Envelope) bool {
				return isForwardedEntry(envelope, 2)
			})) > 0
			require.Equal(t, !isNeeded, isForwarded)
		})
	}
}

func TestVoterThatIsCutFromItsForwarderGetsDirectAppendsOnAFullUplink(t *testing.T) {
	s := newFullUplinkScript(t)
	s.runWithheld(40, func(envelope coretest.Envelope) bool { return envelope.From.ID == 5 && envelope.To.ID == 2 })
	require.Equal(t, []int{2}, s.findRoutes()[2])
}

func TestFailedAttemptAtDirectAppendsEndsAtOnce(t *testing.T) {
	s := newFullUplinkScript(t)
	for s.findRoutes()[2][0] != 2 {
		s.run(t, "write a\nwait 50ms")
	}
	s.congested = []int{7} // the link to 4 carries no appends
	s.run(t, "wait 20ms")
	require.Equal(t, oneCopyRoutes, s.findRoutes())
}

func TestLeadersQueueIsNoReportOfCongestion(t *testing.T) {
	s := newRouteScript(t, 1<<20)
	s.setCongestedLinks([2]int{7, 1}, [2]int{4, 7})
	reporters := map[int]bool{}
	s.runFiltered("wait 60ms", func(envelope coretest.Envelope) bool {
		if envelope.Message.Flags.Has(core.FlagCongested) {
			reporters[envelope.From.ID] = true
		}
		return true
	})
	require.Equal(t, map[int]bool{4: true}, reporters)
}
