package kv

import (
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// largeKeyCount is the number of keys from which a result is measured before it is sorted.
const largeKeyCount = 1 << 14

// MemoryMeter is a State that accounts for the keys that a read keeps in memory.
type MemoryMeter interface {
	// AddRetained adds to the retained keys and their bytes, or subtracts. An error ends the read.
	AddRetained(keyCount, contentBytes int) error
}

// addRetained reports keyValue as kept (sign 1) or discarded (sign -1).
func (r *rangeReader) addRetained(keyValue *record.KeyValue, sign int) {
	if r.meter != nil && r.err == nil {
		r.err = r.meter.AddRetained(sign, sign*(len(keyValue.Key)+len(keyValue.Value)))
	}
}

// checkSortedSize refuses a sorted range whose keys alone exceed the result's limit, without keeping any.
func (r *rangeReader) checkSortedSize(keyRange protocol.KeyRange) error {
	options := r.options
	if keyRange.IsSingleKey() || options.PageBytes > 0 || (options.Limit > 0 && options.Limit <= largeKeyCount) {
		return nil
	}
	count, err := r.source.CountKeys(keyRange.Key, keyRange.GetUpperBound(), r.atIndex)
	if err != nil || count <= largeKeyCount || (options.Limit > 0 && options.Limit < count) {
		return err
	}
	size := 0
	err = scanRange(r.source, keyRange, store.Query{AtIndex: r.atIndex, KeysOnly: true}, func(key record.KeyValue) bool {
		if matchesFilters(&key, options) {
			size += getSize(&key)
		}
		return size <= r.maxBytes
	})
	if err == nil && size > r.maxBytes {
		return newResultSizeError()
	}
	return err
}
