package bench

import (
	"cmp"
	"fmt"
	"slices"
)

type operationKind uint8

// Within one log index, the write sorts before the operations that observed it.
const (
	kindPut operationKind = iota
	kindSwap
	kindFailedSwap
	kindRead
)

// observation is one answered operation.
type observation struct {
	kind      operationKind
	keyNumber uint32
	logIndex  uint64 // of the answer
	sequence  uint64 // of the value written or read
	modIndex  uint64 // expected by a swap, or returned by a read
}

type version struct{ modIndex, sequence uint64 }

const maxViolationExamples = 10

// checker replays the answers in log index order against a model. It is not safe
// for concurrent use.
type checker struct {
	model []version // by key number
	// uncertain marks the keys that have a write of unknown outcome. Only their
	// lower bound can be checked.
	uncertain      map[uint32]bool
	backlog        []observation
	lastWriteIndex uint64

	violationCount int
	examples       []string
}

func newChecker(keyCount int) *checker {
	return &checker{model: make([]version, keyCount), uncertain: map[uint32]bool{}}
}

func (c *checker) reportf(format string, arguments ...any) {
	if c.violationCount++; len(c.examples) < maxViolationExamples {
		c.examples = append(c.examples, fmt.Sprintf(format, arguments...))
	}
}

// replay checks the observations up to horizon. No later answer may be a write at or below horizon,
// or a read below it.
func (c *checker) replay(observations []observation, horizon uint64) {
	c.backlog = append(c.backlog, observations...)
	slices.SortFunc(c.backlog, func(a, b observation) int {
		return cmp.Or(cmp.Compare(a.logIndex, b.logIndex), cmp.Compare(a.kind, b.kind))
	})
	count := 0
	for ; count < len(c.backlog) && c.backlog[count].logIndex <= horizon; count++ {
		c.checkObservation(c.backlog[count])
	}
	c.backlog = slices.Delete(c.backlog, 0, count)
}

func (c *checker) checkObservation(seen observation) {
	current := &c.model[seen.keyNumber]
	isCertain := !c.uncertain[seen.keyNumber]
	switch seen.kind {
	case kindRead:
		c.checkVersion("a read", seen.keyNumber, version{seen.modIndex, seen.sequence})
	case kindFailedSwap:
		if isCertain && current.modIndex == seen.modIndex {
			c.reportf("a swap of key %d failed at log index %d although the key had the expected index %d", seen.keyNumber, seen.logIndex, seen.modIndex)
		}
	default:
		if seen.kind == kindSwap && current.modIndex != seen.modIndex {
			c.reportf("a swap of key %d from index %d succeeded after a write at index %d", seen.keyNumber, seen.modIndex, current.modIndex)
		}
		if seen.logIndex <= c.lastWriteIndex {
			c.reportf("two writes were acknowledged with log index %d", seen.logIndex)
		}
		c.lastWriteIndex, *current = seen.logIndex, version{seen.logIndex, seen.sequence}
	}
}

// checkVersion compares what source returned for a key with the model.
func (c *checker) checkVersion(source string, keyNumber uint32, actual version) {
	expected := c.model[keyNumber]
	if actual != expected && (!c.uncertain[keyNumber] || actual.modIndex <= expected.modIndex) {
		c.reportf("%s returned write %d at index %d for key %d; write %d was acknowledged at index %d",
			source, actual.sequence, actual.modIndex, keyNumber, expected.sequence, expected.modIndex)
	}
}
