package membership

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/wire"
)

// Diff is the change of one member. Before is nil for an addition, and After for a removal.
type Diff struct {
	Before, After *Member
}

// ListDiffs returns the removals, and then the additions and updates, that turn before into after.
// A nil before has no members.
func ListDiffs(before, after *List) []Diff {
	delta := NewDelta(cmp.Or(before, &List{}), after)
	var diffs []Diff
	for _, name := range delta.removed {
		if after.FindByName(name) == nil {
			diffs = append(diffs, Diff{Before: before.FindByName(name)})
		}
	}
	var comparer memberComparer
	for _, changed := range slices.Concat(delta.updated, delta.added) {
		previous, member := before.FindByName(changed.Name), after.FindByName(changed.Name)
		if previous == nil || !comparer.isEqual(previous, member) { // it may only have moved to the end
			diffs = append(diffs, Diff{Before: previous, After: member})
		}
	}
	return diffs
}

// HashMembers returns a value other than 0 that identifies the fields of members that an update can replace.
func HashMembers(members []Member) uint64 {
	var encoded []byte
	for _, member := range members {
		member.RaftID, member.Learner = 0, false
		encoded = appendOptionalMember(encoded, &member)
	}
	digest := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// Encode returns Before and After, each as a count of 0 or 1 and that many members.
func (d Diff) Encode() []byte {
	return appendOptionalMember(appendOptionalMember(nil, d.Before), d.After)
}

// DecodeDiff decodes the output of Diff.Encode.
func DecodeDiff(encoded []byte) (Diff, error) {
	decoder := wire.NewDecoder(encoded)
	diff := Diff{Before: readOptionalMember(decoder), After: readOptionalMember(decoder)}
	if diff.Before == nil && diff.After == nil {
		decoder.Failf("it has no member")
	}
	if err := decoder.Finish(); err != nil {
		return Diff{}, fmt.Errorf("decode member change: %w", err)
	}
	return diff, nil
}

func appendOptionalMember(buffer []byte, member *Member) []byte {
	if member == nil {
		return AppendMembers(buffer, nil)
	}
	return AppendMembers(buffer, []Member{*member})
}

func readOptionalMember(decoder *wire.Decoder) *Member {
	members := ReadMembers(decoder)
	if len(members) > 1 {
		decoder.Failf("count is %d, expected 0 or 1", len(members))
	}
	if len(members) == 0 {
		return nil
	}
	return &members[0]
}
