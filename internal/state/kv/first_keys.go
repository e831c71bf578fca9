package kv

import (
	"cmp"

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
	membersVersion uint64
	byCurrentKey   map[identity.Key]identity.Key
	// memberKeys maps the first key of each member that has a newer one to that key.
	memberKeys map[identity.Key]identity.Key
}

func makeFirstKeyKey(current identity.Key) []byte { return append([]byte{tagFirstKey}, current[:]...) }

func readFirstKeys(source view, members *membership.List) (*firstKeys, error) {
	keys := &firstKeys{
		membersVersion: members.Version(),
		byCurrentKey:   map[identity.Key]identity.Key{},
		memberKeys:     map[identity.Key]identity.Key{},
	}
	err := scanSystemPrefix(source, []byte{tagFirstKey}, systemQuery, func(stored record.KeyValue) bool {
		var current, first identity.Key
		copy(current[:], stored.Key[1:])
		copy(first[:], stored.Value)
		keys.byCurrentKey[current] = first
		if members.FindByKey(current) != nil {
			keys.memberKeys[first] = current
		}
		return true
	})
	return keys, err
}

// getFirstKey returns current itself if it has replaced no key.
func (k *firstKeys) getFirstKey(current identity.Key) identity.Key {
	return cmp.Or(k.byCurrentKey[current], current)
}

// getMemberKey is the reverse of getFirstKey, for a member.
func (k *firstKeys) getMemberKey(first identity.Key) identity.Key {
	return cmp.Or(k.memberKeys[first], first)
}

// loadFirstKeys reads the records once for each member list, since only a member change writes them.
func (q *quotaLedger) loadFirstKeys() (*firstKeys, error) {
	if q.firstKeys == nil || q.firstKeys.membersVersion != q.members.Version() {
		loaded, err := readFirstKeys(q.overlay, q.members)
		if err != nil {
			return nil, err
		}
		q.firstKeys = loaded
	}
	return q.firstKeys, nil
}

// recordRotations is recordFirstKeys for a member change. Below cluster version 3 it refuses a new key for a client
// or leaf instead, because a leader of version 2 would look for the member's outcomes under that key.
func (q *quotaLedger) recordRotations(previous *membership.List, rotations keyRotations) error {
	if q.ClusterVersion() >= version.V3 {
		return q.recordFirstKeys(q.members, rotations)
	}
	for _, former := range rotations.listFormerKeys() {
		if member := previous.FindByKey(former); !member.Role.IsFullReplica() {
			return protocol.NewEarlyKeyChangeError(member.Name, q.ClusterVersion())
		}
	}
	return nil
}

// recordFirstKeys passes the first key of each former key of rotations on to its successor in next.
// After an error, roll back.
func (q *quotaLedger) recordFirstKeys(next *membership.List, rotations keyRotations) error {
	before, err := readFirstKeys(q.overlay, next)
	if err != nil {
		return err
	}
	formerKeys := rotations.listFormerKeys()
	for _, former := range formerKeys { // before the puts, because a former key may be another member's current one
		q.deleteSystem(makeFirstKeyKey(former))
	}
	for _, former := range formerKeys {
		first := before.getFirstKey(former)
		q.putSystem(makeFirstKeyKey(rotations[former]), first[:])
	}
	after, err := readFirstKeys(q.overlay, next)
	if err != nil {
		return err
	}
	return after.checkDistinct(next)
}

// checkDistinct refuses two members with one first key, each of which would get the outcomes of the other.
func (k *firstKeys) checkDistinct(members *membership.List) error {
	if len(k.memberKeys) == 0 {
		return nil
	}
	names := map[identity.Key]string{}
	for member := range members.All() {
		first := k.getFirstKey(member.Key)
		if _, isRecorded := k.memberKeys[first]; !isRecorded { // the current keys are distinct
			continue
		}
		if other, isUsed := names[first]; isUsed {
			return protocol.Errorf(protocol.CodeMembershipRefused, "members %q and %q have both had the key %s, "+
				"so they would share their request IDs; give the newer member a key of its own", other, member.Name, first)
		}
		names[first] = member.Name
	}
	return nil
}
