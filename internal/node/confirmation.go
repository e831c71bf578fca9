package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/confirmation"
	"github.com/delvane/peerlog/internal/replication/recovery"
	"github.com/delvane/peerlog/internal/storage/parts"
	"github.com/delvane/peerlog/internal/storage/store"
)

const confirmationRetryDelay = 101 * time.Millisecond

// openStore follows the opening of the log. It returns once an earlier release's files are known to be this cluster's.
func (i *instance) openStore(ctx context.Context, options store.Options) error {
	isUnconfirmed, err := i.hasUnconfirmedReplica()
	if err != nil {
		return err
	}
	// A checkpoint would mix a foreign log into the state, and retention would delete that log.
	options.DefersMaintenance = isUnconfirmed
	var storeErr error
	if i.store, storeErr = store.Open(options); storeErr == nil {
		i.closers = append(i.closers, i.store.Close)
	}
	if storeErr == nil && isUnconfirmed {
		storeErr = confirmation.CheckState(i.store, i.privateKey.Public())
	}
	if storeErr == nil {
		storeErr = i.checkMemberOfState()
	}
	if errors.Is(storeErr, confirmation.ErrForeignState) {
		storeErr = fmt.Errorf("%w: %w", parts.ErrLost, storeErr)
	}
	stage := &confirmationStage{instance: &instance{process: i.process, roleRecord: i.roleRecord, log: i.log}}
	if storeErr == nil && i.successions.IsSettled() {
		stage.store = i.store
		if stage.rivals, err = i.directory.readRivals(i.store.Members()); err != nil {
			return err
		}
	}
	// This precedes storeErr, because a repair would keep the events of a foreign log.
	// A follower needs no stage, since its upstream compares its position.
	if i.role == membership.RoleVoter && (isUnconfirmed || len(stage.rivals) > 0) {
		if err := stage.run(ctx); err != nil {
			return err
		}
	}
	if storeErr == nil && isUnconfirmed {
		i.store.StartMaintenance()
	}
	return storeErr
}

// hasUnconfirmedReplica reports whether a full replica has entries that this release has neither written nor adopted.
func (i *instance) hasUnconfirmedReplica() (bool, error) {
	lastIndex, _ := i.log.Last()
	if !i.config.Role.IsFullReplica() || lastIndex == 0 || i.directory.getFormatVersion() >= version.V3 {
		return false, nil
	}
	isAdopted, err := i.directory.getParts().IsAdopted()
	return !isAdopted, err
}

// confirmationStage compares a voter's log with those of the other voters, on a transport that serves nothing else
// but `peerlog recover`. Its instance borrows the log and the store, which is nil if the state does not open.
type confirmationStage struct {
	*instance
	rivals        voterchain.Keys // see rivalsName
	loggedProblem string
}

// readOnlyPeerCache keeps the voters of a foreign member list out of the cache.
type readOnlyPeerCache struct{ peerCache }

func (readOnlyPeerCache) Save([]byte) error { return nil }

func (s *confirmationStage) startTransport() (err error) {
	config := transport.Config{
		PrivateKey:         s.privateKey,
		ClusterID:          s.config.ClusterID,
		BootID:             identity.NewBootID(),
		Role:               s.role,
		ListenAddress:      s.config.ListenAddress,
		AdvertiseAddresses: s.config.AdvertiseAddresses,
		RelayOnly:          s.config.RelayOnly,
		MaxClusterVersion:  version.V1, // a rise would end the rollback, and must compare the member lists
		MembersDigest:      transport.NewMembersDigest(s.getOwnMembers()),
		PeerCache:          readOnlyPeerCache{peerCache{s.directory}},
		MaxSockets:         s.sockets.peer,
		Seeds:              s.config.Seeds,
		Network:            s.getNetwork(),
		Logger:             s.logger,
	}
	if s.transport, err = transport.New(config); err != nil {
		return err
	}
	s.closers = append(s.closers, s.transport.Close)
	s.onStop(confirmation.Register(s.transport, s.log).Close)
	// A foreign list of one voter would confirm itself, so run first asks the voters of the cache or the seeds.
	if len(voterchain.ListKeys(s.getOwnMembers().FilterByRole(membership.RoleVoter))) > 1 {
		if err := s.publishMembers(s.getOwnMembers()); err != nil {
			return err
		}
	}
	return s.transport.Start()
}

// getOwnMembers returns the member list of the store, or nil if that lacks this voter and so may be foreign.
func (s *confirmationStage) getOwnMembers() *membership.List {
	if s.store == nil || s.store.Members().FindByKey(s.privateKey.Public()) == nil {
		return nil
	}
	return s.store.Members()
}

