package voterchain

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

func TestEveryMajorityCompletesTheLinkThatFillsAVacantSeat(t *testing.T) {
	for _, seatedCount := range []int{2, 3, 4} {
		h := newHistory(seatedCount)
		seated := h.lists[0].Keys
		previous := append(slices.Clone(seated), membership.NewVacantKey([8]byte{1}))
		slices.SortFunc(previous, identity.Key.Compare)
		next := VoterList{Version: 2, Keys: h.addKey(seated)}
		// With the new voter, which cannot sign, these are a majority of next.
		signers := seated[:len(next.Keys)/2]
		chain := New(h.clusterID).WithBase(VoterList{Version: 1, Keys: previous})
		link := NewLink(previous, next)
		require.Equal(t, next, requireExtension(t, chain, Source{}, h.sign(link, signers)).GetHead())
		require.False(t, h.sign(link, seated[:(seatedCount-1)/2]).IsComplete())
	}
}
