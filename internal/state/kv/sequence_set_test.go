package kv

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSequenceSetMatchesAMap(t *testing.T) {
	const windowSize = 1000
	random := rand.New(rand.NewPCG(1, 0))
	var set sequenceSet
	expected, firstPending := map[uint64]bool{}, uint64(0)
	for range 20_000 {
		sequence := firstPending + random.Uint64N(windowSize)
		require.Equal(t, expected[sequence], set.contains(sequence), "sequence %d", sequence)
		set.add(sequence)
		expected[sequence] = true
		if random.IntN(50) == 0 {
			firstPending += random.Uint64N(200)
			set.discardBelow(firstPending)
		}
		require.LessOrEqual(t, len(set.words), windowSize/sequencesPerWord+2)
	}
}
