package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sort"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/background"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

const (
	// An export holds one bucket in memory, and the spool's builder one block of each.
	spoolBucketBytes = 16 << 20
	spoolBlockBytes  = 32 << 10
	// A value above maxSpooledValueBytes shares its block with few others.
	maxSpooledValueBytes = 8 << 10
	// spoolItemBytes is about the size of a value's location in a block, and of its entry in the map of a bucket.
	spoolItemBytes = 64
	// A spool does not repay its passes if the keys of a block follow each other in runs of minRunLength.
	minRunLength = 4
)

var errValuesInKeyOrder = errors.New("the values are stored in the order of their keys")

// ValueSpool is a scratch file with the store's small values, regrouped into buckets of neighboring keys. It is only a
// cache for one Export. A value is found by its location, whose content never changes, so a stale one is never used.
//
//	block: (source | block offset | offset | block checksum | value (bytes))...
type ValueSpool struct {
	store  *Store
	file   *ScratchFile
	cancel context.CancelFunc
	done   chan struct{}

	// The builder owns these until done is closed, and then the export.
	err error
	// Bucket n has the keys from boundaries[n-1] up to boundaries[n].
	boundaries  [][]byte
	buckets     []spoolBucket
	outputMutex syncutil.Mutex // orders the builder's workers
	output      *disk.BulkWriter
	loadedIndex int
	loaded      map[valueID][]byte
}

type spoolBucket struct {
	pending []byte
	blocks  []spoolBlock
}

type spoolBlock struct {
	offset    int64
	byteCount int
}

type valueID struct {
	source                             datafile.Source
	blockOffset, offset, blockChecksum uint32
}

func newValueID(location *datafile.Location) valueID {
	return valueID{
		source: location.Source, blockOffset: location.BlockOffset, offset: location.Offset,
		blockChecksum: location.BlockChecksum,
	}
}

func (id valueID) append(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(buffer, uint64(id.source)), uint64(id.blockOffset))
	return wire.AppendUint(wire.AppendUint(buffer, uint64(id.offset)), uint64(id.blockChecksum))
}

func readValueID(decoder *wire.Decoder) valueID {
	return valueID{
		source: datafile.Source(decoder.ReadUint()), blockOffset: uint32(decoder.ReadUint()),
		offset: uint32(decoder.ReadUint()), blockChecksum: uint32(decoder.ReadUint()),
	}
}

// StartSpool begins to build a spool, which Next uses once it is complete. It must be closed before the store,
// and not during a call of Next.
func (e *Export) StartSpool() (*ValueSpool, error) {
	file, err := e.store.CreateScratchFile()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(e.store.lifetime)
	spool := &ValueSpool{
		store: e.store, file: file, cancel: cancel, done: make(chan struct{}),
		output: disk.NewBulkWriter(file), loadedIndex: -1,
	}
	go func() {
		defer close(spool.done)
		spool.err = spool.build(ctx)
	}()
	e.spool = spool
	return spool, nil
}

// Done is closed once the spool is complete, or will never be.
func (v *ValueSpool) Done() <-chan struct{} { return v.done }

// Close removes the file. It may be repeated, and the export continues without the spool.
func (v *ValueSpool) Close() {
	v.cancel()
	if <-v.done; v.file != nil {
		_ = v.file.Close() // its content is no longer needed
		v.file, v.buckets, v.loaded, v.err = nil, nil, nil, ErrClosed
	}
}

func (v *ValueSpool) build(ctx context.Context) error {
	scan := blockScan{store: v.store, ranges: getKeyRanges(membership.AllPrefixes)}
	scan.runStep = func(step func(int) error) error { return errors.Join(step(background.MaxWorkers), ctx.Err()) }
	if err := v.chooseBoundaries(&scan); err != nil {
		return err
	}
	v.buckets = make([]spoolBucket, len(v.boundaries)+1)
	for pass := range blockPassCount {
		bucketIndex := 0
		err := scan.runPass(func(item *datafile.Change, listed *locatedValue) bool {
			if getBlockPass(&item.Location) != pass || !isSpooled(item) {
				return false
			}
			for bucketIndex < len(v.boundaries) && bytes.Compare(v.boundaries[bucketIndex], item.Key) <= 0 {
				bucketIndex++
			}
			listed.group = uint32(bucketIndex)
			return true
		}, v.addValues)
		if err != nil {
			return err
		}
	}
	for index := range v.buckets {
		if err := v.writeBlock(&v.buckets[index]); err != nil {
			return err
		}
		v.buckets[index].pending = nil
	}
	return v.output.Flush()
}

func isSpooled(item *datafile.Change) bool {
	return item.Location.Length > 0 && item.Location.Length <= maxSpooledValueBytes
}

func (v *ValueSpool) chooseBoundaries(scan *blockScan) error {
	var previous locatedValue
	bucketBytes, valueCount, runCount := 0, 0, 0
	err := scan.visitKeys(func(_ uint32, item *datafile.Change) {
		if !isSpooled(item) {
			return
		}
		if bucketBytes >= spoolBucketBytes {
			v.boundaries, bucketBytes = append(v.boundaries, bytes.Clone(item.Key)), 0
		}
		bucketBytes += int(item.Location.Length) + spoolItemBytes
		current := locatedValue{location: item.Location}
		if compareBlocks(previous, current) != 0 {
			runCount++
		}
		previous = current
		valueCount++
	})
	if err == nil && runCount*minRunLength <= valueCount {
		return errValuesInKeyOrder
	}
	return err
}

