package recoverer

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/replication/recovery"
)

const (
	// minLogIndexSkip leaves room below the first log index for a new create index of each leased key.
	minLogIndexSkip = 1 << 24
	// maxClockLag is how far the log index of an earlier recovery may be ahead of this machine's clock.
	maxClockLag = uint64(time.Hour / time.Microsecond)
	// DefaultLockTTL covers the default TTLs of `peerlog lock`, of etcd's Lock service and of clientv3's sessions.
	DefaultLockTTL = time.Minute
)

// Options are the operator's choices.
type Options struct {
	Signer identity.PrivateKey
	// Backup, if not nil, describes the file whose history the successor continues.
	Backup *backup.Summary
	// StoppedNames are voters and candidates that the operator knows to be stopped.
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
	// LockTTL bounds the TTL of a lost lock that is longer than that of each earlier lock. 0 selects DefaultLockTTL.
	LockTTL time.Duration
	Now     time.Time
}

// Proposal is a successor cluster that nobody has been asked to join yet. Scripts depend on its JSON names.
type Proposal struct {
	Number uint64             `json:"succession"`
	ID     identity.ClusterID `json:"id"`
	// Source names the node with the newest log. It is empty with a backup.
	Source      string `json:"source,omitempty"`
	OldLogIndex uint64 `json:"old_log_index"`
	LogIndex    uint64 `json:"log_index"`
	// CommittedLogIndex is the last index of the old log that is known to have committed. The successor has the later
	// entries too, but a later leader may have replaced them with other writes, and acknowledged those.
	CommittedLogIndex uint64 `json:"committed_log_index"`
	// MembersOrigin and OldMembersVersion identify the list whose other members the successor has.
	MembersOrigin     string `json:"members_origin"`
	OldMembersVersion uint64 `json:"old_members_version"`

	Voters        []string `json:"voters"`
	RemovedVoters []string `json:"removed_voters"`
	// MayLoseWrites is set unless the source is known to have every acknowledged write.
	MayLoseWrites bool `json:"may_lose_writes"`
	// Superseded are the successors whose writes, locks and revocations are lost, whatever their log indexes are.
	Superseded []identity.ClusterID `json:"superseded"`
	// OlderEventNodes hold retained events that the backup lacks, and that the successor cannot copy.
	OlderEventNodes []string `json:"older_event_nodes"`
	// MinLockEmbargoSeconds is the least time for which the successor grants no lock.
	MinLockEmbargoSeconds float64 `json:"min_lock_embargo_seconds"`
	// NewerNodes have writes that the successor lacks. SilentFollowers and SilentLeaves may have some.
	NewerNodes      []string `json:"newer_nodes"`
	SilentFollowers []string `json:"silent_followers"`
	SilentLeaves    []string `json:"silent_leaves"`
	// OutdatedNodes run a release that cannot adopt a succession.
	OutdatedNodes []string `json:"outdated_nodes"`

	plan    succession.Plan
	members *membership.List
	survey  *Survey
	// sourceKey is the participant that writes the successor's first entries, unless a log grows before it retires.
	sourceKey identity.Key
	newVoters []identity.Key
	// newVoterPeak is what each of newVoters copies before the successor starts.
	newVoterPeak peakUsage
	// isLosslessPlanContinued is described at continueLosslessPlan.
	isLosslessPlanContinued bool
}

// HasEveryParentWrite reports whether only the writes of the Superseded successors can be lost.
func (p *Proposal) HasEveryParentWrite() bool {
	return p.isLosslessPlanContinued || p.Source != "" && p.survey.Reports[p.sourceKey].HasLeader
}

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
	// newestMembers is the list of the newest log, or nil.
	newestMembers *membership.List
	// isChosenListNewer is set if the operator has chosen a list that supersedes newestMembers.
	isChosenListNewer bool
	// addedVoters are those of Options.NewVoters that the parent lacks.
	addedVoters []membership.Member
	// base is the entry that the successor continues.
	base succession.EntryID
}

