package kv

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// A producer keeps the outcomes of its highest sequence numbers. Its floor is the highest number that it has evicted.
// A number above the floor with no outcome has never applied, in whatever order the numbers arrive.
const (
	// producerDigestBytes makes the key of an outcome fill an index slot of 80 bytes.
	producerDigestBytes = 15
	// maxProducerOutcomes is more than 8 s of one producer at 30,000 writes/s.
	maxProducerOutcomes = 1 << 18
	// minProducerOutcomes is what remains after producerIdleTimeout, or when the owner nears its share.
	// Only shrinkOtherProducer evicts more.
	minProducerOutcomes = 1024
	producerIdleTimeout = 10 * time.Minute
	// producerRetention after that, no outcome remains. A producer that a UUIDv7 names then ends, and its time
	// refuses it. Any other name could not be told from a new one, so its floor stays.
	producerRetention = 30 * 24 * time.Hour
)

type producer struct {
	key          []byte
	owner        identity.Key
	floor        uint64
	outcomeCount int64
	uuidMillis   uint64 // 0 unless its name is a UUIDv7
	// deadline is that of its expiry key, or 0 if it has none.
	deadline time.Duration
	// isIdle means that deadline is the end of producerRetention.
	isIdle bool
}

func (p *producer) decode(decoder *wire.Decoder) {
	decoder.ReadFixed(p.owner[:])
	p.floor, p.outcomeCount, p.uuidMillis = decoder.ReadUint(), int64(decoder.ReadUint()), decoder.ReadUint()
	p.deadline, p.isIdle = time.Duration(decoder.ReadUint()), decoder.ReadBool()
}

func (n *namedRequests) putProducer(p *producer) {
	value := append(make([]byte, 0, 64), p.owner[:]...)
	value = wire.AppendUint(wire.AppendUint(wire.AppendUint(value, p.floor), uint64(p.outcomeCount)), p.uuidMillis)
	n.putSystem(p.key, wire.AppendBool(wire.AppendUint(value, uint64(p.deadline)), p.isIdle))
}

// getIdleTime returns the cluster time at which p has become idle, or will unless it writes again.
func (p *producer) getIdleTime() time.Duration {
	if p.isIdle {
		return p.deadline - producerRetention
	}
	return p.deadline
}

func (p *producer) makeOutcomePrefix() []byte {
	return append(append(make([]byte, 0, len(p.key)+8), tagSequenced), p.key[1:]...)
}

func (n *namedRequests) evaluateSequenced(write *Write, name protocol.RequestName) (*protocol.Response, error) {
	current := &producer{key: makeDigestKey(tagProducer, write.scope, name.Producer, producerDigestBytes)}
	key := binary.BigEndian.AppendUint64(current.makeOutcomePrefix(), name.Sequence)
	if response, isFound, err := n.replayNamed(key, write); isFound || err != nil {
		return response, err
	}
	exists, err := readSystemValue(n.overlay, current.key, current.decode)
	switch {
	case err != nil:
	case !exists:
		err = n.admitProducer(current, write, name.Producer)
	case name.Sequence <= current.floor:
		err = newTooOldError(write, fmt.Sprintf("is not above %d, which its producer has evicted", current.floor))
	default:
		err = n.shrinkProducerIfFull(current, key)
	}
	if err != nil {
		return nil, err
	}
	if current.outcomeCount <= minProducerOutcomes {
		if err := n.shrinkOtherProducer(current); err != nil {
			return nil, err
		}
	}
	if err := n.quotas.checkShareOfRequest(n.quotas.sequenced, current.owner, write); err != nil {
		return nil, err
	}
	return n.executeNamed(key, write, func() error {
		if !exists {
			if err := n.quotas.addHeld(tagProducer, current.owner, 1); err != nil {
				return err
			}
		}
		if current.isIdle || current.deadline < n.now+producerIdleTimeout {
			current.isIdle = false
			n.rescheduleProducer(current, n.now+producerIdleTimeout+sessionSlack)
		}
		current.outcomeCount++
		n.putProducer(current)
		return n.quotas.addHeld(tagSequenced, current.owner, 1)
	})
}

