package sitebench

import (
	"cmp"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/tools/fleetlag"
)

// computeLag returns how long before offset any generator may have had an answer that reflected a
// later write than logIndex.
func computeLag(generatorAcks []*indexSeries, offset time.Duration, logIndex uint64) (lag time.Duration) {
	for _, acks := range generatorAcks {
		if position, _ := slices.BinarySearch(acks.Indexes, logIndex+1); position < len(acks.Indexes) {
			lag = max(lag, offset-acks.getOffset(max(position-1, 0)))
		}
	}
	return lag
}

// buildLagHistories derives the lag of every node from the samples of all hosts.
func buildLagHistories(records []*hostRecord) (histories []*fleetlag.Node) {
	var generatorAcks []*indexSeries
	var nodes []*nodeRecord
	for _, record := range records {
		for _, generator := range record.Generators {
			generatorAcks = append(generatorAcks, &generator.Acks)
		}
		nodes = append(nodes, record.Nodes...)
	}
	historiesByKey := map[string]*fleetlag.Node{}
	for _, n := range nodes {
		history := &fleetlag.Node{Name: n.Name, Role: n.Role, Utilization: n.LinkUtilization}
		for _, outage := range n.Outages {
			history.Outages = append(history.Outages, fleetlag.Outage(outage))
		}
		slices.SortFunc(history.Outages, func(a, b fleetlag.Outage) int { return cmp.Compare(a.Start, b.Start) })
		histories = append(histories, history)
		historiesByKey[n.Key] = history
	}
	for index, n := range nodes {
		var sample fleetlag.Sample
		changes := n.Upstreams
		for position, logIndex := range n.Applied.Indexes {
			sample.Time = n.Applied.getOffset(position)
			sample.Lag = computeLag(generatorAcks, sample.Time, logIndex)
			for len(changes) > 0 && changes[0].At.Milliseconds() <= sample.Time.Milliseconds() {
				sample.Upstream = historiesByKey[changes[0].Key]
				changes = changes[1:]
			}
			histories[index].Samples = append(histories[index].Samples, sample)
		}
	}
	return histories
}
