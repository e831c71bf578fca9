package kv

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// keyValueOverhead is charged for each key of a result or a batch, besides its key and value.
const keyValueOverhead = 32

func getSize(keyValue *record.KeyValue) int {
	return len(keyValue.Key) + len(keyValue.Value) + keyValueOverhead
}

// scanRange visits the keys of keyRange.
func scanRange(source view, keyRange protocol.KeyRange, query store.Query, visit func(record.KeyValue) bool) error {
	if !keyRange.IsSingleKey() {
		end := keyRange.GetUpperBound()
		if end != nil && bytes.Compare(keyRange.Key, end) >= 0 {
			return nil
		}
		return source.Scan(keyRange.Key, end, query, visit)
	}
	keyValue, found, err := source.Get(keyRange.Key, query)
	if found {
		visit(keyValue)
	}
	return err
}

// rangeReader executes one range operation. Unless it fillsLargePage, it scans keys only and reads a value
// only for a key that is returned, because a value may cost a disk read.
type rangeReader struct {
	source    view
	options   *protocol.RangeOptions
	atIndex   uint64
	maxBytes  int
	hasValues bool        // the scan already yields values
	meter     MemoryMeter // nil unless the source is one

	result     protocol.OperationResult
	resultSize int
	candidates []record.KeyValue // matches that await sorting
	bufferSize int
	err        error
}

func (r *rangeReader) read(keyRange protocol.KeyRange) error {
	if query, isOfQueue := getCreationQuery(keyRange, r.options); isOfQueue {
		return r.readByCreation(keyRange, query)
	}
	return r.scan(keyRange)
}

func (r *rangeReader) scan(keyRange protocol.KeyRange) error {
	options := r.options
	// The key index counts the keys, so the scan may stop early.
	canCount := !keyRange.IsSingleKey()
	if canCount && options.CountOnly {
		return r.countKeys(keyRange)
	}
	needsSort := options.SortField != protocol.FieldKey
	if needsSort {
		if err := r.checkSortedSize(keyRange); err != nil {
			return err
		}
	}
	r.meter, _ = r.source.(MemoryMeter)
	r.hasValues = !options.CountOnly &&
		(options.SortField == protocol.FieldValue || (keyRange.IsSingleKey() && !options.KeysOnly))
	query := store.Query{AtIndex: r.atIndex, KeysOnly: !r.hasValues, Descending: options.Descending && !needsSort}
	if fillsLargePage(options) {
		r.hasValues, query.KeysOnly = true, false
		query.ExpectedBytes = int(min(options.PageBytes, uint64(r.maxBytes)))
	}
	err := scanRange(r.source, keyRange, query, func(keyValue record.KeyValue) bool {
		r.result.Count++
		switch {
		case options.CountOnly || !matchesFilters(&keyValue, options):
		case needsSort:
			r.addCandidate(keyValue)
		case !r.addResult(keyValue) && (options.SkipCount || canCount):
			return false
		}
		return r.err == nil
	})
	if err == nil && canCount && r.result.More && !options.SkipCount {
		return r.countKeys(keyRange)
	}
	if err = cmp.Or(err, r.err); err != nil {
		return err
	}
	r.sortCandidates()
	if needsSort && options.Limit == 0 && options.PageBytes == 0 { // every candidate is returned, in its own element
		r.result.KeyValues = r.candidates[:0]
	}
	for _, candidate := range r.candidates {
		r.addRetained(&candidate, -1)
		if r.err == nil && !r.result.More {
			r.addResult(candidate)
		}
	}
	return r.err
}

// minLargePageBytes makes the few values that a scan reads beyond its page negligible.
const minLargePageBytes = 64 << 10

// fillsLargePage reports whether a range returns the value of every key that it visits, until a large page is full.
func fillsLargePage(options *protocol.RangeOptions) bool {
	isFiltered := options.MinModIndex|options.MaxModIndex|options.MinCreateIndex|options.MaxCreateIndex != 0
	returnsValues := !options.KeysOnly && !options.CountOnly
	return options.PageBytes >= minLargePageBytes && options.Limit == 0 && options.SortField == protocol.FieldKey &&
		returnsValues && !isFiltered
}

