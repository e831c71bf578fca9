package voterchain

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// newExchangeHistory has three founders, one of which a standby replaces and returns to, in changeCount changes.
func newExchangeHistory(changeCount int) *history {
	h := newHistory(3)
	founders := h.lists[0].Keys
	withStandby := h.addKey(founders)
	replaced := slices.DeleteFunc(slices.Clone(withStandby), founders[2:].Contains)
	cycle := []Keys{withStandby, replaced, withStandby, founders}
	for index := range changeCount {
		h.changeVoters(cycle[index%len(cycle)], 2)
	}
	return h
}

func TestDroppedLinksAreNoConflict(t *testing.T) {
	h := newExchangeHistory(MaxLinks + 12)
	for heldCount := 4; heldCount < 8; heldCount++ {
		outdated := requireExtension(t, h.startChain(0), Source{}, h.links[:heldCount]...)
		for droppedCount := 9; droppedCount <= 12; droppedCount++ {
			offered := h.links[droppedCount : droppedCount+MaxLinks]
			source := Source{HasGap: Summarize(outdated.GetLinks()).HasGapBefore(Summarize(offered))}
			chain := outdated
			for chunk := range slices.Chunk(offered, 31) {
				chain = requireExtension(t, chain, source, chunk...)
			}
			require.Equal(t, h.lists[droppedCount+MaxLinks], chain.GetHead())
		}
	}
}

func TestForkOfALongHistoryIsReported(t *testing.T) {
	h := newExchangeHistory(MaxLinks + 4)
	forked := h.fork()
	h.addVoter()
	forked.changeVoters(h.addKey(forked.getLast().Keys), 20)
	chain := requireExtension(t, h.startChain(0), Source{}, h.links...)
	offered := forked.links[len(forked.links)-MaxLinks:]
	_, err := chain.Extend(offered, Source{HasGap: Summarize(chain.GetLinks()).HasGapBefore(Summarize(offered))})
	require.ErrorIs(t, err, ErrConflict)
}
