package kv

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// VoterHealth is the leader's view of the Raft group.
type VoterHealth interface {
	// IsActive reports whether the voter is the leader or has answered it recently.
	IsActive(identity.Key) bool
	// IsVerifying reports whether the voter answers the leader, and is inactive only until it counts as verified.
	IsVerifying(identity.Key) bool
	// IsStalled reports whether the voter's storage fails to acknowledge entries in time.
	IsStalled(identity.Key) bool
	// IsCaughtUp reports whether the voter is active and near the end of the log.
	IsCaughtUp(identity.Key) bool
	// CheckLogCopies fails if the step from current to next could lose entries above the retention floor.
	CheckLogCopies(current, next *membership.List) error
	// GetVersionLimit returns how far the voter lets the cluster version rise.
	GetVersionLimit(identity.Key) version.Limit
	// FindVoterLink returns the link of the voter change that made a version of the member list, once it is complete.
	FindVoterLink(membersVersion uint64) (voterchain.Link, bool)
}

func (e *Evaluator) changeMembers(change *protocol.MemberChange) (*membership.List, error) {
	if e.hasUnappliedMembers() {
		return nil, protocol.Errorf(protocol.CodeOverloaded, "another membership change is in progress")
	}
	next, err := applyMemberChange(e.members, change)
	if err == nil && !next.FitsVersion2() && e.ClusterVersion() < version.V3 {
		err = fmt.Errorf("a list of %d members needs cluster version %d; upgrade every voter first", next.Len(), version.V3)
	}
	if err == nil {
		err = checkVoterChange(e.members, next, e.health)
	}
	if errors.Is(err, errStalledVoters) || errors.Is(err, errVerifyingVoters) { // both may end soon, so the client retries
		return nil, protocol.Errorf(protocol.CodeOverloaded, "%v", err)
	}
	if err == nil && !change.Force {
		err = e.health.CheckLogCopies(e.members, next)
	}
	if err == nil && !change.Force {
		err = checkLastHolders(e.members, next)
	}
	if err == nil { // last, because its error advises the force that skips the two checks above
		next, err = keepVoterCount(e.members, next, change.Force)
	}
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeMembershipRefused, "%v", err)
	}
	if err := e.checkNoKeyReturns(change); err != nil {
		return nil, err
	}
	rotatedKeys := e.listRotatedKeys(change)
	if err := e.logMembers(next); err != nil {
		return nil, err
	}
	for _, former := range rotatedKeys {
		e.putSystemNumber(1, makeReplacedKeyKey(former)...)
	}
	return next, nil
}

// omitLargeList keeps only the voters of a list that is logged as a delta. The response is logged too, for retries.
func omitLargeList(response *protocol.Response) {
	if members := response.Members; members != nil && !members.FitsVersion2() {
		response.Members, response.HasPartialMembers = members.Select(members.FilterByRole(membership.RoleVoter)), true
	}
}

// hasUnappliedMembers serializes membership changes, as Raft requires for voters.
func (b *batchBuilder) hasUnappliedMembers() bool {
	return b.state.Members().Version() != b.members.Version()
}

// SupersedeLostMembers adds the member list to the current batch with term as its version, if a forced recovery
// has raised the term since the list was logged. Every process trusts the highest version that it has seen,
// and the recovery may have lost lists that some of them hold.
func (e *Evaluator) SupersedeLostMembers(term uint64) {
	if membership.IsRecoveryBetween(e.members.Version(), term) {
		e.members = e.members.WithVersion(term)
		e.newMembers = e.members
	}
}

// OutgrowsVersion2 reports whether change would take current beyond what protocol version 2 accepts.
func OutgrowsVersion2(current *membership.List, change *protocol.MemberChange) bool {
	if !current.FitsVersion2() {
		return false
	}
	next, err := applyMemberChange(current, change)
	return err == nil && !next.FitsVersion2()
}

