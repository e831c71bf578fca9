package kv

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
)

// The quota cannot hold minProducerOutcomes for each of 100,000 producers. So a write that finds it short of room
// shrinks another producer, which it selects from a sample of them.
const (
	// scarceProducerOutcomes is what every producer keeps. All of them together then fill 40% of the default quota.
	scarceProducerOutcomes = 16
	producerSampleSize     = 16
	// capacityPerFreeOutcomes is the capacity divided by the free room below which any member's producer is shrunk.
	capacityPerFreeOutcomes = 16
)

// shrinkOtherProducer evicts outcomes if the owner of writer is near its share, or if the quota is nearly full. In the
// first case the victim's owner must be near its share too, so one member cannot evict the outcomes of the others.
func (n *namedRequests) shrinkOtherProducer(writer *producer) error {
	limit := n.quotas.sequenced
	held, used, _, err := n.quotas.getShare(limit, writer.owner)
	isNearlyFull := used > limit.Capacity-limit.Capacity/capacityPerFreeOutcomes
	if err != nil || !isNearlyFull && !limit.isNearShare(held, used) {
		return err
	}
	candidates, err := n.sampleProducers(writer.key)
	if err != nil {
		return err
	}
	// The producer that has written least recently has the least need for its outcomes.
	slices.SortFunc(candidates, func(a, b *producer) int {
		return cmp.Or(cmp.Compare(a.getIdleTime(), b.getIdleTime()), cmp.Compare(b.outcomeCount, a.outcomeCount))
	})
	for _, victim := range candidates {
		if held, used, _, err = n.quotas.getShare(limit, victim.owner); err != nil {
			return err
		}
		if isNearlyFull || limit.isNearShare(held, used) {
			end := membership.GetPrefixEnd(victim.makeOutcomePrefix())
			return n.evictSequenced(victim, max(victim.outcomeCount/2, scarceProducerOutcomes), end)
		}
	}
	return nil
}

// sampleProducers reads the next producers after those of its last call, and returns the ones that can be shrunk.
func (n *namedRequests) sampleProducers(excludedKey []byte) (candidates []*producer, _ error) {
	start, readCount := append([]byte{tagProducer}, n.producerCursor...), 0
	n.producerCursor = nil // unless the sample ends before the last producer
	var decodeErr error
	err := n.overlay.Scan(start, []byte{tagProducer + 1}, systemQuery, func(keyValue record.KeyValue) bool {
		if readCount++; readCount > producerSampleSize {
			n.producerCursor = slices.Clone(keyValue.Key[1:])
			return false
		}
		sampled := &producer{key: slices.Clone(keyValue.Key)}
		decodeErr = decodeSystemValue(keyValue, sampled.decode)
		if sampled.outcomeCount > scarceProducerOutcomes && !bytes.Equal(sampled.key, excludedKey) {
			candidates = append(candidates, sampled)
		}
		return decodeErr == nil
	})
	return candidates, cmp.Or(err, decodeErr)
}
