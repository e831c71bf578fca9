package kv

import (
	"bytes"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/creationindex"
)

// getCreationQuery recognizes the reads of a lock's queue, of this project's recipe and of etcd's: the oldest or
// newest key of a prefix.
func getCreationQuery(keyRange protocol.KeyRange, options *protocol.RangeOptions) (creationindex.Query, bool) {
	selectsOneKey := options.SortField == protocol.FieldCreateIndex && options.Limit == 1 && !options.CountOnly
	if !selectsOneKey || options.AtIndex|options.MinCreateIndex|options.MinModIndex|options.MaxModIndex != 0 {
		return creationindex.Query{}, false
	}
	prefix := keyRange.Key
	isPrefix := prefix[len(prefix)-1] == creationindex.Separator &&
		bytes.Equal(keyRange.End, membership.GetPrefixEnd(prefix))
	query := creationindex.Query{Prefix: prefix, MaxCreateIndex: options.MaxCreateIndex, IsNewest: options.Descending}
	return query, isPrefix
}

// readByCreation is read for the keyRange of query.
func (r *rangeReader) readByCreation(keyRange protocol.KeyRange, query creationindex.Query) error {
	found, isIndexed, err := r.source.FindByCreation(query, r.atIndex)
	if err != nil {
		return err
	}
	if !isIndexed {
		if err := r.scan(keyRange); err != nil {
			return err
		}
		r.source.IndexByCreation(query.Prefix, r.result.Count)
		return nil
	}
	r.result.Count, r.result.More = found.KeyCount, found.HasMore
	if found.Key == nil {
		return nil
	}
	keyValue, _, err := r.source.Get(found.Key, store.Query{AtIndex: r.atIndex, KeysOnly: r.options.KeysOnly})
	if err != nil {
		return err
	}
	r.hasValues = true
	r.addResult(keyValue)
	return r.err
}

// FindByCreation answers for the state after every evaluated change.
func (o *overlay) FindByCreation(query creationindex.Query, _ uint64) (creationindex.Result, bool, error) {
	result, isLoaded := o.getSpace(false).creationOrder.Find(query)
	return result, isLoaded, nil
}

// IndexByCreation loads prefix into the overlay's own index, which unlike the store's has the unapplied changes.
func (o *overlay) IndexByCreation(prefix []byte, keyCount uint64) {
	queue := o.getSpace(false).creationOrder.StartLoad(prefix, keyCount, 0)
	if queue == nil {
		return
	}
	// The index bounds this scan, which spares the later requests theirs, so it is not charged to this one's budget.
	remainingWork := o.work.limit - o.work.total
	o.work.endBudget()
	defer func() { o.work.limit = o.work.total + remainingWork }()
	entries := creationindex.ListEntries(func(visit func(record.KeyValue) bool) error {
		return o.Scan(prefix, membership.GetPrefixEnd(prefix), store.Query{KeysOnly: true}, visit)
	})
	o.getSpace(false).creationOrder.FinishLoad(prefix, queue, entries)
}
