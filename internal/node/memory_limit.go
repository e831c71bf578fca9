package node

import (
	"context"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	defaultReplicaMemoryBytes = 4_000_000_000
	defaultLeafMemoryBytes    = 100_000_000
	minMemoryBytes            = 64_000_000
	// minUnmanagedBytes is about the resident part of the program's code.
	minUnmanagedBytes = 24_000_000
	// minHeadroomBytes covers what a small node allocates during a collection, and pages in between two checks.
	minHeadroomBytes    = 25_000_000
	memoryCheckInterval = time.Second
)

// getMemoryBytes returns the memory that the node plans with. Its limits on requests are fractions of that.
func (c *Config) getMemoryBytes() int64 {
	switch {
	case c.MemoryBytes != 0:
		return c.MemoryBytes
	case c.Role == membership.RoleLeaf:
		return defaultLeafMemoryBytes
	default:
		return defaultReplicaMemoryBytes
	}
}

// getCgroupMemoryBytes returns the limit of the process's cgroup, or math.MaxInt64 if none is known.
func getCgroupMemoryBytes() int64 {
	limit, err := memlimit.FromCgroup()
	if err != nil {
		return math.MaxInt64
	}
	return int64(min(limit, math.MaxInt64))
}

// memoryUse is a sample of the process's memory.
type memoryUse struct {
	// liveBytes is the part of the runtime's memory that a collection cannot free.
	liveBytes int64
	// unmanagedBytes is resident but unknown to the runtime: the code, and on Linux the key index.
	unmanagedBytes int64
}

func sampleMemoryUse() memoryUse {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/metadata/other:bytes"},
	}
	metrics.Read(samples)
	managedBytes := int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
	use := memoryUse{unmanagedBytes: max(getResidentBytes()-managedBytes, minUnmanagedBytes)}
	for _, sample := range samples[2:] {
		use.liveBytes += int64(sample.Value.Uint64())
	}
	return use
}

// getResidentBytes returns 0 on a system without /proc.
func getResidentBytes() int64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := self.Stat()
	return int64(stat.ResidentMemory())
}

// computeCollectorLimit returns the runtime's soft memory limit. It always leaves room above the live
// memory, because the collector would otherwise run without pause and delay the heartbeats.
func computeCollectorLimit(memoryBytes int64, use memoryUse) int64 {
	planned := memoryBytes - max(memoryBytes/10, minHeadroomBytes) - use.unmanagedBytes
	return max(planned, use.liveBytes+max(use.liveBytes/4, memoryBytes/8))
}

// runCollectorLimit keeps garbage from taking the process beyond memoryBytes, until ctx ends.
func runCollectorLimit(ctx context.Context, memoryBytes int64) {
	var limit int64
	for ctx.Err() == nil {
		// SetMemoryLimit stops the world, so a small change is not worth a call.
		next := computeCollectorLimit(memoryBytes, sampleMemoryUse())
		if max(next-limit, limit-next) > limit/32 {
			limit = next
			debug.SetMemoryLimit(limit)
		}
		_ = syncutil.Sleep(ctx, memoryCheckInterval)
	}
}

// getMaxUnreadBytes has room for several windows of a request stream, so that backpressure alone ends no stream.
func (c *Config) getMaxUnreadBytes() int64 {
	minBytes := int64(40 << 20)
	if c.Role == membership.RoleLeaf {
		minBytes = 8 << 20
	}
	return max(c.getMemoryBytes()/10, minBytes)
}

// getLargeWriteBytes is 0 except on a leaf, which holds several copies of each write that it forwards and then applies.
func (c *Config) getLargeWriteBytes() int64 {
	if c.Role != membership.RoleLeaf {
		return 0
	}
	return c.getMemoryBytes() / 32
}
