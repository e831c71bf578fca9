package service

import (
	"context"
	"errors"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	// memoryWaitTimeout is above the time that a stalled receiver of a small response may keep its memory.
	memoryWaitTimeout = 10 * time.Second
	// growthStepBytes keeps a growing result from taking the pool's mutex for each key.
	growthStepBytes = 256 << 10
	// retryGrowthFactor bounds the work of a read's abandoned attempts to a third of the last one.
	retryGrowthFactor = 4
)

// errMemoryShort makes a read discard its result, wait for readMemory.neededBytes, and start again.
// So a read that waits for memory holds none, and waiters can neither deadlock nor add up.
var errMemoryShort = errors.New("the member's share of the response memory is used")

// readMemory is the memory of one read's result, until its done function has returned.
type readMemory struct {
	memory *Memory
	owner  identity.Key

	pool        *share.Pool // nil while nothing is reserved
	reservation *share.Reservation
	neededBytes int64
	// maxKeyValueBytes is the size of the result's largest key with its value.
	maxKeyValueBytes int
}

func (s *Service) newReadMemory(caller Caller) readMemory {
	return readMemory{memory: &s.limits.memory, owner: caller.Key}
}

// reserveResponse covers a complete response, or returns errMemoryShort or CodeTooLarge.
func (m *readMemory) reserveResponse(response *protocol.Response) error {
	size := MeasureResponse(response)
	m.maxKeyValueBytes = size.maxKeyValueBytes
	byteCount := getResultMemory(size.keyCount, size.contentBytes)
	if byteCount < minHeldBytes {
		return nil
	}
	return m.reserve(byteCount, byteCount, byteCount)
}

// reservePartial is reserveResponse for a result that is still growing. The scan slots bound the small ones.
func (m *readMemory) reservePartial(byteCount int64) error {
	if byteCount <= maxSmallResponseBytes {
		return nil
	}
	return m.reserve(byteCount, byteCount+growthStepBytes, byteCount*retryGrowthFactor)
}

// reserve covers byteCount by growing to grownBytes, or else plans to wait for retryBytes.
func (m *readMemory) reserve(byteCount, grownBytes, retryBytes int64) error {
	if m.pool != nil && byteCount <= m.reservation.GetAmount() {
		return nil
	}
	if pool := m.memory.selectPool(byteCount); pool != m.pool {
		m.release()
		m.pool, m.reservation = pool, pool.NewReservation(m.owner)
	}
	maxBytes := m.pool.GetMaxAmount()
	// Pages cannot divide a value, so one above the default request limit may exceed the share, and then takes all of it.
	excessBytes := getResultMemory(0, max(m.maxKeyValueBytes-protocol.DefaultMaxRequestBytes, 0))
	if byteCount > maxBytes+excessBytes {
		return protocol.Errorf(protocol.CodeTooLarge, "limit large_response_bytes: the result needs more than "+
			"one member's share of %d bytes; read the range in pages, or raise the node's memory_bytes", maxBytes)
	}
	if m.reservation.TryGrow(min(grownBytes, maxBytes)) {
		return nil
	}
	m.neededBytes = min(retryBytes, maxBytes)
	return errMemoryShort
}

func (m *readMemory) waitForNeeded(ctx context.Context) error {
	waitCtx, cancel := context.WithTimeout(ctx, memoryWaitTimeout)
	defer cancel()
	err := m.reservation.Reacquire(waitCtx, m.neededBytes)
	if exceeded, ok := errors.AsType[*share.ExceededError](err); ok && ctx.Err() == nil {
		return protocol.Errorf(protocol.CodeOverloaded, "waited %v for the %v", memoryWaitTimeout, exceeded)
	}
	return err
}

func (m *readMemory) release() { m.reservation.Release() }

// startRead runs a read on its own goroutine. If isCurrent, it needs no further confirmation.
func (s *Service) startRead(ctx context.Context, read pendingRead, isCurrent bool) {
	memory := s.newReadMemory(read.caller)
	done := func(response *protocol.Response, err error) {
		read.done(response, err)
		memory.release()
	}
	s.startBlocking(ctx, read.caller, s.limits.waitingReads, done, func(ctx context.Context) (*protocol.Response, error) {
		if !isCurrent {
			if err := s.waitUntilCurrent(ctx, getReadOptions(read.request)); err != nil {
				return nil, err
			}
		}
		response, err := s.readWithinMemory(ctx, read, &memory)
		if !isUnconfirmedFutureIndex(read.request, err) {
			return response, err
		}
		if err := s.waitForAtIndexes(ctx, read.request); err != nil {
			return nil, err
		}
		return s.readWithinMemory(ctx, read, &memory)
	})
}

// readWithinMemory repeats read until memory covers its response.
func (s *Service) readWithinMemory(
	ctx context.Context, read pendingRead, memory *readMemory,
) (*protocol.Response, error) {
	for {
		response, err := s.readAuthorized(ctx, read.caller, read.request, memory)
		if !errors.Is(err, errMemoryShort) {
			return response, err
		}
		if err := memory.waitForNeeded(ctx); err != nil {
			return nil, err
		}
	}
}
