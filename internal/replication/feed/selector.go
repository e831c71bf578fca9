package feed

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	selectionInterval = 15 * time.Millisecond
	// A source that has nothing more is replaced by one that had more a switch delay ago.
	// A leaf's is shorter, because the announcement and the pull take one and a half of its long round trips.
	followerSwitchDelay = 100 * time.Millisecond
	leafSwitchDelay     = 40 * time.Millisecond
	// A source that has more is replaced once it has sent nothing for silenceDelay.
	silenceDelay = 300 * time.Millisecond
	// The upstream becomes the source again once it and this node have been current for returnDelay.
	returnDelay = time.Second
	// A backlog of minBacklogTime and minBacklogEntries moves to a source with less load, at most once
	// per rebalanceDelay. The count excludes the first write after an idle period.
	minBacklogTime    = 400 * time.Millisecond
	minBacklogEntries = 8
	rebalanceDelay    = 500 * time.Millisecond
	// maxServerLag leaves the children of a feed server 50 ms of their lag target.
	maxServerLag = 200 * time.Millisecond
	// A backlog returns to a source only if that was minRateGain times as fast as the selected one is.
	minRateGain = 1.25
)

type indexSample struct {
	time      time.Time
	raftIndex uint64
}

// source is what is known of one stream that can carry entries.
type source struct {
	key              identity.Key
	canPause         bool
	switchDelay      time.Duration
	getReceivedBytes func() int64
	getArrivedBytes  func() int64 // includes incomplete frames
	selectionChanged chan struct{}
	// getSlowTransferAge also sees an incomplete TLS record, which getArrivedBytes does not.
	getSlowTransferAge func() time.Duration
	// messageEndBytes is the result of getArrivedBytes after the last complete message.
	messageEndBytes atomic.Int64
	// inactiveTime is when the stream counts as inactive unless its reader continues. It is nil during a read.
	inactiveTime atomic.Pointer[time.Time]

	// The mutex of the sourceSelector guards the rest.
	announced     announcement  // its raftIndex also covers the received entries
	samples       []indexSample // of announced.raftIndex, oldest first; at most one is older than switchDelay
	receivedIndex uint64
	// isBehind comes from the heartbeats of an upstream that announces nothing, as a voter's does.
	isBehind bool
	// rate is the bytes per second at which it last delivered a backlog, at rateTime.
	rate     float64
	rateTime time.Time
}

// newSource describes the stream from key to this node, which has ownRole.
func newSource(key identity.Key, ownRole membership.Role, getReceivedBytes func() int64) *source {
	switchDelay := followerSwitchDelay
	if ownRole == membership.RoleLeaf {
		switchDelay = leafSwitchDelay
	}
	return &source{
		key: key, canPause: canPauseStream(ownRole), switchDelay: switchDelay,
		getReceivedBytes: getReceivedBytes, selectionChanged: make(chan struct{}, 1),
	}
}

func (s *source) recordIndex(raftIndex uint64, now time.Time) {
	s.announced.raftIndex = raftIndex
	s.samples = append(s.samples, indexSample{time: now, raftIndex: raftIndex})
	s.getDueIndex(now)
}

// getDueIndex returns the index that the source had switchDelay ago, and drops older samples.
func (s *source) getDueIndex(now time.Time) uint64 {
	isDue := func(position int) bool {
		return position < len(s.samples) && now.Sub(s.samples[position].time) >= s.switchDelay
	}
	for isDue(1) {
		s.samples = s.samples[1:]
	}
	if !isDue(0) {
		return 0
	}
	return s.samples[0].raftIndex
}

// sourceSelector decides which stream carries a node's entries: the upstream's, or a neighbor's.
// It does no I/O. Only followers and leaves have neighbors, and call run.
type sourceSelector struct {
	changed chan struct{} // wakes run
	// movesBacklog is false on a leaf, whose own link limits its catch-up.
	movesBacklog bool
	// newestPosition is the announced one with the latest cluster time. It is replaced under mutex.
	newestPosition atomic.Pointer[store.Position]
	// entriesTime is when any source last delivered entries.
	entriesTime atomic.Pointer[time.Time]

	mutex     sync.Mutex
	upstream  *source // nil while the node searches
	neighbors []*source
	selected  *source // nil if no stream should carry entries
	// isInSnapshot keeps the upstream selected.
	isInSnapshot bool
	pullCount    int
	pulledBytes  int64 // received from neighbors whose streams have ended

	// The selected source had delivered activityBytes at activityTime, and nothing since.
	activityBytes int64
	activityTime  time.Time
	// returnTime is when the upstream may be selected again, and rebalanceTime when a backlog may move again.
	returnTime, rebalanceTime time.Time
	meter                     rateMeter
}

func newSourceSelector(role membership.Role) *sourceSelector {
	return &sourceSelector{changed: make(chan struct{}, 1), movesBacklog: role == membership.RoleFollower}
}

// update changes the state under the mutex, and wakes run.
func (s *sourceSelector) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.storeNewestPositionLocked()
	syncutil.Notify(s.changed)
}

