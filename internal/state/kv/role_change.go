package kv

import (
	"errors"
	"time"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// MaxReplacementHold bounds a hold, so that a forgotten one ends.
const MaxReplacementHold = 30 * 24 * time.Hour

// RolePrecondition is the applied state for which a membership.RoleChange was planned.
type RolePrecondition struct {
	MembersVersion uint64
	HoldDeadline   time.Time
}

var errOutdatedPlan = errors.New("the member list or the hold has changed since it was planned")

// ChangeRole adds an automatic voter change to the current batch, if it passes the checks of an admin's change.
func (e *Evaluator) ChangeRole(change membership.RoleChange, precondition RolePrecondition) error {
	if err := e.requireVersion3("the replacement of voters"); err != nil {
		return err
	}
	holdDeadline, err := readReplacementHold(e.overlay)
	if err != nil {
		return err
	}
	if e.members.Version() != precondition.MembersVersion || !holdDeadline.Equal(precondition.HoldDeadline) {
		return errOutdatedPlan
	}
	return e.applyRoleChange(change)
}

// applyRoleChange leaves the batch unchanged after an error.
func (e *Evaluator) applyRoleChange(change membership.RoleChange) error {
	if e.hasUnappliedMembers() {
		return errOutdatedPlan
	}
	next, err := e.members.ApplyRoleChange(change)
	if err != nil {
		return err
	}
	if change.Kind == membership.Promote && !e.isPromotable(e.members.FindByName(change.Name)) {
		return errors.New("the learner has not caught up")
	}
	if err := checkVoterChange(e.members, next, e.health); err != nil {
		return err
	}
	if err := e.health.CheckLogCopies(e.members, next); err != nil {
		return err
	}
	if _, err := keepVoterCount(e.members, next, false); err != nil {
		return err
	}
	return e.logMembers(next)
}

// logMembers adds next, which has passed every check, to the batch. It leaves the batch unchanged after an error.
func (e *Evaluator) logMembers(next *membership.List) error {
	targetSize, err := readTargetSize(e.overlay)
	if err == nil {
		err = e.logVoterChange(next)
	}
	if err != nil {
		return err
	}
	switch nextSize := membership.ComputeTargetSize(e.members, next, targetSize); nextSize {
	case targetSize:
	case 0:
		e.deleteSystem([]byte{tagTargetSize})
	default:
		e.putSystemNumber(uint64(nextSize), tagTargetSize)
	}
	e.members, e.newMembers = next, next
	return nil
}

// ReadTargetSize returns the result of membership.ComputeTargetSize for the applied member list.
func ReadTargetSize(state State) (int, error) { return readTargetSize(state) }

func readTargetSize(source view) (int, error) {
	size, err := readSystemNumber(source, tagTargetSize)
	return int(size), err
}

func (e *Evaluator) isPromotable(learner *membership.Member) bool {
	return e.health.IsCaughtUp(learner.Key) && !e.health.IsStalled(learner.Key)
}

// PromoteLearner adds the promotion of one caught-up learner that an admin has added, if any, to the current batch.
// It waits while the cluster version rises.
func (e *Evaluator) PromoteLearner() {
	if e.proposedVersion > e.ClusterVersion() {
		return
	}
	if e.members.CountVoters() < membership.MinChangeableVoterCount {
		return // a leader of protocol version 2 has added the learner
	}
	for _, voter := range e.members.FilterByRole(membership.RoleVoter) {
		if voter.Learner && !voter.IsCandidate() && e.isPromotable(voter) {
			// After a refusal, the next call tries again.
			_ = e.applyRoleChange(membership.RoleChange{Kind: membership.Promote, Name: voter.Name})
			return
		}
	}
}

// ReadReplacementHold returns the wall time until which no replacement of a voter begins. It may be in the past.
func ReadReplacementHold(state State) (time.Time, error) { return readReplacementHold(state) }

func readReplacementHold(source view) (time.Time, error) {
	unixMillis, err := readSystemNumber(source, tagReplacementHold)
	return time.UnixMilli(int64(unixMillis)), err
}

// holdReplacement executes KindHoldVoters. A duration of 0 ends the hold.
func (e *Evaluator) holdReplacement(milliseconds uint64) error {
	if milliseconds > uint64(MaxReplacementHold.Milliseconds()) {
		return protocol.Errorf(protocol.CodeInvalidArgument, "the hold is %d ms, above the limit of %v",
			milliseconds, MaxReplacementHold)
	}
	if err := e.requireVersion3("a hold"); err != nil {
		return err
	}
	var deadline uint64
	if milliseconds > 0 {
		deadline = uint64(e.getWallTime().UnixMilli()) + milliseconds
	}
	e.putSystemNumber(deadline, tagReplacementHold)
	return nil
}

func (b *batchBuilder) requireVersion3(feature string) error {
	return b.requireVersion(version.V3, feature)
}

func (b *batchBuilder) requireVersion(required version.Protocol, feature string) error {
	if b.ClusterVersion() >= required {
		return nil
	}
	return protocol.Errorf(protocol.CodeUnsupported, "the cluster is at version %d, and %s needs version %d; "+
		"upgrade every voter", b.ClusterVersion(), feature, required)
}
