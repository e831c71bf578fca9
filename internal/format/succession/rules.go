package succession

import (
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// ErrUnauthorized means that nothing which a process knows gives the signer of a succession the recover grant.
var ErrUnauthorized = errors.New("the signer is not known to have the recover grant")

// ListRecoverers returns the keys that may sign a plan: those with the recover grant. If no member has it,
// they are the clients with the admin grant, because a lost quorum could no longer give it to anybody.
func ListRecoverers(members *membership.List) voterchain.Keys {
	var granted, admins []*membership.Member
	for member := range members.All() {
		switch {
		case member.Recover:
			granted = append(granted, member)
		case member.Admin && member.Role == membership.RoleClient:
			admins = append(admins, member)
		}
	}
	if len(granted) == 0 {
		return voterchain.ListKeys(admins)
	}
	return voterchain.ListKeys(granted)
}

// Knowledge is what a process knows of its current cluster.
type Knowledge struct {
	// Voters are the newest known ones, or else the configured ones.
	Voters voterchain.Keys
	// MembersVersion is that of the list with Recoverers. It is 0 if the process has no list.
	MembersVersion uint64
	Recoverers     voterchain.Keys
}

// NewKnowledge returns the grants, but not the voters, of members, or of the last of adopted if that is newer.
// members may be nil.
func NewKnowledge(members *membership.List, adopted Chain) Knowledge {
	last := adopted.GetLast()
	switch {
	case members != nil && (last == nil || members.Version() >= last.Term):
		return Knowledge{MembersVersion: members.Version(), Recoverers: ListRecoverers(members)}
	case last != nil:
		return Knowledge{MembersVersion: last.Term, Recoverers: last.Recoverers}
	default:
		return Knowledge{}
	}
}

// GetKnowledge returns what the succession proves about the successor.
func (s *Succession) GetKnowledge() Knowledge {
	return Knowledge{Voters: s.ListKeys(membership.RoleVoter), MembersVersion: s.Term, Recoverers: s.Recoverers}
}

// Authorize checks that each succession of steps is signed with the grant of the cluster before it.
// It does not verify the signatures.
func (k Knowledge) Authorize(steps Chain) error {
	for _, next := range steps {
		if !k.Recoverers.Contains(next.Signer) && !k.hasWitness(next) {
			return fmt.Errorf("succession %d by key %s: %w", next.Number, next.Signer.ShortString(), ErrUnauthorized)
		}
		k = next.GetKnowledge()
	}
	return nil
}

// hasWitness reports whether a known voter has seen the signer's grant in a later list. Without this, a node that was
// offline while the signer got its grant could never adopt. An earlier list proves nothing: a voter that has missed the
// signer's removal endorses too.
func (k Knowledge) hasWitness(next *Succession) bool {
	for index, endorsement := range next.Endorsements {
		isLater := k.MembersVersion == 0 || endorsement.MembersVersion > k.MembersVersion
		if isLater && k.Voters.Contains(next.Participants[index]) {
			return true
		}
	}
	return false
}

// MayRetire reports whether a node that has retired for the plan retired, or for none if that is nil, may endorse next.
// So two successions with a common participant exist only if one supersedes the other.
func MayRetire(retired, next *Plan) bool {
	return retired == nil || retired.ID() == next.ID() || slices.Contains(next.Superseded, retired.ID())
}

// MayAdopt reports whether a node that has retired for the plan retired, or for none if that is nil, may adopt offered.
// Without it, a voter could start a successor that a plan with its own endorsement supersedes.
func MayAdopt(retired *Plan, offered Chain) bool {
	return retired == nil || offered.Covers(retired.ID())
}

// Select returns the candidate that covers all others, or nil if two of them conflict. A voter that a candidate leaves
// out takes that one in any case, because an old majority would otherwise continue beside both successors.
func Select(candidates []Chain, self identity.Key, role membership.Role) Chain {
	for _, candidate := range candidates {
		isUncovered := func(other Chain) bool { return !candidate.Covers(other.GetLast().ID()) }
		if !slices.ContainsFunc(candidates, isUncovered) {
			return candidate
		}
	}
	for _, candidate := range candidates {
		if role == membership.RoleVoter && !candidate.GetLast().HasVoter(self) {
			return candidate
		}
	}
	return nil
}

// Verdict is a current voter's reply to a node that offers it a chain.
type Verdict struct {
	IsAuthorized   bool
	HasLeader      bool
	MembersVersion uint64
}

// Blocks reports whether a node with role and knowledge must not adopt the chain yet.
func (v Verdict) Blocks(role membership.Role, knowledge Knowledge) bool {
	if !v.IsAuthorized && v.MembersVersion > knowledge.MembersVersion {
		return true // the node has missed the removal of the signer
	}
	// The voters of an old majority that returns have a leader. They would all wait for each other.
	return v.HasLeader && role != membership.RoleVoter
}

// IsPrefix reports whether a replica that has applied through applied, and whose log ends at last, has nothing that
// the history through base lacks. If not, it may be the last copy of acknowledged writes.
func IsPrefix(applied, last, base EntryID) bool {
	if last.Term >= base.Term {
		// One leader wrote each entry of a term, so the shorter of two such logs is a prefix of the other.
		return last.Term == base.Term && last.RaftIndex <= base.RaftIndex
	}
	// The leader of base.Term had every entry that an earlier term has committed. It replaced the others.
	return applied.RaftIndex <= base.RaftIndex
}
