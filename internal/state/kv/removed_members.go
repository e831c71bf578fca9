package kv

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
)

// A token gives a device neither the name nor the prefixes of a removed member, whose keys may remain in the store.
// The 'X' keys record both. An admin may still add such a name.
//
// The record of a name is written once. Each prefix that a later removal or an update takes from a member gets a
// record of its own, whose name is a zero byte and a digest. No member can have that name, and version 3 reads it too.

// ListRemovedMembers returns each member that was removed at cluster version 3, with its name, and its read and write
// prefixes as Read.
func ListRemovedMembers(state State) (members []*membership.Member, err error) {
	scanErr := scanSystemPrefix(state, []byte{tagRemovedMember}, systemQuery, func(stored record.KeyValue) bool {
		member := &membership.Member{Name: string(stored.Key[1:])}
		members = append(members, member)
		err = decodeSystemValue(stored, func(decoder *wire.Decoder) { member.Read = decoder.ReadStrings() })
		return err == nil
	})
	return members, errors.Join(scanErr, err)
}

// recordRemovedMembers records the names and the prefixes that next takes from previous. After an error, roll back.
func (e *Evaluator) recordRemovedMembers(previous, next *membership.List) error {
	for _, diff := range membership.ListDiffs(previous, next) {
		if diff.Before == nil {
			continue
		}
		prefixes := listGrantedPrefixes(diff.Before)
		if diff.After == nil {
			key := append([]byte{tagRemovedMember}, diff.Before.Name...)
			_, isRecorded, err := e.overlay.Get(key, systemKeysQuery)
			if err != nil {
				return err
			}
			if !isRecorded {
				e.putSystem(key, wire.AppendStrings(nil, prefixes))
				continue
			}
		}
		keptPrefixes := listGrantedPrefixes(diff.After)
		for _, prefix := range prefixes {
			if _, isKept := slices.BinarySearch(keptPrefixes, prefix); !isKept {
				digest := sha256.Sum256([]byte(prefix))
				e.putSystem(append([]byte{tagRemovedMember, 0}, digest[:16]...), wire.AppendStrings(nil, []string{prefix}))
			}
		}
	}
	return nil
}

// listGrantedPrefixes returns the sorted read and write prefixes of member, which may be nil.
func listGrantedPrefixes(member *membership.Member) []string {
	if member == nil {
		return nil
	}
	prefixes := slices.Concat(member.Read, member.Write)
	slices.Sort(prefixes)
	return slices.Compact(prefixes)
}
