package watch

import (
	"bytes"
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	// maxDecodedChunkBytes ends a chunk whose compressed entries expand far beyond the read limit.
	maxDecodedChunkBytes = 4 * chunkBytes
	// changeOverheadBytes is the memory of one decoded change of a chunk, besides its event.
	changeOverheadBytes = 144
)

// logChunk is some consecutive entries of the log, decoded once for all the watchers that replay them.
type logChunk struct {
	// The chunk has every entry of the Raft indexes [firstRaftIndex, nextRaftIndex), and so every change
	// of the log indexes (baseLogIndex, lastLogIndex]. Both of those are 0 if no entry has a batch.
	firstRaftIndex, nextRaftIndex uint64
	baseLogIndex, lastLogIndex    uint64
	isEventsOnly                  bool
	// historyChanged is closed when the log may no longer have these entries in this form.
	historyChanged <-chan struct{}
	size           int // with every event created

	mutex       sync.Mutex // guards the fields below and the decoders
	changes     []chunkChange
	wasUsed     bool
	keyOrder    []int32 // indexes of changes; built at the second use
	lastDecoder *batchDecoder
}

type chunkChange struct {
	decoder *batchDecoder
	index   int    // in the decoder's batch
	event   *event // nil until a watcher selects the change
}

func (c *chunkChange) getChange() *record.Change { return &c.decoder.batch.Changes[c.index] }

// readChunk returns nil if the log has no entry from raftIndex on.
func readChunk(state *store.Store, raftIndex uint64) (*logChunk, error) {
	chunk := &logChunk{firstRaftIndex: raftIndex, historyChanged: state.HistoryChanged()}
	entries, isEventsOnly, err := state.ReadHistory(raftIndex, state.Position().RaftIndex, chunkBytes)
	if err != nil && !store.IsMissingFromLog(err) {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, nil
	}
	chunk.isEventsOnly = isEventsOnly
	for _, entry := range entries {
		if len(entry.Data) > 0 {
			if err := chunk.addBatch(entry.Data); errors.Is(err, errGap) {
				break
			} else if err != nil {
				return nil, err
			}
		}
		chunk.nextRaftIndex = entry.Index + 1
		if chunk.size >= maxDecodedChunkBytes {
			break
		}
	}
	return chunk, nil
}

func (c *logChunk) addBatch(data []byte) error {
	isFirst, continuedIndex := c.size == 0, c.lastLogIndex
	if isFirst { // each watcher checks that the chunk continues its cursor
		continuedIndex = ^uint64(0)
	}
	decoder := new(batchDecoder)
	batch, err := decoder.decodeMetadata(data, continuedIndex)
	if err != nil {
		return err
	}
	if isFirst {
		c.baseLogIndex = batch.BaseLogIndex
	}
	c.size += len(data) + 2*changeOverheadBytes
	c.changes = slices.Grow(c.changes, len(batch.Changes))
	for index := range batch.Changes {
		change := &batch.Changes[index]
		c.size += changeOverheadBytes
		// Events-only entries may overlap.
		if !change.Kind.IsSystem() && change.ModIndex > c.lastLogIndex {
			c.changes = append(c.changes, chunkChange{decoder: decoder, index: index})
			c.size += eventOverheadBytes + len(change.Key) + int(decoder.locations[index].Length)
		}
	}
	c.lastLogIndex = max(c.lastLogIndex, batch.LastLogIndex)
	return nil
}

func (c *logChunk) isOutdated() bool {
	select {
	case <-c.historyChanged:
		return true
	default:
		return false
	}
}

// selectEvents returns the events after afterIndex that request selects, in order.
func (c *logChunk) selectEvents(request *protocol.WatchRequest, afterIndex uint64) ([]*event, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	candidates, isNarrow := c.findCandidatesLocked(request)
	count := len(c.changes)
	if isNarrow {
		count = len(candidates)
	}
	var events []*event
	for index := range count {
		if isNarrow {
			index = int(candidates[index])
		}
		candidate := &c.changes[index]
		change := candidate.getChange()
		if change.ModIndex <= afterIndex || !request.Contains(change.Key) || !isSelected(request, change.Kind, change.Key) {
			continue
		}
		if err := c.createEventLocked(candidate); err != nil {
			return nil, err
		}
		events = append(events, candidate.event)
	}
	return events, nil
}

// findCandidatesLocked returns the sorted indexes of the changes in request's range, if that is cheaper than a scan.
func (c *logChunk) findCandidatesLocked(request *protocol.WatchRequest) (indexes []int32, isNarrow bool) {
	if !c.wasUsed {
		c.wasUsed = true
		return nil, false
	}
	getKey := func(index int32) []byte { return c.changes[index].getChange().Key }
	if c.keyOrder == nil {
		c.keyOrder = make([]int32, len(c.changes))
		for index := range c.keyOrder {
			c.keyOrder[index] = int32(index)
		}
		slices.SortFunc(c.keyOrder, func(a, b int32) int { return bytes.Compare(getKey(a), getKey(b)) })
	}
	findFirst := func(indexes []int32, key []byte) int {
		return sort.Search(len(indexes), func(at int) bool { return bytes.Compare(getKey(indexes[at]), key) >= 0 })
	}
	indexes = c.keyOrder[findFirst(c.keyOrder, request.Key):]
	if end := request.GetUpperBound(); end != nil {
		indexes = indexes[:findFirst(indexes, end)]
	}
	if len(indexes) > len(c.changes)/8 {
		return nil, false
	}
	return slices.Sorted(slices.Values(indexes)), true
}

// createEventLocked lends the chunk's one buffer to the change's decoder.
func (c *logChunk) createEventLocked(change *chunkChange) (err error) {
	if change.event != nil {
		return nil
	}
	if previous := c.lastDecoder; previous != nil && previous != change.decoder {
		change.decoder.scratch = previous.scratch
		previous.scratch, previous.block = nil, nil
	}
	c.lastDecoder = change.decoder
	change.event, err = change.decoder.newEvent(change.index)
	return err
}