// admitProducer initializes a producer that has no record, unless it has expired or its owner has too many.
func (n *namedRequests) admitProducer(created *producer, write *Write, name string) error {
	created.owner = write.owner
	unscoped, _, _ := protocol.CutRequestScope(name)
	_, created.uuidMillis = parseTimedID(unscoped)
	if created.uuidMillis != 0 {
		hasExpired, err := n.isForgotten(created.uuidMillis, []byte{tagForgottenProducers})
		if err != nil {
			return err
		}
		if hasExpired {
			return newTooOldError(write, "is of a producer that has expired")
		}
		if err := n.checkNotAhead(write.Request.ID.Name, time.UnixMilli(int64(created.uuidMillis))); err != nil {
			return err
		}
	}
	return n.quotas.checkShareOfRequest(producerQuota, created.owner, write)
}

// rescheduleProducer moves the expiry key of p to deadline. 0 removes it.
func (n *namedRequests) rescheduleProducer(p *producer, deadline time.Duration) {
	if p.deadline != 0 {
		n.cancelExpiry(p.key, p.deadline)
	}
	p.deadline = deadline
	if deadline != 0 {
		n.scheduleExpiry(p.key, deadline)
	}
}

// shrinkProducerIfFull evicts from 3/4 of the owner's share on, so that its busy producers leave room for its others.
// It stops below addedKey, so that no outcome is ever at or below the floor.
func (n *namedRequests) shrinkProducerIfFull(p *producer, addedKey []byte) error {
	if p.outcomeCount <= minProducerOutcomes {
		return nil
	}
	held, used, _, err := n.quotas.getShare(n.quotas.sequenced, p.owner)
	if err != nil {
		return err
	}
	if !n.quotas.sequenced.isNearShare(held, used) && p.outcomeCount < maxProducerOutcomes {
		return nil
	}
	return n.evictSequenced(p, minProducerOutcomes, addedKey)
}

// evictSequenced takes one step toward keptCount outcomes, among those below the key end, and stores p.
// An error changes no key.
func (n *namedRequests) evictSequenced(p *producer, keptCount int64, end []byte) error {
	if p.outcomeCount <= keptCount {
		return nil
	}
	// From the prefix, the scan would pass every eviction that is not applied yet.
	start := binary.BigEndian.AppendUint64(p.makeOutcomePrefix(), p.floor+1)
	keys, err := n.listSystemKeys(start, end, int(min(p.outcomeCount-keptCount, maxEvictionsPerStep)))
	if len(keys) == 0 || err != nil {
		return err
	}
	before := n.createSavepoint()
	if err := n.quotas.addHeld(tagSequenced, p.owner, -int64(len(keys))); err != nil {
		n.rollBack(before)
		return err
	}
	for _, key := range keys {
		n.deleteSystem(key)
	}
	p.floor = binary.BigEndian.Uint64(keys[len(keys)-1][len(p.key):])
	p.outcomeCount -= int64(len(keys))
	n.putProducer(p)
	return nil
}

// expireProducer takes one step for a producer whose deadline has passed. It stays due until the last step.
func (n *namedRequests) expireProducer(key []byte) error {
	expired := &producer{key: slices.Clone(key)}
	if _, err := readSystemValue(n.overlay, key, expired.decode); err != nil {
		return err
	}
	keptCount := int64(minProducerOutcomes)
	if expired.isIdle {
		keptCount = 0
	}
	end := membership.GetPrefixEnd(expired.makeOutcomePrefix())
	if err := n.evictSequenced(expired, keptCount, end); err != nil || expired.outcomeCount > keptCount {
		return err
	}
	if !expired.isIdle {
		expired.isIdle = true
		n.rescheduleProducer(expired, n.now+producerRetention)
		n.putProducer(expired)
		return nil
	}
	n.rescheduleProducer(expired, 0)
	if expired.uuidMillis == 0 {
		n.putProducer(expired)
		return nil
	}
	n.deleteSystem(expired.key)
	if err := n.recordEvictedTimes([]byte{tagForgottenProducers}, expired.uuidMillis); err != nil {
		return err
	}
	return n.quotas.addHeld(tagProducer, expired.owner, -1)
}
