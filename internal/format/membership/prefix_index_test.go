package membership

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestPrefixIndexMatchesTheSameKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func() (key []byte) {
		for range random.IntN(5) {
			key = append(key, "\x00a\xff"[random.IntN(3)])
		}
		return key
	}
	for range 2000 {
		var prefixes Prefixes
		for range random.IntN(6) {
			prefixes = append(prefixes, string(drawKey()))
		}
		index := prefixes.BuildIndex()
		for range 20 {
			key := drawKey()
			require.Equal(t, prefixes.ContainsKey(key), index.ContainsKey(key), "key %q in %q", key, prefixes)
		}
	}
}

func TestFormatBrieflyCountsTheOmittedPrefixes(t *testing.T) {
	require.Equal(t, `["a" "b"]`, Prefixes{"a", "b"}.FormatBriefly())
	require.Equal(t, `["a" "a" "a" "a" "a" "a" "a" "a"] and 9992 more`,
		slices.Repeat(Prefixes{"a"}, 10_000).FormatBriefly())
}

// BenchmarkGrantCheck checks a read of the last of a leaf's prefixes.
func BenchmarkGrantCheck(b *testing.B) {
	for _, prefixCount := range []int{1, 1000, 10_000} {
		leaf := Member{Name: "leaf", Key: identity.Key{2}, Role: RoleLeaf}
		for number := range prefixCount {
			leaf.Read = append(leaf.Read, fmt.Sprintf("truck/%d/", number))
		}
		list, err := NewList([]Member{{Name: "voter", Key: identity.Key{1}, Role: RoleVoter}, leaf})
		require.NoError(b, err)
		member, key := list.FindByKey(leaf.Key), []byte(leaf.Read[prefixCount-1]+"position")
		for name, containsKey := range map[string]func() bool{
			"scan":  func() bool { return member.Read.ContainsKey(key) },
			"index": func() bool { return list.IndexReadPrefixes(member).ContainsKey(key) },
		} {
			b.Run(fmt.Sprint(name, "/", prefixCount), func(b *testing.B) {
				for b.Loop() {
					if !containsKey() {
						b.Fatalf("key %q is not granted", key)
					}
				}
			})
		}
	}
}