// setUpstream adds a subscription. It does not interrupt a pull, unless it cannot be paused.
func (s *sourceSelector) setUpstream(upstream *source, now time.Time) {
	s.update(func() {
		s.upstream, s.returnTime = upstream, now.Add(returnDelay)
		if s.selected == nil || !upstream.canPause {
			s.selectLocked(upstream, now)
		}
		syncutil.Notify(upstream.selectionChanged)
	})
}

func (s *sourceSelector) addNeighbor(neighbor *source) {
	s.update(func() { s.neighbors = append(s.neighbors, neighbor) })
}

func (s *sourceSelector) removeSource(removed *source) {
	s.update(func() {
		if s.selected == removed {
			s.selected = nil
		}
		if s.upstream == removed {
			s.upstream, s.isInSnapshot = nil, false
			return
		}
		s.neighbors = slices.DeleteFunc(s.neighbors, func(other *source) bool { return other == removed })
		s.pulledBytes += removed.getReceivedBytes()
	})
}

func (s *sourceSelector) setInSnapshot(isInSnapshot bool, now time.Time) {
	s.update(func() {
		s.isInSnapshot, s.activityTime = isInSnapshot, now
		s.selectLocked(s.upstream, now)
	})
}

func (s *sourceSelector) observeAnnouncement(from *source, announced announcement, now time.Time) {
	s.update(func() {
		from.announced = announced
		from.recordIndex(announced.raftIndex, now)
	})
}

func (s *sourceSelector) observeEntries(from *source, lastIndex uint64, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	from.receivedIndex = lastIndex
	s.entriesTime.Store(&now)
	from.announced.isAvailable = from.announced.isAvailable || from == s.upstream
	from.recordIndex(max(lastIndex, from.announced.raftIndex), now)
	s.storeNewestPositionLocked()
}

func (s *sourceSelector) observeHeartbeat(from *source, beat heartbeat) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	from.isBehind = beat.isBehind && !from.canPause
}

func (s *sourceSelector) isSelected(candidate *source) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.selected == candidate
}

// getUpstreamBytes returns the bytes received on the upstream's stream, or 0 if there is none.
func (s *sourceSelector) getUpstreamBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.upstream == nil {
		return 0
	}
	return s.upstream.getArrivedBytes()
}

// getPulledBytes returns the bytes received from all neighbors since the start.
func (s *sourceSelector) getPulledBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	total := s.pulledBytes
	for _, neighbor := range s.neighbors {
		total += neighbor.getReceivedBytes()
	}
	return total
}

// isBehindSource reports whether some source has announced a position that is maxServerLag ahead of own.
// It takes no lock, because each heartbeat to each child needs it.
func (s *sourceSelector) isBehindSource(own store.Position) bool {
	return isAheadBy(maxServerLag, own, loadOrZero(&s.newestPosition))
}

func (s *sourceSelector) storeNewestPositionLocked() {
	var newest store.Position
	if s.upstream != nil {
		newest = s.upstream.announced.getPosition()
	}
	for _, neighbor := range s.neighbors {
		if neighbor.announced.clusterTime > newest.ClusterTime {
			newest = neighbor.announced.getPosition()
		}
	}
	storeIfChanged(&s.newestPosition, newest)
}

func (s *sourceSelector) fillStatus(status *Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status.NeighborCount, status.PullCount = len(s.neighbors), s.pullCount
	if s.selected != nil && s.selected != s.upstream {
		status.PullSource = s.selected.key
	}
}

func (s *sourceSelector) run(ctx context.Context, local *store.Store) {
	for syncutil.Sleep(ctx, selectionInterval) == nil {
		if isSettled := s.updateSelection(local.Position(), time.Now()); !isSettled {
			continue
		}
		select {
		case <-s.changed:
		case <-ctx.Done():
		}
	}
}

// updateSelection reports whether the selection cannot change before the next announcement.
func (s *sourceSelector) updateSelection(position store.Position, now time.Time) (isSettled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isInSnapshot {
		return true
	}
	if s.selected != nil && s.selected.getReceivedBytes() != s.activityBytes {
		s.activityBytes, s.activityTime = s.selected.getReceivedBytes(), now
	}
	s.selectLocked(s.chooseSourceLocked(position, now), now)
	hasMore := func(neighbor *source) bool { return neighbor.announced.raftIndex > position.RaftIndex }
	return s.selected == s.upstream && !slices.ContainsFunc(s.neighbors, hasMore)
}

func (s *sourceSelector) selectLocked(next *source, now time.Time) {
	if next == s.selected {
		return
	}
	if previous := s.selected; previous != nil {
		// If it has failed, its last announcement must not get it selected again.
		previous.announced.isAvailable = false
		syncutil.Notify(previous.selectionChanged)
	}
	s.selected, s.returnTime = next, now.Add(returnDelay)
	s.meter.reset()
	if next == nil {
		return
	}
	s.activityBytes, s.activityTime = next.getReceivedBytes(), now
	syncutil.Notify(next.selectionChanged)
	if next != s.upstream {
		s.pullCount++
	}
}