func (r *rangeReader) countKeys(keyRange protocol.KeyRange) (err error) {
	r.result.Count, err = r.source.CountKeys(keyRange.Key, keyRange.GetUpperBound(), r.atIndex)
	return err
}

// addResult appends keyValue, or sets More and returns false if the result is full.
func (r *rangeReader) addResult(keyValue record.KeyValue) bool {
	limit, pageBytes := r.options.Limit, r.options.PageBytes
	if (limit > 0 && uint64(len(r.result.KeyValues)) == limit) || (pageBytes > 0 && uint64(r.resultSize) >= pageBytes) {
		r.result.More = true
		return false
	}
	if r.options.KeysOnly {
		keyValue.Value = nil
	} else if !r.hasValues {
		keyValue, _, r.err = r.source.Get(keyValue.Key, store.Query{AtIndex: r.atIndex})
	}
	r.result.KeyValues = record.AppendKeyValue(r.result.KeyValues, keyValue)
	r.addRetained(&keyValue, 1)
	if r.resultSize += getSize(&keyValue); r.resultSize > r.maxBytes {
		r.err = newResultSizeError()
	}
	return true
}

// addCandidate keeps memory proportional to the limit, not to the range.
func (r *rangeReader) addCandidate(keyValue record.KeyValue) {
	r.candidates = record.AppendKeyValue(r.candidates, keyValue)
	r.addRetained(&keyValue, 1)
	r.bufferSize += getSize(&keyValue)
	if limit := r.options.Limit; limit > 0 && uint64(len(r.candidates))/2 > limit {
		r.sortCandidates()
		discarded := r.candidates[limit+1:]
		for index := range discarded {
			r.addRetained(&discarded[index], -1)
		}
		clear(discarded)
		r.candidates, r.bufferSize = r.candidates[:limit+1], 0 // one extra shows that there are more
		for index := range r.candidates {
			r.bufferSize += getSize(&r.candidates[index])
		}
	}
	if r.bufferSize > 2*protocol.MaxResponseBytes {
		r.err = newResultSizeError()
	}
}

// sortCandidates breaks ties by ascending key in both directions. A stable sort would give the same order, but it
// moves each key O(log² n) times, and cannot be cancelled.
func (r *rangeReader) sortCandidates() {
	field := r.options.SortField
	slices.SortFunc(r.candidates, func(a, b record.KeyValue) int {
		var order int
		if field == protocol.FieldValue {
			order = bytes.Compare(a.Value, b.Value)
		} else {
			order = cmp.Compare(getNumber(&a, field), getNumber(&b, field))
		}
		switch {
		case order == 0:
			return bytes.Compare(a.Key, b.Key)
		case r.options.Descending:
			return -order
		default:
			return order
		}
	})
}

func newResultSizeError() error {
	return protocol.Errorf(protocol.CodeTooLarge,
		"result is above the limit of %d bytes for a read or %d bytes for a write; read the range in pages",
		protocol.MaxResponseBytes, maxOutcomeBytes)
}

func matchesFilters(keyValue *record.KeyValue, options *protocol.RangeOptions) bool {
	isBetween := func(value, low, high uint64) bool { return value >= low && (high == 0 || value <= high) }
	return isBetween(keyValue.ModIndex, options.MinModIndex, options.MaxModIndex) &&
		isBetween(keyValue.CreateIndex, options.MinCreateIndex, options.MaxCreateIndex)
}

func getNumber(keyValue *record.KeyValue, field protocol.Field) int64 {
	switch field {
	case protocol.FieldVersion:
		return int64(keyValue.Version)
	case protocol.FieldCreateIndex:
		return int64(keyValue.CreateIndex)
	case protocol.FieldModIndex:
		return int64(keyValue.ModIndex)
	default:
		return keyValue.Lease
	}
}
