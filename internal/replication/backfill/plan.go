package backfill

import (
	"fmt"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store"
)

// offer is the piece of a gap that one source could send next.
type offer struct {
	piece
	source identity.Key
	// distance counts the Raft indexes between the piece and the end of the gap that is filled first.
	distance uint64
	// isAvoided is set for the leader, and for a source whose last fetch failed.
	isAvoided bool
	// isAnchored means that the source's log runs from the piece to the requester's entry after the gap.
	// It is then the requester's own history, whatever the requester holds before the gap.
	isAnchored bool
}

func (o *offer) isIdeal() bool { return o != nil && o.distance == 0 && !o.isAvoided }

func (o *offer) isBetterThan(other *offer) bool {
	switch {
	case o == nil || other == nil:
		return o != nil
	case o.distance != other.distance:
		// Retention drops the old end of a gap first, so that end cannot wait for a better source.
		return o.distance < other.distance
	default:
		return other.isAvoided && !o.isAvoided
	}
}

// plan gathers the answers about one gap. It does no I/O.
type plan struct {
	gap     store.Gap
	members *membership.List
	self    *membership.Member
	// failedSource is avoided, so that one bad source cannot block the gap.
	failedSource identity.Key

	best *offer
	// bestUnavoided is the best of the offers whose source is not avoided.
	bestUnavoided *offer
	answers       map[identity.Key]answer
}

// getRangeQuery returns the question about the gap.
func (p *plan) getRangeQuery() rangeQuery {
	request := rangeQuery{span: span{afterIndex: p.gap.After.RaftIndex, throughIndex: p.gap.Through.RaftIndex}}
	if p.gap.IsOldest && !p.self.ObeysFloor() && p.gap.After.LogIndex != 0 {
		request.startLogIndex = p.gap.After.LogIndex + 1
	}
	return request
}

// isBackward reports whether the gap is filled from its new end.
func (p *plan) isBackward() bool { return p.gap.IsOldest }

func (p *plan) addAnswer(reply answer) {
	if p.answers == nil {
		p.answers = map[identity.Key]answer{}
	}
	p.answers[reply.source] = reply
	offered := p.findOffer(reply)
	if offered.isBetterThan(p.best) {
		p.best = offered
	}
	if offered.isBetterThan(p.bestUnavoided) && !offered.isAvoided {
		p.bestUnavoided = offered
	}
}

// chooseStep returns the part of the best offer to fetch now. maxEntryCount bounds a voter's backward step.
func (p *plan) chooseStep(maxEntryCount uint64) *offer {
	step := *p.best
	if step.isEventsOnly {
		return &step // such entries are sparse, so only the source knows where one ends
	}
	// An avoided source is best only if it is nearer, and it sends only that difference.
	if other := p.bestUnavoided; step.isAvoided && other != nil {
		if p.isBackward() {
			step.afterIndex = max(step.afterIndex, other.throughIndex)
		} else {
			step.throughIndex = min(step.throughIndex, other.afterIndex)
		}
	}
	if p.isBackward() && p.self.ObeysFloor() {
		step.afterIndex = step.throughIndex - min(maxEntryCount, step.throughIndex-step.afterIndex)
	}
	invariants.Assert(!step.isEmpty(), "the backfill step %v is empty", step.span)
	return &step
}

// isConflict reports whether two terms are both known and differ.
func isConflict(term, otherTerm uint64) bool { return term != 0 && otherTerm != 0 && term != otherTerm }

