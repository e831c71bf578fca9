package sitebench

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/fleetlag"
)

// TrucksReport describes the trucks of all hosts. Lags and writes count only while a truck is online.
type TrucksReport struct {
	Lag              fleetlag.Summary `json:"lag"`
	AllLags          Summary          `json:"all_lags"`
	Writes           Summary          `json:"writes"`
	FailedWriteCount int64            `json:"failed_writes"`
	Recoveries       []RecoveryReport `json:"recoveries"`
	// UpstreamCounts is indexed by the name of the upstream at the end of the phase, or "none".
	UpstreamCounts    map[string]int `json:"upstreams"`
	HandshakeCount    uint64         `json:"handshakes"`
	SubscriptionCount int            `json:"subscriptions"`
	// Usage is the sum over the processes that run trucks.
	Usage  Usage         `json:"usage"`
	Trucks []TruckReport `json:"trucks"`
}

// TruckReport describes one truck.
type TruckReport struct {
	Name        string `json:"name"`
	Host        string `json:"host"`
	Upstream    string `json:"upstream"`
	IsRelayOnly bool   `json:"relay_only,omitzero"`
	// SampleCount counts the dispatch writes that arrived while it was online.
	SampleCount  int     `json:"samples"`
	LagP99Millis float64 `json:"online_lag_p99_ms"`
}

// RecoveryReport describes the time from the faults at Start until a linearizable read succeeded on each truck.
// It leaves out a truck whose own link was down meanwhile.
type RecoveryReport struct {
	Start  time.Duration `json:"start_ns"`
	Delays Summary       `json:"delays"`
	// MissedCount counts the trucks that were not current by the end of the phase.
	MissedCount int `json:"missed"`
}

// judgeIntervals judges the length of each interval as a lag at its end.
func (r *truckRecord) judgeIntervals(intervals []bench.Interval) fleetlag.Verdict {
	history := &fleetlag.Node{Name: r.Name, Role: membership.RoleLeaf}
	for _, outage := range r.Outages {
		history.Outages = append(history.Outages, fleetlag.Outage(outage))
	}
	for _, interval := range intervals {
		sample := fleetlag.Sample{Time: interval.End, Lag: interval.End - interval.Start}
		history.Samples = append(history.Samples, sample)
	}
	slices.SortFunc(history.Outages, func(a, b fleetlag.Outage) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortFunc(history.Samples, func(a, b fleetlag.Sample) int { return cmp.Compare(a.Time, b.Time) })
	return fleetlag.JudgeRole([]*fleetlag.Node{history}, membership.RoleLeaf)[0]
}

// wasOffline reports whether the truck's link was down during period. The redial at its start does not count.
func (r *truckRecord) wasOffline(period bench.Interval) bool {
	return slices.ContainsFunc(r.Outages, func(outage bench.Interval) bool {
		return outage.Start != period.Start && isOverlapping(outage, period)
	})
}

func (r *Report) addTrucks(records []*hostRecord) {
	namesByKey := map[string]string{}
	for _, record := range records {
		for _, n := range record.Nodes {
			namesByKey[n.Key] = n.Name
		}
	}
	report := &TrucksReport{UpstreamCounts: map[string]int{}}
	var verdicts []fleetlag.Verdict
	var trucks []*truckRecord
	lags, writes := bench.NewHistogram(), bench.NewHistogram()
	for _, record := range records {
		r.Problems, trucks = append(r.Problems, record.Trucks.Problems...), append(trucks, record.Trucks.Trucks...)
		report.Usage.Cores += record.Trucks.Usage.Cores
		report.Usage.ResidentMB += record.Trucks.Usage.ResidentMB
		for _, truck := range record.Trucks.Trucks {
			verdict, upstream := truck.judgeIntervals(truck.Lags), cmp.Or(namesByKey[truck.Upstream], "none")
			verdicts = append(verdicts, verdict)
			recordLags(lags, verdict.Judged)
			recordLags(writes, truck.judgeIntervals(truck.Writes).Judged)
			report.FailedWriteCount += int64(len(truck.judgeIntervals(truck.FailedWrites).Judged))
			report.UpstreamCounts[upstream]++
			report.HandshakeCount += truck.HandshakeCount
			report.SubscriptionCount += truck.SubscriptionCount
			report.Trucks = append(report.Trucks, TruckReport{
				Name: truck.Name, Host: record.Host, Upstream: upstream, IsRelayOnly: truck.IsRelayOnly,
				SampleCount: len(verdict.Judged), LagP99Millis: convertToMillis(verdict.GetP99()),
			})
		}
	}
	if len(trucks) == 0 {
		return
	}
	report.Lag, report.Recoveries = fleetlag.Summarize(verdicts), summarizeRecoveries(trucks)
	report.AllLags, report.Writes = summarizeHistogram(lags), summarizeHistogram(writes)
	r.Trucks = report
}

func recordLags(histogram bench.Histogram, samples []fleetlag.Sample) {
	for _, sample := range samples {
		histogram.RecordDuration(sample.Lag)
	}
}

func summarizeRecoveries(trucks []*truckRecord) (reports []RecoveryReport) {
	delays, missedCounts := map[time.Duration]bench.Histogram{}, map[time.Duration]int{}
	for _, truck := range trucks {
		for index, recovery := range slices.Concat(truck.Recoveries, truck.MissedRecoveries) {
			if _, isKnown := delays[recovery.Start]; !isKnown {
				delays[recovery.Start] = bench.NewHistogram()
			}
			switch {
			case truck.wasOffline(recovery):
			case index < len(truck.Recoveries):
				delays[recovery.Start].RecordDuration(recovery.End - recovery.Start)
			default:
				missedCounts[recovery.Start]++
			}
		}
	}
	for _, start := range slices.Sorted(maps.Keys(delays)) {
		reports = append(reports, RecoveryReport{
			Start: start, Delays: summarizeHistogram(delays[start]), MissedCount: missedCounts[start],
		})
	}
	return reports
}