// Propose applies every check that precedes a succession. It has no side effect.
func Propose(survey *Survey, options *Options) (*Proposal, error) {
	p := &proposer{options: options, Proposal: &Proposal{
		RemovedVoters: []string{}, NewerNodes: []string{}, SilentFollowers: []string{}, OutdatedNodes: []string{},
		OlderEventNodes: []string{}, Superseded: append([]identity.ClusterID{}, options.Superseded...),
		survey: survey,
	}}
	for _, step := range []func() error{
		p.checkBackupSuccession, p.chooseMembers, p.checkSigner,
		p.classifyVoters, p.addUnlistedVoters, p.selectAddedVoters, p.checkNoLeader, p.checkAbsentVoters,
		p.chooseSource, p.checkNoNewerData, p.chooseHistoryHolders, p.checkSpace, p.chooseIndexes, p.createPlan,
		p.continueLosslessPlan,
	} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	p.listUnaffectedNodes()
	p.SilentLeaves = p.listSilentLeaves()
	return p.Proposal, nil
}

func (p *proposer) chooseSource() error {
	survey := p.survey
	if summary := p.options.Backup; summary != nil {
		if summary.ClusterID != survey.ClusterID && !survey.Chain.Covers(summary.ClusterID) {
			return fmt.Errorf("the backup is of cluster %s, and the nodes are in %s",
				summary.ClusterID, survey.ClusterID)
		}
		readers, err := p.listBackupReaders(summary.GetVersions())
		if err != nil {
			return err
		}
		p.plan.Backup, p.plan.BackupHolder = summary.GetEnd(), p.chooseBackupHolder(readers)
		p.sourceKey, p.base = p.plan.BackupHolder, p.plan.Backup
		p.OldLogIndex, p.CommittedLogIndex, p.MayLoseWrites = summary.LogIndex, summary.CommittedLogIndex, true
		return nil
	}
	keys := survey.listByAge()
	// While the voters have a leader, a follower is ahead of them only because it has answered later.
	newestVoter := slices.IndexFunc(keys, p.plan.Participants.Contains)
	isWorking := newestVoter >= 0 && survey.Reports[keys[newestVoter]].HasLeader
	for _, key := range keys {
		report := survey.Reports[key]
		isParticipant := p.plan.Participants.Contains(key)
		if !isParticipant && (isWorking || !p.isFollower(key)) {
			continue
		}
		if report.LogEnd.RaftIndex == 0 {
			break
		}
		if !isParticipant {
			p.plan.Participants = append(p.plan.Participants, key)
		}
		p.sourceKey, p.base = key, report.LogEnd
		// After a leader was seen, every voter takes part. Otherwise one that answers may have an old disk.
		p.MayLoseWrites = !report.HasLeader || len(p.Superseded) > 0
		p.Source, p.OldLogIndex = survey.getName(key), report.LogIndex
		p.CommittedLogIndex = p.findCommittedLogIndex(report)
		return nil
	}
	return errors.New("no voter or follower that has answered holds data; pass a backup as --from")
}

// findCommittedLogIndex trusts each full replica whose log ends in no later term than source's, which then has every
// entry that the replica has applied, up to its own end.
func (p *proposer) findCommittedLogIndex(source *recovery.Report) (logIndex uint64) {
	for _, report := range p.survey.Reports {
		if report.Role.IsFullReplica() && report.LogEnd.Term <= source.LogEnd.Term {
			logIndex = max(logIndex, report.AppliedLogIndex)
		}
	}
	return min(logIndex, source.LogIndex)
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
	for _, voter := range slices.Concat(p.survivors, p.addedVoters) {
		voter.Learner, voter.Demoted, voter.RaftID = false, false, 0
		members = append(members, voter)
		p.Voters = append(p.Voters, voter.Name)
	}
	for _, voter := range p.addedVoters {
		p.newVoters = append(p.newVoters, voter.Key)
	}
	list, err := p.parentMembers.Replace(append(members, p.listOtherMembers()...))
	if err != nil {
		return fmt.Errorf("the successor's members are invalid: %w", err)
	}
	plan := &p.plan
	p.members = list.WithVersion(plan.Term)
	plan.SetMembers(p.members)
	plan.Parent, plan.UnixMillis, plan.Nonce = p.survey.ClusterID, p.options.Now.UnixMilli(), rand.Uint64()
	if p.MayLoseWrites {
		plan.MinLockEmbargo = cmp.Or(p.options.LockTTL, DefaultLockTTL)
		p.MinLockEmbargoSeconds = plan.MinLockEmbargo.Seconds()
	}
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
		isSilent := p.survey.Reports[member.Key] == nil && p.survey.OutdatedLogIndexes[member.Key] == 0
		if member.Role == membership.RoleFollower && isSilent && !p.HasEveryParentWrite() {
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
