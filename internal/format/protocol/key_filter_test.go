package protocol

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPatternMatchesWithinOneSegment(t *testing.T) {
	for pattern, expectedByKey := range map[string]map[string]bool{
		"truck/*/done/": {
			"truck/7/done/42": true, "truck//done/": true,
			"truck/7/done": false, "truck/7/8/done/42": false, "truck/7": false, "trucks/7/done/": false,
		},
		"*/truck-*/x": {"a/truck-7/xy": true, "a/van-7/x": false},
		"truck/*":     {"truck/7": true, "truck/7/route": true, "truck": false},
	} {
		filter := KeyFilter{Pattern: pattern}
		require.NoError(t, filter.Validate(NewPrefixRange(nil)))
		for key, expected := range expectedByKey {
			require.Equal(t, expected, filter.Matches([]byte(key)), "pattern %q, key %q", pattern, key)
		}
	}
	for _, filter := range []KeyFilter{
		{Pattern: "truck/*x/"}, {Pattern: "truck/**/"}, {Pattern: "van/*/"}, {PartitionCount: 4, Partition: 4},
	} {
		require.Equal(t, CodeInvalidArgument, GetCode(filter.Validate(NewPrefixRange([]byte("truck/")))), filter)
	}
}

// Saved cursors depend on these numbers.
func TestPartitionsAreStable(t *testing.T) {
	wholeKey, twoSegments := KeyFilter{PartitionCount: 16}, KeyFilter{PartitionCount: 16, KeySegmentCount: 2}
	var partitions []uint64
	for number := range 4 {
		truck := fmt.Append(nil, "truck/", number)
		partitions = append(partitions, wholeKey.computePartition(truck))
		require.Equal(t, partitions[number], twoSegments.computePartition(append(truck, "/done/42"...)))
	}
	require.Equal(t, []uint64{1, 4, 10, 10}, partitions)
}

func TestWatchRequestKeepsItsFieldsOfVersion3(t *testing.T) {
	request := &WatchRequest{
		KeyRange: NewPrefixRange([]byte("a")), SinceUnixMillis: 7, ClaimPrefix: "b",
		Filter: KeyFilter{Pattern: "a*/", PartitionCount: 4, Partition: 3, KeySegmentCount: 2},
	}
	decoded, err := DecodeWatchRequest(AppendWatchRequest(nil, request))
	require.NoError(t, err)
	require.Equal(t, request, decoded)
}