// chooseSourceLocked returns the source that should be selected now.
func (s *sourceSelector) chooseSourceLocked(position store.Position, now time.Time) *source {
	appliedIndex, selected := position.RaftIndex, s.selected
	var alternatives []*source
	var dueIndex uint64 // a source with this index is current
	for _, candidate := range append([]*source{s.upstream}, s.neighbors...) {
		if candidate == nil || !candidate.announced.isAvailable {
			continue
		}
		dueIndex = max(dueIndex, candidate.getDueIndex(now))
		if candidate != selected && candidate.announced.raftIndex > appliedIndex {
			alternatives = append(alternatives, candidate)
		}
	}
	// Current sources come first, and among them the least loaded. The upstream wins ties.
	slices.SortStableFunc(alternatives, func(a, b *source) int {
		byIndex := cmp.Compare(min(b.announced.raftIndex, dueIndex), min(a.announced.raftIndex, dueIndex))
		return cmp.Or(byIndex, a.announced.load-b.announced.load)
	})
	isUpstreamAvailable := s.upstream != nil && s.upstream.announced.isAvailable
	isUpstreamCurrent := isUpstreamAvailable && s.upstream.announced.raftIndex >= dueIndex
	if !isUpstreamCurrent || appliedIndex < dueIndex {
		s.returnTime = now.Add(returnDelay)
	}
	canReplace := func(candidate *source) bool { return s.canReplaceLocked(candidate, appliedIndex, now) }
	switch {
	case selected != s.upstream && !now.Before(s.returnTime):
		return s.upstream
	case len(alternatives) == 0:
		return cmp.Or(selected, s.upstream)
	case selected == nil:
		return alternatives[0]
	case slices.ContainsFunc(alternatives, canReplace):
		return chooseReplacement(alternatives, position)
	case !s.movesBacklog:
		return selected
	}
	isNotCurrent := func(candidate *source) bool { return candidate.announced.raftIndex < dueIndex }
	return s.chooseBacklogSourceLocked(position, slices.DeleteFunc(alternatives, isNotCurrent), now)
}

// chooseReplacement returns one of alternatives, which are ordered by load, for a source that has stalled.
// Without a backlog it prefers the highest index among the sources with spare bandwidth. One that is merely
// current can trail by switchDelay, and such delays add up along a chain of pulls.
func chooseReplacement(alternatives []*source, own store.Position) *source {
	best := alternatives[0]
	if hasBacklog(own, best.announced.getPosition()) {
		return best
	}
	for _, candidate := range alternatives[1:] {
		if candidate.announced.load < DefaultMaxChildren && candidate.announced.raftIndex > best.announced.raftIndex {
			best = candidate
		}
	}
	return best
}

// chooseBacklogSourceLocked may replace a source that delivers with one of alternatives, which are ordered by load.
func (s *sourceSelector) chooseBacklogSourceLocked(own store.Position, alternatives []*source, now time.Time) *source {
	selected := s.selected
	if len(alternatives) == 0 || !hasBacklog(own, alternatives[0].announced.getPosition()) {
		s.meter.reset()
		return selected
	}
	backlog := alternatives[0].announced.clusterTime - own.ClusterTime
	isSlow := s.meter.observe(selected, backlog, selected.receivedIndex <= own.RaftIndex, now)
	// A rate that still grows is not recorded yet, but the source can deliver at least that.
	minRate := minRateGain * max(selected.rate, s.meter.previousRate)
	if minRate == 0 && !isSlow { // the first window must end before a measured source can be called better
		minRate = math.Inf(1)
	}
	for _, candidate := range alternatives {
		isIdler := candidate.announced.load < selected.announced.load && !now.Before(s.rebalanceTime)
		// If this node's own link is the limit, each source is tried once and the search ends.
		if (isIdler || isSlow) && !candidate.isRateBelow(minRate, now) {
			// The jitter separates two followers that chose the same neighbor at the same time.
			s.rebalanceTime = now.Add(addJitter(rebalanceDelay))
			return candidate
		}
	}
	return selected
}

// canReplaceLocked reports whether the node waits in vain for the selected source, and would not for candidate.
func (s *sourceSelector) canReplaceLocked(candidate *source, appliedIndex uint64, now time.Time) bool {
	switch selected := s.selected; {
	case candidate.getDueIndex(now) <= appliedIndex:
		return false
	case selected.receivedIndex > appliedIndex:
		return false // the local disk is the bottleneck
	case selected.announced.raftIndex > appliedIndex || selected.isBehind:
		// If candidate is silent too, this node's own link is the cause, and a new pull would start at a low rate.
		messageTime := candidate.samples[len(candidate.samples)-1].time
		return now.Sub(s.activityTime) >= silenceDelay && messageTime.Sub(s.activityTime) >= silenceDelay/2
	default:
		return true
	}
}

func hasBacklog(own, ahead store.Position) bool { return isAheadBy(minBacklogTime, own, ahead) }

func isAheadBy(duration time.Duration, own, ahead store.Position) bool {
	return ahead.ClusterTime-own.ClusterTime >= duration && ahead.RaftIndex >= own.RaftIndex+minBacklogEntries
}
