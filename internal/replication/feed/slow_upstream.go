package feed

import (
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
)

const (
	slowUpstreamMemory = 10 * time.Minute
	// A follower that falls behind within upstreamTrialDuration of an optional move takes its new upstream for slow.
	upstreamTrialDuration = 10 * time.Second
)

// slowUpstream remembers the last follower that delivered the log more slowly than it grew. No node knows the
// capacity of an uplink before it has filled it, so its children must find that out. The zero value has none.
type slowUpstream struct {
	mutex   sync.Mutex
	key     identity.Key
	endTime time.Time
}

func (s *slowUpstream) record(key identity.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.key, s.endTime = key, time.Now().Add(slowUpstreamMemory)
}

// raiseCost returns the cost of the follower with key, given cost. The others are likely to have similar links.
func (s *slowUpstream) raiseCost(key identity.Key, cost int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case !time.Now().Before(s.endTime):
		return cost
	case key == s.key:
		return max(cost, costFallback)
	}
	return addMinorCost(cost, costWeakPath)
}
