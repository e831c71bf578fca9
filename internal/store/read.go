package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/store/engine"
	"github.com/delvane/peerlog/internal/wal"
	"github.com/delvane/peerlog/internal/wire"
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
	s.engineMutex.RLock()
	defer s.engineMutex.RUnlock()
	if err := s.checkQuery(&query); err != nil {
		return record.KeyValue{}, false, err
	}
	result, isFound, err := s.engine.Get(key, query)
	return result, isFound, s.classifyReadError(err)
}

// Scan passes the keys in [start, end) to visit until it returns false. A nil
// end is unbounded. visit may keep the slices and may call the store. The scan
// is consistent only if query.AtIndex is set.
func (s *Store) Scan(start, end []byte, query Query, visit func(record.KeyValue) bool) error {
	request := engine.PageRequest{Query: query, Start: start, End: end, MaxItems: firstPageItems, MaxBytes: maxPageBytes}
	for isPinned := false; ; {
		page, err := s.readPage(request)
		if err != nil {
			return err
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
	}
}

// CountKeys returns the number of user keys in [start, end) at atIndex, as a Scan
// would. At a recent index its cost hardly depends on that number.
func (s *Store) CountKeys(start, end []byte, atIndex uint64) (uint64, error) {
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

func (s *Store) countInEngine(start, end []byte, query Query) (keyCount uint64, isCounted bool, err error) {
	s.engineMutex.RLock()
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

func (s *Store) readPage(request engine.PageRequest) (engine.Page, error) {
	s.engineMutex.RLock()
	defer s.engineMutex.RUnlock()
	if err := s.checkQuery(&request.Query); err != nil {
		return engine.Page{}, err
	}
	page, err := s.engine.ReadPage(request)
	return page, s.classifyReadError(err)
}

func (s *Store) checkQuery(query *Query) error {
	if query.Space > SpaceSystem || (query.Space == SpaceSystem && query.AtIndex != 0) {
		return protocol.Errorf(protocol.CodeInvalidArgument, "cannot read key space %d at log index %d", query.Space, query.AtIndex)
	}
	if query.AtIndex != 0 {
		if current := s.published.Load().LogIndex; query.AtIndex > current {
			return protocol.Errorf(protocol.CodeFutureIndex, "log index %d is above the current index %d", query.AtIndex, current)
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
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(ranges) == 0 || !strings.HasPrefix(prefix, string(ranges[len(ranges)-1].start)) {
			ranges = append(ranges, keyRange{[]byte(prefix), membership.GetPrefixEnd([]byte(prefix))})
		}
	}
	return ranges
}

func (s *Store) checkHeld(prefixes membership.Prefixes) error {
	held := s.Prefixes()
	for _, prefix := range prefixes {
		if !held.ContainsKey([]byte(prefix)) {
			return protocol.Errorf(protocol.CodeNotHeld, "prefix %q is outside the prefixes %q that this node holds", prefix, held)
		}
	}
	return nil
}

// ComputeHash hashes the user keys within prefixes, with their values and
// metadata, at the log index atIndex, or at the current one if that is 0.
func (s *Store) ComputeHash(ctx context.Context, atIndex uint64, prefixes membership.Prefixes) (protocol.StateHash, error) {
	if err := s.checkHeld(prefixes); err != nil {
		return protocol.StateHash{}, err
	}
	query := Query{AtIndex: cmp.Or(atIndex, s.Position().LogIndex)}
	defer s.pins.add(query.AtIndex)()
	var keyCount uint64
	var buffer []byte
	hasher := xxh3.New()
	for _, keys := range getKeyRanges(prefixes) {
		err := s.Scan(keys.start, keys.end, query, func(item record.KeyValue) bool {
			buffer = wire.AppendBytes(wire.AppendBytes(buffer[:0], item.Key), item.Value)
			for _, field := range [...]uint64{item.CreateIndex, item.ModIndex, item.Version, uint64(item.Lease)} {
				buffer = wire.AppendUint(buffer, field)
			}
			_, _ = hasher.Write(buffer) // never fails
			keyCount++
			return keyCount%maxPageItems != 0 || ctx.Err() == nil
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return protocol.StateHash{}, err
		}
	}
	return protocol.StateHash{Hash: hasher.Sum128().Bytes(), KeyCount: keyCount}, nil
}

// FindRaftIndex returns a Raft index from which the log yields every change with
// a ModIndex of logIndex or more. It gives protocol.CodeCompacted if some of
// those changes are no longer in the log.
func (s *Store) FindRaftIndex(logIndex uint64) (uint64, error) {
	s.engineMutex.RLock() // an install would reset the log
	defer s.engineMutex.RUnlock()
	for {
		if err := s.checkOpen(); err != nil {
			return 0, err
		}
		raftIndex, err := s.searchLog(max(logIndex, record.InitialLogIndex+1))
		if !errors.Is(err, wal.ErrCompacted) { // otherwise retention removed a segment meanwhile
			return raftIndex, err
		}
	}
}

func (s *Store) searchLog(logIndex uint64) (uint64, error) {
	baseIndex, _ := s.log.Base()
	position := s.Position()
	if logIndex > position.LogIndex {
		return position.RaftIndex + 1, nil
	}
	oldest, err := s.getLogIndexBefore(baseIndex+1, position)
	if err != nil {
		return 0, err
	}
	if logIndex <= oldest {
		return 0, protocol.NewCompactedError(logIndex, oldest+1)
	}
	// The log index before entry low is below logIndex, and that before entry high is not.
	low, high := baseIndex+1, position.RaftIndex+1
	for high-low > 1 {
		middle := low + (high-low)/2
		before, err := s.getLogIndexBefore(middle, position)
		if err != nil {
			return 0, err
		}
		if before < logIndex {
			low = middle
		} else {
			high = middle
		}
	}
	return low, nil
}

// getLogIndexBefore returns the store's log index before it applied the entry at raftIndex.
func (s *Store) getLogIndexBefore(raftIndex uint64, position Position) (uint64, error) {
	for raftIndex <= position.RaftIndex {
		entries, err := s.readLog(raftIndex, position.RaftIndex, 1)
		if err != nil || len(entries) == 0 {
			return position.LogIndex, err
		}
		if len(entries[0].Data) > 0 {
			header, err := record.DecodeHeader(entries[0].Data)
			if err != nil {
				return 0, s.fail(fmt.Errorf("decode entry %d: %w", entries[0].Index, err))
			}
			return header.BaseLogIndex, nil
		}
		raftIndex = entries[0].Index + 1
	}
	return position.LogIndex, nil
}
