package feed

import (
	"errors"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
)

// conflictExclusion exceeds the time after which a voter ends a stalled copy and returns to the elections.
const conflictExclusion = 15 * time.Second

var errUpstreamExcluded = errors.New("its snapshot contradicts this node's data, " +
	"and no second current upstream has shown which of the two is wrong")

// snapshotConflicts records the upstreams whose snapshots have contradicted the store at one applied index.
type snapshotConflicts struct {
	mutex        sync.Mutex
	appliedIndex uint64
	retryTimes   map[identity.Key]time.Time
	// currentKeys has the upstreams that had confirmed a ReadIndex before their snapshot.
	currentKeys map[identity.Key]struct{}
}

// addConflict returns the number of current upstreams that contradict the store at appliedIndex.
func (c *snapshotConflicts) addConflict(key identity.Key, appliedIndex uint64, isCurrent bool) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.retryTimes == nil || c.appliedIndex != appliedIndex {
		// The first conflict excludes no upstream, because none has been asked for a ReadIndex yet.
		c.appliedIndex = appliedIndex
		c.retryTimes, c.currentKeys = map[identity.Key]time.Time{}, map[identity.Key]struct{}{}
		return 0
	}
	c.retryTimes[key] = time.Now().Add(conflictExclusion)
	if isCurrent {
		c.currentKeys[key] = struct{}{}
	}
	return len(c.currentKeys)
}

func (c *snapshotConflicts) hasConflict(appliedIndex uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.retryTimes != nil && c.appliedIndex == appliedIndex
}

func (c *snapshotConflicts) isExcluded(key identity.Key, appliedIndex uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.appliedIndex == appliedIndex && time.Now().Before(c.retryTimes[key])
}