// findOffer returns nil if the source has nothing that continues the requester's history.
func (p *plan) findOffer(reply answer) *offer {
	gap := p.getRangeQuery().span
	// A follower may have a history that the cluster has lost. Above the floor it never overrules the requester's
	// entries, and supplies only a piece that can be compared with them.
	isUntrusted := p.self.ObeysFloor() && !p.isVoter(reply.source)
	pieces := slices.DeleteFunc(slices.Clone(reply.pieces), func(held piece) bool {
		continuesStart := held.afterIndex == gap.afterIndex && p.gap.After.Term != 0
		isComparable := continuesStart || held.throughIndex == gap.throughIndex
		isUsable := (!held.isEventsOnly || p.self.Role.IsFullReplica()) && (isComparable || !isUntrusted)
		return held.isEmpty() || held.intersect(gap) != held.span || !isUsable
	})
	if reply.err != nil || len(pieces) == 0 || isConflict(reply.throughTerm, p.gap.Through.Term) {
		return nil
	}
	offered := &offer{source: reply.source, isAvoided: reply.isLeader || reply.source == p.failedSource}
	if p.isBackward() {
		offered.piece = pieces[len(pieces)-1]
		offered.distance = gap.throughIndex - offered.throughIndex
	} else {
		offered.piece = pieces[0]
		offered.distance = offered.afterIndex - gap.afterIndex
	}
	offered.isAnchored = offered.throughIndex == gap.throughIndex && reply.throughTerm != 0 &&
		reply.throughTerm == p.gap.Through.Term && !isUntrusted
	if isConflict(reply.afterTerm, p.gap.After.Term) && !offered.isAnchored {
		return nil // nothing shows which of the two histories is the cluster's
	}
	return offered
}

func (p *plan) isVoter(key identity.Key) bool {
	member := p.members.FindByKey(key)
	return member != nil && member.Role == membership.RoleVoter
}

// listCommittedBounds returns the terms that the sources have at the end of the gap.
func (p *plan) listCommittedBounds() (bounds []store.HistoryBound) {
	for _, reply := range p.answers {
		if reply.err == nil && reply.throughTerm != 0 && !isConflict(reply.throughTerm, p.gap.Through.Term) {
			bounds = append(bounds, store.HistoryBound{RaftIndex: p.gap.Through.RaftIndex, Term: reply.throughTerm})
		}
	}
	return bounds
}

// verdict says what follows if no source offers any of a gap.
type verdict uint8

const (
	// verdictUnknown means that a silent voter may have the gap.
	verdictUnknown verdict = iota
	// verdictUnavailable is for a follower or a leaf. A majority lacks the gap, and one of it is complete, so the gap
	// is below the floor. A silent voter may still offer it later. So may voters that all lack it and are incomplete.
	verdictUnavailable
	// verdictPermanent means that every voter lacks the gap.
	verdictPermanent
)

// countDenials needs a plan with no offer. hasComplete means that one voter that denies the gap has nothing to copy.
func (p *plan) countDenials() (denialCount, voterCount int, hasComplete bool) {
	for _, voter := range p.members.FilterByRole(membership.RoleVoter) {
		if voter.Learner {
			continue
		}
		voterCount++
		reply, isAsked := p.answers[voter.Key]
		switch {
		case voter.Key == p.self.Key:
			denialCount++
		case isAsked && reply.err == nil:
			denialCount++
			hasComplete = hasComplete || reply.isComplete
		}
	}
	return denialCount, voterCount, hasComplete
}

func (p *plan) isDeniedByMajority() bool {
	denialCount, voterCount, _ := p.countDenials()
	return denialCount > voterCount/2
}

// isExpired reports whether a complete voter lacks the start of the gap, even in a form that a leaf cannot copy.
func (p *plan) isExpired() bool {
	for source, reply := range p.answers {
		hasStart := len(reply.pieces) > 0 && reply.pieces[0].afterIndex == p.gap.After.RaftIndex
		if reply.err == nil && reply.isComplete && p.isVoter(source) && !hasStart {
			return true
		}
	}
	return false
}

func (p *plan) getVerdict() verdict {
	switch denialCount, voterCount, hasComplete := p.countDenials(); {
	case denialCount == voterCount && !hasComplete && !p.self.ObeysFloor():
		return verdictUnavailable
	case denialCount == voterCount:
		return verdictPermanent
	case denialCount > voterCount/2 && hasComplete && !p.self.ObeysFloor():
		return verdictUnavailable
	default:
		return verdictUnknown
	}
}

// describeSilence names the voters whose answers are missing.
func (p *plan) describeSilence() error {
	var names []string
	var cause error
	for _, voter := range p.members.FilterByRole(membership.RoleVoter) {
		if err := p.answers[voter.Key].err; err != nil {
			names, cause = append(names, voter.Name), err
		}
	}
	return fmt.Errorf("no peer that answered has the entries; waiting for %s: %w", strings.Join(names, ", "), cause)
}
