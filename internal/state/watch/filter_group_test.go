package watch

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

func TestSubscriptionsThatDifferInTheirPartitionShareOneFilter(t *testing.T) {
	const groupCount, partitionCount = 5, 16
	var index subscriptionIndex
	var subscriptions []*subscription
	for _, pattern := range []string{"", "truck/*/done/"} {
		for number := range uint64(groupCount * partitionCount) {
			added := &subscription{request: &protocol.WatchRequest{
				KeyRange: protocol.NewPrefixRange([]byte("truck/")), OmitDeletes: pattern == "",
				Filter: protocol.KeyFilter{Pattern: pattern, PartitionCount: partitionCount, Partition: number % partitionCount},
			}}
			index.add(added)
			subscriptions = append(subscriptions, added)
		}
	}
	filterCount := 0
	index.ranges.visitContaining([]byte("truck/1"), func(*filterGroup) { filterCount++ })
	require.Equal(t, 2, filterCount)

	random := rand.New(rand.NewPCG(1, 0))
	random.Shuffle(len(subscriptions), func(a, b int) {
		subscriptions[a], subscriptions[b] = subscriptions[b], subscriptions[a]
	})
	for ; len(subscriptions) > 0; subscriptions = subscriptions[1:] {
		key := fmt.Appendf(nil, "truck/%d/%s/", random.IntN(100), []string{"done", "route"}[random.IntN(2)])
		kind := []record.Kind{record.KindPut, record.KindDelete, record.KindEvent}[random.IntN(3)]
		expected, visited := map[*subscription]int{}, map[*subscription]int{}
		for _, candidate := range subscriptions {
			if isSelected(candidate.request, kind, key) {
				expected[candidate]++
			}
		}
		index.visitSelecting(kind, key, func(target *subscription) { visited[target]++ })
		require.Equal(t, expected, visited)
		index.remove(subscriptions[0])
	}
	require.Empty(t, index.groups)
}
