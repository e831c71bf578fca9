package sitebench

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/fleetlag"
)

const testDuration = 20 * time.Second

// newTestSeries samples a log that grows by one write a millisecond, as seen with the lag that getLag gives.
func newTestSeries(interval time.Duration, getLag func(offset time.Duration) time.Duration) (series indexSeries) {
	for offset := time.Duration(0); offset < testDuration; offset += interval {
		series.appendSample(offset, uint64(max(0, offset-getLag(offset)).Milliseconds()))
	}
	return series
}

// newTestGenerator returns a generator with a slow warm-up second, and then writeCount writes a second with latency.
func newTestGenerator(latency time.Duration, writeCount int) generatorRecord {
	warmUp, steady := bench.NewHistogram(), bench.NewHistogram()
	for range writeCount {
		warmUp.RecordDuration(time.Second)
		steady.RecordDuration(latency)
	}
	return generatorRecord{
		Acks:  newTestSeries(time.Millisecond, func(time.Duration) time.Duration { return 0 }),
		Trace: &bench.Trace{WriteLatencies: append([]bench.Histogram{warmUp}, slices.Repeat([]bench.Histogram{steady}, int(testDuration/time.Second))...)},
	}
}

func newTestRecord(host, site string, echoMillis map[string]int64, nodes ...*nodeRecord) *hostRecord {
	record := &hostRecord{
		Version: recordVersion, Phase: Phase{Name: "test", Duration: configfile.Duration{Duration: testDuration}}, WarmUp: time.Second,
		Host: host, Site: site, HostCount: 3, Nodes: nodes, EchoMicros: map[string][]int64{},
	}
	for target, millis := range echoMillis {
		record.EchoMicros[target] = slices.Repeat([]int64{max(1, 1000*millis)}, int(testDuration/probeInterval))
	}
	return record
}

func loadTestReport(t *testing.T, records ...*hostRecord) *Report {
	directory := t.TempDir()
	for _, record := range records {
		require.NoError(t, record.save(directory))
	}
	reports, err := LoadReports(directory)
	require.NoError(t, err)
	require.Len(t, reports, 1)
	return reports[0]
}

