package membership

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/delvane/peerlog/internal/base/wire"
)

// Diff is the change of one member. Before is nil for an addition, and After for a removal.
type Diff struct {
	Before, After *Member
}

// ListDiffs returns the removals, and then the additions and updates, that turn before into after.
// A nil before has no members.
func ListDiffs(before, after *List) []Diff {
	before = cmp.Or(before, &List{})
	var diffs []Diff
	for index := range before.members {
		if member := &before.members[index]; after.FindByName(member.Name) == nil {
			diffs = append(diffs, Diff{Before: member})
		}
	}
	for index := range after.members {
		member := &after.members[index]
		previous := before.FindByName(member.Name)
		if !bytes.Equal(appendOptionalMember(nil, previous), appendOptionalMember(nil, member)) {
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
