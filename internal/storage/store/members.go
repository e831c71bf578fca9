package store

import (
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/projection"
)

// Projections follows Members.
func (s *Store) Projections() *projection.Tracker { return &s.projections }

// NarrowMembers returns what this node keeps of members, which may be nil. An upstream of protocol version 2 gives a
// leaf the whole list. The leaf must drop the rest, because other upstreams send it no removal of those members.
func (s *Store) NarrowMembers(members *membership.List) *membership.List {
	if s.leafKey.IsZero() {
		return members
	}
	return projection.Project(members, members.SelectListedKey(s.leafKey, s.formerLeafKeys))
}

// selectMembers returns the list to publish after current, which may be nil. A leaf's list can be ahead of its
// position, so an upstream that lags may deliver an older one, which would undo a revocation.
func (s *Store) selectMembers(current *publishedState, received *membership.List) *membership.List {
	if current != nil && !s.leafKey.IsZero() && received.GetIdentity().Version < current.Members.GetIdentity().Version {
		return current.Members
	}
	return s.NarrowMembers(received)
}
