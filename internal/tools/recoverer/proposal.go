package recoverer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/backup"
)

const (
	// minLogIndexSkip leaves room below the first log index for a new create index of each leased key.
	minLogIndexSkip = 1 << 24
	// maxClockLag is how far the log index of an earlier recovery may be ahead of this machine's clock.
	maxClockLag = uint64(time.Hour / time.Microsecond)
	// maxGrownVoterCount is the largest cluster that cannot gain a voter by a member change.
	maxGrownVoterCount = 2
)

// Options are the operator's choices.
type Options struct {
	Signer identity.PrivateKey
	// Backup, if not nil, describes the file whose history the successor continues.
	Backup *backup.Summary
	// StoppedNames are voters that the operator knows to be stopped.
	StoppedNames []string
	// NewVoters are running, with no data.
	NewVoters  []membership.Member
	Superseded []identity.ClusterID
	// MembersFrom names the node whose member list to use. The default is the newest log's.
	MembersFrom        string
	KeepsBackupMembers bool
	// IgnoresNewerData accepts the loss of writes that a reachable node has.
	IgnoresNewerData bool
	// LogIndex replaces the first log index, unless it is 0.
	LogIndex uint64
	Now      time.Time
}

// Proposal is a successor cluster that nobody has been asked to join yet. Scripts depend on its JSON names.
type Proposal struct {
	Number uint64             `json:"succession"`
	ID     identity.ClusterID `json:"id"`
	// Source names the node with the newest log. It is empty with a backup.
	Source      string `json:"source,omitempty"`
	OldLogIndex uint64 `json:"old_log_index"`
	LogIndex    uint64 `json:"log_index"`
	// MembersOrigin and OldMembersVersion identify the list whose other members the successor has.
	MembersOrigin     string `json:"members_origin"`
	OldMembersVersion uint64 `json:"old_members_version"`

	Voters        []string `json:"voters"`
	RemovedVoters []string `json:"removed_voters"`
	// MayLoseWrites is set unless the source is known to have every acknowledged write.
	MayLoseWrites bool `json:"may_lose_writes"`
	// NewerNodes have writes that the successor lacks. SilentFollowers may have some.
	NewerNodes      []string `json:"newer_nodes"`
	SilentFollowers []string `json:"silent_followers"`
	// OutdatedNodes run a release that cannot adopt a succession.
	OutdatedNodes []string `json:"outdated_nodes"`

	plan    succession.Plan
	members *membership.List
	survey  *Survey
}

// MemberChoiceError means that the operator must choose the member list.
type MemberChoiceError struct {
	Text string
	// Diffs lead from the default list to a newer one, if there is any.
	Diffs []membership.Diff
}

func (e *MemberChoiceError) Error() string { return e.Text }

// proposer derives a Proposal in steps, each of which may refuse.
type proposer struct {
	*Proposal
	options *Options
	// parentMembers is the list from which the successor takes all members but its voters.
	parentMembers *membership.List
	// voterLists has each list of voters that may have led the parent last.
	voterLists [][]*membership.Member
	// survivors are the parent's voters that run. absent are the others.
	survivors, absent []membership.Member
}

