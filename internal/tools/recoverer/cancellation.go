package recoverer

import (
	"context"
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/recovery"
)

// Cancellation returns the nodes that an interrupted recovery has retired to a cluster that has a leader again.
// Scripts depend on its JSON names.
type Cancellation struct {
	ResumedNodes []string `json:"resumed_nodes"`

	steps  []resumption
	survey *Survey
}

// resumption lets the node retired leave plan, once refuser has refused it.
type resumption struct {
	retired, refuser identity.Key
	plan             *succession.Plan
}

// ProposeCancellation returns nil unless the cluster has both a working majority and a retired node.
func ProposeCancellation(survey *Survey) (*Cancellation, error) {
	if !survey.hasWorkingMajority() {
		return nil, nil
	}
	cancellation := &Cancellation{survey: survey}
	var strandedNames []string
	for _, key := range survey.listByAge() {
		if survey.Reports[key].RetiredNumber == 0 {
			continue
		}
		if step, isFound := survey.findResumption(key); isFound {
			cancellation.steps = append(cancellation.steps, step)
			cancellation.ResumedNodes = append(cancellation.ResumedNodes, survey.getName(key))
		} else {
			strandedNames = append(strandedNames, survey.getName(key))
		}
	}
	switch {
	case len(strandedNames) > 0:
		return nil, fmt.Errorf("the cluster has a leader, but an interrupted recovery has retired these nodes: %s. "+
			"No running participant can prove that it will never finish. Start any that has not retired, or else erase "+
			"the data directory of each retired node, one at a time, with `peerlog wait NAME` after each",
			FormatNames(strandedNames))
	case len(cancellation.steps) == 0:
		return nil, nil
	default:
		return cancellation, nil
	}
}

// hasWorkingMajority reports whether most voters follow a leader. One such report is not enough for the advice to
// erase a node, because a follower still sees one for a few seconds after every voter has retired.
func (s *Survey) hasWorkingMajority() bool {
	voters, workingCount := s.listQuorumVoters(), 0
	for _, voter := range voters {
		if report := s.Reports[voter.Key]; report != nil && report.Role == membership.RoleVoter && report.HasLeader {
			workingCount++
		}
	}
	return 2*workingCount > len(voters)
}

func (s *Survey) findResumption(retired identity.Key) (_ resumption, isFound bool) {
	plan, err := wire.Decode(s.Reports[retired].RetiredPlan, succession.ReadPlan)
	if err != nil {
		return resumption{}, false
	}
	for _, key := range s.listByAge() {
		// A node of protocol version 3 reports no Storage, and signs no refusal.
		if report := s.Reports[key]; report.HasLeader && report.Storage != nil && succession.MayResume(plan, key) {
			return resumption{retired: retired, refuser: key, plan: plan}, true
		}
	}
	return resumption{}, false
}

// Run returns once no node of the cancellation is retired.
func (c *Cancellation) Run(ctx context.Context, config transport.Config) error {
	t, err := startTransport(config, c.survey.Chain)
	if err != nil {
		return err
	}
	defer t.Close()
	t.SetMembers(c.survey.knownMembers)
	ctx, cancel := context.WithTimeout(ctx, maxRetirementFailure)
	defer cancel()
	for _, step := range c.steps {
		refusal, err := recovery.RequestRefusal(ctx, t, step.refuser, step.plan)
		if err != nil {
			return fmt.Errorf("%s has not refused the plan: %w", c.survey.getName(step.refuser), err)
		}
		for {
			err := recovery.RequestResumption(ctx, t, step.retired, refusal)
			if err == nil {
				break
			}
			if _, isRefused := errors.AsType[*recovery.RefusalError](err); isRefused || syncutil.Sleep(ctx, retryDelay) != nil {
				return fmt.Errorf("%s has not resumed: %w", c.survey.getName(step.retired), err)
			}
		}
	}
	return nil
}