// run returns nil once the log is confirmed and no rival remains, and errNextStage at the end of ctx.
func (s *confirmationStage) run(ctx context.Context) (err error) {
	defer func() {
		if isRetired := s.stopRecovery(); isRetired {
			err = errNextStage
		}
		_ = s.stop() // it closes no file
	}()
	if err := s.startTransport(); err != nil {
		return fatalError{err}
	}
	s.setProblem(errors.New("this voter is comparing the log of an earlier release with those of the other voters"))
	s.reportStart()
	seedVoters := slices.SortedFunc(slices.Values(s.newRecoveryNode().SeedVoters), identity.Key.Compare)
	confirmer := &confirmation.Confirmer{Transport: s.transport, Log: s.log, Store: s.store, SeedVoters: seedVoters}
	for {
		result, err := confirmer.RunRound(ctx)
		if err == nil && s.store != nil {
			s.rivals, err = s.updateRivals(s.rivals)
		}
		if err != nil || result.IsConfirmed && len(s.rivals) == 0 {
			return err
		}
		s.reportProblem(result)
		if err := s.applyResult(result); err != nil {
			return err
		}
		if err := s.waitForNextRound(ctx); err != nil {
			return err
		}
	}
}

// applyResult serves `peerlog recover` only while no voter contradicts this one, because it would take the longest log.
func (s *confirmationStage) applyResult(result confirmation.Result) error {
	if len(result.ContradictingKeys) > 0 {
		if isRetired := s.stopRecovery(); isRetired {
			return errNextStage
		}
		return nil
	}
	if s.recovery != nil || s.store == nil {
		return nil
	}
	s.recovery = recovery.Register(s.newRecoveryNode())
	// The seeds of a cluster that has shrunk to one voter may be outdated. The cache follows every change.
	hasCachedVoters := len(s.transport.GetVoterList().Keys) > 0
	if members := s.getOwnMembers(); members != nil && !hasCachedVoters {
		return s.publishMembers(members)
	}
	return nil
}

func (s *confirmationStage) waitForNextRound(ctx context.Context) error {
	var retired <-chan struct{}
	if s.recovery != nil {
		retired = s.recovery.Retired()
	}
	select {
	case <-time.After(confirmationRetryDelay):
		return nil
	case <-ctx.Done():
		return errNextStage
	case <-retired:
		return errNextStage
	case chain := <-s.transport.Succeeded():
		// An adoption compares only indexes and terms, so a voter of the successor must start empty.
		if chain.GetLast().HasVoter(s.privateKey.Public()) {
			return divergenceError{errors.New("no majority of the voters has confirmed its log")}
		}
		return adoptionRequest{chain: chain}
	case <-s.transport.Removed():
		return s.transport.CheckRemoval()
	}
}

// stopRecovery reports whether the server has stored a retirement.
func (s *confirmationStage) stopRecovery() (isRetired bool) {
	server := s.recovery
	if server == nil {
		return false
	}
	s.recovery = nil
	server.Close()
	select {
	case <-server.Retired():
		return true
	default:
		return false
	}
}

func (s *confirmationStage) reportProblem(result confirmation.Result) {
	problem := fmt.Errorf("%s is of an earlier release and names no owner, so this voter waits until a majority of the "+
		"voters has the same history (%d have); start the other voters, or run `peerlog recover`",
		s.directory.GetLogPath(), result.ConsistentCount)
	log := s.logger.Info
	switch {
	case len(s.rivals) > 0:
		problem = fmt.Errorf("this voter and %s were founded with different voters, so each side could commit without "+
			"the other; empty data_dir on each voter with the wrong list and start it, or run `peerlog recover`",
			s.formatVoterNames(s.rivals))
		log = s.logger.Error
	case len(result.ContradictingKeys) > 0:
		problem = fmt.Errorf("%s is of an earlier release, and has another history than the log of %s; on the voter "+
			"that has another cluster's log, mount the right volume or empty data_dir",
			s.directory.GetLogPath(), s.formatVoterNames(result.ContradictingKeys))
		log = s.logger.Error
	}
	s.setProblem(problem)
	if problem.Error() != s.loggedProblem {
		s.loggedProblem = problem.Error()
		log("the data is not confirmed, and stays as it is", "cause", problem)
	}
}

func (s *confirmationStage) formatVoterNames(keys []identity.Key) string {
	var names []string
	for _, key := range keys {
		name := key.ShortString()
		if member := s.transport.Members().FindByKey(key); member != nil {
			name = member.Name
		}
		names = append(names, name)
	}
	return strings.Join(names, ", ")
}
