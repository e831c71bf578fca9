package core

import (
	"fmt"
	"slices"
	"strings"
)

const unconfirmedListProblem = "this disk is from before cluster version 3 and lists fewer than 3 voters, " +
	"so it may be an image from before the cluster grew; if the cluster has no other voters, " +
	"start each voter once with `peerlog node --confirm-voters`, and otherwise erase this disk"

// reachability is what the recent reports say about the voters of the applied list.
type reachability struct {
	// reachable counts each voter that has reported. healthy omits those that have copied or had a stalled disk
	// for all of the last problemTicks. A shorter period would omit each voter in turn, as they copy from each other.
	reachable, healthy tally
	reachableCount     int
	// awaitedIDs holds the voters that healthy counts as awaited.
	awaitedIDs []uint64
}

func (m *Machine) assessReachability(rule quorumRule) reachability {
	var result reachability
	for _, voter := range m.group.voters {
		reachableStatus, isHealthy := diskAbsent, false
		switch {
		case voter == m.group.self:
			result.reachableCount++
			reachableStatus, isHealthy = m.diskStatus, true
		case m.group.hasReport(voter):
			result.reachableCount++
			reachableStatus, isHealthy = voter.report.diskStatus, m.now-voter.healthyReportTick <= problemTicks
		}
		healthyStatus := diskAbsent
		if isHealthy {
			healthyStatus = reachableStatus
		}
		isLost := slices.Contains(rule.lostIDs, voter.id)
		result.reachable.add(reachableStatus, isLost)
		result.healthy.add(healthyStatus, isLost)
		if healthyStatus == diskAbsent && !isLost {
			result.awaitedIDs = append(result.awaitedIDs, voter.id)
		}
	}
	return result
}

// findProblem says why the reachable voters are no quorum, unless all that is missing is connectivity.
// If a recovery waits for some voters, it also returns their names.
func (m *Machine) findProblem() (problem string, awaitedNames []string) {
	if m.group.members == nil {
		return m.describeMissingList(), nil
	}
	if m.group.self.id == 0 || m.group.isLeaderReported() || m.source.hasUnlistedSource() {
		return "", nil
	}
	rule := m.losses.getElectionRule()
	voters := m.assessReachability(rule)
	switch {
	case voters.reachable.hasVerifiedMajority(), voters.reachable.verifiedCount == voters.reachableCount:
		return "", nil
	case voters.reachable.isQuorum() && m.election.needsConfirmation(voters.reachable):
		return unconfirmedListProblem, nil
	case voters.healthy.isQuorum():
		return "", nil
	}
	awaitedNames = m.group.listVoterNames(voters.awaitedIDs)
	if voters.reachable.foundingCount == voters.reachableCount {
		return fmt.Sprintf("waiting for the first start of the cluster: %d of its %d voters are reachable, "+
			"and all are required; start %s, and if one already runs, check its log for a lost permit",
			voters.reachableCount, len(m.group.voters), strings.Join(awaitedNames, ", ")), awaitedNames
	}
	return fmt.Sprintf("too few voters can prove that their disks are current: %d of %d are reachable, "+
		"and %d of those have data; %s", voters.reachableCount, len(m.group.voters), voters.reachable.countWithData(),
		voters.describeRemedy(awaitedNames)), awaitedNames
}

func (r reachability) describeRemedy(awaitedNames []string) string {
	voterCount, withDataCount := r.reachable.voterCount, r.reachable.countWithData()
	requiredCount := CountRecoveryQuorum(voterCount)
	absentCount := voterCount - r.reachableCount
	awaited := "recovery waits for " + strings.Join(awaitedNames, ", ")
	const successionRemedy = "make a successor cluster with `peerlog recover`"
	switch {
	case len(awaitedNames) > 0 && r.healthy.countWithData() >= requiredCount:
		return awaited + ": start or repair them, or declare them lost with `peerlog recover`"
	case len(awaitedNames) > 0 && withDataCount >= requiredCount:
		return awaited + ", which are unreachable, still copy or have a stalled disk"
	case absentCount == 0 || withDataCount+absentCount < countMajority(voterCount):
		// No absent voter could complete a quorum.
		return fmt.Sprintf("recovery requires %d with data; %s", requiredCount, successionRemedy)
	default:
		return fmt.Sprintf("recovery requires %d with data; start the missing voters, or if they are gone, %s",
			requiredCount, successionRemedy)
	}
}

func (m *Machine) describeMissingList() string {
	if m.now-m.copy.progressTick <= problemTicks {
		return ""
	}
	return "this voter has no data, and no voter has given it any: check that it is a member, and that its " +
		"seeds name a running voter; if the cluster has never started, this founder has lost its permit, " +
		"so run `peerlog init` again, and deploy every node with --replace-data"
}
