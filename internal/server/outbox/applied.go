package outbox

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/queued"
)

// maxAppliedRanges is below the 64 epochs whose marks the cluster keeps, so a missing mark means lost writes.
const maxAppliedRanges = 32

// appliedRange has writes of one epoch. The cluster has applied first and last, and has resolved those between them.
type appliedRange struct {
	epochNumber, nonce uint64
	first, last        uint64
	// isClosed means that the write after last was listed as lost, so the range must not be extended over it.
	isClosed bool
}

// appliedRanges describes the latest writes that have applied. A copy shares no memory that a method changes.
//
//	ranges: outbox | count | (epoch number | nonce | first | last | is closed)...
type appliedRanges struct {
	outbox string
	count  int
	ranges [maxAppliedRanges]appliedRange // in ascending order
}

func (a *appliedRanges) list() []appliedRange { return a.ranges[:a.count] }

// add records the writes of epoch from first through last, which follow all earlier ones.
func (a *appliedRanges) add(epoch *queued.Epoch, first, last uint64) {
	if a.outbox != epoch.Outbox { // a leaf may query only the marks of its own name
		*a = appliedRanges{outbox: epoch.Outbox}
	}
	if a.count > 0 {
		if latest := &a.ranges[a.count-1]; latest.epochNumber == epoch.Number && !latest.isClosed {
			latest.last = last
			return
		}
	}
	if a.count == maxAppliedRanges {
		a.count = len(slices.Delete(a.list(), 0, 1))
	}
	a.ranges[a.count] = appliedRange{epochNumber: epoch.Number, nonce: epoch.Nonce, first: first, last: last}
	a.count++
}

// truncate removes the writes of lost that are above markSequence.
func (a *appliedRanges) truncate(lost appliedRange, markSequence uint64) {
	index := slices.Index(a.list(), lost)
	if markSequence < lost.first {
		a.count = len(slices.Delete(a.list(), index, index+1))
		return
	}
	a.ranges[index].last, a.ranges[index].isClosed = markSequence, true
}

func (a *appliedRanges) append(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendBytes(buffer, a.outbox), uint64(a.count))
	for _, applied := range a.list() {
		buffer = wire.AppendUint(wire.AppendUint(buffer, applied.epochNumber), applied.nonce)
		buffer = wire.AppendBool(wire.AppendUint(wire.AppendUint(buffer, applied.first), applied.last), applied.isClosed)
	}
	return buffer
}

func readAppliedRanges(decoder *wire.Decoder) appliedRanges {
	decoded := appliedRanges{outbox: decoder.ReadString(), count: decoder.ReadCount(1)}
	if decoded.count > maxAppliedRanges {
		decoder.Failf("the progress has %d applied ranges, above the limit of %d", decoded.count, maxAppliedRanges)
		return appliedRanges{}
	}
	for index := range decoded.count {
		decoded.ranges[index] = appliedRange{
			epochNumber: decoder.ReadUint(), nonce: decoder.ReadUint(),
			first: decoder.ReadUint(), last: decoder.ReadUint(), isClosed: decoder.ReadBool(),
		}
	}
	return decoded
}