// Propose applies every check that precedes a succession. It has no side effect.
func Propose(survey *Survey, options *Options) (*Proposal, error) {
	p := &proposer{options: options, Proposal: &Proposal{
		RemovedVoters: []string{}, NewerNodes: []string{}, SilentFollowers: []string{}, OutdatedNodes: []string{},
		survey: survey,
	}}
	for _, step := range []func() error{
		p.chooseMembers, p.checkSigner, p.classifyVoters, p.checkNoLeader, p.checkAbsentVoters,
		p.chooseSource, p.checkNoNewerData, p.chooseIndexes, p.createPlan,
	} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	p.listUnaffectedNodes()
	return p.Proposal, nil
}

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
	p.parentMembers, p.MembersOrigin = newest, survey.getName(holder)
	switch {
	case options.KeepsBackupMembers:
		p.parentMembers, p.MembersOrigin = options.Backup.GetMembers(), "the backup"
	case options.MembersFrom != "":
		p.parentMembers, p.MembersOrigin = nil, options.MembersFrom
		for key := range survey.Reports {
			if survey.getName(key) == options.MembersFrom {
				p.parentMembers = survey.getList(key)
			}
		}
		if p.parentMembers == nil {
			text := fmt.Sprintf("no node called %q has answered with a member list", options.MembersFrom)
			return &MemberChoiceError{Text: text}
		}
	default:
		if err := p.checkNoNewerList(); err != nil {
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

func (p *proposer) checkNoNewerList() error {
	const choice = "Pass --members-from with the name of the node whose list to use"
	used := p.parentMembers
	for _, key := range p.survey.listByAge() {
		list := p.survey.getList(key)
		// A voter with an older log may end with a change that never committed.
		if list == nil || p.survey.Reports[key].Role.IsFullReplica() || used != nil && list.Version() <= used.Version() {
			continue
		}
		if used == nil {
			return &MemberChoiceError{Text: fmt.Sprintf("only %s has a member list. %s, or --keep-backup-members",
				p.survey.getName(key), choice)}
		}
		text := fmt.Sprintf("%s has version %d of the member list, and %s has only version %d. %s. The changes are:",
			p.survey.getName(key), list.Version(), p.MembersOrigin, used.Version(), choice)
		return &MemberChoiceError{Text: text, Diffs: membership.ListDiffs(used, list)}
	}
	switch backup := p.options.Backup; {
	case used == nil:
		return &MemberChoiceError{Text: "no node that has answered has a member list. Pass a backup as --from, " +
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

func (p *proposer) classifyVoters() error {
	isClassified := map[identity.Key]bool{}
	for _, voter := range slices.Concat(p.voterLists...) {
		if isClassified[voter.Key] {
			continue
		}
		isClassified[voter.Key] = true
		switch failure := p.survey.Failures[voter.Key]; {
		case errors.Is(failure, transport.ErrVersion):
			return fmt.Errorf("%s runs a release that cannot retire its cluster; upgrade it or stop it", voter.Name)
		// A voter with an empty disk or an outdated list refuses this key. The other voters will tell it.
		case p.survey.Reports[voter.Key] != nil, errors.Is(failure, transport.ErrNotMember):
			p.survivors = append(p.survivors, *voter)
		default:
			p.absent = append(p.absent, *voter)
			p.RemovedVoters = append(p.RemovedVoters, voter.Name)
		}
	}
	for _, voter := range p.survivors {
		if p.survey.Reports[voter.Key] != nil {
			p.plan.Participants = append(p.plan.Participants, voter.Key)
		}
	}
	if len(p.plan.Participants) == 0 {
		return errors.New("no voter has answered; start one, and if it has lost its data, pass --as-voter")
	}
	return nil
}

// countOutsiders returns the most voters of one list that take no part, and the size of that list.
func (p *proposer) countOutsiders() (outsiderCount, voterCount int) {
	for _, voters := range p.voterLists {
		keys := voterchain.ListKeys(voters)
		outsiders := slices.DeleteFunc(slices.Clone(keys), p.plan.Participants.Contains)
		if voterCount == 0 || len(outsiders)*voterCount > outsiderCount*len(keys) {
			outsiderCount, voterCount = len(outsiders), len(keys)
		}
	}
	return outsiderCount, voterCount
}

// checkNoLeader admits a working cluster only for the two changes that it cannot log, and only if no write is lost.
func (p *proposer) checkNoLeader() error {
	var witness string
	for _, key := range p.survey.listByAge() {
		if p.survey.Reports[key].HasLeader {
			witness = cmp.Or(witness, p.survey.getName(key))
		}
	}
	if view := p.survey.View; view != nil {
		witness = cmp.Or(witness, view.Leader)
	}
	outsiderCount, voterCount := p.countOutsiders()
	isGrowing := len(p.options.NewVoters) > 0 && voterCount <= maxGrownVoterCount
	switch {
	case witness == "":
		return nil
	case p.options.Backup != nil || !isGrowing && len(p.options.Superseded) == 0:
		return fmt.Errorf("%s sees a leader, so the cluster needs no recovery; change its voters with `peerlog member`",
			witness)
	case outsiderCount > 0:
		return fmt.Errorf("%s sees a leader, so every voter must take part, and %d of %d do not answer",
			witness, outsiderCount, voterCount)
	default:
		return nil
	}
}

// checkAbsentVoters counts half of a list as a quorum, because the last voter change may not have committed.
func (p *proposer) checkAbsentVoters() error {
	for _, name := range p.options.StoppedNames {
		if !slices.Contains(p.RemovedVoters, name) {
			return fmt.Errorf("--stopped names %q, which is running or is no voter; the absent voters are: %s",
				name, cmp.Or(strings.Join(p.RemovedVoters, ","), "none"))
		}
	}
	outsiderCount, voterCount := p.countOutsiders()
	unnamed := slices.DeleteFunc(slices.Clone(p.RemovedVoters), func(name string) bool {
		return slices.Contains(p.options.StoppedNames, name)
	})
	if 2*outsiderCount < voterCount || len(unnamed) == 0 {
		return nil
	}
	var details strings.Builder
	for _, voter := range p.absent {
		fmt.Fprintf(&details, "\n  %s: %v", voter.Name, p.survey.Failures[voter.Key])
	}
	return fmt.Errorf("%d of %d voters cannot take part, so they may be a working cluster behind a partition. "+
		"Make sure that each is stopped, and pass --stopped %s%s",
		outsiderCount, voterCount, strings.Join(p.RemovedVoters, ","), details.String())
}

func (p *proposer) chooseSource() error {
	survey := p.survey
	if summary := p.options.Backup; summary != nil {
		if summary.ClusterID != survey.ClusterID && !survey.Chain.Covers(summary.ClusterID) {
			return fmt.Errorf("the backup is of cluster %s, and the nodes are in %s",
				summary.ClusterID, survey.ClusterID)
		}
		p.plan.Backup, p.plan.BackupHolder = summary.GetEnd(), p.plan.Participants[0]
		p.OldLogIndex, p.MayLoseWrites = summary.LogIndex, true
		return nil
	}
	for _, key := range survey.listByAge() {
		report := survey.Reports[key]
		isParticipant := p.plan.Participants.Contains(key)
		if !isParticipant && report.Role != membership.RoleFollower {
			continue
		}
		if report.LogEnd.RaftIndex == 0 {
			break
		}
		if !isParticipant {
			p.plan.Participants = append(p.plan.Participants, key)
		}
		// After a leader was seen, every voter takes part. Otherwise one that answers may have an old disk.
		p.Source, p.OldLogIndex, p.MayLoseWrites = survey.getName(key), report.LogIndex, !report.HasLeader
		return nil
	}
	return errors.New("no voter or follower that has answered holds data; pass a backup as --from")
}

// checkNoNewerData finds the nodes that are ahead of a backup, and the leaves that are ahead of every log.
func (p *proposer) checkNoNewerData() error {
	if !p.MayLoseWrites {
		return nil
	}
	logIndexes := map[string]uint64{}
	if view := p.survey.View; view != nil {
		for _, node := range view.Nodes {
			logIndexes[node.Name] = node.LogIndex
		}
	}
	for key, report := range p.survey.Reports {
		delete(logIndexes, p.survey.getName(key))
		// An older log may end with entries that never committed. So only a backup can lack a write of a report.
		if p.options.Backup != nil && report.Role.IsFullReplica() && report.LogEnd.Compare(p.plan.Backup) > 0 {
			logIndexes[p.survey.getName(key)] = report.LogIndex
		}
	}
	for _, name := range slices.Sorted(maps.Keys(logIndexes)) {
		if logIndexes[name] > p.OldLogIndex {
			p.NewerNodes = append(p.NewerNodes, fmt.Sprintf("%s (log index %d)", name, logIndexes[name]))
		}
	}
	if len(p.NewerNodes) == 0 || p.options.IgnoresNewerData {
		return nil
	}
	return fmt.Errorf("%s ends at log index %d, and these nodes have newer data: %s. "+
		"Pass --ignore-other-survivors to continue without it; each keeps its replica in a directory of its own",
		cmp.Or(p.Source, "the backup"), p.OldLogIndex, FormatNames(p.NewerNodes))
}

// chooseIndexes follows the wall clock, so that the term and the log index also exceed those of the lost history.
func (p *proposer) chooseIndexes() error {
	plan, clock := &p.plan, uint64(max(p.options.Now.UnixMicro(), 0))
	maxTerm, maxLogIndex := max(p.OldMembersVersion, plan.Backup.Term), p.OldLogIndex
	plan.Number = p.survey.Chain.GetNumber() + 1
	plan.Superseded = slices.Clone(p.options.Superseded)
	if last := p.survey.Chain.GetLast(); last != nil {
		maxTerm, maxLogIndex = max(maxTerm, last.Term), max(maxLogIndex, last.LogIndex)
	}
	for _, key := range p.survey.listByAge() {
		report := p.survey.Reports[key]
		if !report.Role.IsFullReplica() {
			continue
		}
		maxTerm, maxLogIndex = max(maxTerm, report.Term, report.MembersVersion), max(maxLogIndex, report.LogIndex)
		plan.ParentMembersVersion = max(plan.ParentMembersVersion, report.MembersVersion)
		if report.RetiredNumber > 0 && !slices.Contains(plan.Superseded, report.RetiredFor) {
			plan.Superseded = append(plan.Superseded, report.RetiredFor)
			plan.Number = max(plan.Number, report.RetiredNumber+1)
		}
	}
	if last := p.survey.Chain.GetLast(); last != nil {
		plan.ParentMembersVersion = max(plan.ParentMembersVersion, last.Term)
	}
	plan.Term = max(clock, maxTerm+record.MinForcedTermSkip)
	plan.LogIndex = cmp.Or(p.options.LogIndex, max(clock, maxLogIndex+minLogIndexSkip))
	switch {
	case p.options.LogIndex == 0 && maxLogIndex > clock+maxClockLag:
		return fmt.Errorf("the log index %d is ahead of this machine's clock; correct the clock or pass --log-index",
			maxLogIndex)
	case plan.LogIndex < maxLogIndex+minLogIndexSkip || plan.LogIndex > backup.MaxLogIndex:
		return fmt.Errorf("the new log index %d must be from %d to %d",
			plan.LogIndex, maxLogIndex+minLogIndexSkip, uint64(backup.MaxLogIndex))
	default:
		return nil
	}
}

func (p *proposer) createPlan() error {
	var members []membership.Member
	for _, voter := range slices.Concat(p.survivors, p.options.NewVoters) {
		voter.Learner, voter.RaftID = false, 0
		members = append(members, voter)
		p.Voters = append(p.Voters, voter.Name)
	}
	for _, member := range p.parentMembers.Members() {
		if member.Role != membership.RoleVoter {
			members = append(members, member)
		}
	}
	list, err := p.parentMembers.Replace(members)
	if err != nil {
		return fmt.Errorf("the successor's members are invalid: %w", err)
	}
	plan := &p.plan
	p.members = list.WithVersion(plan.Term)
	plan.SetMembers(p.members)
	plan.Parent, plan.UnixMillis, plan.Nonce = p.survey.ClusterID, p.options.Now.UnixMilli(), rand.Uint64()
	for _, voter := range p.absent {
		plan.RetiredVoters = append(plan.RetiredVoters, voter.Key)
	}
	slices.SortFunc(plan.RetiredVoters, identity.Key.Compare)
	slices.SortFunc(plan.Participants, identity.Key.Compare)
	plan.Sign(p.options.Signer)
	if size := len(plan.Append(nil)); size > succession.MaxChainBytes/2 {
		return fmt.Errorf("the plan has %d bytes, above the limit of %d; give the recover grant to fewer members",
			size, succession.MaxChainBytes/2)
	}
	p.Number, p.ID, p.LogIndex = plan.Number, plan.ID(), plan.LogIndex
	return nil
}

// listUnaffectedNodes fills SilentFollowers and OutdatedNodes.
func (p *proposer) listUnaffectedNodes() {
	isOutdated := map[identity.Key]bool{}
	for _, report := range p.survey.Reports {
		for _, key := range report.OutdatedKeys {
			isOutdated[key] = true
		}
	}
	for _, member := range p.members.Members() {
		switch {
		case p.survey.Reports[member.Key] != nil:
		case isOutdated[member.Key] || errors.Is(p.survey.Failures[member.Key], transport.ErrVersion):
			p.OutdatedNodes = append(p.OutdatedNodes, member.Name)
		}
		if member.Role == membership.RoleFollower && p.survey.Reports[member.Key] == nil && p.MayLoseWrites {
			p.SilentFollowers = append(p.SilentFollowers, member.Name)
		}
	}
}

// FormatNames joins the first of names, and counts the rest.
func FormatNames(names []string) string {
	const maxNameCount = 20
	if len(names) <= maxNameCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
}
