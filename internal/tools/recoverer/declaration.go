package recoverer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/replication/recovery"
)

// declarationInterval repeats a declaration, which a voter forgets if it restarts.
const declarationInterval = 500 * time.Millisecond

// Declaration resumes the cluster itself, by declaring voters lost. Scripts depend on its JSON names.
type Declaration struct {
	// LostVoters is empty if the cluster recovers without a declaration.
	LostVoters []string `json:"declared_lost_voters"`
	// ToleratedDiskCount is how many of the other voters may have an old or empty disk, with no loss of a write.
	ToleratedDiskCount int `json:"tolerated_disks"`

	recipients []identity.Key
}

// ProposeDeclaration returns nil if a declaration is not enough, or if Propose must explain why there is no need.
func ProposeDeclaration(survey *Survey) *Declaration {
	if !survey.mayDeclare() {
		return nil
	}
	voters := survey.listQuorumVoters()
	isAwaited := func(first, second *membership.Member) bool {
		return survey.isAwaiting(first, second) || survey.isAwaiting(second, first)
	}
	isCut := func(first, second *membership.Member) bool {
		if paths := survey.connectivity; paths[first.Key] != nil && paths[second.Key] != nil {
			return paths.isCut(first.Key, second.Key)
		}
		return survey.isAwaiting(first, second) && survey.isAwaiting(second, first)
	}
	kept := survey.chooseKeptVoters(voters, func(a, b *membership.Member) bool { return isAwaited(a, b) || isCut(a, b) })
	if !consensus.CanRecover(len(voters), survey.countWithData(kept)) {
		// A connected voter may be awaited only because it still copies. Waiting for it loses less than a succession.
		kept = survey.chooseKeptVoters(voters, isCut)
	}
	declaration := &Declaration{LostVoters: []string{}}
	var newestEnd succession.EntryID
	for index := range voters {
		voter, report := &voters[index], survey.Reports[voters[index].Key]
		switch {
		case !slices.Contains(kept, voter):
			declaration.LostVoters = append(declaration.LostVoters, voter.Name)
		case report != nil && report.HasData:
			declaration.recipients = append(declaration.recipients, voter.Key)
			if report.LogEnd.Compare(newestEnd) > 0 {
				newestEnd = report.LogEnd
			}
		}
	}
	if len(declaration.recipients) == 0 || !consensus.CanRecover(len(voters), survey.countWithData(kept)) {
		return nil
	}
	for _, report := range survey.Reports {
		// A follower holds only committed entries, so too many disks are old. The cluster would reuse their indexes.
		if report.Role == membership.RoleFollower && report.LogEnd.Compare(newestEnd) > 0 {
			return nil
		}
	}
	declaration.ToleratedDiskCount = (len(voters)-1)/2 - len(declaration.LostVoters)
	return declaration
}

func (s *Survey) mayDeclare() bool {
	for _, report := range s.Reports {
		if report.HasLeader || report.RetiredNumber > 0 {
			return false
		}
	}
	return true
}

// listQuorumVoters returns the voters of the newest applied list. A change at the end of a log may not have committed,
// and cannot commit before a leader is elected by the list that precedes it.
func (s *Survey) listQuorumVoters() []membership.Member {
	newest := &recovery.Report{}
	for _, key := range s.listByAge() {
		report := s.Reports[key]
		if report.Role == membership.RoleVoter && report.AppliedMembersVersion > newest.AppliedMembersVersion {
			newest = report
		}
	}
	if newest.AppliedMembersVersion > 0 {
		return newest.AppliedVoters
	}
	// Voters of protocol version 3 report no applied list, but they await only its voters.
	logged, _ := s.findNewestList()
	voters := recovery.ListVotingMembers(logged)
	for _, key := range s.listByAge() {
		for _, name := range s.Reports[key].AwaitedVoters {
			member := cmp.Or(logged.FindByName(name), &membership.Member{Name: name})
			isListed := slices.ContainsFunc(voters, func(voter membership.Member) bool { return voter.Name == name })
			if !isListed && s.Reports[key].MembersVersion == logged.Version() {
				voters = append(voters, *member)
			}
		}
	}
	return voters
}

