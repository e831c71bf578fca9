package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/background"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// rangeHashOverdueAge is the age at which a RangeHasher stops pausing, because other replicas wait for its result.
const rangeHashOverdueAge = 5 * time.Second

var errHashInterrupted = errors.New("a snapshot was installed while the range was hashed")

// HashRange selects the keys of Space in [Start, End). A nil End is unbounded.
type HashRange struct {
	Space      Space
	Start, End []byte
}

func (r HashRange) contains(key []byte) bool {
	return bytes.Compare(key, r.Start) >= 0 && (r.End == nil || bytes.Compare(key, r.End) < 0)
}

// LimitHashRange shortens keys to about maxBytes of keys and values, and to at least one key.
// It also returns the share of the store's keys that the result holds. It reads no value.
func (s *Store) LimitHashRange(ctx context.Context, keys HashRange, maxBytes int) (HashRange, float64, error) {
	// minItemBytes bounds the number of small keys, each of which may take the decoding of a block.
	const minItemBytes = 1 << 10
	request := engine.PageRequest{
		Query: Query{Space: keys.Space, KeysOnly: true},
		Start: keys.Start, End: keys.End, MaxItems: maxPageItems, MaxBytes: maxPageBytes,
	}
	keyCount, byteCount := 0, 0
	for hasMore := true; hasMore; {
		err := s.budget.RunStep(ctx, background.PriorityLow, func() error {
			page, err := Reader{Store: s}.readPage(request)
			for _, item := range page.Items {
				if keyCount > 0 && byteCount >= maxBytes {
					keys.End, hasMore = bytes.Clone(item.Key), false
					return nil
				}
				keyCount++
				byteCount += max(len(item.Key)+int(item.Location.Length), minItemBytes)
			}
			hasMore = request.Advance(page)
			return err
		})
		if err != nil {
			return HashRange{}, 0, err
		}
	}
	return keys, float64(keyCount) / float64(max(s.getStatistics().KeyCount, 1)), nil
}

// RangeHasher hashes one range of a full replica, as background work, at a position that is chosen after its creation.
//
// The system space has no history. So NewRangeHasher scans it, and ComputeHash takes each key that changed after the
// start of that scan from the log, as ReadSystem does. The user space is read from the history window.
type RangeHasher struct {
	store     *Store
	keys      HashRange
	startTime time.Time
	before    *publishedState
	// itemHashes has the hash of each system key's key and value.
	itemHashes map[string]xxh3.Uint128
	// MinRaftIndex is the lowest index that ComputeHash accepts. The scan may have seen any entry through it.
	MinRaftIndex uint64
	// OmitsMembers makes ComputeHash hash a range of the system space without the member list.
	OmitsMembers bool
}

// NewRangeHasher prepares the hash of keys.
func (s *Store) NewRangeHasher(ctx context.Context, keys HashRange) (*RangeHasher, error) {
	h := &RangeHasher{store: s, keys: keys, startTime: time.Now(), before: s.published.Load()}
	if !h.before.Filter.IsFull() || h.before.Members == nil {
		return nil, errors.New("the store is not a full replica")
	}
	if keys.Space == SpaceSystem {
		h.itemHashes = map[string]xxh3.Uint128{}
		if err := h.scan(ctx, Query{Space: SpaceSystem}, h.putSystemKey); err != nil {
			return nil, err
		}
	}
	h.MinRaftIndex = s.getSettledState().RaftIndex
	return h, nil
}

// ComputeHash waits until target is applied, and returns the hash of the range there. A range of the system space
// includes the member list. It fails if the store has applied another entry at the Raft index of target, so replicas
// of different histories are never compared. It may be called once.
func (h *RangeHasher) ComputeHash(ctx context.Context, target Position) ([16]byte, error) {
	if target.RaftIndex < h.MinRaftIndex {
		return [16]byte{}, fmt.Errorf("the target is entry %d, expected %d or later", target.RaftIndex, h.MinRaftIndex)
	}
	h.startTime = time.Now()
	defer h.store.pins.add(target.LogIndex)()
	if err := h.store.WaitForRaftIndex(ctx, target.RaftIndex); err != nil {
		return [16]byte{}, err
	}
	term, err := h.store.log.Term(target.RaftIndex)
	if err != nil {
		return [16]byte{}, err
	}
	if term != target.Term {
		return [16]byte{}, fmt.Errorf("entry %d has term %d, expected %d", target.RaftIndex, term, target.Term)
	}
	state := stateHasher{hasher: xxh3.New()}
	if h.keys.Space == SpaceSystem {
		err = h.hashSystemKeys(ctx, target.RaftIndex, state.hasher)
	} else {
		err = h.scan(ctx, Query{AtIndex: target.LogIndex}, state.add)
	}
	if err == nil && h.store.getSettledState().installCount != h.before.installCount {
		err = errHashInterrupted
	}
	return state.hasher.Sum128().Bytes(), err
}

