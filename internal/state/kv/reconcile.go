package kv

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// A state that lacks some batches can have a key on a lease with no record, or an expiry key for a deadline that has
// moved. The first could never be deleted, and the second would fail every later call of Expire.

// IsConnectionState reports whether systemKey matters only to the running clients, which a restore disconnects.
func IsConnectionState(systemKey []byte) bool {
	tag := systemKey[0]
	if (tag == tagCount || tag == tagHeld) && len(systemKey) > 1 {
		tag = systemKey[1]
	}
	return slices.Contains([]byte{tagSession, tagOutcomes, tagOpening, tagOpeningHorizon, tagFence}, tag)
}

// ListReconciliation returns the changes that make the system keys of state agree with each other and with its user
// keys. expiredKeys are those whose lease has no record. That lease ends at the next call of Expire.
func ListReconciliation(state State) (changes []record.Change, expiredKeys [][]byte, err error) {
	e := newBareEvaluator(state)
	if expiredKeys, err = e.leases.reconcileLeases(); err != nil {
		return nil, nil, err
	}
	if err := e.reconcileExpiries(); err != nil {
		return nil, nil, err
	}
	return e.listChanges(), expiredKeys, nil
}

// reconcileLeases derives the attachments, and the size of each lease, from the user keys and the claims.
func (lt *leaseTable) reconcileLeases() (expiredKeys [][]byte, err error) {
	stored, err := lt.loadLeases(0, math.MaxInt)
	if err != nil {
		return nil, err
	}
	leases, isRecorded := map[int64]*lease{}, map[int64]bool{}
	for _, loaded := range stored {
		loaded.attachedBytes = 0
		leases[loaded.id], isRecorded[loaded.id] = &loaded, true
	}
	addBytes := func(id int64, byteCount uint64) {
		if leases[id] == nil {
			leases[id] = &lease{id: id, owner: importedOwner, ttl: protocol.MinLeaseTTL, deadline: 1}
		}
		leases[id].attachedBytes += byteCount
	}
	attachments := map[string]bool{}
	err = lt.state.Scan([]byte{0}, nil, store.Query{KeysOnly: true}, func(keyValue record.KeyValue) bool {
		if keyValue.Lease == 0 {
			return true
		}
		attachments[string(makeAttachmentKey(keyValue.Lease, keyValue.Key))] = true
		addBytes(keyValue.Lease, getRevocationBytes(keyValue.Key))
		if !isRecorded[keyValue.Lease] {
			expiredKeys = append(expiredKeys, bytes.Clone(keyValue.Key))
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	err = scanSystemPrefix(lt.state, []byte{tagClaim}, systemQuery, func(claim record.KeyValue) bool {
		if id := int64(getKeyNumber(claim.Key)); id != 0 {
			addBytes(id, getReturnBytes(claim.Key[taggedKeyBytes:], claim.Value))
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Sorted(maps.Keys(leases)) {
		lt.putLease(leases[id])
	}
	lt.putSystemNumber(uint64(len(leases)), tagCount, tagLease)
	// The leader builds the index by owner again.
	lt.deleteSystem(leaseIndexCursorKey)
	if err := lt.replaceSystemKeys(tagLeaseOwner, nil, func([]byte) bool { return true }); err != nil {
		return nil, err
	}
	return expiredKeys, lt.replaceSystemKeys(tagAttachment, attachments, func([]byte) bool { return true })
}

// reconcileExpiries gives each lease, session and producer one expiry key, at the deadline in its record.
func (e *Evaluator) reconcileExpiries() error {
	deadlineReaders := map[byte]func(*wire.Decoder) time.Duration{
		tagLease: func(decoder *wire.Decoder) time.Duration {
			var decoded lease
			decoded.decode(decoder)
			return decoded.deadline
		},
		tagSession: func(decoder *wire.Decoder) time.Duration {
			var decoded session
			decoded.decode(decoder)
			return decoded.deadline
		},
		tagProducer: func(decoder *wire.Decoder) time.Duration {
			var decoded producer
			decoded.decode(decoder)
			return decoded.deadline
		},
	}
	expiries := map[string]bool{}
	for tag, readDeadline := range deadlineReaders {
		var decodeErr error
		err := scanSystemPrefix(e.overlay, []byte{tag}, systemQuery, func(stored record.KeyValue) bool {
			decodeErr = decodeSystemValue(stored, func(decoder *wire.Decoder) {
				if deadline := readDeadline(decoder); deadline != 0 {
					expiries[string(makeSystemKey(tagExpiry, uint64(deadline), stored.Key))] = true
				}
			})
			return decodeErr == nil
		})
		if err := cmp.Or(err, decodeErr); err != nil {
			return err
		}
	}
	return e.replaceSystemKeys(tagExpiry, expiries, func(key []byte) bool {
		return deadlineReaders[key[taggedKeyBytes]] != nil
	})
}
