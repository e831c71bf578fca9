package snapshot

import (
	"sort"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// A share comes from one read in each of sampleCount parts of the backlog.
// At 1 KB for a value, the reads hold about 8 changes of a leaf with minShare.
const (
	sampleCount = 64
	sampleBytes = 32 << 10
)

// EstimateShare returns the fraction of the log after afterIndex, through lastIndex, that filter selects. The fraction
// of the stored bytes would not do: the busiest of 240 equally large prefixes can get a tenth of the writes.
func EstimateShare(log *wal.Log, afterIndex, lastIndex uint64, filter store.Filter) float64 {
	if filter.IncludeSystem {
		return 1
	}
	prefixes, partBytes := filter.Prefixes.BuildIndex(), log.EstimateBytesAfter(afterIndex)/sampleCount
	var selectedBytes, totalBytes float64
	for partCount := 0; afterIndex < lastIndex && partCount <= sampleCount; partCount++ {
		// The parts have equal sizes. Equal entry counts would miss a short burst of large entries.
		endBytes := log.EstimateBytesAfter(afterIndex) - partBytes
		entryCount := 1 + sort.Search(int(lastIndex-afterIndex-1), func(offset int) bool {
			return log.EstimateBytesAfter(afterIndex+1+uint64(offset)) <= endBytes
		})
		// The read starts in the middle, because a part that ends in a burst may begin with small entries.
		from, through := afterIndex+1+uint64(entryCount/2), afterIndex+uint64(entryCount)
		entries, _, _ := log.ReadHistory(from, through, sampleBytes) // a range that is missing adds no sample
		weight := float64(entryCount) / float64(max(1, len(entries)))
		for _, entry := range entries {
			selected, total := measureEntry(entry, prefixes)
			selectedBytes += weight * float64(selected)
			totalBytes += weight * float64(total)
		}
		afterIndex = through
	}
	return selectedBytes / max(1, totalBytes)
}

// measureEntry returns the size of the keys and values within prefixes, and that of all.
func measureEntry(entry wal.Entry, prefixes membership.PrefixIndex) (selectedBytes, totalBytes int) {
	if header, _ := record.DecodeHeader(entry.Data); header.HasMembers { // the list can take 20 ms to decode
		return 0, 0
	}
	batch, locations, err := record.DecodeMetadata(entry.Data)
	if err != nil { // the entry has no batch, or a replay will report the damage
		return 0, 0
	}
	for index, change := range batch.Changes {
		changeBytes := len(change.Key) + int(locations[index].Length)
		totalBytes += changeBytes
		if !change.Kind.IsSystem() && prefixes.ContainsKey(change.Key) {
			selectedBytes += changeBytes
		}
	}
	return selectedBytes, totalBytes
}
