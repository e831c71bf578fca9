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
	return projection.Project(members, s.leafKey)
}
