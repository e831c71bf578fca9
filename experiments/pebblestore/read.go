package pebblestore

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// decodeValue returns a version whose Value aliases encoded.
func decodeValue(key, encoded []byte) record.KeyValue {
	decoder := wire.NewDecoder(encoded)
	return record.KeyValue{
		Key: key, CreateIndex: decoder.ReadUint(), ModIndex: decoder.ReadUint(), Version: decoder.ReadUint(), Lease: decoder.ReadInt(),
		Value: decoder.ReadRaw(uint64(decoder.Len())),
	}
}

func (e *pebbleEngine) Get(key []byte, query engine.Query) (record.KeyValue, bool, error) {
	if query.AtIndex != 0 {
		page, err := e.ReadPage(engine.PageRequest{Query: query, Start: key, End: engine.GetNextKey(key), MaxItems: 1, MaxBytes: 1})
		if len(page.Items) == 0 {
			return record.KeyValue{}, false, err
		}
		return page.Items[0].KeyValue, true, err
	}
	encoded, closer, err := e.database.Get(encodeKey(query.Space, key))
	if errors.Is(err, pebble.ErrNotFound) {
		return record.KeyValue{}, false, nil
	} else if err != nil {
		return record.KeyValue{}, false, markCorruption(err)
	}
	result := decodeValue(key, encoded)
	if query.KeysOnly {
		result.Value = nil
	}
	result.Value = bytes.Clone(result.Value)
	return result, true, closer.Close()
}

func getBounds(space engine.Space, start, end []byte) (lower, upper []byte) {
	if end == nil {
		return encodeKey(space, start), encodeKey(space+1, nil)
	}
	return encodeKey(space, start), encodeKey(space, end)
}

// openIterator returns an iterator, and the later changes that override it in scan order.
func (e *pebbleEngine) openIterator(request *engine.PageRequest) (*pebble.Iterator, []record.Change, error) {
	options := &pebble.IterOptions{}
	options.LowerBound, options.UpperBound = getBounds(request.Space, request.Start, request.End)
	if bytes.Compare(options.LowerBound, options.UpperBound) > 0 {
		options.UpperBound = options.LowerBound
	}
	if request.AtIndex == 0 {
		iterator, err := e.database.NewIter(options)
		return iterator, nil, err
	}
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	next := sort.Search(len(e.views), func(index int) bool { return e.views[index].LogIndex > request.AtIndex })
	if next == 0 {
		return nil, nil, protocol.NewCompactedError(request.AtIndex, e.views[0].LogIndex)
	}
	var overlay []record.Change
	if base := e.views[next-1]; base.LogIndex < request.AtIndex {
		var err error
		if overlay, err = e.readOverlay(request, base.RaftIndex+1, e.views[next].RaftIndex); err != nil {
			return nil, nil, err
		}
	}
	iterator, err := e.views[next-1].snapshot.NewIter(options)
	return iterator, overlay, err
}

func (e *pebbleEngine) readOverlay(request *engine.PageRequest, from, through uint64) ([]record.Change, error) {
	latest := map[string]record.Change{}
	for from <= through {
		entries, err := e.Log.Read(from, through, 1<<20)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if from = entry.Index + 1; len(entry.Data) == 0 {
				continue
			}
			batch, err := record.Decode(entry.Data)
			if err != nil {
				return nil, err
			}
			for _, change := range batch.Changes {
				isInRange := bytes.Compare(change.Key, request.Start) >= 0 && (request.End == nil || bytes.Compare(change.Key, request.End) < 0)
				if isInRange && change.ModIndex <= request.AtIndex && (change.Kind == record.KindPut || change.Kind == record.KindDelete) {
					latest[string(change.Key)] = change
				}
			}
		}
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b record.Change) int { return compareInScanOrder(request, a.Key, b.Key) }), nil
}

func compareInScanOrder(request *engine.PageRequest, a, b []byte) int {
	if request.Descending {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

func (e *pebbleEngine) ReadPage(request engine.PageRequest) (engine.Page, error) {
	iterator, overlay, err := e.openIterator(&request)
	if err != nil {
		return engine.Page{}, markCorruption(err)
	}
	seek, advance := iterator.First, iterator.Next
	if request.Descending {
		seek, advance = iterator.Last, iterator.Prev
	}
	var page engine.Page
	for isValid, byteCount := seek(), 0; page.LastKey == nil && (isValid || len(overlay) > 0); {
		order := -1 // of the iterator relative to the overlay
		if !isValid {
			order = 1
		} else if len(overlay) > 0 {
			order = compareInScanOrder(&request, iterator.Key()[1:], overlay[0].Key)
		}
		item := datafile.Change{Change: record.Change{Kind: request.Space.GetPutKind()}}
		if order < 0 {
			item.KeyValue = decodeValue(iterator.Key()[1:], iterator.Value())
		} else {
			item.Change, overlay = overlay[0], overlay[1:]
		}
		if item.Location.Length = uint32(len(item.Value)); !request.NeedsValue(item.ModIndex) {
			item.Value = nil
		}
		item.Key, item.Value = bytes.Clone(item.Key), bytes.Clone(item.Value)
		if order <= 0 {
			isValid = advance()
		}
		if item.Kind != record.KindDelete {
			page.Items, byteCount = append(page.Items, item), byteCount+len(item.Key)+len(item.Value)
		}
		if len(page.Items) >= request.MaxItems || byteCount >= request.MaxBytes {
			page.LastKey = bytes.Clone(item.Key)
		}
	}
	if err := iterator.Close(); err != nil {
		return engine.Page{}, markCorruption(err)
	}
	return page, nil
}

func (*pebbleEngine) CountKeys(_, _ []byte, _ uint64) (keyCount uint64, isCounted bool, err error) {
	return 0, false, nil
}

// EstimateBytes counts the flushed tables, and cannot tell which values would be omitted.
func (e *pebbleEngine) EstimateBytes(space engine.Space, start, end []byte, _ uint64) int64 {
	size, _ := e.database.EstimateDiskUsage(getBounds(space, start, end)) // 0 on an error
	return int64(size)
}
