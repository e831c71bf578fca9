package service

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	// catchUpTimeout bounds how long a read waits for this node to reach an index,
	// so that the client can try another node.
	catchUpTimeout = 3 * time.Second
	// minIndexGrace is how long a read with MinIndex waits for the feed before it
	// asks for progress, which a leaf with idle prefixes otherwise gets only slowly.
	minIndexGrace = 10 * time.Millisecond
)

func getReadOptions(request *protocol.Request) protocol.ReadOptions {
	if request.Kind == protocol.KindGetStateHash {
		return protocol.ReadOptions{Local: request.Index != 0, MinIndex: request.Index}
	}
	return request.Read
}

// readAuthorized returns a response that memory covers, or errMemoryShort among its errors.
func (s *Service) readAuthorized(
	ctx context.Context, caller Caller, request *protocol.Request, memory *readMemory,
) (*protocol.Response, error) {
	activity := s.getFeedActivity(request) // before the read, or a transfer could end in between
	response, err := s.readState(ctx, caller, request, memory)
	if err == nil && activity != protocol.FeedUnknown {
		response.Status = []byte(activity)
	}
	if err == nil {
		err = memory.reserveResponse(response)
	}
	if request.Kind != protocol.KindTxn && request.Kind != protocol.KindGetStateHash {
		// Taken after the read, the position covers whatever the read saw.
		response, err = attachPosition(response, err, s.config.Store.Position())
	}
	if err != nil {
		return nil, err
	}
	// The state that was read may be newer than the grants and prefixes that admitted the request.
	_, err = s.authorize(caller, request)
	return response, err
}

// getFeedActivity is for clients of protocol version 2. See protocol.FeedActivity.
func (s *Service) getFeedActivity(request *protocol.Request) protocol.FeedActivity {
	if subscriber := s.config.Subscriber; subscriber != nil && request.Read.Local {
		return subscriber.GetActivity()
	}
	return protocol.FeedUnknown
}

// attachPosition lets a client order its later reads after an outcome that has no log index:
// a response about leases or members, or an absence. position must cover that outcome.
func attachPosition(response *protocol.Response, err error, position store.Position) (*protocol.Response, error) {
	if err == nil {
		if response.Txn == nil {
			response.RaftIndex = position.RaftIndex
		}
		return response, nil
	}
	refusal, isTyped := errors.AsType[*protocol.Error](err)
	if !isTyped || !refusal.Code.ReportsAbsence() {
		return nil, err
	}
	copied := *refusal // which may be shared
	copied.LogIndex, copied.RaftIndex = position.LogIndex, position.RaftIndex
	return nil, &copied
}

func (s *Service) readState(
	ctx context.Context, caller Caller, request *protocol.Request, memory *readMemory,
) (*protocol.Response, error) {
	access, err := s.authorize(caller, request)
	if err != nil {
		return nil, err
	}
	state := s.config.Store
	if request.Kind == protocol.KindTxn {
		return s.readTxn(ctx, request.Txn, memory)
	}
	if err := state.WithContext(ctx).WaitForInstall(); err != nil {
		return nil, err
	}
	response := &protocol.Response{LogIndex: s.GetLogIndex()}
	readsLeases := request.Kind == protocol.KindGetLease || request.Kind == protocol.KindListLeases
	if readsLeases && !state.Filter().IncludeSystem {
		return nil, protocol.Errorf(protocol.CodeNotHeld, "this node holds no leases; ask a voter or a follower")
	}
	switch request.Kind {
	case protocol.KindGetLease:
		if !request.IncludeKeys {
			return kv.GetLease(state, request.Lease, false, &access)
		}
		return s.runScan(ctx, memory, func(bounded *boundedState) (*protocol.Response, error) {
			return kv.GetLease(boundedLeaseSource{boundedState: bounded, store: state}, request.Lease, true, &access)
		})
	case protocol.KindListLeases:
		return s.runScan(ctx, memory, func(bounded *boundedState) (*protocol.Response, error) {
			return kv.ListLeases(boundedLeaseSource{boundedState: bounded, store: state}, &access)
		})
	case protocol.KindListTokens:
		response.Status, err = s.listTokens()
	case protocol.KindListMembers:
		err = s.listMembers(caller, request, response)
	case protocol.KindGetStateHash:
		err = s.computeHash(ctx, request, response)
	default:
		err = protocol.Errorf(protocol.CodeInvalidArgument, "request has the unknown kind %d", request.Kind)
	}
	return response, err
}

