package retention

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/store"
)

const gigabyte = int64(1e9)

// makeReport describes a voter with a whole log of logBytes on a disk of diskBytes.
func makeReport(configuredBytes, diskBytes, logBytes int64) Report {
	space := store.LogSpace{LogBytes: logBytes, FreeBytes: diskBytes - logBytes, ReserveBytes: diskBytes / 10}
	return Report{ConfiguredBytes: configuredBytes, IsComplete: true, Space: space}
}

func makeSurvey(reports ...Report) *Survey { return &Survey{Reports: reports, VoterCount: 3} }

func makeFloor(raftIndex uint64) store.Floor {
	return store.Floor{RaftIndex: raftIndex, LogIndex: 10 * raftIndex}
}

func makeRanges(afterIndex, throughIndex uint64) []store.HeldRange {
	return []store.HeldRange{{Floor: makeFloor(afterIndex), ThroughIndex: throughIndex}}
}

func TestFirstSizeFollowsTheLargestRequestAndTheSmallestDisk(t *testing.T) {
	large, small := makeReport(0, 2000*gigabyte, 0), makeReport(0, 100*gigabyte, 0)
	shared, growing, full, compacted := small, small, small, large
	shared.Space.Device = "sda"
	growing.Space.GrowthBytes = 60 * gigabyte
	full.Space.FreeBytes = 0
	compacted.OldestIndex = 7
	configure := func(configuredBytes int64) Report { return makeReport(configuredBytes, 100*gigabyte, 0) }
	for name, test := range map[string]struct {
		reports       []Report
		expectedBytes int64
	}{
		"large disks":               {[]Report{large, large, large}, store.DefaultRetentionBytes},
		"half of the smallest disk": {[]Report{large, large, small}, 50 * gigabyte},
		"a shared disk":             {[]Report{large, shared, shared}, 25 * gigabyte},
		"much live data":            {[]Report{large, large, growing}, 30 * gigabyte},
		"a disk that is full now":   {[]Report{small, small, full}, 50 * gigabyte},
		"unequal retention_bytes":   {[]Report{configure(gigabyte), configure(3 * gigabyte), configure(2)}, 3 * gigabyte},
		"retention_bytes over half": {[]Report{configure(80 * gigabyte), small, small}, 80 * gigabyte},
		"retention_bytes over all":  {[]Report{configure(200 * gigabyte), small, small}, 90 * gigabyte},
		"a log over half":           {[]Report{small, small, makeReport(0, 100*gigabyte, 70*gigabyte)}, 70 * gigabyte},
		"a log over the small disk": {[]Report{small, small, makeReport(0, 500*gigabyte, 95*gigabyte)}, 0},
		"a minority":                {[]Report{large}, 0},
		"a silent voter":            {[]Report{large, compacted}, store.DefaultRetentionBytes},
		"a silent longer log":       {[]Report{compacted, compacted}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			planned := PlanPolicy(store.RetentionPolicy{}, makeSurvey(test.reports...))
			require.Equal(t, test.expectedBytes, planned.Bytes)
			require.Zero(t, planned.Floor, "the voters may still delete by their own limits")
			require.False(t, planned.IsSettled)
		})
	}
}

func TestDiskOfALateFounderCounts(t *testing.T) {
	large, small := makeReport(0, 2000*gigabyte, 0), makeReport(0, 100*gigabyte, 0)
	policy := PlanPolicy(store.RetentionPolicy{}, makeSurvey(large, large))
	require.Equal(t, 50*gigabyte, PlanPolicy(policy, makeSurvey(large, large, small)).Bytes)

	large.Space.LogBytes = 60 * gigabyte
	small.Space.GrowthBytes = 40 * gigabyte
	require.Equal(t, policy.Bytes, PlanPolicy(policy, makeSurvey(large, large, small)).Bytes, "events would expire early")
}