// addValues divides the buckets among the workers.
func (v *ValueSpool) addValues(listed []locatedValue, values [][]byte, maxWorkers int) error {
	workerCount := min(maxWorkers, runtime.GOMAXPROCS(0))
	return engine.RunOnWorkers(workerCount, workerCount, 1, func(worker int) error {
		for index, value := range values {
			if value == nil || int(listed[index].group)%workerCount != worker {
				continue
			}
			bucket := &v.buckets[listed[index].group]
			bucket.pending = wire.AppendBytes(newValueID(&listed[index].location).append(bucket.pending), value)
			if len(bucket.pending) < spoolBlockBytes {
				continue
			}
			if err := v.writeBlock(bucket); err != nil {
				return err
			}
		}
		return nil
	})
}

// writeBlock writes the pending values of bucket. It may run concurrently for other buckets.
func (v *ValueSpool) writeBlock(bucket *spoolBucket) error {
	block := record.AppendBlock(nil, bucket.pending)
	bucket.pending = bucket.pending[:0]
	v.outputMutex.Lock()
	defer v.outputMutex.Unlock()
	bucket.blocks = append(bucket.blocks, spoolBlock{offset: v.output.Offset(), byteCount: len(block)})
	_, err := v.output.Write(block)
	return err
}

func (v *ValueSpool) loadBucket(bucketIndex int) error {
	blocks := v.buckets[bucketIndex].blocks
	contents := make([][]byte, len(blocks))
	err := engine.RunInParallel(len(blocks), 1, func(index int) (err error) {
		stored := make([]byte, blocks[index].byteCount)
		if count, err := v.file.ReadAt(stored, blocks[index].offset); count < len(stored) {
			return err
		}
		contents[index], err = record.DecodeBlock(nil, stored)
		return err
	})
	v.loadedIndex, v.loaded = bucketIndex, make(map[valueID][]byte, len(v.loaded))
	for index := 0; index < len(contents) && err == nil; index++ {
		decoder := wire.NewDecoder(contents[index])
		for decoder.Len() > 0 && decoder.Err() == nil {
			id := readValueID(decoder)
			v.loaded[id] = decoder.ReadBytes()
		}
		err = decoder.Err()
	}
	if err != nil {
		return fmt.Errorf("read bucket %d of the spool: %w", bucketIndex, err)
	}
	return nil
}

// canRead reports whether readPage can serve request. v may be nil.
func (v *ValueSpool) canRead(request *engine.PageRequest) bool {
	if v == nil || request.Space != SpaceUser || request.OmitThrough != 0 {
		return false
	}
	select {
	case <-v.done:
		return v.err == nil
	default:
		return false
	}
}

// readPage is the store's, except that it takes the values that it can from the spool.
func (v *ValueSpool) readPage(request engine.PageRequest) (engine.Page, error) {
	reader, keysOnly := Reader{Store: v.store}, request
	keysOnly.KeysOnly = true
	page, err := reader.readPage(keysOnly)
	if err != nil {
		return page, err
	}
	limitPageBytes(&page, request.MaxBytes)
	var missing []locatedValue
	for index := range page.Items {
		item := &page.Items[index]
		if item.Value = v.findValue(item); item.Value == nil && item.Location.Length > 0 {
			missing = append(missing, locatedValue{location: item.Location, ordinal: uint32(index)})
		}
	}
	values, err := v.store.readLocatedValues(missing, request.MaxWorkers)
	if err != nil || slices.ContainsFunc(values, func(value []byte) bool { return value == nil }) {
		return reader.readPage(request)
	}
	for index, value := range values {
		page.Items[missing[index].ordinal].Value = value
	}
	return page, nil
}

// limitPageBytes ends a page without values where one with them would have ended.
func limitPageBytes(page *engine.Page, maxBytes int) {
	byteCount := 0
	for index := range len(page.Items) - 1 {
		item := &page.Items[index]
		if byteCount += len(item.Key) + int(item.Location.Length); byteCount >= maxBytes {
			page.Items, page.LastKey = page.Items[:index+1], bytes.Clone(item.Key)
			return
		}
	}
}

// findValue returns nil if the spool lacks the value. After a failed read it has none.
func (v *ValueSpool) findValue(item *datafile.Change) []byte {
	if v.err != nil || !isSpooled(item) {
		return nil
	}
	index := sort.Search(len(v.boundaries), func(index int) bool {
		return bytes.Compare(item.Key, v.boundaries[index]) < 0
	})
	if index != v.loadedIndex {
		if v.err = v.loadBucket(index); v.err != nil {
			v.store.logger.Warn("a snapshot continues without its spool", "error", v.err)
			return nil
		}
	}
	return v.loaded[newValueID(&item.Location)]
}
