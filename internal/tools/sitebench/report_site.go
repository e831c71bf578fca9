package sitebench

import (
	"maps"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/bench"
)

// SiteReport describes the writes of the clients in one site.
type SiteReport struct {
	Site   string  `json:"site"`
	Writes Summary `json:"writes"`
	// Network is the UDP echo from the clients' hosts to their nearest majority of the voters.
	// FloorMillis is its minimum.
	Network          Summary `json:"network"`
	FloorMillis      float64 `json:"floor_ms"`
	LongestGapMillis float64 `json:"longest_ack_gap_ms"`
	// WriteEcho is the echo with the legs and the sync of a write.
	WriteEcho Summary `json:"write_echo"`
	// Stages is indexed by bench.StageNames.
	Stages map[string]Summary `json:"stages"`
	// StealPercent is the highest of the clients' hosts.
	StealPercent float64 `json:"steal_percent"`
	// The read latencies are those of the site's slowest generator, and include the warm-up.
	ReadP50Millis float64        `json:"read_p50_ms"`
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
	voterHosts := listVoterHosts(records)
	for _, name := range slices.Sorted(maps.Keys(recordsBySite)) {
		duration := records[0].Phase.Duration.Duration
		site := SiteReport{
			Site: name, Seconds: make([]SecondReport, duration/time.Second),
			LongestGapMillis: findLongestGapMillis(recordsBySite[name], bench.Interval{End: duration}),
		}
		site.addWrites(recordsBySite[name])
		site.addEchoes(recordsBySite[name], voterHosts)
		site.addStages(recordsBySite[name])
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
				s.ReadP50Millis = max(s.ReadP50Millis, generator.Result.ReadP50Millis)
				s.ReadP99Millis = max(s.ReadP99Millis, generator.Result.ReadP99Millis)
			}
		}
		s.Seconds[second].P50Millis, s.Seconds[second].P99Millis = merged.GetMillis(50), merged.GetMillis(99)
		total.Merge(merged.Histogram)
	}
	s.Writes = summarizeHistogram(total)
}

func (s *SiteReport) addEchoes(records []*hostRecord, voterHosts []string) {
	echoes := bench.NewHistogram()
	const slotsPerSecond = int(time.Second / probeInterval)
	for _, record := range records {
		for slot := range len(s.Seconds) * slotsPerSecond {
			if roundTrip, isAnswered := record.getMajorityEcho(voterHosts, slot); isAnswered {
				echoes.RecordDuration(roundTrip)
				second := &s.Seconds[slot/slotsPerSecond]
				second.NetworkMaxMillis = max(second.NetworkMaxMillis, convertToMillis(roundTrip))
			}
		}
	}
	s.Network, s.FloorMillis = summarizeHistogram(echoes), float64(echoes.Min())/1000
}

func (s *SiteReport) addStages(records []*hostRecord) {
	var stages []map[string]bench.Histogram
	writeEchoes := bench.NewHistogram()
	for _, record := range records {
		for _, generator := range record.Generators {
			stages = append(stages, generator.Trace.Stages)
		}
		if record.WriteEchoes.Histogram != nil {
			writeEchoes.Merge(record.WriteEchoes.Histogram)
		}
		s.StealPercent = max(s.StealPercent, record.StealPercent)
	}
	s.Stages, s.WriteEcho = summarizeStages(stages...), summarizeHistogram(writeEchoes)
}

// listVoterHosts returns the host of each voter.
func listVoterHosts(records []*hostRecord) (hosts []string) {
	for _, record := range records {
		for _, n := range record.Nodes {
			if n.Role == membership.RoleVoter {
				hosts = append(hosts, record.Host)
			}
		}
	}
	return hosts
}

// getMajorityEcho returns the time in which a majority of voterHosts answered the probes of one interval.
func (r *hostRecord) getMajorityEcho(voterHosts []string, slot int) (roundTrip time.Duration, isAnswered bool) {
	var answers []int64
	for _, host := range voterHosts {
		if echoes := r.EchoMicros[host]; slot < len(echoes) && echoes[slot] > 0 {
			answers = append(answers, echoes[slot])
		}
	}
	if len(answers) <= len(voterHosts)/2 {
		return 0, false
	}
	slices.Sort(answers)
	return time.Duration(answers[len(voterHosts)/2]) * time.Microsecond, true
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

func isOverlapping(a, b bench.Interval) bool { return a.Start <= b.End && b.Start <= a.End }

func convertToMillis(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
