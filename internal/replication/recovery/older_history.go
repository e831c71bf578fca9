package recovery

import (
	"context"

	"github.com/delvane/peerlog/internal/base/identity"
)

// IndexRange is the Raft indexes in (AfterIndex, ThroughIndex].
type IndexRange struct {
	AfterIndex   uint64 `json:"after_index"`
	ThroughIndex uint64 `json:"through_index"`
}

// SubtractRanges returns the parts of ranges that are outside removed. Each argument is sorted and has no overlap.
func SubtractRanges(ranges, removed []IndexRange) (remaining []IndexRange) {
	for _, rest := range ranges {
		for _, cut := range removed {
			if throughIndex := min(cut.AfterIndex, rest.ThroughIndex); rest.AfterIndex < throughIndex {
				remaining = append(remaining, IndexRange{AfterIndex: rest.AfterIndex, ThroughIndex: throughIndex})
			}
			rest.AfterIndex = max(rest.AfterIndex, cut.ThroughIndex)
		}
		if rest.AfterIndex < rest.ThroughIndex {
			remaining = append(remaining, rest)
		}
	}
	return remaining
}

func (n *Node) listHeldRanges() (ranges []IndexRange) {
	for _, held := range n.Replica.Store.ListRanges() {
		if held.AfterIndex < held.ThroughIndex {
			ranges = append(ranges, IndexRange{AfterIndex: held.AfterIndex, ThroughIndex: held.ThroughIndex})
		}
	}
	return ranges
}

// CopyOlderHistory fills the gaps of a founding voter from the plan's HistoryHolders. It retries as CopyFounding does.
//
// The newest log may be that of a follower which joined late. The successor's first floor would then rise above the
// older events, because it counts only what voters hold.
func (n *Node) CopyOlderHistory(ctx context.Context, report func(error)) error {
	for _, holder := range n.Record.Adopted.GetLast().HistoryHolders {
		if err := n.repeatCopy(ctx, holder, n.fillGaps, report); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) fillGaps(ctx context.Context, peer identity.Key) error {
	last := n.Record.Adopted.GetLast()
	_, base := last.FindSource()
	retained := []IndexRange{{AfterIndex: last.FloorIndex, ThroughIndex: base.RaftIndex}}
	for _, gap := range SubtractRanges(retained, n.listHeldRanges()) {
		if err := n.copyRange(ctx, peer, gap); err != nil {
			return err
		}
	}
	return nil
}
