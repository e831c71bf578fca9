package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// listMaskRanges returns the runs of set bits in mask. Bit 0 stands for the index 1.
func listMaskRanges(mask uint64) (ranges []IndexRange) {
	for index := uint64(0); mask>>index != 0; index++ {
		switch count := len(ranges); {
		case mask>>index&1 == 0:
		case count > 0 && ranges[count-1].ThroughIndex == index:
			ranges[count-1].ThroughIndex++
		default:
			ranges = append(ranges, IndexRange{AfterIndex: index, ThroughIndex: index + 1})
		}
	}
	return ranges
}

func TestSubtractRangesIsTheSetDifference(t *testing.T) {
	const maskCount = 1 << 7
	for kept := range uint64(maskCount) {
		for removed := range uint64(maskCount) {
			actual := SubtractRanges(listMaskRanges(kept), listMaskRanges(removed))
			require.Equal(t, listMaskRanges(kept&^removed), actual, "%b without %b", kept, removed)
		}
	}
}
