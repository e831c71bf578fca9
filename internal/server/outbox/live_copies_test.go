package outbox

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestEachConfirmedWriteOfTwoLiveCopiesAppliesOnceOrIsKept(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{
				fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 2)),
				expectedCodes: map[string]protocol.Code{}, owed: map[string]bool{},
			}
			m.queueWrites()
			resumeOther, otherOwed := m.saveMemory(), maps.Clone(m.owed)
			switchCopy := func() {
				resume := resumeOther
				resumeOther, otherOwed, m.owed = m.saveMemory(), m.owed, otherOwed
				resume()
			}
			stepClock := func() { m.nowUnixMilli += m.random.Int64N(60) - 30 }
			replayUpload := func() {
				if len(m.uploads) > 0 {
					m.commitUpload(m.uploads[m.random.IntN(len(m.uploads))])
				}
			}
			steps := []func(){
				m.queueWrites, m.queueWrites, m.queueWrites, m.uploadOnce, m.uploadOnce, m.changeLeader,
				switchCopy, stepClock, replayUpload,
			}
			for range 40 {
				steps[m.random.IntN(len(steps))]()
			}
			for range 2 {
				m.drain()
				refusals := m.listRefusals()
				for value := range m.owed {
					code, isKept := refusals[value]
					require.True(t, isKept || slices.Contains(m.applied, value), "write %s is lost", value)
					if isKept {
						require.Contains(t, []protocol.Code{m.expectedCodes[value], protocol.CodeUnknownOutcome}, code)
					}
				}
				switchCopy()
			}
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(m.applied))), len(m.applied))
		})
	}
}
