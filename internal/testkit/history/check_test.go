package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newValidHistory returns a history that every check accepts. Tests plant one
// fault each, by the position of an operation in it.
func newValidHistory() []Operation {
	acknowledge := func(logIndex uint64, observed Version) Result {
		return Result{Outcome: Acknowledged, LogIndex: logIndex, Observed: observed}
	}
	first, second, third := Version{1, 2, 1}, Version{2, 3, 2}, Version{5, 5, 3}
	operations := []Operation{
		0:  {Request: Request{Kind: Put, Key: "a", WriteID: 1}, Result: acknowledge(2, Version{})},
		1:  {Request: Request{Kind: CompareAndSwap, Key: "a", WriteID: 2, ExpectedWriteID: 1}, Result: acknowledge(3, Version{})},
		2:  {Request: Request{Kind: LocalRead, Key: "a", Node: "leaf"}, Result: acknowledge(2, first)},
		3:  {Request: Request{Kind: Read, Key: "a"}, Result: acknowledge(3, second)},
		4:  {Request: Request{Kind: Put, Key: "b", WriteID: 3}, Result: acknowledge(4, Version{})},
		5:  {Request: Request{Kind: Put, Key: "c", WriteID: 4}, Result: Result{Outcome: NotApplied}},
		6:  {Request: Request{Kind: Put, Key: "a", WriteID: 5}, Result: Result{Outcome: Unknown}},
		7:  {Request: Request{Kind: CompareAndSwap, Key: "a", WriteID: 6, ExpectedWriteID: 2}, Result: acknowledge(5, third)},
		8:  {Request: Request{Kind: LocalRead, Key: "a", Node: "leaf", MinIndex: 3}, Result: acknowledge(4, second)},
		9:  {Request: Request{Kind: Put, Key: "d", WriteID: 7}, Result: Result{Outcome: Unknown}},
		10: {Request: Request{Kind: Read, Key: "a"}, Result: acknowledge(5, third)},
		11: {Request: Request{Kind: Read, Key: "b"}, Result: acknowledge(5, Version{3, 4, 1})},
		12: {Request: Request{Kind: Read, Key: "c"}, Result: acknowledge(5, Version{})},
		13: {Request: Request{Kind: Read, Key: "d"}, Result: acknowledge(5, Version{})},
	}
	operations[7].CompareFailed = true
	for index := range operations {
		operations[index].Call, operations[index].Return = time.Duration(10*index), time.Duration(10*index+5)
	}
	return operations
}

