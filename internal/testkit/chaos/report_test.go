package chaos

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/testkit/history"
)

func newInterval(startMillis, endMillis int) history.Interval {
	return history.Interval{Start: time.Duration(startMillis) * time.Millisecond, End: time.Duration(endMillis) * time.Millisecond}
}

func TestStallExplainsOnlyTheTimeThatItCovers(t *testing.T) {
	gap := []history.Interval{newInterval(1000, 1300)}
	for name, testCase := range map[string]struct {
		samples                   []history.Interval
		stalls                    stallList
		violations, stalledMisses int
	}{
		"within the limit":      {samples: []history.Interval{newInterval(0, 150)}},
		"no stall":              {samples: gap, violations: 1},
		"stall at another time": {samples: gap, stalls: stallList{newInterval(0, 900)}, violations: 1},
		"short stall":           {samples: gap, stalls: stallList{newInterval(900, 1100)}, violations: 1},
		"one stall seen twice":  {samples: gap, stalls: stallList{newInterval(1000, 1100), newInterval(1010, 1110)}, violations: 1},
		"long stall":            {samples: gap, stalls: stallList{newInterval(1100, 1260)}, stalledMisses: 1},
		"stall above the cap": {
			samples: []history.Interval{newInterval(0, 700)}, stalls: stallList{newInterval(0, 700)}, violations: 1,
		},
	} {
		report := Report{messageCounts: map[string]int{}}
		report.evaluateSamples(SteadyAckGap, testCase.samples, mergeStalls(testCase.stalls))
		require.Equal(t, testCase.violations, report.Violations, name)
		require.Equal(t, testCase.stalledMisses, report.StalledMisses, name)
	}
}

func TestStallsExcuseALimitedNumberOfMisses(t *testing.T) {
	report := Report{messageCounts: map[string]int{}}
	for range maxStalledMisses + 2 {
		report.evaluateSamples(SteadyAckGap, []history.Interval{newInterval(0, 300)}, stallList{newInterval(0, 300)})
	}
	require.Equal(t, maxStalledMisses, report.StalledMisses)
	require.Equal(t, 2, report.Violations)
}

func TestDiskStallExcusesNothing(t *testing.T) {
	report := Scenario{Name: "disk-stall", Run: func(r *Run) {
		r.stalls.stop()
		r.stalls.schedulerStalls, r.stalls.diskStalls = nil, stallList{newInterval(0, 300)}
		r.AddSample(SteadyAckGap, newInterval(0, 300))
	}}.Execute(t.Context(), Options{Directory: t.TempDir(), Progress: io.Discard})
	require.Equal(t, 1, report.Violations)
	require.Zero(t, report.StalledMisses)
}

func TestStallExplainsOnlyAnElectionRightAfterIt(t *testing.T) {
	report := Report{messageCounts: map[string]int{}}
	report.evaluateElections([]election{{term: 2, seenTime: 2 * time.Second}, {term: 3, seenTime: 9 * time.Second}}, stallList{newInterval(1200, 1600), newInterval(8500, 8600)})
	require.EqualValues(t, 2, report.Elections)
	require.Equal(t, 1, report.StalledMisses)
	require.Equal(t, 1, report.Violations)
}

func TestLoadMayFailOnlyInPhasesThatAllowIt(t *testing.T) {
	operations := []history.Operation{
		{Request: history.Request{Kind: history.Put}, Result: history.Result{Outcome: history.Acknowledged}},
		{Request: history.Request{Kind: history.LocalRead}, Result: history.Result{Outcome: history.Acknowledged}},
		{Request: history.Request{Kind: history.Put}, Result: history.Result{Outcome: history.Unknown}, Call: time.Second, Return: 6 * time.Second},
	}
	for interval, expectedViolations := range map[history.Interval]int{newInterval(2000, 3000): 0, newInterval(7000, 8000): 1} {
		run := Run{load: &load{}, phases: []recordedPhase{{Phase{AllowsErrors: true}, interval}}}
		report := Report{messageCounts: map[string]int{}}
		run.evaluateLoad(&report, operations, nil)
		require.Equal(t, expectedViolations, report.Violations)
	}
}

func TestAbortedScenarioIsHealedAndReported(t *testing.T) {
	isHealed, hasContinued := false, false
	report := Scenario{Name: "aborted", Run: func(r *Run) {
		r.HealAtEnd(func() { isHealed = true })
		r.Recorder.Begin(NewInsert())
		ForEach(r, []error{nil, errors.New("planted error")}, r.Must)
		hasContinued = true
	}}.Execute(t.Context(), Options{Directory: t.TempDir(), Progress: io.Discard})
	require.True(t, isHealed)
	require.False(t, hasContinued)
	require.Equal(t, 2, report.Violations)
	require.Contains(t, report.Messages[0], history.CheckAnswered)
	require.Contains(t, report.Messages[1], "planted error")
}

func TestDamagedValueBelongsToNoWrite(t *testing.T) {
	value := NewValue(7)
	require.Equal(t, history.Version{WriteID: 7, ModIndex: 9, PutCount: 1}, ParseVersion(value, 9, 1))
	require.Equal(t, uint64(corruptWriteID), ParseVersion(value[:100], 9, 1).WriteID)
	value[500] ^= 1
	require.Equal(t, uint64(corruptWriteID), ParseVersion(value, 9, 1).WriteID)
}