func TestOnlyAHigherRetentionBytesChangesALoggedSize(t *testing.T) {
	policy := store.RetentionPolicy{Bytes: 10 * gigabyte, RequestedBytes: 10 * gigabyte, IsSettled: true}
	plan := func(configuredBytes, diskBytes int64) int64 {
		report := makeReport(configuredBytes, diskBytes, 0)
		return PlanPolicy(policy, makeSurvey(report, report, report)).Bytes
	}
	require.Equal(t, 20*gigabyte, plan(20*gigabyte, 100*gigabyte))
	require.Equal(t, policy.Bytes, plan(gigabyte, 100*gigabyte))
	require.Equal(t, policy.Bytes, plan(0, 1000*gigabyte))
	require.Equal(t, policy.Bytes, plan(20*gigabyte, gigabyte), "the disks never lower it")
	policy.RequestedBytes = math.MaxInt64
	require.Equal(t, policy.Bytes, plan(20*gigabyte, 100*gigabyte), "an admin has set it")
}

func TestFloorFollowsOnlyReportsOfTheCurrentSize(t *testing.T) {
	policy := store.RetentionPolicy{Bytes: gigabyte, RequestedBytes: math.MaxInt64, Floor: makeFloor(5), IsSettled: true}
	own := Report{PolicyBytes: gigabyte, ImpliedFloor: makeFloor(8), IsComplete: true}
	other := Report{PolicyBytes: gigabyte, ImpliedFloor: makeFloor(9), Ranges: makeRanges(20, 90)}
	plan := func() store.Floor {
		return PlanPolicy(policy, &Survey{Reports: []Report{own, other}, VoterCount: 2, Own: &own}).Floor
	}
	require.Equal(t, makeFloor(8), plan())
	own.IsComplete, own.ImpliedFloor, own.Ranges = false, store.Floor{}, makeRanges(20, 90)
	require.Equal(t, makeFloor(9), plan(), "the loss of a range on every voter must not raise it further")
	policy.Bytes *= 2
	require.Equal(t, makeFloor(5), plan())
}

func TestFirstFloorIsTheOldestEntryOfAnyVoter(t *testing.T) {
	policy := store.RetentionPolicy{Bytes: gigabyte, RequestedBytes: gigabyte}
	shorter := Report{PolicyBytes: gigabyte, Ranges: makeRanges(50, 90)}
	longer := Report{PolicyBytes: gigabyte, Ranges: makeRanges(20, 80)}
	deleting := Report{OldestIndex: 20, IsComplete: true}
	require.Equal(t, policy, PlanPolicy(policy, makeSurvey(shorter, shorter)), "the third voter is silent")
	require.Equal(t, policy, PlanPolicy(policy, makeSurvey(shorter, deleting, deleting)))

	absent := Report{PolicyBytes: gigabyte, Ranges: append(makeRanges(0, 10), makeRanges(60, 90)...)}
	require.Equal(t, makeFloor(20), PlanPolicy(policy, makeSurvey(absent, shorter, longer)).Floor, "nobody has 11 to 20")

	policy = PlanPolicy(policy, makeSurvey(shorter, shorter, longer))
	require.Equal(t, makeFloor(20), policy.Floor)
	longer.IsComplete = true
	require.False(t, PlanPolicy(policy, makeSurvey(shorter, shorter, longer)).IsSettled)
	require.True(t, PlanPolicy(policy, makeSurvey(longer, longer)).IsSettled)
}

func TestReportSurvivesItsEncoding(t *testing.T) {
	report := Report{
		AppliedIndex: 1, IsComplete: true, OldestIndex: 2, PolicyBytes: 3, AppliedFloor: makeFloor(4),
		ImpliedFloor: makeFloor(5), Ranges: makeRanges(11, 12), ConfiguredBytes: 6,
		Space:     store.LogSpace{LogBytes: 7, FreeBytes: 8, ReserveBytes: 9, GrowthBytes: 10, Device: "sda"},
		RoomFloor: makeFloor(11),
	}
	decoded, err := wire.Decode(report.Encode(), ReadReport)
	require.NoError(t, err)
	require.Equal(t, report, decoded)
}
