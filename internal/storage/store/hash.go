package store

import (
	"cmp"
	"context"

	"github.com/zeebo/xxh3"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// hashItemsPerWorker makes a step of 1 to 2 ms, since each value takes the decoding of its block.
const hashItemsPerWorker = 64

// ComputeHash hashes the user keys within prefixes, with their values and metadata, at
// the log index atIndex, or at the current one if that is 0. It is background work.
func (s *Store) ComputeHash(
	ctx context.Context, atIndex uint64, prefixes membership.Prefixes,
) (protocol.StateHash, error) {
	if err := s.checkHeld(prefixes); err != nil {
		return protocol.StateHash{}, err
	}
	query := Query{AtIndex: cmp.Or(atIndex, s.Position().LogIndex)}
	defer s.pins.add(query.AtIndex)()
	state, getPriority := stateHasher{hasher: xxh3.New()}, s.newScanSchedule()
	for _, keys := range getKeyRanges(prefixes) {
		request := engine.PageRequest{Query: query, Start: keys.start, End: keys.end, MaxBytes: maxPageBytes}
		for hasMore := true; hasMore; {
			priority := getPriority(state.keyCount)
			request.MaxWorkers = s.budget.CountWorkers(priority)
			request.MaxItems = min(request.MaxWorkers*hashItemsPerWorker, maxPageItems)
			err := s.budget.RunStep(ctx, priority, func() error {
				page, err := Reader{Store: s}.readPage(request)
				if err != nil {
					return err
				}
				for index := range page.Items {
					state.add(&page.Items[index].KeyValue)
				}
				hasMore = request.Advance(page)
				return nil
			})
			if err != nil {
				return protocol.StateHash{}, err
			}
		}
	}
	return protocol.StateHash{Hash: state.hasher.Sum128().Bytes(), KeyCount: state.keyCount}, nil
}

type stateHasher struct {
	hasher   *xxh3.Hasher
	keyCount uint64
	buffer   []byte
}

func (h *stateHasher) add(item *record.KeyValue) {
	h.buffer = appendHashedItem(h.buffer[:0], item)
	_, _ = h.hasher.Write(h.buffer) // never fails
	h.keyCount++
}

func appendHashedItem(buffer []byte, item *record.KeyValue) []byte {
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, item.Key), item.Value)
	for _, field := range [...]uint64{item.CreateIndex, item.ModIndex, item.Version, uint64(item.Lease)} {
		buffer = wire.AppendUint(buffer, field)
	}
	return buffer
}
