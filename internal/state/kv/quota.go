package kv

import (
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// Each limited kind of system key has a total count, and from cluster version 2 on a count for each owner.
// See journal/request-ids-and-quotas.md.

// capacityPerReserve is the capacity divided by what an admin may hold whatever its share.
const capacityPerReserve = 100

// quota limits the system keys with one tag.
type quota struct {
	share.Limit
	tag byte
}

// isNearShare reports whether an owner with held of the used keys has 3/4 of its share.
func (q quota) isNearShare(held, used int64) bool {
	return held >= share.GetShare(q.Capacity, used-held)*3/4
}

var (
	sessionQuota  = quota{Limit: share.Limit{Name: "sessions", Capacity: maxSessions}, tag: tagSession}
	leaseQuota    = quota{Limit: share.Limit{Name: "leases", Capacity: maxLeases}, tag: tagLease}
	producerQuota = quota{Limit: share.Limit{Name: "producers", Capacity: 100_000}, tag: tagProducer}
)

// idQuotas limits the outcomes of the three kinds of named request.
type idQuotas struct{ strings, timed, sequenced quota }

// newIDQuotas lets a member that is alone hold maxNamedRequests strings. The other kinds take one key
// for an ID where a string takes two, so twice as many of them fit in the same memory.
func newIDQuotas(maxNamedRequests int) idQuotas {
	count := int64(maxNamedRequests)
	return idQuotas{
		strings: quota{Limit: share.Limit{Name: "request_ids", Capacity: (count*5 + 3) / 4}, tag: tagNamed},
		// Eviction keeps this one within its capacity, so full use is normal.
		timed:     quota{Limit: share.Limit{Name: "timed_request_ids", Capacity: 2 * count, IsQueue: true}, tag: tagTimed},
		sequenced: quota{Limit: share.Limit{Name: "producer_outcomes", Capacity: 2 * count}, tag: tagSequenced},
	}
}

// quotaState is what an evaluator keeps about quotas besides the system keys.
type quotaState struct {
	idQuotas
	holdings  map[byte]*holdings        // by tag
	forgotten map[string]forgottenTimes // by system key; a write of the key removes its entry
	refusals  *Refusals                 // may be nil
	// sessionOutcomes counts the outcomes of the cached sessions.
	sessionOutcomes *share.Pool
	// isMigrated spares a search, for each tag whose migration this leader has found complete.
	isMigrated [256]bool
	space      spaceLimit
}

func newQuotaState(maxNamedRequests int) quotaState {
	return quotaState{
		idQuotas:  newIDQuotas(maxNamedRequests),
		holdings:  map[byte]*holdings{},
		forgotten: map[string]forgottenTimes{},

		sessionOutcomes: share.NewPool(sessionOutcomeLimit),
	}
}

func makeHeldKey(tag byte, owner identity.Key) []byte {
	return append([]byte{tagHeld, tag}, owner[:]...)
}

func readCount(source view, key ...byte) (int64, error) {
	count, err := readSystemNumber(source, key...)
	return int64(count), err
}

// quotaLedger counts what each member holds, and refuses a request beyond its share.
type quotaLedger struct {
	*batchBuilder

	quotaState
	firstKeys *firstKeys       // nil until loadFirstKeys has read it
	transfer  *pendingTransfer // nil until loadTransfer has read it
}

// getShare returns what owner holds, and what all members hold. The keys of a removed member stay until
// they expire, because it may be added again and retry, but they count against nobody's share.
// used includes them if owner is not near its share even so, because finding them visits every owner.
func (q *quotaLedger) getShare(limit quota, owner identity.Key) (held, used, total int64, err error) {
	total, err = readCount(q.overlay, tagCount, limit.tag)
	if err != nil {
		return 0, 0, 0, err
	}
	held, err = q.countHeld(limit.tag, owner)
	if err != nil {
		return 0, 0, 0, err
	}
	if !limit.isNearShare(held, total) {
		return held, total, total, nil
	}
	listed, err := q.getHoldings(limit.tag, func(cached *holdings) time.Duration {
		return limit.getHoldingsLifetime(len(cached.owners), total-cached.total)
	})
	if err != nil {
		return 0, 0, 0, err
	}
	return held, max(total-listed.removedCount, held), total, nil
}

// countHeld includes the leases that a transfer has yet to move from the former keys of owner.
func (q *quotaLedger) countHeld(tag byte, owner identity.Key) (int64, error) {
	held, err := readCount(q.overlay, makeHeldKey(tag, owner)...)
	if tag != tagLease || err != nil {
		return held, err
	}
	transfer, err := q.loadTransfer()
	if err != nil {
		return 0, err
	}
	for _, former := range transfer.formerKeys[owner] {
		if q.members.FindByKey(former) != nil { // it has been added again, and keeps its leases
			continue
		}
		count, err := readCount(q.overlay, makeHeldKey(tag, former)...)
		if err != nil {
			return 0, err
		}
		held += count
	}
	return held, nil
}

// checkShare refuses one more key for owner unless it is within its share, or within the reserve of an admin.
func (q *quotaLedger) checkShare(limit quota, owner identity.Key, access *Access) error {
	held, used, total, err := q.getShare(limit, owner)
	if err != nil {
		return err
	}
	isWithinShare := held < share.GetShare(limit.Capacity, used-held)
	isWithinReserve := access.Principal.IsAdmin() && held < limit.Capacity/capacityPerReserve
	// The reserves and the keys of removed members are outside the capacity, and this bounds them.
	hasMemory := total < 2*limit.Capacity
	if (isWithinShare || isWithinReserve) && hasMemory {
		return nil
	}
	q.refusals.add(limit.tag)
	if !hasMemory {
		used = total
	}
	keys, err := q.loadFirstKeys()
	if err != nil {
		return err
	}
	memberKey := keys.getMemberKey(owner)
	exceeded := &share.ExceededError{Limit: limit.Limit, Owner: memberKey, Amount: 1, Held: held, Used: used}
	return protocol.Errorf(protocol.CodeQuotaExceeded, "%v; retry when some have expired", exceeded)
}

// addHeld records that owner holds delta more keys with tag. It needs cluster version 2.
func (q *quotaLedger) addHeld(tag byte, owner identity.Key, delta int64) error {
	if err := q.addToNumber(makeHeldKey(tag, owner), delta); err != nil {
		return err
	}
	return q.addToNumber([]byte{tagCount, tag}, delta)
}

// acquire counts a new lease or session, whose system key is key, unless owner is at its share.
func (q *quotaLedger) acquire(limit quota, key []byte, owner identity.Key, access *Access) error {
	if err := q.checkShare(limit, owner, access); err != nil {
		return err
	}
	return q.countKey(key, owner, 1)
}

// release undoes acquire.
func (q *quotaLedger) release(key []byte, owner identity.Key) error {
	return q.countKey(key, owner, -1)
}

func (q *quotaLedger) countKey(key []byte, owner identity.Key, delta int64) error {
	if key[0] == tagLease {
		if err := q.updateLeaseIndex(getKeyNumber(key), owner, delta); err != nil {
			return err
		}
	}
	isCounted, err := q.isCountedForOwner(key)
	switch {
	case err != nil:
		return err
	case isCounted:
		return q.addHeld(key[0], owner, delta)
	default:
		return q.addToNumber([]byte{tagCount, key[0]}, delta)
	}
}
