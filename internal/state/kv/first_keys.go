package kv

import (
	"cmp"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// firstKeys has the 'O' keys. The outcome of a request ID is stored under a digest of its scope, so it cannot move to
// another key. Instead the first key of a member remains its scope and the owner of its outcomes, and a retry that is
// sent with a newer key finds the first result. No two members have the same first key.
//
// A record outlasts the removal of its member, as the outcomes do, because the member may be added again.
type firstKeys struct {
	members      *membership.List
	byCurrentKey map[identity.Key]identity.Key
	// currentKeys is the reverse of byCurrentKey. At most one of the keys for a first key is that of a member.
	currentKeys map[identity.Key][]identity.Key
	// changedVersion is the version of the member list with the latest rotation that this table has recorded.
	changedVersion uint64
}

func makeFirstKeyKey(current identity.Key) []byte { return append([]byte{tagFirstKey}, current[:]...) }

func readFirstKeys(source view, members *membership.List) (*firstKeys, error) {
	keys := &firstKeys{
		members:      members,
		byCurrentKey: map[identity.Key]identity.Key{},
		currentKeys:  map[identity.Key][]identity.Key{},
	}
	err := scanSystemPrefix(source, []byte{tagFirstKey}, systemQuery, func(stored record.KeyValue) bool {
		var current, first identity.Key
		copy(current[:], stored.Key[1:])
		copy(first[:], stored.Value)
		keys.addRecord(current, first)
		return true
	})
	return keys, err
}

func (k *firstKeys) addRecord(current, first identity.Key) {
	k.removeRecord(current)
	k.byCurrentKey[current], k.currentKeys[first] = first, append(k.currentKeys[first], current)
}

func (k *firstKeys) removeRecord(current identity.Key) {
	if first, isRecorded := k.byCurrentKey[current]; isRecorded {
		delete(k.byCurrentKey, current)
		k.currentKeys[first] = slices.DeleteFunc(k.currentKeys[first], func(key identity.Key) bool { return key == current })
	}
}

// getFirstKey returns current itself if it has replaced no key.
func (k *firstKeys) getFirstKey(current identity.Key) identity.Key {
	return cmp.Or(k.byCurrentKey[current], current)
}

// getMemberKey is the reverse of getFirstKey, for a member.
func (k *firstKeys) getMemberKey(first identity.Key) identity.Key {
	for _, current := range k.currentKeys[first] {
		if k.members.FindByKey(current) != nil {
			return current
		}
	}
	return first
}

// loadFirstKeys reads the records once. recordFirstKeys, their only writer, keeps the result current.
func (q *quotaLedger) loadFirstKeys() (*firstKeys, error) {
	if q.firstKeys == nil {
		loaded, err := readFirstKeys(q.overlay, q.members)
		if err != nil {
			return nil, err
		}
		q.firstKeys = loaded
	}
	q.firstKeys.members = q.members
	return q.firstKeys, nil
}

// discardFirstKeysAfter follows the rollback of a member change to the list previous.
func (q *quotaLedger) discardFirstKeysAfter(previous *membership.List) {
	if q.firstKeys != nil && q.firstKeys.changedVersion > previous.Version() {
		q.firstKeys = nil
	}
}

// recordRotations is recordFirstKeys for a member change. Below cluster version 3 it refuses a new key for a client
// or leaf instead, because a leader of version 2 would look for the member's outcomes under that key.
func (q *quotaLedger) recordRotations(previous *membership.List, rotations keyRotations) error {
	if q.ClusterVersion() >= version.V3 {
		return q.recordFirstKeys(previous, q.members, rotations)
	}
	for _, former := range rotations.listFormerKeys() {
		if member := previous.FindByKey(former); !member.Role.IsFullReplica() {
			return protocol.NewEarlyKeyChangeError(member.Name, q.ClusterVersion())
		}
	}
	return nil
}

// recordFirstKeys passes the first key of each former key of rotations on to its successor in next.
// After an error, roll back and call discardFirstKeysAfter.
func (q *quotaLedger) recordFirstKeys(previous, next *membership.List, rotations keyRotations) error {
	keys, err := q.loadFirstKeys()
	if err != nil {
		return err
	}
	formerKeys := rotations.listFormerKeys()
	firstByFormer := make(map[identity.Key]identity.Key, len(formerKeys))
	for _, former := range formerKeys { // before the puts, because a former key may be another member's current one
		firstByFormer[former], keys.changedVersion = keys.getFirstKey(former), next.Version()
		keys.removeRecord(former)
		q.deleteSystem(makeFirstKeyKey(former))
	}
	for _, former := range formerKeys {
		first := firstByFormer[former]
		keys.addRecord(rotations[former], first)
		q.putSystem(makeFirstKeyKey(rotations[former]), first[:])
	}
	for _, diff := range membership.ListDiffs(previous, next) {
		if diff.After == nil {
			continue
		}
		if err := keys.checkDistinct(next, diff.After); err != nil {
			return err
		}
	}
	return nil
}

// checkDistinct refuses another member with the first key of changed. Each would get the outcomes of the other.
func (k *firstKeys) checkDistinct(members *membership.List, changed *membership.Member) error {
	first := k.getFirstKey(changed.Key)
	for _, key := range append([]identity.Key{first}, k.currentKeys[first]...) {
		other := members.FindByKey(key)
		if other == nil || key == changed.Key || k.getFirstKey(key) != first {
			continue
		}
		return protocol.Errorf(protocol.CodeMembershipRefused, "members %q and %q have both had the key %s, "+
			"so they would share their request IDs; give the newer member a key of its own", other.Name, changed.Name, first)
	}
	return nil
}
