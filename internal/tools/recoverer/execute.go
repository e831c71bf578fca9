package recoverer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/recovery"
)

const (
	retryDelay    = 100 * time.Millisecond
	notifyTimeout = 2 * time.Second
	// maxRetirementFailure covers the restart of a participant with much data.
	maxRetirementFailure = 5 * time.Minute
)

// Execution carries out a Proposal.
type Execution struct {
	// Config describes the client that has taken the survey.
	Config transport.Config
	// OpenBackup is needed if the proposal has a backup.
	OpenBackup func() (io.ReadCloser, error)
	// SetStage describes what the execution waits for. It may be called concurrently.
	SetStage func(format string, arguments ...any)
}

// Run returns once every voter of the successor is ready. After an error or an interruption the nodes keep their
// progress: a new survey then finds either the successor, or participants whose plan the next proposal supersedes.
func (e *Execution) Run(ctx context.Context, proposal *Proposal) error {
	if err := e.waitForClock(ctx, proposal.LogIndex); err != nil {
		return err
	}
	chain, err := e.retireParent(ctx, proposal)
	if err != nil {
		return err
	}
	var notification sync.WaitGroup
	defer notification.Wait()
	notification.Go(func() { e.notifySeeds(ctx, chain) })
	return e.waitForSuccessor(ctx, proposal, chain)
}

// waitForClock keeps the successor's log index from running ahead of the Unix time in microseconds, from which a later
// restore or succession takes its own first index. The skip causes that only soon after the parent's first start.
// An index that is further ahead is the operator's choice, or shows that this clock is behind.
func (e *Execution) waitForClock(ctx context.Context, logIndex uint64) error {
	const maxDelay = 2 * minLogIndexSkip * time.Microsecond
	delay := time.Until(time.UnixMicro(int64(logIndex)))
	if delay <= 0 || delay > maxDelay {
		return nil
	}
	e.SetStage("waiting %v for the clock to pass the successor's first log index", delay.Round(time.Second))
	return syncutil.Sleep(ctx, delay)
}

// notifySeeds gives chain, in a handshake, to each seed that is in another cluster. The successor dials none of
// the voters that it lacks, and those of a superseded successor do not dial it either.
func (e *Execution) notifySeeds(ctx context.Context, chain succession.Chain) {
	config := e.Config
	config.PeerCache = nil // it may say that a seed was removed
	t, err := startTransport(config, chain)
	if err != nil {
		return // retireParent has started a transport with the same configuration
	}
	defer t.Close()
	ctx, cancel := context.WithTimeout(ctx, notifyTimeout)
	defer cancel()
	var dials sync.WaitGroup
	for _, seed := range config.Seeds {
		dials.Go(func() { _, _ = t.OfferSuccessions(ctx, seed.Key, chain) })
	}
	dials.Wait()
}

// retireParent returns the chain that ends with the proposal, after it has offered that to the nodes of the survey.
func (e *Execution) retireParent(ctx context.Context, proposal *Proposal) (succession.Chain, error) {
	t, err := startTransport(e.Config, proposal.survey.Chain)
	if err != nil {
		return nil, err
	}
	defer t.Close()
	// The successor's list has each participant, and replaces any list of the cache.
	t.SetMembers(proposal.members)
	completed := &succession.Succession{Plan: proposal.plan}
	completed.Endorsements = make([]succession.Endorsement, len(completed.Participants))
	e.SetStage("retiring the old cluster")
	group, groupCtx := errgroup.WithContext(ctx)
	for index, participant := range completed.Participants {
		group.Go(func() (err error) {
			completed.Endorsements[index], err = e.collectEndorsement(groupCtx, t, proposal, participant)
			if err != nil {
				return fmt.Errorf("%s has not retired: %w. The others may have, so run this command again",
					proposal.survey.getName(participant), err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := completed.VerifySignatures(); err != nil {
		return nil, err
	}
	chain := proposal.survey.Chain.Extend(completed)
	offerCtx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var offers sync.WaitGroup
	for _, participant := range completed.Participants {
		// A node that misses the offer gets the chain in a handshake, from another or from waitForSuccessor.
		offers.Go(func() { _, _ = t.OfferSuccessions(offerCtx, participant, chain) })
	}
	offers.Wait()
	return chain, nil
}

func (e *Execution) collectEndorsement(
	ctx context.Context, t *transport.Transport, proposal *Proposal, participant identity.Key,
) (succession.Endorsement, error) {
	retirement := recovery.Retirement{Plan: &proposal.plan, Members: proposal.members, OpenBackup: e.OpenBackup}
	for deadline := time.Now().Add(maxRetirementFailure); ; {
		endorsement, err := recovery.RequestRetirement(ctx, t, participant, retirement)
		_, isRefused := errors.AsType[*recovery.RefusalError](err)
		if err == nil || isRefused || time.Now().After(deadline) {
			return endorsement, err
		}
		e.SetStage("waiting for %s to retire: %v", proposal.survey.getName(participant), err)
		if err := syncutil.Sleep(ctx, retryDelay); err != nil {
			return endorsement, err
		}
	}
}

// waitForSuccessor has no timeout, because the voters may have to copy all of the data.
func (e *Execution) waitForSuccessor(ctx context.Context, proposal *Proposal, chain succession.Chain) error {
	t, err := startTransport(e.Config, chain)
	if err != nil {
		return err
	}
	defer t.Close()
	t.SetMembers(proposal.members)
	for _, voter := range proposal.members.FilterByRole(membership.RoleVoter) {
		for {
			problem := findProblem(ctx, t, voter.Key)
			if problem == "" {
				break
			}
			e.SetStage("waiting for %s: %s", voter.Name, problem)
			if err := syncutil.Sleep(ctx, retryDelay); err != nil {
				return fmt.Errorf("succession %d continues without this command, but %s is not ready yet (%s): %w",
					proposal.Number, voter.Name, problem, err)
			}
		}
	}
	return nil
}

// findProblem returns why voter is not ready, or "".
func findProblem(ctx context.Context, t *transport.Transport, voter identity.Key) string {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	report, err := recovery.QueryReport(ctx, t, voter, recovery.Query{})
	if err != nil {
		return err.Error()
	}
	return report.Problem
}

// CheckRunning fails unless each of voters listens at one of its addresses. The successor's start needs them all.
func CheckRunning(ctx context.Context, config transport.Config, voters []membership.Member) error {
	t, err := startTransport(config, nil)
	if err != nil {
		return err
	}
	defer t.Close()
	for _, voter := range voters {
		err := errors.New("it has no address")
		for index := 0; err != nil && index < len(voter.Addresses); index++ {
			probeCtx, cancel := context.WithTimeout(ctx, queryTimeout)
			err = t.ProbeAddress(probeCtx, voter.Key, voter.Addresses[index])
			cancel()
		}
		if err != nil {
			return fmt.Errorf("the new voter %s is not running: %w", voter.Name, err)
		}
	}
	return nil
}
