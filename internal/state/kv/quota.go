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
	// growthRefusal, unless it is nil, is the error of every put and append.
	growthRefusal error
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

// getShare returns what owner holds, and what all members hold. The keys of a removed member stay until
// they expire, because it may be added again and retry, but they count against nobody's share.
// used includes them if owner is not near its share even so, because finding them visits every owner.
func (e *Evaluator) getShare(limit quota, owner identity.Key) (held, used, total int64, err error) {
	total, err = readCount(e.overlay, tagCount, limit.tag)
	if err != nil {
		return 0, 0, 0, err
	}
	held, err = readCount(e.overlay, makeHeldKey(limit.tag, owner)...)
	if err != nil {
		return 0, 0, 0, err
	}
	if !limit.isNearShare(held, total) {
		return held, total, total, nil
	}
	listed, err := e.getHoldings(limit.tag, func(cached *holdings) time.Duration {
		return limit.getHoldingsLifetime(len(cached.owners), total-cached.total)
	})
	if err != nil {
		return 0, 0, 0, err
	}
	return held, max(total-listed.removedCount, held), total, nil
}

// checkShare refuses one more key for owner unless it is within its share, or within the reserve of an admin.
func (e *Evaluator) checkShare(limit quota, owner identity.Key, access *Access) error {
	held, used, total, err := e.getShare(limit, owner)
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
	e.quotas.refusals.add(limit.tag)
	if !hasMemory {
		used = total
	}
	keys, err := e.loadFirstKeys()
	if err != nil {
		return err
	}
	memberKey := keys.getMemberKey(owner)
	exceeded := &share.ExceededError{Limit: limit.Limit, Owner: memberKey, Amount: 1, Held: held, Used: used}
	return protocol.Errorf(protocol.CodeQuotaExceeded, "%v; retry when some have expired", exceeded)
}

// addToNumber changes the count at key by delta.
func (e *Evaluator) addToNumber(key []byte, delta int64) error {
	count, err := readCount(e.overlay, key...)
	switch count += delta; {
	case err != nil:
	case count <= 0 && key[0] == tagHeld:
		e.deleteSystem(key)
	default:
		e.putSystemNumber(uint64(max(count, 0)), key...)
	}
	return err
}

// addHeld records that owner holds delta more keys with tag. It needs cluster version 2.
func (e *Evaluator) addHeld(tag byte, owner identity.Key, delta int64) error {
	if err := e.addToNumber(makeHeldKey(tag, owner), delta); err != nil {
		return err
	}
	return e.addToNumber([]byte{tagCount, tag}, delta)
}

// acquire counts a new lease or session, whose system key is key, unless owner is at its share.
func (e *Evaluator) acquire(limit quota, key []byte, owner identity.Key, access *Access) error {
	if err := e.checkShare(limit, owner, access); err != nil {
		return err
	}
	return e.countKey(key, owner, 1)
}

// release undoes acquire.
func (e *Evaluator) release(key []byte, owner identity.Key) error { return e.countKey(key, owner, -1) }

func (e *Evaluator) countKey(key []byte, owner identity.Key, delta int64) error {
	isCounted, err := e.isCountedForOwner(key)
	switch {
	case err != nil:
		return err
	case isCounted:
		return e.addHeld(key[0], owner, delta)
	default:
		return e.addToNumber([]byte{tagCount, key[0]}, delta)
	}
}
