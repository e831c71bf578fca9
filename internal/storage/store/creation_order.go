package store

import (
	"sync"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/creationindex"
)

// creationOrder has every change up to the published position, and possibly those of the next entry.
type creationOrder struct {
	mutex sync.Mutex
	index creationindex.Index
}

func (o *creationOrder) apply(changes []record.Change) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for position := 0; position < len(changes) && !o.index.IsEmpty(); position++ {
		o.index.Apply(&changes[position])
	}
}

func (o *creationOrder) clear() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.index.Clear()
}

// FindByCreation answers query at the applied log index atIndex, unless that needs a scan.
func (s Reader) FindByCreation(query creationindex.Query, atIndex uint64) (creationindex.Result, bool, error) {
	if query.MaxCreateIndex == 0 || query.MaxCreateIndex > atIndex {
		query.MaxCreateIndex = atIndex
	}
	s.creationOrder.mutex.Lock()
	result, isLoaded := s.creationOrder.index.Find(query)
	s.creationOrder.mutex.Unlock()
	if !isLoaded || result.LastDeleteIndex > atIndex {
		return creationindex.Result{}, false, nil
	}
	var err error
	result.KeyCount, err = s.CountKeys(query.Prefix, membership.GetPrefixEnd(query.Prefix), atIndex)
	return result, true, err
}

// FindByCreation is Reader.FindByCreation with no limit on the wait for an install.
func (s *Store) FindByCreation(query creationindex.Query, atIndex uint64) (creationindex.Result, bool, error) {
	return Reader{Store: s}.FindByCreation(query, atIndex)
}

// IndexByCreation lets FindByCreation answer for prefix, if its keyCount keys justify that.
func (s *Store) IndexByCreation(prefix []byte, keyCount uint64) {
	order := &s.creationOrder
	// No entry may be between the index and the published position. A read does not wait for that; the next one retries.
	if !creationindex.IsWorthLoading(keyCount) || !s.applyMutex.TryLock() {
		return
	}
	logIndex := s.Position().LogIndex
	order.mutex.Lock()
	queue := order.index.StartLoad(prefix, keyCount, logIndex)
	order.mutex.Unlock()
	s.applyMutex.Unlock()
	if queue == nil {
		return
	}
	entries := creationindex.ListEntries(func(visit func(record.KeyValue) bool) error {
		return s.Scan(prefix, membership.GetPrefixEnd(prefix), Query{AtIndex: logIndex, KeysOnly: true}, visit)
	})
	order.mutex.Lock()
	defer order.mutex.Unlock()
	order.index.FinishLoad(prefix, queue, entries)
}
