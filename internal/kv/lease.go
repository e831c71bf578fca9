package kv

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/wire"
)

const (
	// MinLeaseTTL outlasts a leader change. A shorter TTL is raised to it.
	MinLeaseTTL = time.Second
	// MaxLeaseTTL keeps deadlines far from overflow.
	MaxLeaseTTL = 100 * 365 * 24 * time.Hour
	maxLeases   = 1_000_000
	// maxAttachedBytes guarantees that one batch can hold a lease's revocation.
	maxAttachedBytes = maxEffectBytes - 1<<20
)

type lease struct {
	id            int64
	owner         identity.Key
	ttl, deadline time.Duration
	attachedBytes uint64
}

func makeLeaseKey(id int64) []byte { return makeSystemKey(tagLease, uint64(id), nil) }

func (l *lease) decode(decoder *wire.Decoder) {
	decoder.ReadFixed(l.owner[:])
	l.ttl, l.deadline = time.Duration(decoder.ReadUint()), time.Duration(decoder.ReadUint())
	l.attachedBytes = decoder.ReadUint()
}

func (e *Evaluator) putLease(l *lease) {
	value := append(make([]byte, 0, 64), l.owner[:]...)
	value = wire.AppendUint(wire.AppendUint(value, uint64(l.ttl)), uint64(l.deadline))
	e.putSystem(makeLeaseKey(l.id), wire.AppendUint(value, l.attachedBytes))
}

// loadLease reads a lease that access may use. A nil access is the leader itself.
func loadLease(source view, id int64, access *Access) (*lease, error) {
	loaded := &lease{id: id}
	found, err := readSystemValue(source, makeLeaseKey(id), loaded.decode)
	switch {
	case err != nil:
		return nil, err
	case !found:
		return nil, protocol.Errorf(protocol.CodeLeaseNotFound, "lease %x has expired or does not exist", id)
	case access != nil && !access.mayUseLease(loaded.owner):
		return nil, protocol.Errorf(protocol.CodePermissionDenied, "lease %x belongs to another member", id)
	}
	return loaded, nil
}

func (e *Evaluator) grantLease(id int64, ttl time.Duration, access *Access) (*protocol.Lease, error) {
	// A random ID cannot collide with one that an earlier leader or history handed out.
	granted := &lease{id: cmp.Or(id, rand.Int64()|1<<62), owner: access.Principal.Key, ttl: max(ttl, MinLeaseTTL)}
	_, exists, err := e.overlay.Get(makeLeaseKey(granted.id), systemKeysQuery)
	if exists {
		err = protocol.Errorf(protocol.CodeLeaseExists, "lease %x already exists", granted.id)
	}
	if err != nil {
		return nil, err
	}
	if err := e.incrementCount(tagLease, maxLeases, "leases"); err != nil {
		return nil, err
	}
	return e.extendLease(granted), nil
}

func (e *Evaluator) renewLease(id int64, access *Access) (*protocol.Lease, error) {
	renewed, err := loadLease(e.overlay, id, access)
	if err != nil {
		return nil, err
	}
	e.cancelExpiry(makeLeaseKey(id), renewed.deadline)
	return e.extendLease(renewed), nil
}

func (e *Evaluator) extendLease(l *lease) *protocol.Lease {
	l.deadline = e.now + l.ttl
	e.putLease(l)
	e.scheduleExpiry(makeLeaseKey(l.id), l.deadline)
	return &protocol.Lease{ID: l.id, TTL: l.ttl, Remaining: l.ttl}
}

// revokeLease deletes a lease and, at one log index, its keys.
func (e *Evaluator) revokeLease(id int64, access *Access) error {
	revoked, err := loadLease(e.overlay, id, access)
	if err != nil {
		return err
	}
	keys, err := listAttachedKeys(e.overlay, id)
	if err != nil {
		return err
	}
	if len(keys) > 0 {
		e.logIndex++
	}
	for _, key := range keys {
		e.addChange(record.KindDelete, record.KeyValue{Key: key, ModIndex: e.logIndex})
		e.deleteSystem(makeSystemKey(tagAttachment, uint64(id), key))
	}
	e.deleteSystem(makeLeaseKey(id))
	e.cancelExpiry(makeLeaseKey(id), revoked.deadline)
	return e.decrementCount(tagLease)
}

func listAttachedKeys(source view, id int64) (keys [][]byte, err error) {
	err = scanSystemPrefix(source, makeSystemKey(tagAttachment, uint64(id), nil), systemKeysQuery, func(keyValue record.KeyValue) bool {
		keys = append(keys, keyValue.Key[taggedKeyBytes:])
		return true
	})
	return keys, err
}

// moveAttachment detaches key from the lease from and attaches it to the lease to. 0 is no lease.
func (e *Evaluator) moveAttachment(key []byte, from, to int64, access *Access) error {
	if from == to {
		return nil
	}
	revocationBytes := uint64(2*(len(key)+keyValueOverhead) + taggedKeyBytes)
	if to != 0 {
		target, err := loadLease(e.overlay, to, access)
		if err != nil {
			return err
		}
		if target.attachedBytes += revocationBytes; target.attachedBytes > maxAttachedBytes {
			return protocol.Errorf(protocol.CodeTooLarge, "the keys of lease %x are at the limit of %d bytes; use another lease", to, maxAttachedBytes)
		}
		e.putLease(target)
		e.putSystem(makeSystemKey(tagAttachment, uint64(to), key), nil)
	}
	if from != 0 {
		source, err := loadLease(e.overlay, from, nil)
		if err != nil {
			return err
		}
		source.attachedBytes -= revocationBytes
		e.putLease(source)
		e.deleteSystem(makeSystemKey(tagAttachment, uint64(from), key))
	}
	return nil
}

// GetLease describes a lease. It lists only the keys that access may read.
func GetLease(state State, id int64, includeKeys bool, access *Access) (*protocol.Lease, error) {
	// The logged cluster time trails the leader's clock by up to one interval.
	now := state.Position().ClusterTime + ClockInterval
	found, err := loadLease(state, id, access)
	if err != nil {
		return nil, err
	}
	result := &protocol.Lease{ID: id, TTL: found.ttl, Remaining: min(max(found.deadline-now, 0), found.ttl)}
	if includeKeys {
		keys, err := listAttachedKeys(state, id)
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			if access.CheckRead(protocol.KeyRange{Key: key}) == nil {
				result.Keys = append(result.Keys, key)
			}
		}
	}
	return result, nil
}

// ListLeases returns the IDs of the leases that access may use.
func ListLeases(state State, access *Access) ([]int64, error) {
	query := systemQuery
	query.KeysOnly = access.mayUseLease(identity.Key{})
	var ids []int64
	var decodeErr error
	err := scanSystemPrefix(state, []byte{tagLease}, query, func(keyValue record.KeyValue) bool {
		var listed lease
		if !query.KeysOnly {
			decodeErr = decodeSystemValue(keyValue, listed.decode)
		}
		if access.mayUseLease(listed.owner) {
			ids = append(ids, int64(getKeyNumber(keyValue.Key)))
		}
		return decodeErr == nil
	})
	return ids, cmp.Or(err, decodeErr)
}
