package history

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// modelStore is a correct store with one lagging node, one lagging watch and overlapping requests.
type modelStore struct {
	recorder *Recorder
	random   *rand.Rand
	log      []Event // the event at log index n is log[n-2]
	// laggingIndex is the log index of the node that serves local reads and the watch.
	laggingIndex uint64
	watch        Watch
	steps        []func() // executions and replies that are still to happen
	lastWriteID  uint64
	expected     Totals
}

func newModelStore(seed uint64) *modelStore {
	return &modelStore{recorder: NewRecorder(), random: rand.New(rand.NewPCG(seed, 0)), laggingIndex: 1, watch: Watch{StartIndex: 1, LastIndex: 1}}
}

func (s *modelStore) getLogIndex() uint64 { return uint64(len(s.log) + 1) }

func (s *modelStore) readVersion(key string, logIndex uint64) Version {
	for _, event := range slices.Backward(s.log[:logIndex-1]) {
		if event.Key == key {
			return event.Version
		}
	}
	return Version{}
}

func (s *modelStore) executeRequest(request Request) Result {
	logIndex := s.getLogIndex()
	if request.Kind == LocalRead {
		logIndex = s.laggingIndex
	}
	current := s.readVersion(request.Key, logIndex)
	compareFailed := request.Kind == CompareAndSwap && current.WriteID != request.ExpectedWriteID
	if !request.Kind.IsWrite() || compareFailed {
		return Result{Outcome: Acknowledged, LogIndex: logIndex, Observed: current, CompareFailed: compareFailed}
	}
	s.log = append(s.log, Event{Key: request.Key, Version: Version{request.WriteID, logIndex + 1, current.PutCount + 1}})
	return Result{Outcome: Acknowledged, LogIndex: logIndex + 1}
}

func (s *modelStore) beginRequest(request Request) (finish func(Result)) {
	record := s.recorder.Begin(request)
	return func(result Result) {
		switch {
		case !request.Kind.IsWrite():
			s.expected.ReadCount++
		case result.Outcome == Acknowledged:
			s.expected.AcknowledgedWriteCount++
		default:
			s.expected.FailedWriteCount++
		}
		record(result)
	}
}

func (s *modelStore) sendRandomRequest() {
	request := Request{Kind: Kind(1 + s.random.IntN(4)), Key: fmt.Sprint("key-", s.random.IntN(5)), Node: "follower"}
	if request.Kind.IsWrite() {
		s.lastWriteID++
		request.WriteID = s.lastWriteID
	}
	if request.Kind == CompareAndSwap {
		read := Request{Kind: Read, Key: request.Key}
		result := s.executeRequest(read)
		s.beginRequest(read)(result)
		request.ExpectedWriteID = result.Observed.WriteID
	}
	finish := s.beginRequest(request)
	switch draw := s.random.IntN(30); {
	case request.Kind.IsWrite() && draw == 0:
		finish(Result{Outcome: NotApplied})
	case request.Kind.IsWrite() && draw == 1: // it applies after its caller has given up
		finish(Result{Outcome: Unknown})
		s.steps = append(s.steps, func() { s.executeRequest(request) })
	default:
		s.steps = append(s.steps, func() {
			result := s.executeRequest(request)
			s.steps = append(s.steps, func() { finish(result) })
		})
	}
}

func (s *modelStore) runSteps(t *testing.T, stepCount int) {
	for range stepCount {
		time.Sleep(time.Millisecond)
		if index := s.random.IntN(8); index < len(s.steps) {
			step := s.steps[index]
			s.steps = slices.Delete(s.steps, index, index+1)
			step()
		} else {
			s.sendRandomRequest()
		}
		if s.random.IntN(40) == 0 {
			require.NoError(t, s.watch.AddBatch(s.log[s.laggingIndex-1:], s.getLogIndex()))
			s.laggingIndex = s.getLogIndex()
		}
	}
}

func (s *modelStore) checkAndCompact() []Violation {
	firstIndex, violations := s.recorder.CheckAndCompact([]*Watch{&s.watch}, math.MaxUint64, time.Minute)
	s.watch.DropBefore(firstIndex)
	return violations
}

func TestCompactionAcceptsCorrectHistoriesAndBoundsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(8) {
			store := newModelStore(seed)
			for range 50 {
				store.runSteps(t, 200)
				require.Empty(t, store.checkAndCompact(), "seed %d", seed)
			}
			totals := store.recorder.GetTotals()
			require.Less(t, store.recorder.OperationCount(), (totals.AcknowledgedWriteCount+totals.ReadCount)/10)
			require.Less(t, len(store.watch.Events), len(store.log)/10)
			require.Equal(t, store.expected, Totals{AcknowledgedWriteCount: totals.AcknowledgedWriteCount, FailedWriteCount: totals.FailedWriteCount, ReadCount: totals.ReadCount})
		}
	})
}

func TestCompactedHistoryStillRevealsFaults(t *testing.T) {
	first, second, refused := Request{Kind: Put, Key: "old", WriteID: 1001}, Request{Kind: Put, Key: "old", WriteID: 1002}, Request{Kind: Put, Key: "old", WriteID: 1003}
	for name, testCase := range map[string]struct {
		kind     Kind
		plant    func(*Result)
		expected string
	}{
		"lost key":               {Read, func(r *Result) { r.Observed = Version{} }, CheckDurable},
		"lost last write":        {Read, func(r *Result) { r.Observed = Version{first.WriteID, 2, 1} }, CheckReadValue},
		"lost overwritten write": {Read, func(r *Result) { r.Observed.PutCount-- }, CheckDurable},
		"repeated write":         {Read, func(r *Result) { r.Observed.PutCount++ }, CheckAtMostOnce},
		"refused write visible":  {Read, func(r *Result) { r.Observed = Version{refused.WriteID, r.LogIndex, 3} }, CheckReadValue},
		"stale read":             {Read, func(r *Result) { r.LogIndex = 3 }, CheckIndexOrder},
		"node goes backwards":    {LocalRead, func(r *Result) { r.LogIndex = 3 }, CheckMonotonic},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newModelStore(1)
				store.beginRequest(first)(store.executeRequest(first))
				store.beginRequest(second)(store.executeRequest(second))
				store.beginRequest(refused)(Result{Outcome: NotApplied})
				store.runSteps(t, 500)
				require.Empty(t, store.checkAndCompact())
				require.Greater(t, store.recorder.firstIndex, uint64(3))

				read := Request{Kind: testCase.kind, Key: "old", Node: "follower"}
				result := store.executeRequest(read)
				testCase.plant(&result)
				store.beginRequest(read)(result)
				require.Contains(t, getCheckNames(store.checkAndCompact()), testCase.expected)
			})
		})
	}
}

func TestTotalsFindAGapThatSpansACompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newModelStore(1)
		for index, delay := range []time.Duration{time.Second, 5 * time.Second, time.Second} {
			time.Sleep(delay)
			request := Request{Kind: Put, Key: "key", WriteID: uint64(index + 1)}
			store.beginRequest(request)(store.executeRequest(request))
			require.Empty(t, store.checkAndCompact())
		}
		require.Equal(t, Interval{time.Second, 6 * time.Second}, store.recorder.GetTotals().LongestAckGap)
	})
}
