package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/format/succession"
)

// The checks use the specs of the plans, so that they do not depend on the rules that they check.

// replaces reports whether the cluster later descends from earlier, or supersedes it.
func (m *model) replaces(later, earlier uint8) bool {
	if later == 0 {
		return false
	}
	spec := m.plans[later-1]
	return spec.parent == earlier || slices.Contains(spec.superseded, earlier) || m.replaces(spec.parent, earlier)
}

func (m *model) conflicts(first, second uint8) bool {
	return first != second && !m.replaces(first, second) && !m.replaces(second, first)
}

// checkAdoption returns what is wrong if the process at index adopts cluster, which it has chosen from candidates.
func (m *model) checkAdoption(current state, index int, cluster uint8, candidates []succession.Chain) string {
	name, own := rune(processNames[index]), current.processes[index]
	isStopping := name != 'n' && !strings.ContainsRune(m.getVoters(cluster), name)
	isInConflict := slices.ContainsFunc(candidates, func(other succession.Chain) bool {
		return m.conflicts(cluster, uint8(other.GetNumber()))
	})
	switch {
	case !m.replaces(cluster, own.cluster):
		return "it goes back to an earlier cluster"
	case m.plans[cluster-1].isIllegitimate && !strings.ContainsRune(m.isolated, name):
		return "it follows a removed signer although it can reach a voter that knows of the removal"
	case name == 'n' && m.isConnected && m.hasQuorum(current, own.cluster):
		return "it leaves voters that have a leader"
	case isInConflict && !isStopping:
		return "it chooses between two successors that conflict"
	}
	for other := uint8(1); int(other) < len(m.chains); other++ {
		if (current.endorsers[other]&^current.resumers[other])&(1<<index) != 0 && m.replaces(other, cluster) {
			return "it joins a successor that a plan with its endorsement replaces"
		}
	}
	return ""
}

// checkState returns the first violation of current, from which steps lead on.
func (m *model) checkState(current state, steps []step) string {
	for _, step := range steps {
		if step.violation != "" {
			return fmt.Sprintf("%s, and %s", step.name, step.violation)
		}
	}
	hasCompletePlan := false
	for first := uint8(1); int(first) < len(m.chains); first++ {
		if !m.isComplete(current, first) {
			continue
		}
		hasCompletePlan = true
		for index, name := range processNames {
			own := current.processes[index]
			if current.endorsers[first]&(1<<index) != 0 && own.cluster == m.plans[first-1].parent && own.retiredFor == 0 {
				return fmt.Sprintf("%c runs in the parent of the successor %d, which it has endorsed", name, first)
			}
		}
		for second := first + 1; int(second) < len(m.chains); second++ {
			hasCommonVoter := current.endorsers[first]&current.endorsers[second] != 0
			if hasCommonVoter && m.isComplete(current, second) && m.conflicts(first, second) {
				return fmt.Sprintf("the successors %d and %d conflict, and have a common voter", first, second)
			}
		}
	}
	if len(steps) > 0 {
		return ""
	}
	return m.checkFinalState(current, hasCompletePlan)
}

// checkFinalState checks a state that no step leaves. Every step makes progress, so each fair run ends in one.
func (m *model) checkFinalState(final state, hasCompletePlan bool) string {
	if m.endsOldCluster && hasCompletePlan && m.hasQuorum(final, 0) {
		return "the first cluster keeps its quorum for good"
	}
	if m.finalCluster == 0 || !m.isComplete(final, m.finalCluster) {
		return ""
	}
	for index, name := range processNames {
		if own := final.processes[index]; !own.isStopped && own.cluster != m.finalCluster {
			return fmt.Sprintf("%c stays in cluster %d for good", name, own.cluster)
		}
	}
	return ""
}
