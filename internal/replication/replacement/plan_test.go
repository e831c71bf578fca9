package replacement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// listState is the replicated input of the planner.
type listState struct {
	*membership.List
	targetSize int
}

// change returns the state after the member change to next, as the evaluator records it.
func (s listState) change(t testing.TB) func(next *membership.List, err error) listState {
	return func(next *membership.List, err error) listState {
		require.NoError(t, err)
		return listState{List: next, targetSize: membership.ComputeTargetSize(s.List, next, s.targetSize)}
	}
}

// newList has a voter for each letter of voterSites, named like A1, and a standby for each of standbySites, like b1.
func newList(t testing.TB, voterSites, standbySites string) listState {
	var members []membership.Member
	counts := map[rune]int{}
	for index, letter := range voterSites + strings.ToLower(standbySites) {
		counts[letter]++
		member := membership.Member{
			Name: fmt.Sprintf("%c%d", letter, counts[letter]), Key: identity.Key{byte(index + 1)},
			Role: membership.RoleVoter, Site: strings.ToUpper(string(letter)),
		}
		if index >= len(voterSites) {
			member.Role, member.FeedServer, member.StandbyVoter = membership.RoleFollower, true, true
		}
		members = append(members, member)
	}
	list, err := membership.NewList(members)
	require.NoError(t, err)
	return listState{List: list}
}

// newSurvey has every member up, except those that a name in deadNames or downNames matches.
func newSurvey(list listState, deadNames, downNames string) *Survey {
	survey := &Survey{Members: list.List, TargetSize: list.targetSize, Health: map[identity.Key]Health{}, MayShrink: true}
	for member := range list.All() {
		switch {
		case member.IsVacantSeat():
		case strings.Contains(deadNames, member.Name) && member.Role == membership.RoleVoter:
			survey.Health[member.Key] = HealthDead
		case !strings.Contains(deadNames+downNames, member.Name):
			survey.Health[member.Key] = HealthUp
		}
	}
	return survey
}

var stepSigns = map[membership.RoleChangeKind]string{
	membership.AddLearner: "?", membership.Promote: "+", membership.Demote: "-",
}

// applyPlan applies at most limit steps. It returns the list, and each step as a sign and a name.
// The sign _ is a demotion that leaves a vacant seat.
func applyPlan(
	t testing.TB, list listState, limit int, buildSurvey func(listState) *Survey,
) (listState, string) {
	var steps []string
	for range limit {
		step := Plan(buildSurvey(list))
		if step == nil {
			break
		}
		list = list.change(t)(list.ApplyRoleChange(step.RoleChange))
		if step.LeavesVacantSeat {
			steps = append(steps, "_"+step.Name)
		} else {
			steps = append(steps, stepSigns[step.Kind]+step.Name)
		}
	}
	return list, strings.Join(steps, " ")
}

const maxStepCount = 30

func settle(t testing.TB, list listState, deadNames, downNames string) (listState, string) {
	return applyPlan(t, list, maxStepCount, func(list listState) *Survey {
		return newSurvey(list, deadNames, downNames)
	})
}