func TestReportMergesTheGeneratorsOfASite(t *testing.T) {
	newVoter := func(name string, lastTerm uint64) *nodeRecord {
		return &nodeRecord{Name: name, Role: membership.RoleVoter, IsLeader: name == "voter-1", FirstTerm: 3, LastTerm: lastTerm}
	}
	a := newTestRecord("a", "A", map[string]int64{"a": 0, "b": 20, "c": 30}, newVoter("voter-1", 3))
	b := newTestRecord("b", "<B>", map[string]int64{"a": 20, "b": 0, "c": 45}, newVoter("voter-2", 5))
	c := newTestRecord("c", "<B>", map[string]int64{"a": 30, "b": 45, "c": 0}, newVoter("voter-3", 5))
	b.Generators, c.Generators = []generatorRecord{newTestGenerator(45*time.Millisecond, 98)}, []generatorRecord{newTestGenerator(70*time.Millisecond, 2)}
	c.Generators[0].Trace.AckGaps = []bench.Interval{{End: 900 * time.Millisecond}, {Start: 6 * time.Second, End: 6400 * time.Millisecond}}
	c.Generators[0].Result = bench.Result{ViolationCount: 1, Violations: []string{"stale read"}}
	a.Faults = []FaultEvent{{bench.Interval{Start: 5 * time.Second, End: 6 * time.Second}, faultKill, "site:A"}}
	b.Faults = []FaultEvent{{bench.Interval{Start: 5 * time.Second, End: 8 * time.Second}, faultKill, "site:A"}}

	report := loadTestReport(t, a, b, c)
	require.Len(t, report.Sites, 1)
	site := report.Sites[0]
	require.InEpsilon(t, 20, site.FloorMillis, 0.01)
	require.InEpsilon(t, 30, site.Network.P99Millis, 0.01)
	require.EqualValues(t, 2000, site.Writes.Count)
	require.InEpsilon(t, 45, site.Writes.P50Millis, 0.01)
	require.InEpsilon(t, 70, site.Writes.P99Millis, 0.01)
	require.EqualValues(t, 400, site.LongestGapMillis)
	require.EqualValues(t, 2, report.ElectionCount)
	require.Equal(t, []FaultReport{{b.Faults[0], 400}}, report.Events)
	require.Equal(t, []string{"c: 1 answers were wrong; the first: stale read"}, report.Problems)
	var image struct {
		Texts []string `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal(report.RenderPlot(), &image))
	require.Contains(t, image.Texts, "kill site:A")

	require.Equal(t, []string{"only 1 of 3 hosts have a record"}, loadTestReport(t, b).Problems)
}

func TestLagIsJudgedWhileANodesOwnLinkIsUp(t *testing.T) {
	outage := bench.Interval{Start: 5 * time.Second, End: 7 * time.Second}
	newStallingNode := func(name string, role membership.Role, upstream string) *nodeRecord {
		return &nodeRecord{Name: name, Key: name, Role: role, Upstreams: []upstreamChange{{Key: upstream}},
			Applied: newTestSeries(100*time.Millisecond, func(offset time.Duration) time.Duration {
				if offset > outage.Start && offset <= outage.End {
					return offset - outage.Start
				}
				return 50 * time.Millisecond
			})}
	}
	offline, saturated := newStallingNode("follower-1", membership.RoleFollower, "voter-1"), newStallingNode("leaf-3", membership.RoleLeaf, "voter-1")
	offline.Outages, saturated.LinkUtilization = []bench.Interval{outage}, 0.9
	report := loadTestReport(t,
		newTestRecord("a", "A", nil, offline, newStallingNode("leaf-1", membership.RoleLeaf, "follower-1"), newStallingNode("leaf-2", membership.RoleLeaf, "voter-1"), saturated),
		&hostRecord{Version: recordVersion, Host: "b", Generators: []generatorRecord{newTestGenerator(time.Millisecond, 1)}})

	for index, expectedMillis := range []float64{50, 2000, 2000} {
		require.InEpsilon(t, 2000, report.Nodes[index].Lag.MaxMillis, 0.01)
		require.InEpsilon(t, expectedMillis, report.Nodes[index].OnlineLag.MaxMillis, 0.01, report.Nodes[index].Name)
	}
	require.InDelta(t, 20, report.Roles[0].Lag.LeftOutPercent, 1)
	require.Equal(t, map[fleetlag.Cause]int{fleetlag.UpstreamOutage: 18}, report.Nodes[1].LateCounts)
	require.Equal(t, map[fleetlag.Cause]int{fleetlag.Other: 18}, report.Nodes[2].LateCounts)
	require.Equal(t, []string{"leaf-1", "leaf-2"}, report.Roles[1].Lag.LateNodes)
	require.Equal(t, []string{"leaf-3"}, report.Roles[1].Lag.SaturatedNodes)
}

func TestLoadReportsNamesABadFile(t *testing.T) {
	directory := t.TempDir()
	_, err := LoadReports(directory)
	require.ErrorContains(t, err, "has no *.record.gz")
	require.NoError(t, (&hostRecord{Version: 2}).save(directory))
	_, err = LoadReports(directory)
	require.ErrorContains(t, err, "format version 2")
	require.NoError(t, (&hostRecord{Version: recordVersion, Generators: make([]generatorRecord, 1)}).save(directory))
	_, err = LoadReports(directory)
	require.ErrorContains(t, err, "incomplete series")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "+"+recordSuffix), []byte("text"), 0o600))
	_, err = LoadReports(directory)
	require.ErrorContains(t, err, "+.record.gz: unexpected EOF")
}
