package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
)

func makeOverlayEntry(key []byte) *overlayEntry {
	change := record.Change{Kind: record.KindPut, KeyValue: record.KeyValue{Key: key}}
	return &overlayEntry{Change: change, hash: hashKey(key)}
}

func listEntries(space *overlaySpace, start, end []byte) (entries []*overlayEntry) {
	for cursor := space.seek(start, end, false); cursor.entry != nil; cursor.advance() {
		entries = append(entries, cursor.entry)
	}
	return entries
}

func TestOverlayScanFindsEveryCurrentEntry(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawKey := func() (key []byte) {
			for range 2 + random.IntN(3) {
				key = append(key, "\x00ab\xff"[random.IntN(4)])
			}
			return key
		}
		space := newOverlay(nil).getSpace(false)
		var entries []*overlayEntry
		requireScan := func() {
			start := drawKey()
			end := membership.GetPrefixEnd(start)
			if random.IntN(20) == 0 {
				end = drawKey()
			}
			latest := map[string]*overlayEntry{}
			for _, entry := range entries {
				if key := string(entry.Key); key >= string(start) && (end == nil || key < string(end)) {
					latest[key] = entry
				}
			}
			actual := listEntries(space, start, end)
			require.Len(t, actual, len(latest), "seed %d", seed)
			for index, key := range slices.Sorted(maps.Keys(latest)) {
				require.Same(t, latest[key], actual[index], "seed %d", seed)
			}
		}
		for range 500 {
			switch choice := random.IntN(10); {
			case choice < 5:
				entries = append(entries, makeOverlayEntry(drawKey()))
				previous := space.insert(entries[len(entries)-1])
				if choice == 0 { // a transaction that scans, and is rolled back
					requireScan()
					space.remove(entries[len(entries)-1], previous)
					entries = entries[:len(entries)-1]
				}
			case choice < 7 && len(entries) > 0:
				space.remove(entries[0], nil)
				entries = entries[1:]
			case random.IntN(30) == 0:
				space.scanned.scanCount = scansPerPeriod
			default:
				requireScan()
			}
		}
	}
}

func TestScansOfLocksLeaveOtherKeysUnordered(t *testing.T) {
	space := newOverlay(nil).getSpace(false)
	for number := range 10_000 {
		space.insert(makeOverlayEntry(fmt.Appendf(nil, "jobs/%d", number)))
		for _, format := range []string{"a/locks/%06d/", "z/locks/%06d/"} {
			prefix := fmt.Appendf(nil, format, number)
			require.Empty(t, listEntries(space, prefix, membership.GetPrefixEnd(prefix)))
		}
	}
	require.Zero(t, space.order.Len())
}
