package service

import (
	"cmp"
	"context"
	"errors"
	"math"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/kv"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/store"
)

const (
	// maxConcurrentScans bounds the small multi-key reads, and separately the large ones, that build a
	// result at once. A large one can reach protocol.MaxResponseBytes before a front end can refuse it.
	maxConcurrentScans = 64
	// A read is large once it has visited maxSmallScanBytes. Each key counts scannedKeyOverhead besides its content.
	maxSmallScanBytes  = 256 << 10
	scannedKeyOverhead = 64
)

var errScanBudgetSpent = errors.New("read exceeds the byte budget of a small scan")

// readManyKeys starts txn as a small read and restarts it if it is large, so large reads never delay small ones.
func (s *Service) readManyKeys(ctx context.Context, txn *protocol.Txn) (*protocol.Response, error) {
	response, err := s.runScan(ctx, txn, s.smallScanSlots, maxSmallScanBytes)
	if errors.Is(err, errScanBudgetSpent) {
		return s.runScan(ctx, txn, s.largeScanSlots, math.MaxInt64)
	}
	return response, err
}

func (s *Service) runScan(ctx context.Context, txn *protocol.Txn, slots *semaphore.Weighted, maxBytes int64) (*protocol.Response, error) {
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer slots.Release(1)
	return kv.ReadTxn(&boundedState{s.config.Store, ctx, maxBytes}, txn)
}

// boundedState ends a read after remainingBytes or when ctx ends, so that an
// abandoned read frees its slot and does not delay shutdown.
type boundedState struct {
	kv.State
	ctx            context.Context
	remainingBytes int64
}

func (b *boundedState) chargeBytes(byteCount int) error {
	if b.remainingBytes -= int64(byteCount); b.remainingBytes < 0 {
		return errScanBudgetSpent
	}
	return b.ctx.Err()
}

func (b *boundedState) Get(key []byte, query store.Query) (record.KeyValue, bool, error) {
	keyValue, isFound, err := b.State.Get(key, query)
	if err = cmp.Or(err, b.chargeBytes(len(keyValue.Value))); err != nil {
		return record.KeyValue{}, false, err
	}
	return keyValue, isFound, nil
}

func (b *boundedState) Scan(start, end []byte, query store.Query, visit func(record.KeyValue) bool) error {
	var boundErr error
	err := b.State.Scan(start, end, query, func(keyValue record.KeyValue) bool {
		boundErr = b.chargeBytes(len(keyValue.Key) + len(keyValue.Value) + scannedKeyOverhead)
		return boundErr == nil && visit(keyValue)
	})
	return cmp.Or(err, boundErr)
}