func (s *Service) readTxn(ctx context.Context, txn *protocol.Txn, memory *readMemory) (*protocol.Response, error) {
	if isPointRead(txn) {
		return kv.ReadTxn(s.config.Store.WithContext(ctx), txn)
	}
	return s.readManyKeys(ctx, txn, memory)
}

// isPointRead reports whether txn, which has no write, reads exactly one key.
func isPointRead(txn *protocol.Txn) bool {
	return len(txn.Compares) == 0 && len(txn.Then) == 1 &&
		txn.Then[0].Kind == protocol.OperationRange && txn.Then[0].IsSingleKey()
}

func (s *Service) computeHash(ctx context.Context, request *protocol.Request, response *protocol.Response) error {
	for _, prefix := range request.Prefixes {
		if err := s.checkHeld(protocol.NewPrefixRange([]byte(prefix))); err != nil {
			return err
		}
	}
	if request.Index != 0 {
		response.LogIndex = request.Index
	}
	state, compute := s.config.Store, s.config.Store.ComputeHash
	// Below cluster version 3, another voter may not know this kind. A leaf does not know the cluster version.
	offersSum := state.ClusterVersion() >= version.V3 || !state.Filter().IncludeSystem
	if offersSum && request.AllowsHashSum() {
		compute, response.IsHashSum = state.ComputeHashSum, true
	}
	hash, err := compute(ctx, response.LogIndex, request.Prefixes)
	response.StateHash = &hash
	return err
}

// checkHeld keeps a leaf from answering "not found" for a key that it never receives.
func (s *Service) checkHeld(keyRange protocol.KeyRange) error {
	if keyRange.IsWithin(s.config.Store.GetPrefixIndex()) {
		return nil
	}
	if err := s.checkReadable(); err != nil {
		return err
	}
	return protocol.Errorf(protocol.CodeNotHeld,
		"this node does not hold %s; it holds the prefixes %s", keyRange, s.config.Store.Prefixes().FormatBriefly())
}

func (s *Service) checkReadable() error {
	if err := s.config.Replica.CheckReadable(); err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "node is not ready: %v", err)
	}
	return nil
}

// waitUntilCurrent returns once the store is as new as options demand.
func (s *Service) waitUntilCurrent(ctx context.Context, options protocol.ReadOptions) error {
	if err := s.checkReadable(); err != nil {
		return err
	}
	if s.isCurrent(options) {
		return nil
	}
	// Only a promised index justifies a wait beyond the client's retry timeout, because the node raises it on each retry.
	isPromised := s.GetPromisedIndex() >= max(options.MinIndex, 1)
	if isPromised && options.Local && options.MaxStaleness == 0 && options.MaxWait > catchUpTimeout {
		return s.waitWhileApplying(ctx, options)
	}
	ctx, cancel := context.WithTimeout(ctx, getReadTimeout(options))
	defer cancel()
	if s.needsConfirmation(options) {
		if err := s.confirmCurrent(ctx); err != nil {
			return err
		}
		return s.checkMinIndexExists(options)
	}
	return s.waitForMinIndexes(ctx, options)
}

// waitWhileApplying is waitForMinIndexes for up to options.MaxWait, until nothing is applied for catchUpTimeout.
func (s *Service) waitWhileApplying(ctx context.Context, options protocol.ReadOptions) error {
	ctx, cancel := context.WithTimeout(ctx, options.MaxWait)
	defer cancel()
	for {
		raftIndex := s.config.Store.Position().RaftIndex
		waitCtx, cancelWait := context.WithTimeout(ctx, catchUpTimeout)
		err := s.waitForMinIndexes(waitCtx, options)
		cancelWait()
		hasAdvanced := s.config.Store.Position().RaftIndex != raftIndex
		if protocol.GetCode(err) != protocol.CodeBehind || ctx.Err() != nil || !hasAdvanced {
			return err
		}
	}
}

// isAheadOfStore reports whether txn reads at a log index that this node has not applied.
func (s *Service) isAheadOfStore(txn *protocol.Txn) bool {
	atIndex := txn.GetMaxAtIndex()
	return atIndex != 0 && atIndex > s.GetLogIndex()
}

// isUnconfirmedFutureIndex reports whether err, the result of request, may only mean that this node lags.
func isUnconfirmedFutureIndex(request *protocol.Request, err error) bool {
	mayBeStale := request.Read.Local || request.Read.MaxStaleness > 0
	return request.Kind == protocol.KindTxn && mayBeStale && protocol.GetCode(err) == protocol.CodeFutureIndex
}

