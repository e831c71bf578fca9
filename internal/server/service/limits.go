package service

import (
	"cmp"
	"runtime"
	"sync/atomic"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	defaultMemoryBytes = 4_000_000_000
	// memoryBytesPerWatch gives a voter 40,000 watches, which take about an eighth of its memory.
	memoryBytesPerWatch = 100_000
	adminWaitCapacity   = 20_000
	minWatchCapacity    = 1000
	// maxSmallScans is high because a small scan mostly waits for the disk.
	maxSmallScans = 64
)

// GetMaxWatchCount returns the capacity for watches of a node that plans with memoryBytes.
func GetMaxWatchCount(memoryBytes int64) int64 {
	return max(memoryBytes/memoryBytesPerWatch, minWatchCapacity)
}

// limits holds the resources of which each member has a share. docs/configuration.md lists them.
type limits struct {
	waitingReads, lockWaits, watches *share.Pool
	// adminWaits is for member changes and handovers, which must work while the other limits are reached.
	adminWaits             *share.Pool
	smallScans, largeScans *share.Pool
	// isScanParallel lets one scan at a time read values on half of the cores. The others have one each.
	isScanParallel atomic.Bool
	memory         Memory
}

func newLimits(config *Config) limits {
	memoryBytes := cmp.Or(config.MemoryBytes, defaultMemoryBytes)
	newPool := func(name string, capacity int64) *share.Pool {
		return config.Limits.NewPool(share.Limit{Name: name, Capacity: capacity})
	}
	newSlots := func(name string, capacity int) *share.Pool {
		return config.Limits.NewPool(share.Limit{Name: name, Capacity: int64(capacity), IsQueue: true})
	}
	watchCount := GetMaxWatchCount(memoryBytes)
	return limits{
		waitingReads: newPool("waiting_reads", max(2*watchCount, 8000)),
		lockWaits:    newPool("lock_waits", watchCount),
		adminWaits:   newPool("admin_waits", adminWaitCapacity),
		watches:      newPool("watches", watchCount),
		smallScans:   newSlots("small_scan_slots", maxSmallScans),
		// A scan's allocations occupy further cores, and each collection delays the writes. See journal/read-memory.md.
		largeScans: newSlots("large_scan_slots", max(runtime.GOMAXPROCS(0)/8+1, 3)),
		memory: Memory{
			smallResponses: newPool("small_response_bytes", memoryBytes/16),
			largeResponses: newPool("large_response_bytes", memoryBytes/6),
			streams:        newPool("stream_bytes", memoryBytes/10),
			receives:       newPool("receive_bytes", getReceiveCapacity(memoryBytes, config.MaxRequestBytes)),
		},
	}
}

// acquireUnit takes one unit of pool for owner, or returns an error with code that names the limit.
func acquireUnit(pool *share.Pool, owner identity.Key, code protocol.Code) error {
	if err := pool.TryAcquire(owner, 1); err != nil {
		return protocol.Errorf(code, "%v", err)
	}
	return nil
}
