package sitebench

import (
	"maps"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/bench"
	"github.com/delvane/peerlog/internal/membership"
)

// SiteReport describes the writes of the clients in one site.
type SiteReport struct {
	Site   string  `json:"site"`
	Writes Summary `json:"writes"`
	// Network is the UDP echo from the clients' hosts to that of the first leader, plus
	// the echo from there to a quorum at the same moment. FloorMillis is its minimum.
	Network          Summary `json:"network"`
	FloorMillis      float64 `json:"floor_ms"`
	LongestGapMillis float64 `json:"longest_ack_gap_ms"`
	// ReadP99Millis is that of the site's slowest generator, and includes the warm-up.
	ReadP99Millis float64        `json:"read_p99_ms"`
	Seconds       []SecondReport `json:"seconds"`
}

// SecondReport describes the writes that were scheduled in one second.
type SecondReport struct {
	P50Millis        float64 `json:"p50_ms"`
	P99Millis        float64 `json:"p99_ms"`
	NetworkMaxMillis float64 `json:"network_max_ms"`
}

func mergeSites(records []*hostRecord) (sites []SiteReport) {
	recordsBySite := map[string][]*hostRecord{}
	for _, record := range records {
		if len(record.Generators) > 0 {
			recordsBySite[record.Site] = append(recordsBySite[record.Site], record)
		}
	}
	leaderHost, quorumMicros := computeQuorumEchoes(records)
	for _, name := range slices.Sorted(maps.Keys(recordsBySite)) {
		duration := records[0].Phase.Duration.Duration
		site := SiteReport{
			Site: name, Seconds: make([]SecondReport, duration/time.Second),
			LongestGapMillis: findLongestGapMillis(recordsBySite[name], bench.Interval{End: duration}),
		}
		site.addWrites(recordsBySite[name])
		site.addEchoes(recordsBySite[name], leaderHost, quorumMicros)
		sites = append(sites, site)
	}
	return sites
}

func (s *SiteReport) addWrites(records []*hostRecord) {
	total := bench.NewHistogram()
	for second := range s.Seconds {
		merged := bench.NewHistogram()
		for _, record := range records {
			for _, generator := range record.Generators {
				if index := second + int(record.WarmUp/time.Second); index < len(generator.Trace.WriteLatencies) {
					merged.Merge(generator.Trace.WriteLatencies[index].Histogram)
				}
				s.ReadP99Millis = max(s.ReadP99Millis, generator.Result.ReadP99Millis)
			}
		}
		s.Seconds[second].P50Millis, s.Seconds[second].P99Millis = merged.GetMillis(50), merged.GetMillis(99)
		total.Merge(merged.Histogram)
	}
	s.Writes = summarizeHistogram(total)
}

func (s *SiteReport) addEchoes(records []*hostRecord, leaderHost string, quorumMicros []int64) {
	echoes := bench.NewHistogram()
	for _, record := range records {
		for slot, clientMicros := range record.EchoMicros[leaderHost] {
			if second := slot / int(time.Second/probeInterval); second < len(s.Seconds) && slot < len(quorumMicros) && min(clientMicros, quorumMicros[slot]) > 0 {
				roundTrip := time.Duration(clientMicros+quorumMicros[slot]) * time.Microsecond
				echoes.RecordDuration(roundTrip)
				s.Seconds[second].NetworkMaxMillis = max(s.Seconds[second].NetworkMaxMillis, convertToMillis(roundTrip))
			}
		}
	}
	s.Network, s.FloorMillis = summarizeHistogram(echoes), float64(echoes.Min())/1000
}

// computeQuorumEchoes returns, for each probe interval, the time in which the hosts
// of a majority of the voters answered the leader's host, or 0 if too few did.
func computeQuorumEchoes(records []*hostRecord) (leaderHost string, quorumMicros []int64) {
	leader := &hostRecord{}
	var voterHosts []string
	for _, record := range records {
		for _, n := range record.Nodes {
			if n.IsLeader {
				leader = record
			}
			if n.Role == membership.RoleVoter {
				voterHosts = append(voterHosts, record.Host)
			}
		}
	}
	quorumMicros = make([]int64, len(leader.EchoMicros[leader.Host]))
	for slot := range quorumMicros {
		var answers []int64
		for _, host := range voterHosts {
			if echoes := leader.EchoMicros[host]; slot < len(echoes) && echoes[slot] > 0 {
				answers = append(answers, echoes[slot])
			}
		}
		if slices.Sort(answers); len(answers) > len(voterHosts)/2 {
			quorumMicros[slot] = answers[len(voterHosts)/2]
		}
	}
	return leader.Host, quorumMicros
}

// findLongestGapMillis returns the longest time without an acknowledgement that overlaps period, on any one generator.
func findLongestGapMillis(records []*hostRecord, period bench.Interval) float64 {
	var longest time.Duration
	for _, record := range records {
		for _, generator := range record.Generators {
			for _, gap := range generator.Trace.AckGaps {
				if isOverlapping(bench.Interval{Start: gap.Start - record.WarmUp, End: gap.End - record.WarmUp}, period) {
					longest = max(longest, gap.End-gap.Start)
				}
			}
		}
	}
	return convertToMillis(longest)
}

func convertToMillis(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
