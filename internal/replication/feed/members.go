package feed

import (
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/projection"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// memberSource decides which member list one child gets, and when.
type memberSource struct{ child *child }

func (s memberSource) getProjections() *projection.Tracker {
	return s.child.server.config.Store.Projections()
}

func (s memberSource) isVersion2() bool { return s.child.stream.Version() < version.V3 }

// getNewest returns the child's part of a list that is at least as new as the store's.
// It returns nil for a child that checkVersion refuses for that list.
func (s memberSource) getNewest() *membership.List {
	members := s.getProjections().Project(s.child.key)
	if s.isVersion2() {
		return members.SelectVersion2AdmissionList(s.child.key)
	}
	return members
}

// getNewer returns nil if nothing has changed for the child since membersVersion.
func (s memberSource) getNewer(membersVersion uint64) *membership.List {
	changeVersion := s.getProjections().GetChangeVersion(s.child.key)
	if s.isVersion2() { // it may hold a whole list, and admit a member that its projection has never had
		changeVersion = s.child.server.config.Store.Members().Version()
	}
	if changeVersion <= membersVersion {
		return nil
	}
	return s.getNewest()
}

// selectForEntry returns the list that replaces the one of membersVersion in a leaf's entry, or nil. It ignores what
// was sent before, because the leaf drops any entry that another stream has delivered first. So whichever stream
// delivers a change that affects the leaf, the leaf has a list at least that new.
func (s memberSource) selectForEntry(membersVersion uint64) *membership.List {
	return s.getNewer(membersVersion - 1)
}

// checkVersion refuses a follower or a relay that could not hold the whole list. With a part of it, that node would
// tell the other members that they were removed.
func (s memberSource) checkVersion(members *membership.List) *refusal {
	if s.child.role == membership.RoleLeaf || !s.isVersion2() || members.FitsVersion2() {
		return nil
	}
	return s.newUpgradeRefusal()
}

// checkEntries is checkVersion for the lists in entries.
func (s memberSource) checkEntries(entries []wal.Entry) error {
	for _, entry := range entries {
		if !record.FitsVersion2(entry.Data) && s.isVersion2() {
			return s.newUpgradeRefusal()
		}
	}
	return nil
}

func (s memberSource) newUpgradeRefusal() *refusal {
	return newRefusal(refusedUnavailable, "the member list has outgrown protocol version 2, which holds %d members; "+
		"upgrade this %s", membership.MaxVersion2Members, s.child.role)
}
