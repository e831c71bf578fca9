package history

import (
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
)

// registerModel is one key. Its state is the WriteID of the current value. It
// ignores log indexes, so it does not depend on the other checks' reasoning.
var registerModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		current, operation := state.(uint64), input.(*Operation)
		switch {
		case operation.Kind == Put:
			return true, operation.WriteID
		case operation.Kind == Read:
			return current == operation.Observed.WriteID, current
		case operation.CompareFailed:
			return current != operation.ExpectedWriteID && current == operation.Observed.WriteID, current
		default:
			return current == operation.ExpectedWriteID, operation.WriteID
		}
	},
}

func checkLinearizability(byKey map[string][]*Operation, timeout time.Duration) []Violation {
	var (
		violations   violationList
		timeoutCount int
		mutex        sync.Mutex
		workers      errgroup.Group
	)
	deadline := time.Now().Add(timeout)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for key, operations := range byKey {
		workers.Go(func() error {
			result := porcupine.Unknown
			if remaining := time.Until(deadline); remaining > 0 { // Porcupine takes 0 as no timeout
				result = porcupine.CheckOperationsTimeout(registerModel, selectRegisterOperations(operations), remaining)
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch result {
			case porcupine.Illegal:
				violations.add(CheckLinearizable, "the %d operations on key %q have no linearization", len(operations), key)
			case porcupine.Unknown:
				timeoutCount++
			}
			return nil
		})
	}
	_ = workers.Wait()
	if timeoutCount > 0 {
		violations.add(CheckLinearizable, "the search timed out after %v with %d of %d keys unchecked", timeout, timeoutCount, len(byKey))
	}
	return violations
}

// selectRegisterOperations keeps the operations that constrain a linearization.
// A write of unknown outcome that something saw took effect at some time after
// its call. One that nothing saw is omitted: every other operation either names
// the value that it found or does not depend on it, so the verdict is the same,
// and the search does not double with each such write.
func selectRegisterOperations(operations []*Operation) []porcupine.Operation {
	isSeen := map[uint64]bool{}
	for _, operation := range operations {
		if operation.hasObserved() {
			isSeen[operation.Observed.WriteID] = true
		} else if operation.Kind == CompareAndSwap {
			isSeen[operation.ExpectedWriteID] = true // a client expects only a value that it has seen
		}
	}
	var selected []porcupine.Operation
	for _, operation := range operations {
		switch {
		case operation.Outcome == Acknowledged && operation.Kind != LocalRead:
			selected = append(selected, porcupine.Operation{Input: operation, Call: int64(operation.Call), Return: int64(operation.Return)})
		case operation.mayHaveWritten() && isSeen[operation.WriteID]:
			selected = append(selected, porcupine.Operation{Input: operation, Call: int64(operation.Call), Return: math.MaxInt64})
		}
	}
	return selected
}
