package membership

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/wire"
)

// Delta turns one list into a later version, and its size depends only on the members that differ. It is immutable.
//
//	delta:    base identity | version | last Raft ID | removed names | updated members | added members
//	identity: version | checksum (8 bytes)
type Delta struct {
	base                Identity
	version, lastRaftID uint64
	removed             []string
	updated             []Member // each replaces the member with its name, at the same index
	added               []Member // after the others; the name may be among removed
}

// NewDelta returns the delta that turns before into after, including the order of the members.
// It skips the members that the lists share without reading them.
func NewDelta(before, after *List) *Delta {
	delta := &Delta{base: before.GetIdentity(), version: after.version, lastRaftID: after.lastRaftID}
	var comparer memberComparer
	remaining := after.members
	for _, member := range before.members {
		if len(remaining) == 0 || (remaining[0] != member && remaining[0].Name != member.Name) {
			delta.removed = append(delta.removed, member.Name)
			continue
		}
		if !comparer.isEqual(member, remaining[0]) {
			delta.updated = append(delta.updated, *remaining[0])
		}
		remaining = remaining[1:]
	}
	delta.added = copyMembers(remaining)
	return delta
}

// memberComparer compares encodings, so that it covers every field.
type memberComparer struct{ first, second []byte }

func (c *memberComparer) isEqual(first, second *Member) bool {
	if first == second {
		return true
	}
	c.first, c.second = first.Append(c.first[:0]), second.Append(c.second[:0])
	return bytes.Equal(c.first, c.second)
}

// Base returns the identity of the only list that the delta applies to.
func (d *Delta) Base() Identity { return d.base }

// Version returns the version of the list that the delta produces.
func (d *Delta) Version() uint64 { return d.version }

// Len returns the number of members that the delta changes.
func (d *Delta) Len() int { return len(d.removed) + len(d.updated) + len(d.added) }

// Edit returns the next version. Each of updated replaces the member with its name. A voter whose RaftID is 0
// gets a new one.
func (l *List) Edit(removedNames []string, updated, added []Member) (*List, error) {
	changed, lastRaftID := l.assignRaftIDs(slices.Concat(updated, added))
	updated, added = changed[:len(updated)], changed[len(updated):]
	return l.Apply(&Delta{
		base: l.GetIdentity(), version: l.version + 1, lastRaftID: lastRaftID,
		removed: removedNames, updated: updated, added: added,
	})
}

// Apply returns the validated list that delta makes of l, which may be nil.
func (l *List) Apply(delta *Delta) (*List, error) {
	if own := l.GetIdentity(); l == nil || own != delta.base {
		return nil, fmt.Errorf("the delta applies to member list version %d with checksum %x, not to version %d with %x",
			delta.base.Version, delta.base.Checksum, own.Version, own.Checksum)
	}
	replacements, err := l.findReplacements(delta)
	if err != nil {
		return nil, err
	}
	members := make([]*Member, 0, len(l.members)+len(delta.added))
	for _, member := range l.members {
		if replacement, isChanged := replacements[member]; !isChanged {
			members = append(members, member)
		} else if replacement != nil {
			members = append(members, replacement)
		}
	}
	for index := range delta.added {
		members = append(members, &delta.added[index])
	}
	if !l.byKey.hasCapacity(len(members)) {
		return buildList(delta.version, delta.lastRaftID, copyMembers(members))
	}
	next := &List{
		version: delta.version, lastRaftID: delta.lastRaftID, members: members,
		byKey: l.byKey.fork(), byName: l.byName.fork(), memberBytes: l.memberBytes, checksum: l.checksum,
	}
	var scratch []byte
	for member := range replacements { // first, because two members may swap their keys
		next.unindexMember(member, &scratch)
	}
	for _, changed := range [][]Member{delta.updated, delta.added} {
		for index := range changed {
			if _, err := next.indexMember(&changed[index], &scratch); err != nil {
				return nil, err
			}
		}
	}
	if err := next.finish(); err != nil {
		return nil, err
	}
	return next, nil
}

// findReplacements maps each member that delta updates to its replacement, and each that it removes to nil.
func (l *List) findReplacements(delta *Delta) (map[*Member]*Member, error) {
	replacements := map[*Member]*Member{}
	replace := func(name string, replacement *Member) error {
		member := l.FindByName(name)
		if member == nil {
			return fmt.Errorf("no member has the name %q", name)
		}
		if _, isChanged := replacements[member]; isChanged {
			return fmt.Errorf("the change removes or updates one name twice: %q", name)
		}
		replacements[member] = replacement
		return nil
	}
	for _, name := range delta.removed {
		if err := replace(name, nil); err != nil {
			return nil, err
		}
	}
	for index := range delta.updated {
		if err := replace(delta.updated[index].Name, &delta.updated[index]); err != nil {
			return nil, err
		}
	}
	return replacements, nil
}

// Append appends the encoding of d.
func (d *Delta) Append(buffer []byte) []byte {
	buffer = wire.AppendUint(d.base.Append(buffer), d.version)
	buffer = wire.AppendStrings(wire.AppendUint(buffer, d.lastRaftID), d.removed)
	return AppendMembers(AppendMembers(buffer, d.updated), d.added)
}

// ReadDelta reads the output of Delta.Append. Apply validates the members.
func ReadDelta(decoder *wire.Decoder) *Delta {
	return &Delta{
		base: ReadIdentity(decoder), version: decoder.ReadUint(), lastRaftID: decoder.ReadUint(),
		removed: decoder.ReadStrings(), updated: ReadMembers(decoder), added: ReadMembers(decoder),
	}
}

// Append appends the encoding of i.
func (i Identity) Append(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(wire.AppendUint(buffer, i.Version), i.Checksum)
}

// ReadIdentity reads the output of Identity.Append.
func ReadIdentity(decoder *wire.Decoder) Identity {
	version := decoder.ReadUint()
	var checksum [8]byte
	decoder.ReadFixed(checksum[:])
	return Identity{Version: version, Checksum: binary.LittleEndian.Uint64(checksum[:])}
}
