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
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	// diskPollInterval rarely coincides with the other timers; see race.SerializeGoroutines.
	diskPollInterval = 101 * time.Millisecond
	// A voter with more than roomyHeadroomBytes is asked only once in roomyPollInterval.
	roomyHeadroomBytes = 4 << 30
	roomyPollInterval  = 2 * time.Second
	diskQueryTimeout   = time.Second
)

var errDiskUnmeasured = protocol.Errorf(protocol.CodeOverloaded,
	"the voters' disks are nearly full, and the leader waits for their next measurement")

// diskMeasurement is the room of one voter.
type diskMeasurement struct {
	name          string
	headroomBytes int64
	// limitBytes is the value of diskGuard.appliedBytes at which that room is certainly not yet used up.
	limitBytes int64
	time       time.Time
}

// growthLimit is the measurement that decides: a majority of voters has at least its room.
type growthLimit struct {
	limitBytes int64
	refusal    error
}

// diskGuard refuses growing writes unless a majority of voters has room for them. So equal disks never fill, and
// one voter's small or full disk stops no write. See journal/disk-space.md.
type diskGuard struct {
	// appliedBytes sums the batches of all leaderships of this node, before compression.
	appliedBytes atomic.Int64
	limit        atomic.Pointer[growthLimit] // nil while nothing is measured

	mutex        sync.Mutex // guards the fields below
	measurements map[identity.Key]diskMeasurement
	isQuerying   map[identity.Key]bool
}

// getRefusal returns the error for a write that grows the data after inFlightBytes, or nil.
func (g *diskGuard) getRefusal(inFlightBytes int) error {
	limit := g.limit.Load()
	if limit == nil || g.appliedBytes.Load()+int64(inFlightBytes) < limit.limitBytes {
		return nil
	}
	return limit.refusal
}

// run measures this node's disk, and on a leader those of the other voters, until ctx ends.
func (g *diskGuard) run(ctx context.Context, config *Config) {
	g.measurements, g.isQuerying = map[identity.Key]diskMeasurement{}, map[identity.Key]bool{}
	var queries sync.WaitGroup
	defer queries.Wait()
	query := func(ctx context.Context, voter identity.Key) (int64, error) {
		if voter == config.Self {
			return config.Store.GetDiskSpace().GetHeadroomBytes(), nil
		}
		return config.QueryDiskHeadroom(ctx, voter)
	}
	if config.QueryDiskHeadroom == nil || config.Store.GetDiskSpace().CapacityBytes == store.UnlimitedBytes {
		return
	}
	for syncutil.Sleep(ctx, diskPollInterval) == nil {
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
	query func(context.Context, identity.Key) (int64, error),
) {
	ctx, cancel := context.WithTimeout(ctx, diskQueryTimeout)
	defer cancel()
	appliedBytes := g.appliedBytes.Load()
	headroomBytes, err := query(ctx, voter.Key)
	if err != nil {
		<-ctx.Done() // a voter that is down is asked once in diskQueryTimeout
		g.finishQuery(voter.Key, nil, voters)
		return
	}
	measured := diskMeasurement{
		name: voter.Name, headroomBytes: headroomBytes, limitBytes: appliedBytes + headroomBytes, time: time.Now(),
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
	limit := &growthLimit{limitBytes: deciding.limitBytes, refusal: errDiskUnmeasured}
	if deciding.headroomBytes <= 0 && len(known) >= majority {
		limit.refusal = protocol.NewDiskFullError(deciding.name)
	}
	return limit
}
