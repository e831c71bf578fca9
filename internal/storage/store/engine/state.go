package engine

import (
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// Position identifies the last applied entry.
type Position struct {
	RaftIndex, Term, LogIndex uint64
	ClusterTime               time.Duration
}

// Filter selects the part of the state that a store or a snapshot holds. The
// member list is always included.
type Filter struct {
	Prefixes      membership.Prefixes
	IncludeSystem bool
}

// IsFull reports whether f selects everything.
func (f Filter) IsFull() bool { return f.IncludeSystem && slices.Contains(f.Prefixes, "") }

// Equal reports whether both filters have the same fields.
func (f Filter) Equal(other Filter) bool {
	return f.IncludeSystem == other.IncludeSystem && slices.Equal(f.Prefixes, other.Prefixes)
}

// Append appends the encoding of f.
//
//	prefix count | prefix... | include system (1 byte)
func (f Filter) Append(buffer []byte) []byte {
	return wire.AppendBool(wire.AppendStrings(buffer, f.Prefixes), f.IncludeSystem)
}

// ReadFilter reads the output of Filter.Append.
func ReadFilter(decoder *wire.Decoder) Filter {
	return Filter{Prefixes: decoder.ReadStrings(), IncludeSystem: decoder.ReadBool()}
}

// State is everything that a store holds besides its keys.
type State struct {
	Position
	Members *membership.List // nil until known
	Filter  Filter
}

// Append appends the encoding of s. The enclosing format carries the version.
//
//	Raft index | term | log index | cluster time | filter | member list length | member list
func (s State) Append(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, s.RaftIndex), s.Term), s.LogIndex)
	buffer = s.Filter.Append(wire.AppendInt(buffer, int64(s.ClusterTime)))
	return membership.AppendOptionalList(buffer, s.Members)
}

// ReadState reads the output of State.Append.
func ReadState(decoder *wire.Decoder) State {
	return State{
		Position: Position{decoder.ReadUint(), decoder.ReadUint(), decoder.ReadUint(), time.Duration(decoder.ReadInt())},
		Filter:   ReadFilter(decoder),
		Members:  membership.ReadOptionalList(decoder),
	}
}