func TestReplacementAndReturn(t *testing.T) {
	for _, test := range []struct{ voters, standbys, dead, replacement, restoration string }{
		{"AAABBCC", "ABC", "B1", "?b1 -B1 +b1", "?B1 -b1 +B1"},
		{
			"AAABBCC", "ABBC", "A1 A2 A3 a1",
			"?b1 -A1 +b1 ?c1 -A2 +c1 ?b2 -A3 +b2", "?A1 -b1 +A1 ?A2 -b2 +A2 ?A3 -c1 +A3",
		},
		{"AAABBCC", "B", "A1 A2 A3", "?b1 -A1 +b1 -A2 -A3", "?A1 +A1 ?A2 +A2 ?A3 -b1 +A3"},
		{"AAABBCC", "", "A1 A2 A3", "-A1 -A2", "?A1 +A1 ?A2 +A2"},
		// A fourth voter in A, or three of five, would be a majority while three sites are left.
		{"AAABBCC", "A", "B1", "-B1", "?B1 +B1"},
		{"AAABBCC", "", "B1 C1", "-B1", "?B1 +B1"},
		{"AAABBCC", "", "B1 B2", "-B1 -B2", "?B1 +B1 ?B2 +B2"},
		// The configured list already gives A a majority.
		{"AAAABBC", "B", "A1", "?b1 -A1 +b1", "?A1 -b1 +A1"},
		{"AABBC", "C", "A1", "?c1 +c1 -A1", "?A1 +A1 -c1"},
		{"AABBC", "", "A1 A2", "", ""},
		{"AABBC", "BC", "A1 A2", "?c1 _A1 +c1 ?b1 +b1 -A2", "?A1 +A1 -b1 ?A2 +A2 -c1"},
		{"ABC", "B", "A1", "?b1 _A1 +b1", "?A1 +A1 -b1"},
		{"AABC", "B", "A1", "?b1 +b1 -A1", "?A1 +A1 -b1"},
		// The five voters without B1 would give A a majority.
		{"AAABBC", "C", "B1", "?c1 +c1 -B1", "?B1 +B1 -c1"},
		{"ABC", "", "A1", "", ""},
		{"AB", "B", "A1", "", ""},
		{"AAABBCC", "BC", "A1 A2 A3 B1", "", ""},
	} {
		t.Run(fmt.Sprintf("%s+%s-%s", test.voters, test.standbys, test.dead), func(t *testing.T) {
			list, steps := settle(t, newList(t, test.voters, test.standbys), test.dead, "")
			require.Equal(t, test.replacement, steps)
			_, steps = settle(t, list, "", "")
			require.Equal(t, test.restoration, steps)
		})
	}
}

func TestInterruptedExchange(t *testing.T) {
	for name, test := range map[string]struct {
		voters          string
		stepCount       int // before the health changes
		dead, down      string
		isPaused        bool
		expectedChanges string
	}{
		"the voter returns before its demotion":  {"AAABBCC", 1, "", "", false, "-b1"},
		"the voter returns after its demotion":   {"AAABBCC", 2, "", "", false, "+b1 ?B1 -b1 +B1"},
		"the voter returns after the promotion":  {"AABBC", 2, "", "", false, "-b1"},
		"a new leader has not yet seen it dead":  {"AABBC", 2, "", "B1", false, ""},
		"the learner is slow":                    {"AAABBCC", 1, "B1", "b1", false, ""},
		"the learner dies":                       {"AAABBCC", 2, "B1 b1", "", false, "-b1"},
		"a hold begins before the demotion":      {"AAABBCC", 1, "B1", "", true, "-b1"},
		"a hold begins while the seat is open":   {"AAABBCC", 2, "B1", "", true, "+b1"},
		"a hold begins after the promotion":      {"AABBC", 2, "B1", "", true, "-B1"},
		"the voter returns during such a hold":   {"AABBC", 2, "", "", true, "-b1"},
		"another voter is down when it returns":  {"AAABBCC", 3, "", "C1", false, ""},
		"another voter is dead when it returns":  {"AAABBCC", 3, "C1", "", false, "?B1 -C1 +B1"},
		"the standby dies while it has the vote": {"AAABBCC", 3, "B1 b1", "", false, "-b1"},
	} {
		t.Run(name, func(t *testing.T) {
			list, _ := applyPlan(t, newList(t, test.voters, "B"), test.stepCount, func(list listState) *Survey {
				return newSurvey(list, "B1", "")
			})
			_, steps := applyPlan(t, list, maxStepCount, func(list listState) *Survey {
				survey := newSurvey(list, test.dead, test.down)
				survey.IsPaused = test.isPaused
				return survey
			})
			require.Equal(t, test.expectedChanges, steps)
		})
	}
}

func (s listState) addVoter(t testing.TB, index int) listState {
	added := membership.Member{
		Name: fmt.Sprint("D", index), Key: identity.Key{0, byte(index + 1)}, Role: membership.RoleVoter, Site: "D",
	}
	return s.change(t)(s.Edit(nil, nil, []membership.Member{added}))
}

