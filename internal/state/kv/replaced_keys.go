package kv

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// A key that a device has rotated has signed its successor, so whoever holds that successor could act under it.
// The 'K' keys record those keys, and no member gets one again.

func makeReplacedKeyKey(former identity.Key) []byte {
	return append([]byte{tagReplacedKey}, former[:]...)
}

// WasKeyReplaced reports whether the history of state has a device's rotation of key.
func WasKeyReplaced(state State, key identity.Key) (bool, error) {
	number, err := readSystemNumber(state, makeReplacedKeyKey(key)...)
	return number != 0, err
}

// checkNoKeyReturns refuses a change that adds a rotated key to the member list.
func (e *Evaluator) checkNoKeyReturns(change *protocol.MemberChange) error {
	for _, member := range slices.Concat(change.Add, change.Update) {
		if e.members.FindByKey(member.Key) != nil {
			continue
		}
		number, err := readSystemNumber(e.overlay, makeReplacedKeyKey(member.Key)...)
		if err != nil {
			return err
		}
		if number != 0 {
			return protocol.Errorf(protocol.CodeMembershipRefused, "key %s was replaced by `peerlog key rotate`, "+
				"and the holder of its successor could act under it; give %q a new key", member.Key, member.Name)
		}
	}
	return nil
}

// listRotatedKeys returns the keys that devices replace by change. An admin's update leaves no signed successor.
func (e *Evaluator) listRotatedKeys(change *protocol.MemberChange) []identity.Key {
	if change.Enrolment == nil {
		return nil
	}
	return listRotations(e.members, change.Update).listFormerKeys()
}
