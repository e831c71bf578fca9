package service

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	// diskPollInterval rarely coincides with the other timers; see race.SerializeGoroutines.
	diskPollInterval = 101 * time.Millisecond
	// A voter with more than roomyHeadroomBytes is asked only once in roomyPollInterval.
	roomyHeadroomBytes = 4 << 30
	roomyPollInterval  = 2 * time.Second
	diskQueryTimeout   = time.Second

	// Writes that free nothing may use 1/neutralSpaceDivisor of the working space.
	neutralSpaceDivisor = 8
	// Once half of the working space is used, kv.PriorityCleanup may log 1/cleanupSpaceDivisor of the rest, and
	// kv.PriorityAdminCleanup as much again. minCleanupBytes fits twice into the reserve file of a disk with no rest.
	cleanupSpaceDivisor = 4
	minCleanupBytes     = 256 << 10
	// entryOverheadBytes is an upper bound for the header of an entry and the commit record that follows it.
	entryOverheadBytes = 64
)

var errDiskUnmeasured = protocol.Errorf(protocol.CodeOverloaded,
	"the voters' disks are nearly full, and the leader waits for their next measurement")

var errCleaningBehind = protocol.Errorf(protocol.CodeOverloaded,
	"writes have outrun the cleaning of the voters' logs, which is about to free disk space")

// diskMeasurement is the room of one voter.
type diskMeasurement struct {
	name          string
	headroomBytes int64
	isFreeingLog  bool
	// limitBytes is the value of diskGuard.appliedBytes at which that room is certainly not yet used up.
	limitBytes int64
	time       time.Time
}

// growthLimit is the measurement that decides: a majority of voters has at least its room.
type growthLimit struct {
	limitBytes    int64
	headroomBytes int64
	refusal       error
}

// diskGuard refuses growing writes unless a majority of voters has room for them. So equal disks never fill, and
// one voter's small or full disk stops no write. As the room shrinks further, it refuses each kv.SpacePriority in turn.
// See journal/disk-space.md.
type diskGuard struct {
	// appliedBytes sums the batches of all leaderships of this node, before compression.
	appliedBytes atomic.Int64
	limit        atomic.Pointer[growthLimit] // nil while nothing is measured
	// workingBytes estimates the working space of a voter that is full.
	workingBytes atomic.Int64
	// cleanupBytes sums the entries since half of the working space is used, or since the floor last rose. The free
	// space alone cannot bound them, because deletes must also work on a disk that another program has filled.
	cleanupBytes atomic.Int64

	mutex        sync.Mutex // guards the fields below
	measurements map[identity.Key]diskMeasurement
	isQuerying   map[identity.Key]bool
}

// getMinPriority returns the lowest priority of a write that may be logged after inFlightBytes,
// and the error for the other writes.
func (g *diskGuard) getMinPriority(inFlightBytes int) (kv.SpacePriority, error) {
	limit := g.limit.Load()
	if limit == nil {
		return kv.PriorityGrowth, nil
	}
	excessBytes := g.appliedBytes.Load() + int64(inFlightBytes) - limit.limitBytes
	workingBytes, cleanupBytes := g.workingBytes.Load(), g.cleanupBytes.Load()
	allowedBytes := max((workingBytes+limit.headroomBytes)/cleanupSpaceDivisor, minCleanupBytes)
	switch {
	case excessBytes < 0:
		return kv.PriorityGrowth, nil
	case excessBytes < workingBytes/neutralSpaceDivisor:
		return kv.PriorityNeutral, limit.refusal
	case cleanupBytes < allowedBytes:
		return kv.PriorityCleanup, limit.refusal
	case cleanupBytes < 2*allowedBytes:
		return kv.PriorityAdminCleanup, limit.refusal
	default:
		return kv.PriorityControl, limit.refusal
	}
}

// recordEntry counts a proposed entry with dataBytes toward cleanupBytes.
func (g *diskGuard) recordEntry(dataBytes int) {
	if g.isHalfOfWorkingSpaceUsed() {
		g.cleanupBytes.Add(int64(dataBytes) + entryOverheadBytes)
	}
}

func (g *diskGuard) isHalfOfWorkingSpaceUsed() bool {
	limit := g.limit.Load()
	return limit != nil && limit.headroomBytes < -g.workingBytes.Load()/2
}

