package service

import (
	"cmp"
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/background"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	// A read is large once it has visited maxSmallScanBytes. Each key counts scannedKeyOverhead besides its content.
	maxSmallScanBytes  = 256 << 10
	scannedKeyOverhead = 64
)

var errScanBudgetSpent = errors.New("read exceeds the byte budget of a small scan")

func (s *Service) readManyKeys(ctx context.Context, txn *protocol.Txn, memory *readMemory) (*protocol.Response, error) {
	return s.runScan(ctx, memory, func(bounded *boundedState) (*protocol.Response, error) {
		return kv.ReadTxn(bounded, txn)
	})
}

// runScan starts read as a small scan and restarts it if it is large, so large reads never delay small ones.
func (s *Service) runScan(
	ctx context.Context, memory *readMemory, read func(*boundedState) (*protocol.Response, error),
) (*protocol.Response, error) {
	runInSlot := func(slots *share.Pool, maxBytes int64) (*protocol.Response, error) {
		if err := slots.Acquire(ctx, memory.owner, 1); err != nil {
			return nil, err
		}
		defer slots.Release(memory.owner, 1)
		state := s.config.Store.WithContext(ctx)
		bounded := &boundedState{State: state, ctx: ctx, remainingBytes: maxBytes, memory: memory}
		bounded.isScanParallel = &s.limits.isScanParallel
		return read(bounded)
	}
	response, err := runInSlot(s.limits.smallScans, maxSmallScanBytes)
	if errors.Is(err, errScanBudgetSpent) {
		return runInSlot(s.limits.largeScans, math.MaxInt64)
	}
	return response, err
}

// boundedState ends a read after remainingBytes or when ctx ends, so that an
// abandoned read frees its slot and does not delay shutdown.
type boundedState struct {
	kv.State
	ctx            context.Context
	remainingBytes int64
	memory         *readMemory
	retainedBytes  int64
	isScanParallel *atomic.Bool
}

// AddRetained implements kv.MemoryMeter.
func (b *boundedState) AddRetained(keyCount, contentBytes int) error {
	b.retainedBytes += getResultMemory(keyCount, contentBytes)
	b.memory.maxKeyValueBytes = max(b.memory.maxKeyValueBytes, contentBytes)
	return b.memory.reservePartial(b.retainedBytes)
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
	if query.ExpectedBytes > 0 {
		query.ExpectedBytes, query.MaxWorkers = int(min(int64(query.ExpectedBytes), b.remainingBytes)), 1
		if b.isScanParallel.CompareAndSwap(false, true) {
			defer b.isScanParallel.Store(false)
			query.MaxWorkers = min(max(runtime.GOMAXPROCS(0)/2, 1), background.MaxWorkers)
		}
	}
	var boundErr error
	err := b.State.Scan(start, end, query, func(keyValue record.KeyValue) bool {
		boundErr = b.chargeBytes(len(keyValue.Key) + len(keyValue.Value) + scannedKeyOverhead)
		return boundErr == nil && visit(keyValue)
	})
	return cmp.Or(err, boundErr)
}

// boundedLeaseSource is a kv.LeaseSource with the bounds of boundedState.
type boundedLeaseSource struct {
	*boundedState
	store *store.Store
}

func (b boundedLeaseSource) GetPositionAge() time.Duration { return b.store.GetPositionAge() }

func (b boundedLeaseSource) ReadSystem(ranges ...store.SystemRange) ([][]record.KeyValue, store.Position, error) {
	var memoryErr error
	metered := slices.Clone(ranges)
	for index, selected := range ranges {
		metered[index].Filter = func(keyValue record.KeyValue) bool {
			if memoryErr != nil || selected.Filter != nil && !selected.Filter(keyValue) {
				return false
			}
			memoryErr = b.AddRetained(0, len(keyValue.Key)+len(keyValue.Value)+scannedKeyOverhead)
			return true
		}
	}
	scan := func(start, end []byte, query store.Query, visit func(record.KeyValue) bool) error {
		err := b.Scan(start, end, query, func(keyValue record.KeyValue) bool { return visit(keyValue) && memoryErr == nil })
		return cmp.Or(err, memoryErr)
	}
	results, position, err := b.store.ReadSystemWith(scan, metered...)
	return results, position, cmp.Or(err, memoryErr)
}