func applyMemberChange(current *membership.List, change *protocol.MemberChange) (*membership.List, error) {
	updates, additions := slices.Clone(change.Update), slices.Clone(change.Add)
	for index := range updates {
		updated := &updates[index]
		member := current.FindByName(updated.Name)
		if member == nil {
			continue // Edit reports it
		}
		switch *updated = updated.AdoptClusterState(member); {
		case updated.Role != member.Role:
			return nil, fmt.Errorf("member %q is a %s and cannot become a %s; remove it and add it again",
				member.Name, member.Role, updated.Role)
		case member.Role == membership.RoleVoter && updated.Key != member.Key:
			// Until every voter applied the change, two processes could act as one Raft ID.
			return nil, fmt.Errorf("voter %q cannot change its key in one step; "+
				"add a voter with the new key, then remove this one", member.Name)
		case member.Role == membership.RoleVoter && updated.StandbyVoter && !member.StandbyVoter:
			return nil, fmt.Errorf("voter %q cannot become a standby; only a feed server can", member.Name)
		case member.Role == membership.RoleVoter && member.StandbyVoter && !updated.StandbyVoter:
			// Without the mark its configured role would be that of a voter, which has every grant.
			return nil, fmt.Errorf("standby %q is a %s now, and keeps its mark until it has returned its seat; "+
				"start or replace the voter that it stands in for, or remove the standby", member.Name, member.FormatRole())
		}
	}
	for index := range additions {
		added := &additions[index]
		existing := current.FindByKey(added.Key)
		if existing != nil && (added.Role == membership.RoleVoter || existing.Role == membership.RoleVoter) {
			return nil, fmt.Errorf("key %s already belongs to %s %q", added.Key, existing.Role, existing.Name)
		}
		if added.Role == membership.RoleVoter && added.StandbyVoter {
			return nil, fmt.Errorf("voter %q cannot be added as a standby; only a feed server can", added.Name)
		}
		added.RaftID, added.Learner, added.Demoted = 0, added.Role == membership.RoleVoter, false
	}
	return current.Edit(change.Remove, updates, additions)
}

var (
	errStalledVoters   = errors.New("the change would lose the quorum, because of stalled storage")
	errVerifyingVoters = errors.New("the change would lose the quorum, because voters are not verified yet")
)

func checkVoterChange(current, next *membership.List, health VoterHealth) error {
	changeCount, voterCount, activeCount, verifyingCount := 0, 0, 0, 0
	var stalledNames []string
	for _, voter := range current.FilterByRole(membership.RoleVoter) {
		if after := next.FindByKey(voter.Key); after == nil || after.Role != membership.RoleVoter {
			changeCount++
		}
	}
	for _, voter := range next.FilterByRole(membership.RoleVoter) {
		if before := current.FindByKey(voter.Key); before == nil || before.Learner != voter.Learner {
			changeCount++
		}
		if !voter.Learner {
			voterCount++
			isVerifying := health.IsVerifying(voter.Key) // first, since the voter may become active between the two calls
			if health.IsActive(voter.Key) && !voter.IsVacantSeat() {
				activeCount++
				if health.IsStalled(voter.Key) {
					stalledNames = append(stalledNames, voter.Name)
				}
			} else if isVerifying {
				verifyingCount++
			}
		}
	}
	if changeCount == 2 && voterCount == current.CountVoters() && countVacantSeatChanges(current, next) == 1 {
		changeCount = 1 // a voter leaves or takes a vacant seat
	}
	if changeCount > 1 {
		return fmt.Errorf("the change adds or removes %d voters; change one voter at a time", changeCount)
	}
	if changeCount == 1 && activeCount <= voterCount/2 {
		if activeCount+verifyingCount > voterCount/2 {
			return fmt.Errorf("%w: only %d of the resulting %d voters count", errVerifyingVoters, activeCount, voterCount)
		}
		return fmt.Errorf("the change would lose the quorum: only %d of the resulting %d voters are reachable",
			activeCount, voterCount)
	}
	if workingCount := activeCount - len(stalledNames); changeCount == 1 && workingCount <= voterCount/2 {
		return fmt.Errorf("%w on %s: only %d of the resulting %d voters can write",
			errStalledVoters, strings.Join(stalledNames, ", "), workingCount, voterCount)
	}
	return nil
}
