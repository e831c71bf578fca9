package bench

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckerFindsWrongAnswers(t *testing.T) {
	history := []observation{
		{kind: kindPut, logIndex: 2, sequence: 1},
		{kind: kindSwap, logIndex: 4, sequence: 2, modIndex: 2},
		{kind: kindFailedSwap, logIndex: 4, modIndex: 2},
		{kind: kindRead, logIndex: 3, sequence: 1, modIndex: 2},
	}
	for name, testCase := range map[string]struct {
		extra         observation
		expectedCount int
	}{
		"correct read":        {observation{kind: kindRead, logIndex: 5, sequence: 2, modIndex: 4}, 0},
		"stale read":          {observation{kind: kindRead, logIndex: 5, sequence: 1, modIndex: 2}, 1},
		"lost key":            {observation{kind: kindRead, logIndex: 5}, 1},
		"lost update":         {observation{kind: kindSwap, logIndex: 5, sequence: 3, modIndex: 2}, 1},
		"wrong failure":       {observation{kind: kindFailedSwap, logIndex: 5, modIndex: 4}, 1},
		"duplicate log index": {observation{kind: kindPut, keyNumber: 1, logIndex: 4, sequence: 3}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			model := newChecker(2)
			model.replay(append([]observation{testCase.extra}, history...), 3)
			model.replay(nil, 5)
			require.Equal(t, testCase.expectedCount, model.violationCount, model.examples)
		})
	}
}

func TestUnknownOutcomePermitsOnlyNewerVersions(t *testing.T) {
	model := newChecker(1)
	model.uncertain[0] = true
	model.replay([]observation{{kind: kindPut, logIndex: 5, sequence: 1}}, 5)
	model.checkVersion("node", 0, version{6, 2})
	require.Zero(t, model.violationCount)
	model.checkVersion("node", 0, version{4, 2})
	require.Equal(t, 1, model.violationCount)
}

func TestParseValueDetectsDamageInBothKindsOfValue(t *testing.T) {
	g := &Generator{workload: newWorkload(&Options{ValueBytes: 1024}), random: rand.New(rand.NewPCG(1, 0)), sequence: 77}
	values := map[uint64][]byte{}
	for _, isIncompressible := range []bool{true, false} {
		g.SetIncompressible(isIncompressible)
		values[g.sequence] = g.workload.appendValue(nil, g.sequence)
		require.NotEqual(t, isIncompressible, bytes.Contains(values[g.sequence], []byte("stop_id")))
	}
	require.Len(t, values, 2)
	for expected, value := range values {
		sequence, isIntact := g.workload.parseValue(value)
		require.True(t, isIntact)
		require.Equal(t, expected, sequence)
		value[500] ^= 1
		_, isIntact = g.workload.parseValue(value)
		require.False(t, isIntact)
	}
}
