package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// Most scans stop after a few keys, so pages start small and grow.
const (
	firstPageItems = 4
	maxPageItems   = 1024
	maxPageBytes   = 1 << 20
)

// Get returns one key. The result's Key aliases key. Reading outside the history
// window gives protocol.CodeCompacted or protocol.CodeFutureIndex.
func (s *Store) Get(key []byte, query Query) (record.KeyValue, bool, error) {
	return Reader{Store: s}.Get(key, query)
}

// Get is Store.Get with a bounded wait for an install.
func (s Reader) Get(key []byte, query Query) (record.KeyValue, bool, error) {
	if err := s.lockShared(); err != nil {
		return record.KeyValue{}, false, err
	}
	defer s.engineMutex.RUnlock()
	if err := s.checkQuery(&query); err != nil {
		return record.KeyValue{}, false, err
	}
	result, isFound, err := s.engine.Get(key, query)
	return result, isFound, s.classifyReadError(err)
}

// Scan passes the keys in [start, end) to visit until it returns false. A nil
// end is unbounded. visit may call the store, and may keep the slices unless
// query.ReusesKeys is set. The scan is consistent only if query.AtIndex is set.
func (s *Store) Scan(start, end []byte, query Query, visit func(record.KeyValue) bool) error {
	return Reader{Store: s}.Scan(start, end, query, visit)
}

// pageBuffers holds the last pages of finished scans with Query.ReusesKeys.
var pageBuffers = sync.Pool{New: func() any { return new(engine.Page) }}

// Scan is Store.Scan with a bounded wait for an install.
func (s Reader) Scan(start, end []byte, query Query, visit func(record.KeyValue) bool) error {
	request := engine.PageRequest{Query: query, Start: start, End: end, MaxItems: firstPageItems, MaxBytes: maxPageBytes}
	var buffers *engine.Page
	if query.ReusesKeys && query.KeysOnly { // an idle buffer must not retain values
		buffers = pageBuffers.Get().(*engine.Page)
		defer pageBuffers.Put(buffers)
		request.Recycled, request.RecycledKeys = buffers.Items, buffers.Keys
	}
	expectedBytes := query.ExpectedBytes
	for isPinned := false; ; {
		if expectedBytes > 0 {
			request.MaxItems, request.MaxBytes = maxPageItems, min(expectedBytes, maxPageBytes)
		}
		page, err := s.readPage(request)
		if err != nil {
			return err
		}
		if buffers != nil {
			*buffers = page
		}
		if query.SkippedCount != nil {
			*query.SkippedCount += page.SkippedCount
		}
		if page.LastKey != nil && query.AtIndex != 0 && !isPinned {
			isPinned = true
			defer s.pins.add(query.AtIndex)()
		}
		for index := range page.Items {
			if !visit(page.Items[index].KeyValue) {
				return nil
			}
		}
		if !request.Advance(page) {
			return nil
		}
		request.MaxItems = min(4*request.MaxItems, maxPageItems)
		if expectedBytes > 0 {
			expectedBytes -= countPageBytes(page)
			request.MaxItems, request.MaxBytes = firstPageItems, maxPageBytes // in case that was the last large page
		}
	}
}

func countPageBytes(page engine.Page) (byteCount int) {
	for index := range page.Items {
		byteCount += len(page.Items[index].Key) + len(page.Items[index].Value)
	}
	return byteCount
}

// CountKeys returns the number of user keys in [start, end) at atIndex, as a Scan
// would. At a recent index its cost hardly depends on that number.
func (s *Store) CountKeys(start, end []byte, atIndex uint64) (uint64, error) {
	return Reader{Store: s}.CountKeys(start, end, atIndex)
}

// CountKeys is Store.CountKeys with a bounded wait for an install.
func (s Reader) CountKeys(start, end []byte, atIndex uint64) (uint64, error) {
	query := Query{AtIndex: atIndex, KeysOnly: true}
	keyCount, isCounted, err := s.countInEngine(start, end, query)
	if isCounted || err != nil {
		return keyCount, err
	}
	err = s.Scan(start, end, query, func(record.KeyValue) bool {
		keyCount++
		return true
	})
	return keyCount, err
}

func (s Reader) countInEngine(start, end []byte, query Query) (keyCount uint64, isCounted bool, err error) {
	if err := s.lockShared(); err != nil {
		return 0, false, err
	}
	defer s.engineMutex.RUnlock()
	if err := s.checkQuery(&query); err != nil {
		return 0, false, err
	}
	if query.AtIndex != 0 {
		defer s.pins.add(query.AtIndex)()
	}
	keyCount, isCounted, err = s.engine.CountKeys(start, end, query.AtIndex)
	return keyCount, isCounted, s.classifyReadError(err)
}

func (s Reader) readPage(request engine.PageRequest) (engine.Page, error) {
	if err := s.lockShared(); err != nil {
		return engine.Page{}, err
	}
	defer s.engineMutex.RUnlock()
	if err := s.checkQuery(&request.Query); err != nil {
		return engine.Page{}, err
	}
	page, err := s.engine.ReadPage(request)
	return page, s.classifyReadError(err)
}

func (s *Store) checkQuery(query *Query) error {
	if query.Space > SpaceSystem || (query.Space == SpaceSystem && query.AtIndex != 0) {
		return protocol.Errorf(protocol.CodeInvalidArgument,
			"cannot read key space %d at log index %d", query.Space, query.AtIndex)
	}
	if query.AtIndex != 0 {
		if current := s.published.Load().LogIndex; query.AtIndex > current {
			return protocol.Errorf(protocol.CodeFutureIndex,
				"log index %d is above the current index %d", query.AtIndex, current)
		}
	}
	return s.checkOpen()
}

func (s *Store) classifyReadError(err error) error {
	if err == nil || protocol.GetCode(err) != 0 {
		return err
	}
	return s.fail(err)
}

// pinSet tracks the log indexes that multi-page scans read at.
type pinSet struct {
	mutex   sync.Mutex
	indexes []uint64      // sorted
	lowest  atomic.Uint64 // 0 if there is none
}

func (p *pinSet) add(logIndex uint64) (remove func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	position, _ := slices.BinarySearch(p.indexes, logIndex)
	p.indexes = slices.Insert(p.indexes, position, logIndex)
	p.lowest.Store(p.indexes[0])
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		position, _ := slices.BinarySearch(p.indexes, logIndex)
		if p.indexes = slices.Delete(p.indexes, position, position+1); len(p.indexes) > 0 {
			p.lowest.Store(p.indexes[0])
		} else {
			p.lowest.Store(0)
		}
	}
}

type keyRange struct{ start, end []byte }

// getKeyRanges returns the sorted, disjoint ranges that prefixes cover.
func getKeyRanges(prefixes membership.Prefixes) []keyRange {
	var ranges []keyRange
	for _, prefix := range prefixes.BuildIndex() {
		ranges = append(ranges, keyRange{start: []byte(prefix), end: membership.GetPrefixEnd([]byte(prefix))})
	}
	return ranges
}

func (s *Store) checkHeld(prefixes membership.Prefixes) error {
	held, heldIndex := s.Prefixes(), s.GetPrefixIndex()
	for _, prefix := range prefixes {
		if !heldIndex.ContainsKey([]byte(prefix)) {
			return protocol.Errorf(protocol.CodeNotHeld,
				"prefix %q is outside the prefixes %s that this node holds", prefix, held.FormatBriefly())
		}
	}
	return nil
}