func getCheckNames(violations []Violation) []string {
	var names []string
	for _, violation := range violations {
		names = append(names, violation.Check)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func TestCheckFindsPlantedFaults(t *testing.T) {
	for name, testCase := range map[string]struct {
		plant    func(o []Operation)
		expected []string
	}{
		"no fault":                  {func([]Operation) {}, nil},
		"unknown write applied":     {func(o []Operation) { o[13].LogIndex, o[13].Observed = 6, Version{7, 6, 1} }, nil},
		"unanswered caller":         {func(o []Operation) { o[9].Outcome = Pending }, []string{CheckAnswered}},
		"lost write":                {func(o []Operation) { o[11].Observed = Version{} }, []string{CheckDurable, CheckLinearizable}},
		"lost overwritten write":    {func(o []Operation) { o[10].Observed.PutCount = 2 }, []string{CheckDurable}},
		"refused write visible":     {func(o []Operation) { o[12].Observed = Version{4, 5, 1} }, []string{CheckNotApplied, CheckLinearizable}},
		"failed compare visible":    {func(o []Operation) { o[10].Observed.WriteID = 6 }, []string{CheckNotApplied, CheckLinearizable}},
		"retry applied twice":       {func(o []Operation) { o[11].Observed = Version{3, 5, 2} }, []string{CheckAtMostOnce}},
		"retry reports second copy": {func(o []Operation) { o[11].Observed.PutCount = 2 }, []string{CheckAtMostOnce}},
		"value of another key":      {func(o []Operation) { o[8].Observed.WriteID = 3 }, []string{CheckReadValue}},
		"value from a later call":   {func(o []Operation) { o[2].Observed = Version{5, 5, 3} }, []string{CheckReadValue}},
		"value above its index":     {func(o []Operation) { o[2].Observed = Version{2, 3, 2} }, []string{CheckReadValue}},
		"value below its index":     {func(o []Operation) { o[8].Observed = Version{1, 2, 1} }, []string{CheckDurable}},
		"stale linearizable read":   {func(o []Operation) { o[3].Result = o[2].Result }, []string{CheckIndexOrder, CheckLinearizable}},
		"stale read of another key": {func(o []Operation) { o[12].LogIndex = 4 }, []string{CheckIndexOrder}},
		"compare ignored":           {func(o []Operation) { o[1].ExpectedWriteID = 0 }, []string{CheckLinearizable}},
		"compare wrongly failed":    {func(o []Operation) { o[7].ExpectedWriteID = 5 }, []string{CheckLinearizable}},
		"minimum index ignored":     {func(o []Operation) { o[8].MinIndex = 5 }, []string{CheckMonotonic}},
		"local read goes back": {func(o []Operation) {
			o[8].MinIndex, o[8].LogIndex, o[8].Observed = 0, 1, Version{}
		}, []string{CheckMonotonic}},
		"concurrent writes share an index": {func(o []Operation) {
			o[4].Call, o[4].LogIndex, o[11].Observed.ModIndex = o[1].Call, 3, 3
		}, []string{CheckIndexOrder}},
	} {
		t.Run(name, func(t *testing.T) {
			operations := newValidHistory()
			testCase.plant(operations)
			violations := Check(operations, time.Minute)
			require.ElementsMatch(t, testCase.expected, getCheckNames(violations), "%v", violations)
		})
	}
}

func TestSearchTimeoutIsAViolation(t *testing.T) {
	// To refute the read, the search must try every subset of the concurrent puts.
	var operations []Operation
	for id := uint64(1); id <= 64; id++ {
		operations = append(operations, Operation{Request: Request{Kind: Put, Key: "a", WriteID: id}, Result: Result{Outcome: Acknowledged, LogIndex: id + 1}, Return: 1})
	}
	operations = append(operations, Operation{Request: Request{Kind: Read, Key: "a"}, Result: Result{Outcome: Acknowledged, LogIndex: 1}, Call: 2, Return: 3})
	violations := Check(operations, 50*time.Millisecond)
	require.Contains(t, violations[len(violations)-1].String(), "linearizable: the search timed out")
}

func TestScanCoversMissingAndUnexpectedKeys(t *testing.T) {
	recorder := NewRecorder()
	recorder.Begin(Request{Kind: Put, Key: "kept", WriteID: 1})(Result{Outcome: Acknowledged, LogIndex: 2})
	recorder.Begin(Request{Kind: Put, Key: "lost", WriteID: 2})(Result{Outcome: Acknowledged, LogIndex: 3})
	recorder.RecordScan(recorder.Now(), 4, map[string]Version{"kept": {1, 2, 1}, "unexpected": {9, 4, 1}})
	violations := Check(recorder.GetOperations(), time.Minute)
	require.ElementsMatch(t, []string{CheckDurable, CheckReadValue, CheckLinearizable}, getCheckNames(violations))
	for _, violation := range violations {
		require.NotContains(t, violation.Message, "kept")
	}
}

func TestCheckStateHashes(t *testing.T) {
	first := StateHash{Node: "first", LogIndex: 5, KeyCount: 2, Hash: [16]byte{1}}
	second := first
	second.Node = "second"
	require.Empty(t, CheckStateHashes([]StateHash{first, second}))
	require.Len(t, CheckStateHashes([]StateHash{first}), 1)
	second.Hash[0]++
	require.Len(t, CheckStateHashes([]StateHash{first, second}), 1)
}

func TestMeasurements(t *testing.T) {
	operations := newValidHistory() // writes are acknowledged at 5, 15, 45 and 75
	require.Equal(t, Interval{15, 45}, FindLongestAckGap(operations, Interval{0, 80}))
	require.Equal(t, Interval{75, 200}, FindLongestAckGap(operations, Interval{0, 200}))
	require.Equal(t, []time.Duration{5, 5}, GetWriteLatencies(operations, Interval{10, 60}, ""))
	require.Equal(t, []Interval{{15, 20}, {80, 80}}, GetReadLags(operations, Interval{0, 200}, "leaf", "a"))
	require.Equal(t, []Interval{{20, 20}, {80, 80}}, GetReadLags(operations, Interval{0, 200}, "leaf", "b"))
	require.EqualValues(t, 9, GetQuantile([]time.Duration{10, 1, 2, 3, 4, 5, 6, 7, 8, 9}, 0.9))
}
