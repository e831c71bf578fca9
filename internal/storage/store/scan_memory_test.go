package store_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

func TestScanReusesTheBuffersOfKeysOnlyOnRequest(t *testing.T) {
	const keyCount = 20_000
	replica := newReplica(t, store.Options{})
	var puts []record.Change
	var expectedKeys []string
	for index := range keyCount {
		expectedKeys = append(expectedKeys, fmt.Sprintf("key/%08d", index))
		puts = append(puts, newPut(expectedKeys[index], nil))
	}
	require.NoError(t, commitChanges(replica, puts...))
	for _, reusesKeys := range []bool{false, true} {
		var keys []string
		addresses := map[*byte]bool{}
		query := store.Query{KeysOnly: true, ReusesKeys: reusesKeys}
		require.NoError(t, replica.Scan(nil, nil, query, func(pair record.KeyValue) bool {
			keys, addresses[&pair.Key[0]] = append(keys, string(pair.Key)), true
			return true
		}))
		require.Equal(t, expectedKeys, keys)
		if reusesKeys {
			require.Less(t, len(addresses), keyCount/4)
		} else {
			require.Len(t, addresses, keyCount)
		}
	}
}
