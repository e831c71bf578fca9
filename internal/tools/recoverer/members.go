package recoverer

import (
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/network/transport"
)

// MemberChoiceError means that the operator must choose the member list.
type MemberChoiceError struct {
	Text string
	// Diffs lead from the default list to a newer one, if there is any.
	Diffs []membership.Diff
}

func (e *MemberChoiceError) Error() string { return e.Text }

// findNewestList returns the list of the newest log that has one, and the node with that log.
func (s *Survey) findNewestList() (list *membership.List, node identity.Key) {
	var minVersion uint64
	if last := s.Chain.GetLast(); last != nil {
		minVersion = last.Term
	}
	for _, key := range s.listByAge() {
		// A founding voter has the list of its successor before its log does.
		candidate := s.getList(key)
		isBetter := list == nil || candidate != nil && list.Version() < minVersion && candidate.Version() >= minVersion
		if candidate != nil && s.Reports[key].Role.IsFullReplica() && isBetter {
			list, node = candidate, key
		}
	}
	return list, node
}

// chooseMembers refuses to bring back a key whose revocation any reachable node has seen.
func (p *proposer) chooseMembers() error {
	survey, options := p.survey, p.options
	newest, holder := survey.findNewestList()
	p.newestMembers, p.parentMembers, p.MembersOrigin = newest, newest, survey.getName(holder)
	switch {
	case options.KeepsBackupMembers:
		p.parentMembers, p.MembersOrigin = options.Backup.GetMembers(), "the backup"
		p.isChosenListNewer = newest != nil && p.parentMembers.Version() > newest.Version()
	case options.MembersFrom != "":
		p.parentMembers, p.MembersOrigin = nil, options.MembersFrom
		for key := range survey.Reports {
			if survey.getName(key) == options.MembersFrom {
				p.parentMembers, p.isChosenListNewer = survey.getList(key), survey.hasNewerList(key, holder)
			}
		}
		if p.parentMembers == nil {
			text := fmt.Sprintf("no node called %q has answered with a member list", options.MembersFrom)
			return &MemberChoiceError{Text: text}
		}
	default:
		if err := p.checkNoNewerList(holder); err != nil {
			return err
		}
	}
	p.OldMembersVersion = p.parentMembers.Version()
	p.voterLists = [][]*membership.Member{p.parentMembers.FilterByRole(membership.RoleVoter)}
	if last := survey.Chain.GetLast(); last != nil && p.OldMembersVersion < last.Term {
		p.voterLists[0] = nil
		for index := range last.Nodes {
			if last.Nodes[index].Role == membership.RoleVoter {
				p.voterLists[0] = append(p.voterLists[0], &last.Nodes[index])
			}
		}
	} else if options.KeepsBackupMembers && newest != nil {
		p.voterLists = nil // the voters may have changed since the backup
	}
	if last := survey.Chain.GetLast(); newest != nil && (last == nil || newest.Version() >= last.Term) {
		p.voterLists = append(p.voterLists, newest.FilterByRole(membership.RoleVoter))
	}
	return nil
}

// listOtherMembers returns the successor's members that are no voters. The leader may have exchanged a voter and a
// standby between parentMembers and the voterLists, which decide.
func (p *proposer) listOtherMembers() (members []membership.Member) {
	for _, member := range p.parentMembers.Members() {
		newest := p.newestMembers.FindByKey(member.Key)
		if member.Role == membership.RoleVoter && newest != nil && newest.IsCandidate() {
			member.Role, member.Learner, member.RaftID = membership.RoleFollower, false, 0
			member.FeedServer, member.StandbyVoter, member.Demoted = newest.StandbyVoter, newest.StandbyVoter, newest.Demoted
		}
		if member.Role != membership.RoleVoter && !p.isListedAsVoter(member.Key) {
			members = append(members, member)
		}
	}
	return members
}

// hasNewerList reports whether the list of node supersedes that of other. A version identifies a list only within a
// term, because the log of other may end with changes that a later leader has replaced.
func (s *Survey) hasNewerList(node, other identity.Key) bool {
	if s.Reports[other] == nil || s.getList(node) == nil {
		return false
	}
	list, otherList := s.getList(node), s.getList(other)
	if s.Reports[node].LogEnd.Term > s.Reports[other].LogEnd.Term && len(membership.ListDiffs(otherList, list)) > 0 {
		return true
	}
	return list.Version() > otherList.Version()
}

// checkNoNewerList compares each relay's list with that of holder, the node with the newest log, which may be zero.
func (p *proposer) checkNoNewerList(holder identity.Key) error {
	const choice = "Pass --members-from with the name of the node whose list to use"
	used := p.parentMembers
	for _, key := range p.survey.listByAge() {
		list := p.survey.getList(key)
		// A voter with an older log may end with a change that never committed.
		if list == nil || p.survey.Reports[key].Role.IsFullReplica() || used != nil && !p.survey.hasNewerList(key, holder) {
			continue
		}
		if used == nil {
			return &MemberChoiceError{Text: fmt.Sprintf("only %s has a member list. %s, or --keep-backup-members",
				p.survey.getName(key), choice)}
		}
		text := fmt.Sprintf("%s has a newer member list, of version %d, than %s, which has version %d. %s. The changes are:",
			p.survey.getName(key), list.Version(), p.MembersOrigin, used.Version(), choice)
		return &MemberChoiceError{Text: text, Diffs: membership.ListDiffs(used, list)}
	}
	switch backup := p.options.Backup; {
	case used == nil:
		return &MemberChoiceError{Text: "no node that has answered has a member list. If a follower survives, " +
			"add it to the seeds of this client's configuration. Otherwise pass a backup as --from, " +
			"and --keep-backup-members, which brings back each key that was revoked after the backup"}
	case backup != nil && backup.GetMembers().Version() > used.Version():
		return &MemberChoiceError{Text: fmt.Sprintf("%s has version %d of the member list, which is older than the "+
			"backup's. Pass --keep-backup-members, which brings back each key that was revoked after the backup",
			p.MembersOrigin, used.Version())}
	default:
		return nil
	}
}

func (p *proposer) checkSigner() error {
	for key, failure := range p.survey.Failures {
		if errors.Is(failure, transport.ErrRemoved) {
			return fmt.Errorf("%s says that this key was removed from the cluster", p.survey.getName(key))
		}
	}
	signer := p.options.Signer.Public()
	if !succession.ListRecoverers(p.parentMembers).Contains(signer) {
		return fmt.Errorf("key %s lacks the recover grant in the list of %s", signer.ShortString(), p.MembersOrigin)
	}
	return nil
}
