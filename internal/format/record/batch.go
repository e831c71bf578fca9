package record

import (
	"cmp"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
)

// InitialLogIndex is the log index of an empty store.
const InitialLogIndex = 1

// KeyValue is one version of a key.
type KeyValue struct {
	Key   []byte
	Value []byte
	// CreateIndex is the log index of the put that created the key.
	CreateIndex uint64
	// ModIndex is the log index of this version.
	ModIndex uint64
	// Version counts the puts since the key was created, from 1.
	Version uint64
	// Lease is the ID of the lease that the key is attached to, or 0.
	Lease int64
}

// Kind is the type of a change. The values are part of the disk format.
type Kind uint8

// The kinds of change. Every change is idempotent and names one key, so a
// replica applies it without reading and a prefix filter needs no other key.
const (
	KindPut    Kind = iota + 1 // uses every KeyValue field
	KindDelete                 // uses Key and ModIndex
	KindEvent                  // uses Key, Value and ModIndex; stays in the log only
	// System keys are a separate key space for leases and request IDs. They have
	// no log index and no history, and reach full replicas only.
	KindSystemPut    // uses Key and Value
	KindSystemDelete // uses Key
)

// IsSystem reports whether the change belongs to the system key space.
func (k Kind) IsSystem() bool { return k >= KindSystemPut }

// Change is one effect.
type Change struct {
	Kind Kind
	KeyValue
}

// IsMemberChange reports whether c is an event with an empty topic, which only the
// leader appends. Its value is an encoded membership.Diff.
func (c *Change) IsMemberChange() bool { return c.Kind == KindEvent && len(c.Key) == 0 }

// HasPrevious reports whether the change replaced or deleted a version of its key.
func (c *Change) HasPrevious() bool {
	return c.Kind == KindDelete || (c.Kind == KindPut && c.Version > 1)
}

// ListMemberChanges returns one event at logIndex for each member that differs between two lists.
func ListMemberChanges(before, after *membership.List, logIndex uint64) []Change {
	var events []Change
	for _, diff := range membership.ListDiffs(before, after) {
		events = append(events, Change{Kind: KindEvent, KeyValue: KeyValue{Value: diff.Encode(), ModIndex: logIndex}})
	}
	return events
}

// Batch moves a store from BaseLogIndex to LastLogIndex. The changes of one
// request share a ModIndex, and ModIndex never decreases within a batch. A batch
// filtered for a leaf may span several Raft entries and skip log indexes.
type Batch struct {
	BaseLogIndex uint64
	LastLogIndex uint64
	// ClusterTime is a replicated clock that never runs faster than real time.
	ClusterTime time.Duration
	// Members is the new member list, or nil. At most one of it and MemberDelta is set.
	Members *membership.List
	// MemberDelta changes the previous list. A node of protocol version 2 cannot decode a batch that has one.
	MemberDelta *membership.Delta
	Changes     []Change
}

// GetMembersVersion returns the version of the member list that b introduces, or 0 if it leaves the list unchanged.
func (b *Batch) GetMembersVersion() uint64 {
	if b.MemberDelta != nil {
		return b.MemberDelta.Version()
	}
	return b.Members.GetIdentity().Version
}

// SetMembers makes b change the member list from previous, which may be nil, to next. A list that protocol version 2
// accepts is logged whole, because its followers store the same bytes as all others.
func (b *Batch) SetMembers(previous, next *membership.List) {
	b.Members, b.MemberDelta = next, nil
	if previous != nil && next != nil && !next.FitsVersion2() {
		b.Members, b.MemberDelta = nil, membership.NewDelta(previous, next)
	}
}

// ApplyMembers returns the member list after b, given the one before it.
func (b *Batch) ApplyMembers(previous *membership.List) (*membership.List, error) {
	if b.MemberDelta != nil {
		return previous.Apply(b.MemberDelta)
	}
	return cmp.Or(b.Members, previous), nil
}
