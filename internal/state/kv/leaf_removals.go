package kv

import (
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A leaf erases its replica only if a 'D' key names it. Absence from the member list is not enough, because a key
// rotation, a restore and a lost history also cause that.

func makeLeafRemovalKey(leaf identity.Key) []byte { return append([]byte{tagLeafRemoval}, leaf[:]...) }

// FindLeafRemoval returns the version of the member list in which an admin removed leaf by name. It returns 0 if
// there was no such removal, or if a later list had the key again.
func FindLeafRemoval(state State, leaf identity.Key) (membersVersion uint64, err error) {
	return readSystemNumber(state, makeLeafRemovalKey(leaf)...)
}

// logLeafRemovals records each leaf of removedNames whose key the current member list lacks.
func (e *Evaluator) logLeafRemovals(previous *membership.List, removedNames []string) {
	// A leader of version 2 would keep the record if the key was added again.
	if e.ClusterVersion() < version.V3 {
		return
	}
	for _, name := range removedNames {
		member := previous.FindByName(name)
		// One change can remove a name and add its key under another.
		if member.Role == membership.RoleLeaf && e.members.FindByKey(member.Key) == nil {
			e.putSystemNumber(e.members.Version(), makeLeafRemovalKey(member.Key)...)
		}
	}
}

// deleteLeafRemovals deletes the record of each key that next adds to previous. Otherwise a later rotation of that
// key would count as its removal. After an error, roll back.
func (e *Evaluator) deleteLeafRemovals(previous, next *membership.List) error {
	for _, diff := range membership.ListDiffs(previous, next) {
		if diff.After == nil || previous.FindByKey(diff.After.Key) != nil {
			continue
		}
		key := makeLeafRemovalKey(diff.After.Key)
		membersVersion, err := readSystemNumber(e.overlay, key...)
		if err != nil {
			return err
		}
		if membersVersion != 0 {
			e.deleteSystem(key)
		}
	}
	return nil
}
