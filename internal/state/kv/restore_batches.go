package kv

import (
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// SplitRestoreChanges divides changes, which are all at logIndex, into one or more parts of at most maxEffectBytes,
// because nodes cannot copy an entry of any size. It modifies changes, so that part N is at logIndex+N.
func SplitRestoreChanges(changes []record.Change, logIndex uint64) (parts [][]record.Change) {
	start, partBytes := 0, 0
	for index := range changes {
		change := &changes[index]
		changeBytes := getSize(&change.KeyValue)
		if partBytes+changeBytes > maxEffectBytes && index > start {
			parts = append(parts, changes[start:index:index])
			start, partBytes = index, 0
		}
		partBytes += changeBytes
		if change.Kind.IsSystem() {
			continue
		}
		change.ModIndex = logIndex + uint64(len(parts))
		if change.CreateIndex == logIndex {
			change.CreateIndex = change.ModIndex
		}
	}
	return append(parts, changes[start:])
}

// IsRestoredFrom reports whether the last restore in the history of state continued from position.
func IsRestoredFrom(state State, position store.Position) (bool, error) {
	if firstIndex := position.RaftIndex + 1; state.FoundingIndex() <= firstIndex {
		return state.FoundingIndex() == firstIndex, nil
	}
	// The restore may have written several entries, so only its cluster time identifies position.
	restoreTime, err := readSystemNumber(state, tagRestoreTime)
	return restoreTime == computeRestoreTime(position), err
}

// computeRestoreTime returns the value of tagRestoreTime after a restore from position.
func computeRestoreTime(position store.Position) uint64 {
	return uint64(position.ClusterTime + LeaseSlack + 1)
}
