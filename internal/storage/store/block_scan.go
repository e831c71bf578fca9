package store

import (
	"cmp"
	"slices"

	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// Neighbors in key order lie in different blocks, so a scan in that order decompresses a whole block for each value.
// A blockScan decompresses each block once. See journal/block-order.md.
const (
	// Each pass scans the index, and lists the keys in a share of the blocks. So the lists take 12 bytes for a key.
	blockPassCount = 4
	// The keys of a pass are sorted in blockListCount parts. Each has whole extents, which are contiguous on disk.
	blockListCount = 256
	fileExtentBits = 20 // bytes
	logExtentBits  = 6  // entries
	// A step reads about this much on each worker, which takes 1 to 2 ms.
	blocksPerWorker     = 64
	valueBytesPerWorker = 1 << 20
)

// locatedValue is one key of a pass.
type locatedValue struct {
	location datafile.Location
	// ordinal is the key's rank in the scan. It is the same in every pass only at a fixed log index.
	ordinal uint32
	// The caller defines these.
	group uint32
	seed  uint64
}

// blockScan reads the values of the user keys in some ranges, in the order of their blocks.
type blockScan struct {
	store   *Store
	ranges  []keyRange
	atIndex uint64 // 0 for the latest versions
	// runStep calls step, which takes a few milliseconds on maxWorkers goroutines.
	runStep func(step func(maxWorkers int) error) error
}

// visitKeys passes every key, without its value, to visit.
func (b *blockScan) visitKeys(visit func(ordinal uint32, item *datafile.Change)) error {
	const pagesPerStep = 8
	ordinal := uint32(0)
	for _, keys := range b.ranges {
		request := engine.PageRequest{
			Query: Query{AtIndex: b.atIndex, KeysOnly: true, ReusesKeys: true},
			Start: keys.start, End: keys.end, MaxItems: maxPageItems, MaxBytes: maxPageBytes,
		}
		for hasMore := true; hasMore; {
			err := b.runStep(func(int) error {
				for pageCount := 0; hasMore && pageCount < pagesPerStep; pageCount++ {
					page, err := Reader{Store: b.store}.readPage(request)
					if err != nil {
						return err
					}
					for index := range page.Items {
						visit(ordinal, &page.Items[index])
						ordinal++
					}
					hasMore = request.Advance(page)
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// hashExtent returns a number from which the pass and the list of location derive.
func hashExtent(location *datafile.Location) uint32 {
	const goldenRatio = 0x9e3779b97f4a7c15 // Fibonacci hashing
	extent := location.Source.Number() >> logExtentBits
	if location.Source.IsFile() {
		extent = location.Source.Number()<<32 + uint64(location.BlockOffset>>fileExtentBits)
	}
	return uint32(extent * goldenRatio >> 32)
}

func getBlockPass(location *datafile.Location) int { return int(hashExtent(location) % blockPassCount) }

// runPass reads the values of the keys for which selectKey sets group and seed and returns true. It passes them to
// visit in batches. Cleaning may move a value after its key was listed. visit then gets nil, as for an empty one.
func (b *blockScan) runPass(
	selectKey func(item *datafile.Change, listed *locatedValue) bool,
	visit func(listed []locatedValue, values [][]byte, maxWorkers int) error,
) error {
	var lists [blockListCount][]locatedValue
	var listed locatedValue
	err := b.visitKeys(func(ordinal uint32, item *datafile.Change) {
		if listed = (locatedValue{location: item.Location, ordinal: ordinal}); selectKey(item, &listed) {
			list := &lists[hashExtent(&item.Location)/blockPassCount%blockListCount]
			*list = append(*list, listed)
		}
	})
	for index := 0; index < len(lists) && err == nil; index++ {
		err = b.readList(lists[index], visit)
		lists[index] = nil
	}
	return err
}

func compareBlocks(first, second locatedValue) int {
	if first.location.Source != second.location.Source {
		return cmp.Compare(first.location.Source, second.location.Source)
	}
	return cmp.Compare(first.location.BlockOffset, second.location.BlockOffset)
}

func (b *blockScan) readList(list []locatedValue, visit func([]locatedValue, [][]byte, int) error) (err error) {
	for isSorted := false; len(list) > 0 && err == nil; isSorted = true {
		err = b.runStep(func(maxWorkers int) error {
			if !isSorted {
				slices.SortFunc(list, compareBlocks)
			}
			batch := list[:countBatchValues(list, maxWorkers)]
			list = list[len(batch):]
			values, err := b.store.readLocatedValues(batch, maxWorkers)
			if err != nil {
				return err
			}
			return visit(batch, values, maxWorkers)
		})
	}
	return err
}

// countBatchValues returns how many values of list, which is sorted and not empty, one step reads.
func countBatchValues(list []locatedValue, workerCount int) int {
	blockCount, valueBytes := 0, 0
	for index := 1; index < len(list); index++ {
		if compareBlocks(list[index-1], list[index]) != 0 {
			blockCount++
		}
		valueBytes += int(list[index-1].location.Length)
		if blockCount >= workerCount*blocksPerWorker || valueBytes >= workerCount*valueBytesPerWorker {
			return index
		}
	}
	return len(list)
}

// readLocatedValues returns nil for each value that it cannot read. A read by key then tells a move from damage.
func (s *Store) readLocatedValues(listed []locatedValue, maxWorkers int) ([][]byte, error) {
	s.engineMutex.RLock()
	defer s.engineMutex.RUnlock()
	values := make([][]byte, len(listed))
	reader, isSupported := s.engine.(engine.LocationReader)
	if err := s.checkOpen(); err != nil || !isSupported {
		return values, err
	}
	return values, engine.RunOnWorkers(maxWorkers, len(listed), engine.MinParallelReads, func(index int) error {
		if value, err := reader.ReadLocation(listed[index].location); err == nil {
			values[index] = value
		}
		return nil
	})
}
