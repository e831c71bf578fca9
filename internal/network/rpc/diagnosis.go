package rpc

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/network/transport"
)

// maxRefusalAge is how long an attempt of a write may be pending while the refusal before it counts as the cause.
const maxRefusalAge = 250 * time.Millisecond

// failureDetector tells from the links whether the client is rejected or in a minority, and why a call has no result.
type failureDetector struct {
	*clientState

	// minorityDuration is how long every responsive voter has been in a minority, or 0.
	minorityDuration time.Duration
}

// describeFailureLocked says why call has no result yet.
func (d *failureDetector) describeFailureLocked(call *call) string {
	if d.minorityDuration > 0 && call.needsQuorum() {
		return "no majority has answered: the voters that have are a minority with no leader"
	}
	key, isPinned := d.getPreferredNodeLocked(call.route)
	isNameUnknown := key.IsZero() && d.config.NodeName != "" && d.directory.members != nil
	if isNameUnknown && !call.route.isLeader && (isPinned || !d.isNodeRemovedLocked()) {
		return d.describeUnknownName()
	}
	var needed *link // the link that call is on, or the only one that can serve it
	switch {
	case call.link != nil:
		needed = call.link
	case call.route.isLeader:
		needed = d.leader
	case isPinned:
		needed = d.links[key]
	}
	switch {
	case needed != nil && needed.state == linkSilent:
		return fmt.Sprintf("node %s does not respond", d.directory.getName(needed.key))
	case needed != nil && !needed.isConnected():
		return fmt.Sprintf("node %s is unreachable: %v", d.directory.getName(needed.key), needed.dial.getError())
	}
	usableCount, example := d.surveyLinksLocked()
	switch {
	case len(d.links) == 0:
		return "no node is known"
	case usableCount == 0:
		return fmt.Sprintf("no node is reachable; node %s: %v", d.directory.getName(example.key), example.dial.getError())
	case call.route.isLeader && needed == nil:
		return fmt.Sprintf("none of the %d reachable nodes knows a leader", usableCount)
	case call.isWrite() && call.link != nil && d.clock.now-call.sentAt >= maxRefusalAge:
		age := (d.clock.now - call.sentAt).Round(tickInterval)
		return fmt.Sprintf("node %s has not answered for %v", d.directory.getName(call.link.key), age)
	case call.retry.lastError != nil:
		return call.retry.lastError.Message
	default:
		return "no response yet"
	}
}

// surveyLinksLocked counts the usable links, and returns the other link with the most informative error.
func (d *failureDetector) surveyLinksLocked() (usableCount int, example *link) {
	for _, link := range d.links {
		if link.isUsable() {
			usableCount++
		} else if example == nil || example.dial.lastError == nil || isRefusal(link.dial.lastError) {
			example = link
		}
	}
	return usableCount, example
}

func (d *failureDetector) describeUnknownName() string {
	return fmt.Sprintf("no voter, follower or leaf has the name %q", d.config.NodeName)
}

// isRejectedLocked reports whether no node is usable, and the cluster refuses this key or cluster ID.
// One refusal proves that only if it reports a removal: its node may lag, or have an empty disk.
func (d *failureDetector) isRejectedLocked() bool {
	if usableCount, _ := d.surveyLinksLocked(); usableCount > 0 {
		return false
	}
	voters, rejectionCount := d.directory.listPresumedVoters(), 0
	for key, link := range d.links {
		if errors.Is(link.dial.lastError, transport.ErrRemoved) && d.directory.isTrusted(key) {
			return true
		}
		if slices.Contains(voters, key) && isRejection(link.dial.lastError) {
			rejectionCount++
		}
	}
	return rejectionCount > len(voters)/2
}

// isNeverAdmittedLocked reports whether no seed has ever admitted this client and all
// of them refuse its key or cluster ID, which a longer retry is unlikely to change.
func (d *failureDetector) isNeverAdmittedLocked() bool {
	if d.config.ExpectsAdmission != nil && d.config.ExpectsAdmission() {
		return false
	}
	for _, link := range d.links {
		if !isRejection(link.dial.lastError) {
			return false
		}
	}
	return d.directory.members == nil && len(d.links) > 0
}

// isRejection reports whether err is a refusal that is not known to be outdated.
func isRejection(err error) bool {
	return isRefusal(err) && !errors.Is(err, transport.ErrPeerOutdated)
}

// isRefusal reports whether a node has refused this client's key, cluster ID or version.
func isRefusal(err error) bool {
	return errors.Is(err, transport.ErrNotMember) ||
		errors.Is(err, transport.ErrWrongCluster) ||
		errors.Is(err, transport.ErrVersion)
}

// isInMinorityLocked reports whether some voter responds, and every one that does is in a minority.
func (d *failureDetector) isInMinorityLocked() (isInMinority bool) {
	if d.local != nil && d.local.view.IsInMinority {
		return true // the other links share its connections
	}
	isEarly := false // a voter that is a little farther than the minority cannot have answered yet
	for _, link := range d.links {
		if link == d.local || !link.isUsable() || link.isStalled() {
			continue
		}
		// A learner does not report a minority, so it shows a majority only by knowing a leader.
		mayKnowQuorum := d.directory.isVoter(link.key) || !link.view.Leader.IsZero()
		if link.view.IsInMinority && d.directory.isTrusted(link.key) {
			isInMinority = true
			isEarly = isEarly || time.Since(link.connectedAt) < dialRoundTrips*link.probe.roundTrip
		} else if mayKnowQuorum && slices.Contains(d.directory.listPresumedVoters(), link.key) {
			return false
		}
	}
	return isInMinority && !d.awaitsVoterLocked() && !isEarly
}

// awaitsVoterLocked reports whether a voter that has not responded is about to. It ends the delay of their first dials.
func (d *failureDetector) awaitsVoterLocked() (isAwaited bool) {
	for _, key := range d.directory.listPresumedVoters() {
		voter := d.links[key]
		if voter == nil || voter.isUsable() && !voter.isStalled() || isRefusal(voter.dial.lastError) {
			continue
		}
		syncutil.Notify(voter.dial.wake)
		isAwaited = isAwaited || d.isAboutToAnswerLocked(voter)
	}
	return isAwaited
}

// isAboutToAnswerLocked reports whether a dial to voter has made progress since its last stream began.
func (d *failureDetector) isAboutToAnswerLocked(voter *link) bool {
	proofTime := d.config.Transport.GetLastProofTime(voter.key)
	if proofTime.After(voter.connectedAt) && time.Since(proofTime) < silenceTimeout {
		return true
	}
	// The kernel of a paused voter completes a connect too, so the wait is only that of the remaining round trips.
	step := d.config.Transport.GetLastDialStep(voter.key)
	if step.RoundTrip > DefaultMinorityTimeout {
		return false // the step has waited for the end of a partition
	}
	return step.EndTime.After(voter.connectedAt) && time.Since(step.EndTime) < (dialRoundTrips-1)*step.RoundTrip
}

// isCutOffFromQuorumLocked reports whether call needs a quorum that no reachable node has.
func (d *failureDetector) isCutOffFromQuorumLocked(call *call) bool {
	if d.minorityDuration < minorityConfirmation || !call.needsQuorum() {
		return false
	}
	link := call.link
	if link == nil || !link.isResponsive() || link.view.IsInMinority {
		return true
	}
	// A tunnel takes calls before its first view, and then has the one that its voter had before.
	return link.isTunnel() && link.tunnel.via.view.IsInMinority
}
