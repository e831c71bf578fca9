package chaos

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/testkit/history"
)

func TestTimelineExcusesOnlyTheSubtreeOfAFault(t *testing.T) {
	voter, depot, truck, sibling := &Node{Member: membership.Member{Role: membership.RoleVoter}}, &Node{}, &Node{}, &Node{}
	getWindow := func(start, end time.Duration) history.Interval {
		return history.Interval{Start: start * time.Second, End: end * time.Second}
	}
	depotFault, truckFault := nodeFault{getWindow(10, 10), SilentFaultResume}, nodeFault{getWindow(12, 12), SeenChangeResume}
	timeline := fleetTimeline{
		samples: map[*Node][]feedSample{
			depot:   {{upstream: voter}, {time: 20 * time.Second}},
			truck:   {{upstream: depot}},
			sibling: {{upstream: voter}},
		},
		faults: map[*Node][]nodeFault{depot: {depotFault}, truck: {truckFault}},
	}
	require.True(t, timeline.isConnected(truck, getWindow(8, 9)))
	require.False(t, timeline.isConnected(truck, getWindow(10, 11)))
	require.True(t, timeline.isConnected(sibling, getWindow(10, 11)))
	require.True(t, timeline.isConnected(truck, getWindow(16, 17)))
	require.False(t, timeline.isConnected(truck, getWindow(21, 22)), "its upstream is searching")
	require.True(t, timeline.isOnlyFault(depot, depotFault, 13*time.Second))
	require.False(t, timeline.isOnlyFault(truck, truckFault, 13*time.Second))
}

func TestChurnScheduleHasTheReferenceRates(t *testing.T) {
	const duration, offlineCount = 10 * time.Minute, 6
	nodes := make([]*Node, 10*offlineCount)
	for index := range nodes {
		nodes[index] = &Node{}
	}
	events := drawChurnSchedule(rand.New(rand.NewPCG(1, 0)), nodes, offlineCount, duration)
	for instant := time.Second; instant < duration; instant += time.Second {
		offline := map[*Node]bool{}
		for _, event := range events {
			if event.Contains(instant) {
				offline[event.node] = true
			}
		}
		require.Len(t, offline, offlineCount)
	}
	moveCount := 0
	for _, event := range events {
		if event.Length() == 0 {
			moveCount++
		}
	}
	require.InEpsilon(t, (len(nodes)-offlineCount)*int(duration/meanRoamInterval), moveCount, 0.1)
}
