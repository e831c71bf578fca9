package indexstore

import (
	"cmp"
	"slices"

	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
	"github.com/delvane/peerlog/internal/storage/store/keyindex"
)

// entriesPerPartition consecutive log entries are verified in the same pass, so that reads stay sequential.
const entriesPerPartition = 1024

// addMissingChecksums sets the block checksums of the missingCount locations that a program of protocol
// version 1 has checkpointed. It runs before the first read, which could not detect a misplaced block otherwise.
// Each pass takes whole sources with about maxGroupSize locations, so memory is bounded and no source is read twice.
func (e *indexEngine) addMissingChecksums(missingCount int) error {
	passCount := uint64(missingCount/maxGroupSize + 1)
	for pass := range passCount {
		groups := map[datafile.Source][]areaReference{}
		var sources []datafile.Source
		for _, area := range keyindex.Areas {
			collect := func(reference keyindex.Reference) {
				source := reference.Location.Source
				if reference.Location.BlockChecksum != 0 || getPartition(source)%passCount != pass {
					return
				}
				if groups[source] == nil {
					sources = append(sources, source)
				}
				groups[source] = append(groups[source], areaReference{Reference: reference, area: area})
			}
			for walk := (keyindex.Walk{Area: area}); walk.Step(e.index, walkStepSize, collect); {
			}
		}
		slices.Sort(sources)
		verify := func(index int) error { return e.addSourceChecksums(groups[sources[index]]) }
		if err := engine.RunInParallel(len(sources), 1, verify); err != nil {
			return err
		}
	}
	e.replayCost = e.getDueReplayCostLocked() + 1 // the next checkpoint stores the checksums
	return nil
}

type areaReference struct {
	keyindex.Reference
	area keyindex.Area
}

func getPartition(source datafile.Source) uint64 {
	if source.IsFile() {
		return source.Number()
	}
	return source.Number() / entriesPerPartition
}

// addSourceChecksums requires that all references have the same source.
func (e *indexEngine) addSourceChecksums(references []areaReference) error {
	slices.SortFunc(references, func(a, b areaReference) int {
		return cmp.Compare(a.Location.BlockOffset, b.Location.BlockOffset)
	})
	locations := make([]datafile.Location, len(references))
	for index := range references {
		locations[index] = references[index].Location
	}
	if err := e.values.SetBlockChecksums(locations, e.valueFiles); err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index, reference := range references {
		e.index.Relocate(reference.area, reference.Reference, locations[index])
	}
	return nil
}
