// Command succession explores every order of retirements, offers and adoptions in a few small clusters.
//
// It calls the rules of package succession itself. Raft, disks and signatures are abstract. Each scenario must hold
// with the real rules. Each variant weakens one rule and must fail, which shows that the rule and the check are needed.
package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// variant names the rule that an exploration weakens.
type variant string

const (
	variantNone               variant = ""
	variantRetiresTwice       variant = "a participant endorses every plan"
	variantAdoptsAnyPlan      variant = "a participant adopts a plan that its own supersedes"
	variantNoOffer            variant = "a node does not ask its current voters"
	variantOnlyLeaderBlocks   variant = "only a leader blocks, and a refusal does not"
	variantVoterAwaitsLeader  variant = "a voter also waits while the voters have a leader"
	variantNoWitness          variant = "only a signer in the node's own list counts"
	variantAnyWitness         variant = "a witness counts whatever its list version"
	variantTakesFirst         variant = "a node adopts one of two that conflict"
	variantVoterAwaitsChoice  variant = "an old voter also waits while two conflict"
	variantNoRefusal          variant = "a participant resumes with no refusal"
	variantForgetsRefusal     variant = "a participant endorses a plan that it has refused"
	variantRetiredRefuses     variant = "a participant that has retired for another plan refuses"
	variantResumesSuperseding variant = "a participant resumes with a refusal of only its last plan"
)

// explore returns the number of states, and the first violation with the steps that lead to it.
func explore(m *model) (stateCount int, violation string) {
	type origin struct {
		previous state
		step     string
	}
	initial := m.newInitialState()
	origins := map[state]origin{initial: {}}
	for queue := []state{initial}; len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		steps := m.listSteps(current)
		if violation = m.checkState(current, steps); violation != "" {
			var trace []string
			for ; current != initial; current = origins[current].previous {
				trace = append(trace, origins[current].step)
			}
			slices.Reverse(trace)
			return len(origins), fmt.Sprintf("%s, after: %s", violation, strings.Join(trace, "; "))
		}
		for _, step := range steps {
			if _, isKnown := origins[step.next]; !isKnown {
				origins[step.next] = origin{previous: current, step: step.name}
				queue = append(queue, step.next)
			}
		}
	}
	return len(origins), ""
}

func main() {
	isFailed := false
	for _, scenario := range scenarios {
		for _, weakened := range append([]variant{variantNone}, scenario.failingVariants...) {
			stateCount, violation := explore(newModel(scenario, weakened))
			result := "ok  "
			if (violation == "") != (weakened == variantNone) {
				result, isFailed = "FAIL", true
			}
			if weakened == variantNone {
				fmt.Printf("%s %s: %d states %s\n", result, scenario.name, stateCount, violation)
			} else {
				fmt.Printf("%s   if %s: %s\n", result, weakened, violation)
			}
		}
	}
	if isFailed {
		os.Exit(1)
	}
}
