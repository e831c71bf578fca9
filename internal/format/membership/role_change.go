package membership

import (
	"fmt"
	"slices"
)

// RoleChangeKind is one of the changes by which the leader replaces a voter. Metrics use the values as labels.
type RoleChangeKind string

// The kinds of RoleChange. Each is an ordinary change of one voter or learner.
const (
	// AddLearner makes a learner, with a new Raft ID, of a standby or a demoted voter.
	AddLearner RoleChangeKind = "add_learner"
	// Promote gives such a learner its vote. It takes a vacant seat, if there is one.
	Promote RoleChangeKind = "promote"
	// Demote makes a follower of a voter, or of such a learner.
	Demote RoleChangeKind = "demote"
)

// RoleChange moves the member Name between the roles of follower, learner and voter. Its grants stay the same.
type RoleChange struct {
	Kind RoleChangeKind
	Name string
	// LeavesVacantSeat, in the demotion of a voter, keeps the size of every quorum until the next promotion.
	LeavesVacantSeat bool
}

func (m *Member) mayBeStandby() bool { return m.FeedServer || m.Role == RoleVoter }

func (m *Member) mayBeDemoted() bool {
	return m.Role.IsFullReplica() && !m.FeedServer && !m.StandbyVoter
}

// IsVoting reports whether the member counts toward a quorum.
func (m *Member) IsVoting() bool { return m.Role == RoleVoter && !m.Learner }

// IsCandidate reports whether the member has no vote, and the leader decides when it gets one.
func (m *Member) IsCandidate() bool { return !m.IsVoting() && (m.StandbyVoter || m.Demoted) }

// ObeysFloor reports whether the member keeps every entry above the retention floor.
func (m *Member) ObeysFloor() bool { return m.Role == RoleVoter || m.IsCandidate() }

// GetConfiguredRole returns the role that an admin has given the member. A RoleChange leaves it the same.
func (m *Member) GetConfiguredRole() Role {
	switch {
	case m.StandbyVoter:
		return RoleFollower
	case m.Demoted:
		return RoleVoter
	default:
		return m.Role
	}
}

// FormatRole returns the role as the commands print it, with the member's marks.
func (m *Member) FormatRole() string {
	switch {
	case m.Learner:
		return "learner"
	case m.StandbyVoter && m.Role == RoleVoter:
		return "promoted-standby"
	case m.StandbyVoter:
		return "standby"
	case m.FeedServer:
		return "feed-server"
	case m.Demoted && m.Role != RoleVoter:
		return "demoted-voter"
	default:
		return m.Role.String()
	}
}

// AdoptClusterState returns m, which describes current as an admin sees it, with the fields that the cluster sets.
// m may state either the present or the configured role of current.
func (m Member) AdoptClusterState(current *Member) Member {
	if m.Role == current.GetConfiguredRole() && m.StandbyVoter == current.StandbyVoter {
		m.Role = current.Role
		m.FeedServer = m.FeedServer && m.Role != RoleVoter
	}
	m.RaftID, m.Learner, m.Demoted = current.RaftID, current.Learner, current.Demoted
	return m
}

// ListVotersWithDemoted returns the voters, the learners and the demoted voters.
func (l *List) ListVotersWithDemoted() []*Member {
	demoted := slices.DeleteFunc(l.FilterByRole(RoleFollower), func(follower *Member) bool { return !follower.Demoted })
	return append(l.FilterByRole(RoleVoter), demoted...)
}

// listFilledSeats returns the name of the first vacant seat, if any, which a promotion fills.
func (l *List) listFilledSeats() []string {
	for _, voter := range l.byRole[RoleVoter] {
		if voter.IsVacantSeat() {
			return []string{voter.Name}
		}
	}
	return nil
}

// ApplyRoleChange returns the next version of the list.
func (l *List) ApplyRoleChange(change RoleChange) (*List, error) {
	current := l.FindByName(change.Name)
	if current == nil {
		return nil, fmt.Errorf("no member has the name %q", change.Name)
	}
	next := *current
	var removedNames []string
	var additions []Member
	isDemotable := current.IsVoting() && !current.IsVacantSeat() || current.Learner && current.IsCandidate()
	switch {
	case change.Kind == AddLearner && current.Role == RoleFollower && current.IsCandidate():
		next.Role, next.Learner, next.FeedServer = RoleVoter, true, false
	case change.Kind == Promote && current.Learner:
		next.Learner, next.Demoted = false, false
		removedNames = l.listFilledSeats()
	case change.Kind == Demote && isDemotable:
		next.Role, next.Learner, next.RaftID = RoleFollower, false, 0
		next.FeedServer, next.Demoted = next.StandbyVoter, !next.StandbyVoter
		if change.LeavesVacantSeat && current.IsVoting() {
			additions = []Member{NewVacantSeat(current)}
		}
	default:
		return nil, fmt.Errorf("the change %s does not apply to the %s %q", change.Kind, current.Role, change.Name)
	}
	return l.Edit(removedNames, []Member{next}, additions)
}
