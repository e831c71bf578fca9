package outbox

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/queued"
)

const (
	// maxAppliedEpochs is below the 64 epochs whose marks the cluster keeps, so a missing mark means lost writes.
	maxAppliedEpochs = 32
	// maxAppliedRanges keeps the progress file within about two blocks. Each rejection ends a range.
	maxAppliedRanges = 512
)

// appliedRange has consecutive writes of one epoch that have applied. Only one that was merged for maxAppliedRanges
// also has rejected writes.
type appliedRange struct {
	epochNumber, nonce uint64
	first, last        uint64
}

// appliedRanges describes the latest writes that have applied.
//
//	ranges: outbox | count | (epoch number | nonce | first | last)...
type appliedRanges struct {
	outbox string
	ranges []appliedRange // in ascending order
}

// groupByEpoch returns slices of a.ranges.
func (a *appliedRanges) groupByEpoch() (groups [][]appliedRange) {
	start := 0
	for index := range a.ranges {
		if index+1 == len(a.ranges) || a.ranges[index+1].epochNumber != a.ranges[index].epochNumber {
			groups, start = append(groups, a.ranges[start:index+1]), index+1
		}
	}
	return groups
}

// add records the writes of epoch from first through last, which follow all earlier ones.
func (a *appliedRanges) add(epoch *queued.Epoch, first, last uint64) {
	if a.outbox != epoch.Outbox { // a leaf may query only the marks of its own name
		*a = appliedRanges{outbox: epoch.Outbox}
	}
	if len(a.ranges) > 0 {
		if latest := &a.ranges[len(a.ranges)-1]; latest.epochNumber == epoch.Number && latest.last+1 == first {
			latest.last = last
			return
		}
	}
	a.ranges = append(a.ranges, appliedRange{epochNumber: epoch.Number, nonce: epoch.Nonce, first: first, last: last})
	if groups := a.groupByEpoch(); len(groups) > maxAppliedEpochs {
		a.ranges = slices.Delete(a.ranges, 0, len(groups[0]))
	}
	for index := 1; len(a.ranges) > maxAppliedRanges; index++ {
		if a.ranges[index].epochNumber == a.ranges[index-1].epochNumber {
			a.ranges[index-1].last = a.ranges[index].last
			a.ranges = slices.Delete(a.ranges, index, index+1)
		}
	}
}

// truncate removes the writes of lost that are above markSequence.
func (a *appliedRanges) truncate(lost appliedRange, markSequence uint64) {
	index := slices.Index(a.ranges, lost)
	if markSequence < lost.first {
		a.ranges = slices.Delete(a.ranges, index, index+1)
		return
	}
	a.ranges[index].last = markSequence
}

func (a *appliedRanges) append(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendBytes(buffer, a.outbox), uint64(len(a.ranges)))
	for _, applied := range a.ranges {
		buffer = wire.AppendUint(wire.AppendUint(buffer, applied.epochNumber), applied.nonce)
		buffer = wire.AppendUint(wire.AppendUint(buffer, applied.first), applied.last)
	}
	return buffer
}

func readAppliedRanges(decoder *wire.Decoder) appliedRanges {
	decoded := appliedRanges{outbox: decoder.ReadString()}
	for range decoder.ReadCount(1) {
		decoded.ranges = append(decoded.ranges, appliedRange{
			epochNumber: decoder.ReadUint(), nonce: decoder.ReadUint(), first: decoder.ReadUint(), last: decoder.ReadUint(),
		})
	}
	return decoded
}

func (s *Store) recordAppliedLocked(epoch *queued.Epoch, first, last uint64) {
	s.applied.add(epoch, first, last)
	s.progress.appliedChangeCount++
}

func (s *Store) cloneAppliedRanges() appliedRanges {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return appliedRanges{outbox: s.applied.outbox, ranges: slices.Clone(s.applied.ranges)}
}
