package voterchain

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestDisjointMajoritiesOfEveryTwoLists(t *testing.T) {
	const keyCount = 6
	listKeys := func(set uint) (keys Keys) {
		for position := range keyCount {
			if set&(1<<position) != 0 {
				keys = append(keys, identity.Key{byte(position + 1)})
			}
		}
		return keys
	}
	isMajority := func(side, set uint) bool { return 2*bits.OnesCount(side&set) > bits.OnesCount(set) }
	for first := uint(1); first < 1<<keyCount; first++ {
		for second := uint(1); second < 1<<keyCount; second++ {
			expected := false
			for side := range uint(1 << keyCount) {
				expected = expected || isMajority(side, first) && isMajority(^side, second)
			}
			require.Equal(t, expected, listKeys(first).HasDisjointMajority(listKeys(second)), "%b and %b", first, second)
		}
	}
}