func TestStandbysStayUntilNewVotersReplaceRemovedOnes(t *testing.T) {
	list, _ := settle(t, newList(t, "AAABBCC", "BBC"), "A1 A2 A3", "")
	list = list.change(t)(list.Edit([]string{"A1", "A2", "A3"}, nil, nil))
	list, steps := settle(t, list, "", "")
	require.Empty(t, steps)
	for index, expected := range []string{"-b1", "-b2", "-c1"} {
		list, steps = settle(t, list.addVoter(t, index), "", "")
		require.Equal(t, expected, steps)
	}
}

func TestStandbysLeaveForNewVotersThatArePromotedBetweenTwoPlans(t *testing.T) {
	list, _ := settle(t, newList(t, "AAABBCC", "BBC"), "A1 A2 A3", "")
	list = list.change(t)(list.Edit([]string{"A1", "A2", "A3"}, nil, nil))
	list, steps := settle(t, list.addVoter(t, 0).addVoter(t, 1), "", "")
	require.Equal(t, "-b1 -b2", steps)
	require.Zero(t, list.targetSize)
}

func TestExchangeKeepsTheSeatsOfRemovedVoters(t *testing.T) {
	list, _ := settle(t, newList(t, "AAABBCC", "BBC"), "B1 B2", "")
	list = list.change(t)(list.Edit([]string{"B1", "B2"}, nil, nil))
	_, steps := settle(t, list, "C1", "")
	require.Equal(t, "?c1 -C1 +c1", steps)
}

func TestSurplusWithoutATargetSizeLeavesAnEvenList(t *testing.T) {
	list, _ := applyPlan(t, newList(t, "AABBC", "C"), 2, func(list listState) *Survey { return newSurvey(list, "A1", "") })
	list, steps := settle(t, listState{List: list.List}, "A1", "")
	require.Equal(t, "-A1", steps)
	_, steps = settle(t, listState{List: list.List, targetSize: 5}, "A1", "")
	require.Empty(t, steps, "a leader of version 3 deletes no target size")
}

func TestLeaderIsTheLastStandbyOfItsSiteToLeave(t *testing.T) {
	list, _ := settle(t, newList(t, "AAABBCC", "BB"), "B1 B2", "")
	_, steps := applyPlan(t, list, maxStepCount, func(list listState) *Survey {
		survey := newSurvey(list, "", "")
		survey.Leader = list.FindByName("b1").Key
		return survey
	})
	require.Equal(t, "?B1 -b2 +B1 ?B2 -b1 +B2", steps)
}

func formatRoles(list listState) (text string) {
	text = fmt.Sprintf("target=%d ", list.targetSize)
	for member := range list.All() {
		text += member.Name + "=" + member.FormatRole() + " "
	}
	return text
}

// visitSurveys calls visit for every health of the members of list, with and without a pause.
func visitSurveys(list listState, visit func(*Survey)) {
	survey := &Survey{Members: list.List, TargetSize: list.targetSize, Health: map[identity.Key]Health{}, MayShrink: true}
	var assignHealth func(members []membership.Member, failedCount int)
	assignHealth = func(members []membership.Member, failedCount int) {
		if len(members) == 0 {
			for _, survey.IsPaused = range []bool{false, true} {
				visit(survey)
			}
			return
		}
		member := &members[0]
		for _, health := range []Health{HealthUp, HealthDown, HealthDead} {
			if member.IsVacantSeat() && health == HealthUp {
				continue
			}
			count := failedCount
			if member.IsVoting() && health != HealthUp {
				count++
			}
			// TestReplacementAndReturn covers the loss of the majority.
			if 2*count < list.CountVoters() && (health != HealthDead || member.Role == membership.RoleVoter) {
				survey.Health[member.Key] = health
				assignHealth(members[1:], count)
			}
		}
	}
	assignHealth(list.Members(), 0)
}

