package feed

import (
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// offlineDelay is above the time in which a leaf that was paused or restarted finds an upstream.
const offlineDelay = time.Second

// maxPacketGap is above the time between two packets of a transfer at 32 kbit/s.
const maxPacketGap = 500 * time.Millisecond

// GetActivity returns protocol.FeedUnknown unless the node is a leaf.
// If the link fails during a transfer, the result is protocol.FeedReceiving for up to heartbeatTimeout.
func (s *Subscriber) GetActivity() protocol.FeedActivity {
	r := s.receiver
	if r.role != membership.RoleLeaf {
		return protocol.FeedUnknown
	}
	r.mutex.Lock()
	state, detachTime := r.status.State, r.detachTime
	r.mutex.Unlock()
	hasPendingData := r.sources.hasPendingData(r.replica.store.Position().RaftIndex)
	switch {
	case (hasPendingData || state == StateSnapshot || state == StateCatchingUp) && !r.sources.isSelectedInactive():
		return protocol.FeedReceiving
	case !detachTime.IsZero() && time.Since(detachTime) >= offlineDelay && !r.replica.hasAppliedWithin(offlineDelay):
		return protocol.FeedOffline
	default:
		return protocol.FeedUnknown
	}
}

// recordUpstream records whether the node has an upstream that is current.
func (r *receiver) recordUpstream(isCurrent bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isCurrent {
		r.detachTime = time.Time{}
	} else if r.detachTime.IsZero() {
		r.detachTime = time.Now()
	}
}

// hasPendingData reports whether the selected source is within a long message or a slow transfer, or has sent
// entries after appliedIndex. Heartbeats do not count, because an upstream that is cut off sends them too.
func (s *sourceSelector) hasPendingData(appliedIndex uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	selected := s.selected
	if selected == nil {
		return false
	}
	isWithinMessage := selected.getArrivedBytes()-selected.messageEndBytes.Load() >= progressStepBytes
	isBehindTransfer := selected.getSlowTransferAge() < maxPacketGap
	return isWithinMessage || isBehindTransfer || selected.receivedIndex > appliedIndex
}

// isSelectedInactive reports whether the reader of the selected source has failed, or is blocked by a full queue.
// A hung disk keeps such a source selected, with its entries unapplied.
func (s *sourceSelector) isSelectedInactive() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.selected == nil {
		return false
	}
	inactiveTime := s.selected.inactiveTime.Load()
	return inactiveTime != nil && !time.Now().Before(*inactiveTime)
}
