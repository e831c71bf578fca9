package kv

import (
	"fmt"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store"
)

// ClusterVersion returns the applied cluster version. An unapplied one does not
// count, so no entry that depends on a version can precede its commit.
func (e *Evaluator) ClusterVersion() version.Protocol { return e.state.ClusterVersion() }

// RaiseClusterVersion adds the highest cluster version that every voter accepts to the current batch, if it is new.
func (e *Evaluator) RaiseClusterVersion() {
	if e.proposedVersion >= version.Current || e.hasUnappliedMembers() {
		return
	}
	accepted := version.Current
	for _, voter := range e.members.FilterByRole(membership.RoleVoter) {
		accepted = min(accepted, e.health.GetMaxClusterVersion(voter.Key))
	}
	if accepted > e.proposedVersion {
		change := store.NewClusterVersionChange(accepted, e.state.FoundingIndex())
		e.addChange(change.Kind, change.KeyValue)
		e.proposedVersion = accepted
	}
}

// checkVoterChangeDuringUpgrade refuses a voter change below the current cluster version, where it
// would get no link. The exceptions are the removal of a voter that keeps the version from rising,
// and that of a learner, which is in no link.
func (e *Evaluator) checkVoterChangeDuringUpgrade(next *membership.List) error {
	if e.ClusterVersion() >= version.Current {
		return nil
	}
	refusal := fmt.Errorf("voter changes wait until the cluster version rises from %d to %d; upgrade or remove each "+
		"older voter, and unset hold_cluster_version", e.ClusterVersion(), version.Current)
	isRising := e.proposedVersion > e.ClusterVersion()
	for _, voter := range next.FilterByRole(membership.RoleVoter) {
		before := e.members.FindByKey(voter.Key)
		if before == nil || before.Learner != voter.Learner {
			return refusal
		}
	}
	for _, voter := range e.members.FilterByRole(membership.RoleVoter) {
		isRemoved := next.FindByKey(voter.Key) == nil
		isUpgraded := e.health.GetMaxClusterVersion(voter.Key) >= version.Current
		if isRemoved && (isRising || isUpgraded && !voter.Learner) {
			return refusal
		}
	}
	return nil
}
