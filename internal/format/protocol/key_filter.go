package protocol

import (
	"bytes"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/delvane/peerlog/internal/base/wire"
)

// MaxPartitionCount bounds the partitions of a KeyFilter.
const MaxPartitionCount = 256

// KeyFilter, of version 3, selects some keys of a watch's range. The zero value selects all of them.
type KeyFilter struct {
	// Pattern is a prefix in which each * matches the rest of a segment, that is, every byte up to the next slash.
	Pattern string
	// PartitionCount, if not 0, selects the keys of Partition alone. The partition of a key depends on its first
	// KeySegmentCount segments, or on all of them if that is 0.
	PartitionCount  uint64
	Partition       uint64
	KeySegmentCount uint64
}

// IsZero reports whether the filter selects every key.
func (f *KeyFilter) IsZero() bool { return f.Pattern == "" && f.PartitionCount == 0 }

// GetPatternPrefix returns the prefix that all keys which match pattern share.
func GetPatternPrefix(pattern string) string {
	prefix, _, _ := strings.Cut(pattern, "*")
	return prefix
}

// Validate refuses a * within a segment, so that Matches needs no backtracking, and a pattern outside keys.
func (f *KeyFilter) Validate(keys KeyRange) error {
	wildcardCount := strings.Count(f.Pattern, "*")
	switch {
	case len(f.Pattern) > MaxKeyBytes:
		return Errorf(CodeTooLarge, "pattern has %d bytes, above the limit of %d", len(f.Pattern), MaxKeyBytes)
	case wildcardCount != strings.Count(f.Pattern+"/", "*/"):
		return Errorf(CodeInvalidArgument, "pattern %q has a * that is not at the end of a segment", f.Pattern)
	case f.Pattern != "" && !keys.Overlaps(NewPrefixRange([]byte(GetPatternPrefix(f.Pattern)))):
		return Errorf(CodeInvalidArgument, "pattern %q cannot match %s", f.Pattern, keys)
	case f.PartitionCount > MaxPartitionCount || f.Partition >= max(f.PartitionCount, 1):
		return Errorf(CodeInvalidArgument, "the filter selects partition %d of %d, expected one of at most %d",
			f.Partition, f.PartitionCount, MaxPartitionCount)
	}
	return nil
}

// Matches reports whether the filter selects key.
func (f *KeyFilter) Matches(key []byte) bool {
	partition, isMatch := f.FindPartition(key)
	return isMatch && partition == f.Partition
}

// FindPartition reports whether key matches the pattern, and returns its partition, which is 0 if there are none.
func (f *KeyFilter) FindPartition(key []byte) (partition uint64, isMatch bool) {
	if f.Pattern != "" && !matchesPattern(f.Pattern, key) {
		return 0, false
	}
	if f.PartitionCount == 0 {
		return 0, true
	}
	return f.computePartition(key), true
}

func matchesPattern(pattern string, key []byte) bool {
	for {
		literal, rest, hasWildcard := strings.Cut(pattern, "*")
		if len(key) < len(literal) || string(key[:len(literal)]) != literal {
			return false
		}
		if !hasWildcard || rest == "" {
			return true
		}
		key = key[len(literal):]
		slashIndex := bytes.IndexByte(key, '/')
		if slashIndex < 0 {
			return false
		}
		pattern, key = rest, key[slashIndex:]
	}
}

// computePartition must never change, because the saved cursors of consumer groups depend on it.
func (f *KeyFilter) computePartition(key []byte) uint64 {
	remainingCount := f.KeySegmentCount
	for index := 0; index < len(key) && remainingCount > 0; index++ {
		if key[index] != '/' {
			continue
		}
		if remainingCount--; remainingCount == 0 {
			key = key[:index]
		}
	}
	return xxhash.Sum64(key) % f.PartitionCount
}

// AppendKeyFilter appends: pattern | partition count | partition | key segment count.
func AppendKeyFilter(buffer []byte, filter *KeyFilter) []byte {
	buffer = wire.AppendBytes(buffer, filter.Pattern)
	buffer = wire.AppendUint(buffer, filter.PartitionCount)
	buffer = wire.AppendUint(buffer, filter.Partition)
	return wire.AppendUint(buffer, filter.KeySegmentCount)
}

func readKeyFilter(decoder *wire.Decoder) KeyFilter {
	return KeyFilter{
		Pattern:         decoder.ReadString(),
		PartitionCount:  decoder.ReadUint(),
		Partition:       decoder.ReadUint(),
		KeySegmentCount: decoder.ReadUint(),
	}
}
