package recoverer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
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

// resumption lets the node retired return, once each of plans has been refused by the node at its index in refusers.
type resumption struct {
	retired  identity.Key
	plans    []*succession.Plan
	refusers []identity.Key
}

// ProposeCancellation returns nil unless the cluster has both a working majority and a retired node.
func ProposeCancellation(survey *Survey) (*Cancellation, error) {
	if !survey.hasWorkingMajority() {
		return nil, nil
	}
	cancellation := &Cancellation{survey: survey}
	var retired, refusers []identity.Key
	for _, key := range survey.listByAge() {
		// A node of protocol version 3 reports no Storage, and signs no refusal.
		if report := survey.Reports[key]; report.RetiredNumber > 0 {
			retired = append(retired, key)
		} else if report.HasLeader && report.Storage != nil {
			refusers = append(refusers, key)
		}
	}
	// A node that has resumed can refuse the plans of the others.
	for position := 0; position < len(retired); position++ {
		if step, isFound := survey.findResumption(retired[position], refusers); isFound {
			cancellation.steps = append(cancellation.steps, step)
			cancellation.ResumedNodes = append(cancellation.ResumedNodes, survey.getName(step.retired))
			retired, refusers = slices.Delete(retired, position, position+1), append(refusers, step.retired)
			position = -1
		}
	}
	var strandedNames []string
	for _, key := range retired {
		strandedNames = append(strandedNames, survey.getName(key))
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

func (s *Survey) findResumption(retired identity.Key, refusers []identity.Key) (step resumption, isFound bool) {
	plans, isKnown := s.Reports[retired].DecodeEndorsedPlans()
	step = resumption{retired: retired, plans: plans}
	for _, plan := range plans {
		position := slices.IndexFunc(refusers, plan.Participants.Contains)
		if position < 0 {
			return resumption{}, false
		}
		step.refusers = append(step.refusers, refusers[position])
	}
	return step, isKnown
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
		refusals := make([]succession.Refusal, len(step.plans))
		for position, plan := range step.plans {
			refuser := step.refusers[position]
			if refusals[position], err = requestRefusal(ctx, t, refuser, plan); err != nil {
				return fmt.Errorf("%s has not refused the plan: %w", c.survey.getName(refuser), err)
			}
		}
		for {
			err := recovery.RequestResumption(ctx, t, step.retired, refusals)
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

// requestRefusal retries until ctx ends, because a node that has only just resumed has no leader yet.
func requestRefusal(
	ctx context.Context, t *transport.Transport, refuser identity.Key, plan *succession.Plan,
) (succession.Refusal, error) {
	for {
		refusal, err := recovery.RequestRefusal(ctx, t, refuser, plan)
		if err == nil || syncutil.Sleep(ctx, retryDelay) != nil {
			return refusal, err
		}
	}
}