func (s *Survey) isAwaiting(voter, awaited *membership.Member) bool {
	report := s.Reports[voter.Key]
	return report != nil && slices.Contains(report.AwaitedVoters, awaited.Name)
}

// isOutdated reports whether node runs protocol version 2. Such a voter takes part without a declaration.
func (s *Survey) isOutdated(node identity.Key) bool {
	return errors.Is(s.Failures[node], transport.ErrVersion)
}

func (s *Survey) countWithData(voters []*membership.Member) (count int) {
	for _, voter := range voters {
		if report := s.Reports[voter.Key]; s.isOutdated(voter.Key) || report != nil && report.HasData {
			count++
		}
	}
	return count
}

// chooseKeptVoters returns the running voters that need not be declared lost: the subset with no pair in conflict that
// has the most voters with data. Of equal ones it takes the larger, and then the one that fewer voters await.
func (s *Survey) chooseKeptVoters(
	voters []membership.Member, isInConflict func(first, second *membership.Member) bool,
) (best []*membership.Member) {
	var running []*membership.Member
	awaiterCounts := map[*membership.Member]int{}
	for index := range voters {
		voter := &voters[index]
		if s.isRunning(voter.Key) || s.isOutdated(voter.Key) {
			running = append(running, voter)
		}
		for other := range voters {
			if s.isAwaiting(&voters[other], voter) {
				awaiterCounts[voter]++
			}
		}
	}
	rankSubset := func(subset []*membership.Member) []int {
		awaiterCount := 0
		for _, voter := range subset {
			awaiterCount += awaiterCounts[voter]
		}
		return []int{s.countWithData(subset), len(subset), -awaiterCount}
	}
	// It visits at most 2^membership.MaxVoters subsets.
	var extendSubset func(subset, remaining []*membership.Member)
	extendSubset = func(subset, remaining []*membership.Member) {
		if slices.Compare(rankSubset(subset), rankSubset(best)) > 0 {
			best = subset
		}
		for index, next := range remaining {
			if !slices.ContainsFunc(subset, func(kept *membership.Member) bool { return isInConflict(kept, next) }) {
				extendSubset(append(slices.Clip(subset), next), remaining[index+1:])
			}
		}
	}
	extendSubset(nil, running)
	return best
}

// Run returns once a voter is ready. It has no timeout, because a voter may have to copy a snapshot first.
func (d *Declaration) Run(ctx context.Context, admin *client.Client, setStage func(string, ...any)) error {
	for {
		for _, voter := range d.recipients {
			problem, err := d.declareTo(ctx, admin, voter)
			if err != nil || problem == "" {
				return err
			}
			setStage("waiting for a leader: %s", problem)
		}
		if err := syncutil.Sleep(ctx, declarationInterval); err != nil {
			return fmt.Errorf("the voters keep the declaration, and have no leader yet: %w", err)
		}
	}
}

// declareTo returns why voter is not ready, or "". Its error is one that a repetition cannot cure.
func (d *Declaration) declareTo(ctx context.Context, admin *client.Client, voter identity.Key) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var declarationErr error
	if len(d.LostVoters) > 0 {
		declarationErr = admin.DeclareVotersLost(ctx, voter, d.LostVoters)
	}
	if errors.Is(declarationErr, client.ErrPermissionDenied) {
		return "", declarationErr
	}
	// A voter refuses the declaration once it has a leader.
	var status node.Status
	reply, err := admin.GetStatus(ctx, voter)
	if err == nil {
		err = json.Unmarshal(reply.Document, &status)
	}
	if declarationErr != nil && len(status.AwaitedVoters) > 0 {
		// A voter with another applied list refuses each declaration that names a member which is no voter in it.
		known := slices.Concat(status.AwaitedVoters, status.DeclaredLostVoters)
		isUnknown := func(name string) bool { return !slices.Contains(known, name) }
		if names := slices.DeleteFunc(slices.Clone(d.LostVoters), isUnknown); len(names) > 0 {
			declarationErr = admin.DeclareVotersLost(ctx, voter, names)
		}
	}
	switch {
	case err != nil:
		return err.Error(), nil
	case status.IsReady:
		return "", nil
	case declarationErr != nil:
		return declarationErr.Error(), nil
	default:
		return status.Problem, nil
	}
}
