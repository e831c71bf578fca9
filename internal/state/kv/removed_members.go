package kv

import (
	"errors"
	"slices"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
)

// A token gives a device neither the name nor the prefixes of a removed member, whose keys may remain in the store.
// The 'X' keys record both. An admin may still add such a name.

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

// recordRemovedMembers records the names that previous has and next lacks.
func (e *Evaluator) recordRemovedMembers(previous, next *membership.List) {
	for _, diff := range membership.ListDiffs(previous, next) {
		if diff.After == nil {
			prefixes := slices.Concat(diff.Before.Read, diff.Before.Write)
			slices.Sort(prefixes)
			e.putSystem(append([]byte{tagRemovedMember}, diff.Before.Name...), wire.AppendStrings(nil, slices.Compact(prefixes)))
		}
	}
}
