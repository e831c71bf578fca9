// Package consumergroup defines the keys of a consumer group, which its members write and the leader summarizes.
//
//	peerlog-group/NAME/config             Config as JSON; the first member creates it
//	peerlog-group/NAME/cursors/PARTITION  the cursor of the partition, once its first owner has started
//	peerlog-group/NAME/members/LEASE      (empty), on the member's lease
//	peerlog-group/NAME/owners/PARTITION   (empty), on the owner's lease; its mod index guards each commit
package consumergroup

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// RootPrefix starts the keys of every group.
const RootPrefix = "peerlog-group/"

// Kind is the segment after the name of the group.
type Kind string

// The kinds of key, in their order. The leased ones are adjacent, so one watch follows them and no cursor.
const (
	KindConfig Kind = "config"
	KindCursor Kind = "cursors"
	KindMember Kind = "members"
	KindOwner  Kind = "owners"
)

// Config is what all members of a group must agree on, because the cursors depend on it.
type Config struct {
	PartitionCount  int `json:"partitions"`
	KeySegmentCount int `json:"key_segments"`
	// Selection describes the events.
	Selection string `json:"selection"`
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,128}$`)

// ValidateName refuses a name that is not one segment of a key, or is unfit for the label of a metric.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("the group name %q must have 1 to 128 letters, digits, dots, hyphens or underscores", name)
	}
	return nil
}

// MakePrefix returns the prefix of the keys of kind. For KindConfig that is the whole key.
func MakePrefix(name string, kind Kind) string { return RootPrefix + name + "/" + string(kind) }

// MakeKey returns the key of kind that ends with suffix.
func MakeKey(name string, kind Kind, suffix any) string {
	return fmt.Sprint(MakePrefix(name, kind), "/", suffix)
}

// Key is a parsed key.
type Key struct {
	Name string
	Kind Kind
	// Partition is set for KindCursor and KindOwner.
	Partition int
}

// ParseKey reports false for a key that no member writes.
func ParseKey(key string) (parsed Key, isValid bool) {
	relative, isValid := strings.CutPrefix(key, RootPrefix)
	name, rest, _ := strings.Cut(relative, "/")
	kind, suffix, _ := strings.Cut(rest, "/")
	parsed = Key{Name: name, Kind: Kind(kind)}
	switch parsed.Kind {
	case KindConfig:
		return parsed, isValid && rest == kind
	case KindMember:
		return parsed, isValid
	case KindCursor, KindOwner:
		parsed.Partition, _ = strconv.Atoi(suffix) // the comparison below rejects a bad number
		return parsed, isValid && parsed.Partition >= 0 && strconv.Itoa(parsed.Partition) == suffix
	default:
		return parsed, false
	}
}