// checkStep restates the promises of the package for the step from survey.Members to next.
func checkStep(configured *membership.List, survey *Survey, step *Step, next *membership.List) error {
	countSites := func(list *membership.List, isCounted func(*membership.Member) bool) map[string]int {
		return countBySite(slices.DeleteFunc(list.FilterByRole(membership.RoleVoter), func(voter *membership.Member) bool {
			return voter.Learner || !isCounted(voter)
		}))
	}
	isAny := func(*membership.Member) bool { return true }
	isLiving := func(voter *membership.Member) bool { return survey.Health[voter.Key] != HealthDead }
	isDown := func(voter *membership.Member) bool { return survey.Health[voter.Key] == HealthDown }
	hasMajority := func(list *membership.List, site string) bool {
		return 2*countSites(list, isAny)[site] > list.CountVoters()
	}
	size, current := configured.CountVoters(), survey.Members
	changed := current.FindByName(step.Name)
	upCount, hasDeadVoter := 0, false
	for _, voter := range current.FilterByRole(membership.RoleVoter) {
		if voter.IsVoting() && survey.Health[voter.Key] == HealthUp {
			upCount++
		}
		hasDeadVoter = hasDeadVoter || voter.IsVoting() && !isLiving(voter)
	}
	losesVote := step.Kind == membership.Demote && changed.IsVoting()
	switch count := next.CountVoters(); {
	case count < min(size, minShrunkCount) || count > max(size, min(size+1, minShrunkCount+2)):
		return fmt.Errorf("the list has %d voters", count)
	case next.CountByRole(membership.RoleVoter) > count+1:
		return fmt.Errorf("the list has several learners")
	case step.Kind == membership.Promote && count > current.CountVoters() && count > size && hasDeadVoter &&
		size <= minShrunkCount && 2*upCount <= count:
		return fmt.Errorf("the list needs the vote of the new voter, also to demote a dead one")
	case losesVote && isLiving(changed) && (!changed.StandbyVoter || len(countSites(current, isDown)) > 0):
		return fmt.Errorf("it demotes a voter that is needed")
	case survey.IsPaused && !changed.Learner && (!losesVote || current.CountVoters() <= size):
		return fmt.Errorf("it begins a change during a pause")
	case step.Kind != membership.Demote && survey.Health[changed.Key] != HealthUp:
		return fmt.Errorf("it advances a member that is not up")
	}
	for site := range countSites(next, isAny) {
		isNewMajority := hasMajority(next, site) && !hasMajority(current, site) && !hasMajority(configured, site)
		if isNewMajority && len(countSites(next, isLiving)) > 2 {
			return fmt.Errorf("it gives site %s a majority", site)
		}
	}
	return nil
}

// The health may change arbitrarily between two steps, which covers every flap, partition and change of the leader.
func TestEveryReachableListKeepsThePromises(t *testing.T) {
	for _, layout := range [][2]string{
		{"ABC", "ABC"}, {"AABC", "BC"}, {"AABBC", "BC"}, {"AABBCC", "A"}, {"AAABBC", "C"}, {"AAABBCC", "B"},
	} {
		t.Run(layout[0]+"+"+layout[1], func(t *testing.T) {
			t.Parallel()
			searchLists(t, newList(t, layout[0], layout[1]))
		})
	}
}

func searchLists(t *testing.T, configured listState) {
	isVisited := map[string]bool{formatRoles(configured): true}
	surveyCount := 0
	for queue := []listState{configured}; len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		restored, steps := settle(t, current, "", "")
		require.Equal(t, formatRoles(configured), formatRoles(restored), "from %s by %s", formatRoles(current), steps)
		successors := map[membership.RoleChange]listState{}
		visitSurveys(current, func(survey *Survey) {
			surveyCount++
			step := Plan(survey)
			if step == nil {
				return
			}
			next, isKnown := successors[step.RoleChange]
			if !isKnown {
				next = current.change(t)(current.ApplyRoleChange(step.RoleChange))
				successors[step.RoleChange] = next
				if !isVisited[formatRoles(next)] {
					isVisited[formatRoles(next)], queue = true, append(queue, next)
				}
			}
			if err := checkStep(configured.List, survey, step, next.List); err != nil {
				t.Fatalf("%+v from %s with %v: %v", step, formatRoles(current), survey.Health, err)
			}
		})
	}
	t.Logf("%d lists, %d surveys", len(isVisited), surveyCount)
	require.Greater(t, len(isVisited), configured.Len())
}
