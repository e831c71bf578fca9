package recoverer

import (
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
	members, _ := survey.findNewestList()
	var awaited []string
	for _, report := range survey.Reports {
		if report.HasLeader || report.RetiredNumber > 0 {
			return nil
		}
		awaited = append(awaited, report.AwaitedVoters...)
	}
	declaration := &Declaration{LostVoters: []string{}}
	var newestEnd succession.EntryID
	voterCount, withDataCount := 0, 0
	for _, voter := range members.FilterByRole(membership.RoleVoter) {
		if voter.Learner {
			continue
		}
		voterCount++
		switch report, failure := survey.Reports[voter.Key], survey.Failures[voter.Key]; {
		case errors.Is(failure, transport.ErrVersion): // it takes part without a declaration
			withDataCount++
		case slices.Contains(awaited, voter.Name), !survey.isRunning(voter.Key):
			declaration.LostVoters = append(declaration.LostVoters, voter.Name)
		case report != nil && report.HasData:
			withDataCount++
			declaration.recipients = append(declaration.recipients, voter.Key)
			if report.LogEnd.Compare(newestEnd) > 0 {
				newestEnd = report.LogEnd
			}
		}
	}
	if len(declaration.recipients) == 0 || !consensus.CanRecover(voterCount, withDataCount) {
		return nil
	}
	for _, report := range survey.Reports {
		// A follower holds only committed entries, so too many disks are old. The cluster would reuse their indexes.
		if report.Role == membership.RoleFollower && report.LogEnd.Compare(newestEnd) > 0 {
			return nil
		}
	}
	declaration.ToleratedDiskCount = (voterCount-1)/2 - len(declaration.LostVoters)
	return declaration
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
