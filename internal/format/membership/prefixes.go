package membership

import (
	"bytes"
	"slices"
)

// Prefixes is a set of key prefixes. The empty prefix matches every key; an
// empty set matches none.
type Prefixes []string

// AllPrefixes matches every key.
var AllPrefixes = Prefixes{""}

// ContainsKey reports whether key starts with one of the prefixes.
func (p Prefixes) ContainsKey(key []byte) bool {
	return slices.ContainsFunc(p, func(prefix string) bool { return hasPrefix(key, prefix) })
}

// GetPrefixEnd returns the smallest key above every key that starts with
// prefix, or nil if there is none.
func GetPrefixEnd(prefix []byte) []byte {
	for index, value := range slices.Backward(prefix) {
		if value != 0xff {
			return append(bytes.Clone(prefix[:index]), value+1)
		}
	}
	return nil
}

func hasPrefix(key []byte, prefix string) bool {
	return len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix
}
