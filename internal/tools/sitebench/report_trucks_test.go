package sitebench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/bench"
)

func TestTrucksReportJudgesOnlyOnlineTrucks(t *testing.T) {
	newIntervals := func(startMillis, endMillis int64) []bench.Interval {
		return []bench.Interval{{Start: time.Duration(startMillis * 1e6), End: time.Duration(endMillis * 1e6)}}
	}
	redial := newIntervals(1000, 1000)
	record := &hostRecord{Nodes: []*nodeRecord{{Name: "feed-server-1", Key: "key"}}}
	record.Trucks.Trucks = []*truckRecord{
		{Name: "current", Upstream: "key", Outages: redial, Lags: newIntervals(9000, 9050),
			Recoveries: newIntervals(1000, 2000)},
		{Name: "late", Outages: redial, Lags: newIntervals(2000, 9000), MissedRecoveries: newIntervals(1000, 9000),
			FailedWrites: newIntervals(2000, 7000)},
		{Name: "offline", Upstream: "key", Outages: newIntervals(500, 8000), Lags: newIntervals(2000, 9000),
			Recoveries: newIntervals(1000, 9000), FailedWrites: newIntervals(2000, 7000)},
	}
	var report Report
	report.addTrucks([]*hostRecord{record})
	trucks := report.Trucks
	require.Equal(t, 2, trucks.Lag.JudgedCount)
	require.Equal(t, []string{"late"}, trucks.Lag.LateNodes)
	require.EqualValues(t, 1, trucks.FailedWriteCount)
	require.Equal(t, map[string]int{"feed-server-1": 2, "none": 1}, trucks.UpstreamCounts)
	require.Len(t, trucks.Recoveries, 1)
	require.Equal(t, 1, trucks.Recoveries[0].MissedCount)
	require.InEpsilon(t, 1000, trucks.Recoveries[0].Delays.MaxMillis, 0.01)
	require.Len(t, trucks.Trucks, 3)
}
