package kv

import (
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// A session keeps freeOutcomeBytes without a share, so one with a few small writes is never slowed.
const freeOutcomeBytes = 1 << 10

// sessionOutcomeLimit bounds the outcomes that the leader caches. It only delays requests, so it is not replicated.
var sessionOutcomeLimit = share.Limit{Name: "session_outcome_bytes", Capacity: 400_000_000}

// checkOutcomeShare refuses a request that would add to the outcomes of s, if they cannot grow.
func (t *sessionTable) checkOutcomeShare(s *session, sequence, firstPending uint64) error {
	switch {
	case sequence <= firstPending:
		return nil // completing it frees the rest
	case sequence-firstPending >= maxSessionOutcomes || s.outcomeBytes >= maxSessionBytes:
		return protocol.Errorf(protocol.CodeOverloaded,
			"session %x has too many outcomes above its pending sequence %d", s.id, firstPending)
	case s.isBeyondShare:
		t.quotas.refusals.add(tagOutcomes)
		return protocol.Errorf(protocol.CodeOverloaded, "limit %s: the member's share is used, so session %x "+
			"must complete its pending sequence %d first", sessionOutcomeLimit.Name, s.id, firstPending)
	default:
		return nil
	}
}

// reserveOutcomes counts the outcomes of s once they are logged, which keeps the pool's mutex off each write.
func (t *sessionTable) reserveOutcomes(s *session) {
	byteCount := int64(max(s.outcomeBytes-freeOutcomeBytes, 0))
	s.reservation.Release()
	s.isBeyondShare = !s.reservation.TryGrow(byteCount)
	s.reservation.Resize(byteCount)
}

// evictIfBeyondShare covers the last outcomes of an idle session, which no refusal frees. They are cheap to read again.
func (t *sessionTable) evictIfBeyondShare(s *session) {
	if s.isBeyondShare && len(s.groups) == 1 && len(s.unlogged.encoded) == 0 {
		t.evictSession(s)
	}
}

func (t *sessionTable) evictSession(s *session) {
	s.reservation.Release()
	delete(t.cache, s.id)
}
