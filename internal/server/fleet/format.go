package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/format/membership"
)

// The command line and the status page share these texts.

const unknownText = "-"

// FormatLabel returns the health as words.
func (h Health) FormatLabel() string { return strings.ReplaceAll(string(h), "_", " ") }

// FormatRole tells a learner from a voter, and a feed server from a follower.
func (n *Node) FormatRole() string {
	member := membership.Member{
		Role: n.Role, Learner: n.IsLearner, FeedServer: n.FeedLoad != nil, StandbyVoter: n.IsStandby, Demoted: n.IsDemoted,
	}
	return member.FormatRole()
}

// FormatState returns what is wrong with the node, or else a voter's Raft state or "live".
func (n *Node) FormatState() string {
	if n.Health != HealthOK {
		return string(n.Health)
	}
	return cmp.Or(n.RaftState, "live")
}

// FormatLag formats Lag.
func (n *Node) FormatLag() string {
	if n.Lag == nil {
		return unknownText
	}
	return n.formatBound() + units.FormatCount(*n.Lag)
}

// formatBound returns the prefix of a number that may be too high.
func (n *Node) formatBound() string {
	if n.MayBeOutdated {
		return "<="
	}
	return ""
}

// FormatUpstream marks an upstream that may not be the node's last.
func (n *Node) FormatUpstream() string {
	if n.MayBeOutdated && n.Upstream != "" {
		return n.Upstream + "?"
	}
	return cmp.Or(n.Upstream, unknownText)
}

// FormatOldest returns the oldest log index and the age of the oldest event, as in "12,827 (3h)".
func (n *Node) FormatOldest() string {
	if n.OldestLogIndex == 0 {
		return unknownText
	}
	text := units.FormatCount(n.OldestLogIndex)
	if n.OldestTime.IsZero() {
		return text
	}
	return fmt.Sprintf("%s (%s)", text, units.FormatDuration(max(time.Since(n.OldestTime), time.Second)))
}

// FormatPath returns "direct" or the name of the relay.
func (n *Node) FormatPath() string { return cmp.Or(n.Relay, n.Path, unknownText) }

// FormatRTT formats RTT.
func (n *Node) FormatRTT() string {
	if n.RTT == 0 {
		return unknownText
	}
	return units.FormatDuration(n.RTT)
}

// FormatStaleness formats Staleness.
func (n *Node) FormatStaleness() string { return formatOptionalDuration(n.Staleness) }

// FormatContactAge formats ContactAge.
func (n *Node) FormatContactAge() string {
	if n.ContactAge != nil && *n.ContactAge < time.Second {
		return "<1s"
	}
	return n.formatBound() + formatOptionalDuration(n.ContactAge)
}

func formatOptionalDuration(duration *time.Duration) string {
	if duration == nil {
		return unknownText
	}
	return units.FormatDuration(*duration)
}

// RoleSummary counts the nodes of one role.
type RoleSummary struct {
	Role      membership.Role
	NodeCount int
	ByHealth  map[Health]int
}

// SummarizeRoles returns a summary for each of Roles that nodes includes.
func SummarizeRoles(nodes []*Node) []RoleSummary {
	var summaries []RoleSummary
	for _, role := range Roles {
		summary := RoleSummary{Role: role, ByHealth: map[Health]int{}}
		for _, n := range nodes {
			if n.Role == role {
				summary.NodeCount++
				summary.ByHealth[n.Health]++
			}
		}
		if summary.NodeCount > 0 {
			summaries = append(summaries, summary)
		}
	}
	return summaries
}

// FormatRole returns the plural of the role.
func (s RoleSummary) FormatRole() string {
	if s.Role == membership.RoleLeaf {
		return "leaves"
	}
	return s.Role.String() + "s"
}

// FormatRatio returns the healthy nodes and all nodes, as in "6/7".
func (s RoleSummary) FormatRatio() string {
	return fmt.Sprintf("%d/%d", s.ByHealth[HealthOK], s.NodeCount)
}

// FormatLeaderProblem says why the view has no leader, or returns an empty string if it has one.
func (v *View) FormatLeaderProblem() string {
	if v.Leader != "" {
		return ""
	}
	var missingNames []string
	answerCount := 0
	for _, n := range v.Nodes {
		switch {
		case n.Role != membership.RoleVoter || n.IsLearner:
		case n.Health == HealthOffline:
			missingNames = append(missingNames, n.Name)
		default:
			answerCount++
		}
	}
	voterCount := answerCount + len(missingNames)
	switch quorum := voterCount/2 + 1; {
	case answerCount == 0:
		return "no voter answers, so the state of the cluster is unknown"
	case answerCount < quorum:
		return fmt.Sprintf("no quorum: %d of %d voters answer, and %d are needed. "+
			"Writes are refused, unless the others run elsewhere. No answer from %s",
			answerCount, voterCount, quorum, strings.Join(missingNames, ", "))
	default:
		return fmt.Sprintf("%d of %d voters answer, but none of them leads", answerCount, voterCount)
	}
}

// FormatVersions counts the nodes of each version, as in "v1.1.0 (3), v1.2.0 (244)".
func (v *View) FormatVersions() string {
	counts := v.CountVersions()
	var parts []string
	for _, version := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s (%d)", version, counts[version]))
	}
	return strings.Join(parts, ", ")
}

// CountVersions returns the number of nodes that last reported each version.
func (v *View) CountVersions() map[string]int {
	counts := map[string]int{}
	for _, n := range v.Nodes {
		if n.Version != "" {
			counts[n.Version]++
		}
	}
	return counts
}