// run measures this node's disk, and on a leader those of the other voters, until ctx ends.
func (g *diskGuard) run(ctx context.Context, config *Config) {
	g.measurements, g.isQuerying = map[identity.Key]diskMeasurement{}, map[identity.Key]bool{}
	var queries sync.WaitGroup
	defer queries.Wait()
	query := func(ctx context.Context, voter identity.Key) (store.DiskHeadroom, error) {
		if voter == config.Self {
			g.workingBytes.Store(config.Store.GetDiskSpace().EstimatePeerWorkingBytes())
			return config.Store.GetDiskHeadroom(), nil
		}
		return config.QueryDiskHeadroom(ctx, voter)
	}
	if config.QueryDiskHeadroom == nil || config.Store.GetDiskSpace().CapacityBytes == store.UnlimitedBytes {
		return
	}
	var lastFloor store.Floor
	for syncutil.Sleep(ctx, diskPollInterval) == nil {
		// A rising floor frees as much of the log as the entries add.
		if policy, _ := config.Store.GetRetentionPolicy(); policy.Floor != lastFloor || !g.isHalfOfWorkingSpaceUsed() {
			lastFloor = policy.Floor
			g.cleanupBytes.Store(0)
		}
		voters := config.Store.Members().FilterByRole(membership.RoleVoter)
		voters = slices.DeleteFunc(slices.Clone(voters), func(voter *membership.Member) bool { return voter.Learner })
		isLeader := config.Consensus.GetStatus().IsLeader
		for _, voter := range voters {
			if voter.Key != config.Self && !isLeader {
				g.finishQuery(voter.Key, nil, voters) // another leader's writes outdate the measurement
			} else if g.startQuery(voter.Key) {
				queries.Go(func() { g.measure(ctx, voter, voters, query) })
			}
		}
	}
}

func (g *diskGuard) startQuery(voter identity.Key) (isDue bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	last := g.measurements[voter]
	isRoomy := last.limitBytes-g.appliedBytes.Load() > roomyHeadroomBytes && time.Since(last.time) < roomyPollInterval
	if isRoomy || g.isQuerying[voter] {
		return false
	}
	g.isQuerying[voter] = true
	return true
}

func (g *diskGuard) measure(
	ctx context.Context, voter *membership.Member, voters []*membership.Member,
	query func(context.Context, identity.Key) (store.DiskHeadroom, error),
) {
	ctx, cancel := context.WithTimeout(ctx, diskQueryTimeout)
	defer cancel()
	appliedBytes := g.appliedBytes.Load()
	headroom, err := query(ctx, voter.Key)
	if err != nil {
		<-ctx.Done() // a voter that is down is asked once in diskQueryTimeout
		g.finishQuery(voter.Key, nil, voters)
		return
	}
	measured := diskMeasurement{
		name: voter.Name, headroomBytes: headroom.Bytes, isFreeingLog: headroom.IsFreeingLog,
		limitBytes: appliedBytes + headroom.Bytes, time: time.Now(),
	}
	g.finishQuery(voter.Key, &measured, voters)
}

// finishQuery records measured, which is nil if the room of voter is unknown.
func (g *diskGuard) finishQuery(voter identity.Key, measured *diskMeasurement, voters []*membership.Member) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.isQuerying, voter)
	delete(g.measurements, voter)
	if measured != nil {
		g.measurements[voter] = *measured
	}
	var known []diskMeasurement
	for _, member := range voters {
		if measurement, isKnown := g.measurements[member.Key]; isKnown {
			known = append(known, measurement)
		}
	}
	g.limit.Store(computeGrowthLimit(known, len(voters)))
}

func computeGrowthLimit(known []diskMeasurement, voterCount int) *growthLimit {
	if len(known) == 0 {
		return nil
	}
	slices.SortFunc(known, func(a, b diskMeasurement) int { return cmp.Compare(b.limitBytes, a.limitBytes) })
	majority := voterCount/2 + 1
	deciding := known[min(majority, len(known))-1]
	limit := &growthLimit{
		limitBytes: deciding.limitBytes, headroomBytes: deciding.headroomBytes, refusal: errDiskUnmeasured,
	}
	if deciding.headroomBytes > 0 || len(known) < majority {
		return limit
	}
	// The refusal is final only if the voters that have room, or are about to, are no majority.
	full := slices.DeleteFunc(known, func(m diskMeasurement) bool { return m.headroomBytes > 0 || m.isFreeingLog })
	if len(known)-len(full) >= majority {
		limit.refusal = errCleaningBehind
	} else {
		limit.refusal = protocol.NewDiskFullError(full[0].name)
	}
	return limit
}
