package keyindex

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

func TestScanInAnyOrderRepeatsItsOrderWhileKeysChange(t *testing.T) {
	x, random, logIndex := newIndex(t), rand.New(rand.NewPCG(1, 0)), uint64(1)
	x.StartHistory(logIndex)
	changeKeys := func(changeCount int) {
		for range changeCount {
			logIndex++
			kind := []record.Kind{record.KindPut, record.KindDelete}[random.IntN(2)]
			apply(t, x, logIndex, newChange(kind, fmt.Sprintf("%0*d", 4+12*random.IntN(3), random.IntN(3000)), logIndex))
		}
	}
	changeKeys(10_000)
	atIndex := logIndex
	expected := listKeys(t, x, engine.PageRequest{Query: engine.Query{AtIndex: atIndex}})
	// A page that ends at its limit of bytes continues before the last slot that it collected.
	scan := func(maxBytes int) (keys []string) {
		request := engine.PageRequest{
			Query: engine.Query{AtIndex: atIndex}, AllowsAnyOrder: true, MaxItems: 100, MaxBytes: maxBytes,
		}
		for hasMore := true; hasMore; {
			page, err := x.ReadPage(&request)
			require.NoError(t, err)
			for _, item := range page.Items {
				keys = append(keys, string(item.Key))
			}
			hasMore = request.Advance(page)
			// The expired tombstones free their slots, which new keys then take.
			x.TrimHistory(200, func(_ int, changeIndex, _ uint64) bool { return changeIndex <= atIndex })
			changeKeys(50)
		}
		return keys
	}
	first := scan(math.MaxInt)
	require.Equal(t, expected, slices.Sorted(slices.Values(first)))
	require.Equal(t, first, scan(20_000))
}

func TestScanInAnyOrderRefusesTheCursorOfAnotherIndex(t *testing.T) {
	x := newIndex(t)
	apply(t, x, 0, newChange(record.KindPut, "a", 2), newChange(record.KindPut, "b", 3))
	request := engine.PageRequest{AllowsAnyOrder: true, MaxItems: 1, MaxBytes: math.MaxInt}
	page, err := x.ReadPage(&request)
	require.NoError(t, err)
	require.True(t, request.Advance(page))
	_, err = newIndex(t).ReadPage(&request)
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
}
