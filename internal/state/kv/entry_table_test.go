package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEntryTableSeparatesKeysWithEqualHashes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var table entryTable
	expected := map[uint64]*overlayEntry{}
	for range 20_000 {
		number := random.Uint64N(1000)
		key, hash := fmt.Append(nil, number), number/3*minBucketCount
		require.Same(t, expected[number], table.find(key, hash), "key %s", key)
		if found := expected[number]; found != nil {
			table.remove(found)
			delete(expected, number)
		} else {
			expected[number] = makeOverlayEntry(key)
			expected[number].hash = hash
			table.add(expected[number])
		}
		require.Equal(t, len(expected), table.count)
	}
}
