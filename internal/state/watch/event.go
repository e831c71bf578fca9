package watch

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"weak"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// Approximate memory use besides keys and values.
const (
	eventOverheadBytes = 128
	pointerBytes       = 8
)

// errGap reports a batch that starts after the last log index read.
var errGap = errors.New("the log skips log indexes")

// event is one change, shared by every watcher that it matches. It owns its
// key and value, so a queued event does not keep a whole batch in memory.
type event struct {
	record.Change
	stamp      record.Stamp
	annotation record.Annotation

	mutex sync.Mutex
	// previous is weak because the queue limits do not count it.
	previous weak.Pointer[record.KeyValue]
}

func (e *event) getSize() int { return eventOverheadBytes + len(e.Key) + len(e.Value) }

func getTotalSize(events []*event) (size int) {
	for _, event := range events {
		size += event.getSize()
	}
	return size
}

// loadPrevious returns the version that e replaced, or nil if it is outside the history window.
func (e *event) loadPrevious(state *store.Store) (*record.KeyValue, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if previous := e.previous.Value(); previous != nil {
		return previous, nil
	}
	previous, found, err := state.Get(e.Key, store.Query{AtIndex: e.ModIndex - 1})
	if err != nil && protocol.GetCode(err) != protocol.CodeCompacted {
		return nil, protocol.Errorf(protocol.CodeStorageFailure, "read key %q at log index %d: %v", e.Key, e.ModIndex-1, err)
	}
	if !found {
		return nil, nil
	}
	e.previous = weak.Make(&previous)
	return &previous, nil
}

// isSelected takes a key within the range of request.
func isSelected(request *protocol.WatchRequest, kind record.Kind, key []byte) bool {
	return isKindSelected(request, kind) && request.Filter.Matches(key)
}

func isKindSelected(request *protocol.WatchRequest, kind record.Kind) bool {
	switch kind {
	case record.KindPut:
		return !request.OmitPuts
	case record.KindDelete:
		return !request.OmitDeletes
	case record.KindEvent:
		return request.IncludeEvents
	default:
		return false
	}
}

// batchDecoder decodes one batch at a time, and decompresses only the value
// blocks that hold a watched change.
type batchDecoder struct {
	data      []byte
	batch     *record.Batch
	locations []record.ValueLocation
	spans     record.Attribution // decoded at the first event

	block       []byte // the decoded block at blockOffset, or nil
	blockOffset uint32
	scratch     []byte
}

// decodeMetadata starts on the data of an entry that must continue logIndex.
func (d *batchDecoder) decodeMetadata(data []byte, logIndex uint64) (*record.Batch, error) {
	if len(data) == 0 {
		return &record.Batch{BaseLogIndex: logIndex, LastLogIndex: logIndex}, nil
	}
	batch, locations, err := record.DecodeMetadata(data)
	if err != nil {
		return nil, err
	}
	if batch.BaseLogIndex > logIndex {
		return nil, fmt.Errorf("%w: %d to %d", errGap, logIndex+1, batch.BaseLogIndex)
	}
	d.data, d.batch, d.locations, d.block = data, batch, locations, nil
	d.spans = nil
	return batch, nil
}

func (d *batchDecoder) release() { *d = batchDecoder{scratch: d.scratch} }

// newEvent copies the change at index of the current batch, with its value.
func (d *batchDecoder) newEvent(index int) (*event, error) {
	if d.spans == nil {
		var err error
		if d.spans, err = d.batch.DecodeAttribution(); err != nil {
			return nil, err
		}
	}
	copied := &event{Change: d.batch.Changes[index]}
	span := d.spans.Find(copied.ModIndex)
	copied.stamp = span.Stamp
	copied.annotation = span.GetAnnotation(&copied.Change)
	copied.Key = bytes.Clone(copied.Key)
	location := d.locations[index]
	if location.Length == 0 {
		return copied, nil
	}
	if d.block == nil || d.blockOffset != location.BlockOffset {
		if d.scratch == nil {
			d.scratch = make([]byte, 64<<10) // holds any block but that of one large value
		}
		var err error
		if d.block, err = record.DecodeBlock(d.scratch, d.data[location.BlockOffset:][:location.BlockLength]); err != nil {
			return nil, err
		}
		d.blockOffset = location.BlockOffset
	}
	value, err := location.Slice(d.block)
	if err != nil {
		return nil, err
	}
	copied.Value = bytes.Clone(value)
	return copied, nil
}