// getPriority also rises as the history grows for the pin, because the scan fails once that has reached its limit.
func (h *RangeHasher) getPriority() background.Priority {
	if h.store.CheckCompared() != nil { // the node serves nothing until its hashes match
		return background.PriorityHigh
	}
	ageShare := float64(time.Since(h.startTime)) / float64(rangeHashOverdueAge)
	return background.Priority(max(ageShare, 2*h.store.getStatistics().PinnedHistoryShare))
}

func (h *RangeHasher) scan(ctx context.Context, query Query, visit func(*record.KeyValue)) error {
	request := engine.PageRequest{Query: query, Start: h.keys.Start, End: h.keys.End, MaxBytes: maxPageBytes}
	for hasMore := true; hasMore; {
		priority := h.getPriority()
		request.MaxWorkers = h.store.budget.CountWorkers(priority)
		request.MaxItems = min(request.MaxWorkers*hashItemsPerWorker, maxPageItems)
		err := h.store.budget.RunStep(ctx, priority, func() error {
			page, err := Reader{Store: h.store}.readPage(request)
			for index := range page.Items {
				visit(&page.Items[index].KeyValue)
			}
			hasMore = request.Advance(page)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *RangeHasher) putSystemKey(item *record.KeyValue) {
	h.itemHashes[string(item.Key)] = xxh3.Hash128(append(wire.AppendBytes(nil, item.Key), item.Value...))
}

func (h *RangeHasher) hashSystemKeys(ctx context.Context, throughIndex uint64, hasher *xxh3.Hasher) error {
	members := h.before.Members
	for next := h.before.RaftIndex + 1; next <= throughIndex; {
		err := h.store.budget.RunStep(ctx, h.getPriority(), func() error {
			entries, err := h.store.readAppliedEntries(next, throughIndex, h.before.installCount)
			if err != nil {
				return err
			}
			for _, entry := range entries {
				if members, err = h.replayEntry(entry.Data, members); err != nil {
					return fmt.Errorf("decode entry %d: %w", entry.Index, err)
				}
			}
			next += uint64(len(entries))
			return nil
		})
		if err != nil {
			return err
		}
	}
	var sum xxh3.Uint128 // independent of the order of the map
	for _, itemHash := range h.itemHashes {
		sum.Hi += itemHash.Hi
		sum.Lo += itemHash.Lo
	}
	encoded := wire.AppendUint(wire.AppendUint(nil, sum.Hi), sum.Lo)
	if !h.OmitsMembers {
		encoded = members.Append(encoded)
	}
	_, err := hasher.Write(encoded)
	return err
}

// replayEntry applies the batch in data to itemHashes, and returns the member list that follows members.
func (h *RangeHasher) replayEntry(data []byte, members *membership.List) (*membership.List, error) {
	if len(data) == 0 {
		return members, nil
	}
	batch, err := record.Decode(data)
	if err != nil {
		return nil, err
	}
	for index := range batch.Changes {
		switch change := &batch.Changes[index]; {
		case !change.Kind.IsSystem() || !h.keys.contains(change.Key):
		case change.Kind == record.KindSystemPut:
			h.putSystemKey(&change.KeyValue)
		default:
			delete(h.itemHashes, string(change.Key))
		}
	}
	return batch.ApplyMembers(members)
}

// MarkCorrupt fails the store with an error that wraps ErrCorrupt and cause. It is for wrong data with valid checksums.
func (s *Store) MarkCorrupt(cause error) { _ = s.fail(fmt.Errorf("%w: %w", ErrCorrupt, cause)) }