// waitForAtIndexes returns nil once the store has every AtIndex of request that the cluster had reached at the call.
func (s *Service) waitForAtIndexes(ctx context.Context, request *protocol.Request) error {
	options := protocol.ReadOptions{Local: true, MinIndex: request.Txn.GetMaxAtIndex(), MaxWait: request.Read.MaxWait}
	err := s.waitUntilCurrent(ctx, options)
	if protocol.GetCode(err) == protocol.CodeFutureIndex { // that range may be in a branch that is not taken
		return nil
	}
	return err
}

func getReadTimeout(options protocol.ReadOptions) time.Duration {
	if options.MaxWait > 0 {
		return min(catchUpTimeout, options.MaxWait)
	}
	return catchUpTimeout
}

// isCurrent reports whether a read with options need not wait.
func (s *Service) isCurrent(options protocol.ReadOptions) bool {
	return !s.needsConfirmation(options) && hasMinIndexes(s.config.Store.Position(), options)
}

func (s *Service) needsConfirmation(options protocol.ReadOptions) bool {
	if options.MaxStaleness > 0 {
		return !s.freshness.isWithin(options.MaxStaleness, s.config.Store.Position().RaftIndex)
	}
	return !options.Local
}

func hasMinIndexes(position store.Position, options protocol.ReadOptions) bool {
	return position.LogIndex >= options.MinIndex && position.RaftIndex >= options.MinRaftIndex
}

// checkMinIndexExists follows a confirmation. It ignores MinRaftIndex, which no caller
// chooses: the store now has everything that a client can have seen.
func (s *Service) checkMinIndexExists(options protocol.ReadOptions) error {
	if current := s.GetLogIndex(); current < options.MinIndex {
		return protocol.Errorf(protocol.CodeFutureIndex,
			"minimum index %d is above the cluster's log index %d", options.MinIndex, current)
	}
	return nil
}

// waitForMinIndexes waits for the feed, and after minIndexGrace for a confirmation too, whichever is first.
func (s *Service) waitForMinIndexes(ctx context.Context, options protocol.ReadOptions) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	confirmation := make(chan error, 1)
	grace := time.AfterFunc(minIndexGrace, func() {
		err := s.confirmCurrent(ctx)
		if err == nil {
			cancel()
		}
		confirmation <- err
	})
	state := s.config.Store
	if state.WaitForLogIndex(ctx, options.MinIndex) == nil {
		_ = state.WaitForRaftIndex(ctx, options.MinRaftIndex) // the position below has the result
	}
	cancel()
	isConfirmed := false
	if !grace.Stop() {
		isConfirmed = <-confirmation == nil
	}
	switch position := state.Position(); {
	case isConfirmed:
		return s.checkMinIndexExists(options)
	case hasMinIndexes(position, options):
		return nil
	default:
		return newBehindError(position, options)
	}
}

func newBehindError(position store.Position, options protocol.ReadOptions) error {
	err := protocol.Errorf(protocol.CodeBehind,
		"node is at log index %d, and the read needs at least %d", position.LogIndex, options.MinIndex)
	if position.LogIndex >= options.MinIndex {
		err.Message = fmt.Sprintf("node is at Raft index %d, and the read of leases or members needs at least %d",
			position.RaftIndex, options.MinRaftIndex)
	}
	err.Index, err.LogIndex, err.RaftIndex = options.MinIndex, position.LogIndex, position.RaftIndex
	return err
}

// confirmCurrent waits until the store reflects every write acknowledged before the call.
func (s *Service) confirmCurrent(ctx context.Context) error {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	err := waitForReadIndex(ctx, s.config.Store, func(ctx context.Context) (uint64, error) {
		readIndex, err := s.config.Replica.ReadIndex(ctx)
		if err == nil {
			s.freshness.recordReadIndex(start, readIndex, s.config.Store.Position().RaftIndex)
		}
		return readIndex, err
	})
	if err != nil {
		return err
	}
	s.freshness.advance(start)
	return nil
}

func waitForAcknowledgedWrites(ctx context.Context, config *Config) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	return waitForReadIndex(ctx, config.Store, config.Replica.ReadIndex)
}

// waitForReadIndex waits until state has applied the result of getReadIndex.
func waitForReadIndex(
	ctx context.Context, state *store.Store, getReadIndex func(context.Context) (uint64, error),
) error {
	raftIndex, err := getReadIndex(ctx)
	if err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "node cannot confirm that it is current: %v", err)
	}
	if err := state.WaitForRaftIndex(ctx, raftIndex); err != nil {
		logIndex := state.Position().LogIndex
		return protocol.Errorf(protocol.CodeUnavailable, "node lags at log index %d: %v", logIndex, err)
	}
	return nil
}
