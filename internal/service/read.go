package service

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/kv"
	"github.com/delvane/peerlog/internal/protocol"
)

const (
	// catchUpTimeout bounds how long a read waits for this node to reach an index,
	// so that the client can try another node.
	catchUpTimeout = 3 * time.Second
	// minIndexGrace is how long a read with MinIndex waits for the feed before it
	// asks for progress, which a leaf with idle prefixes otherwise gets only slowly.
	minIndexGrace = 10 * time.Millisecond
)

// freshness records that the store reflects every write acknowledged before a time.
type freshness struct {
	mutex     sync.Mutex
	confirmed time.Time
}

func (f *freshness) advance(to time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if to.After(f.confirmed) {
		f.confirmed = to
	}
}

// isWithin consults both clocks, because the monotonic one can stop in suspend.
func (f *freshness) isWithin(bound time.Duration) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return time.Since(f.confirmed) <= bound && time.Since(f.confirmed.Round(0)) <= bound
}

func (s *Service) read(ctx context.Context, caller Caller, request *protocol.Request) (*protocol.Response, error) {
	options := request.Read
	if request.Kind == protocol.KindGetStateHash {
		options = protocol.ReadOptions{Local: request.Index != 0, MinIndex: request.Index}
	}
	if err := s.waitUntilCurrent(ctx, options); err != nil {
		return nil, err
	}
	return s.readAuthorized(ctx, caller, request)
}

func (s *Service) readAuthorized(ctx context.Context, caller Caller, request *protocol.Request) (*protocol.Response, error) {
	response, err := s.readState(ctx, caller, request)
	if err != nil {
		return nil, err
	}
	// The state that was read may be newer than the grants and prefixes that admitted the request.
	_, err = s.authorize(caller, request)
	return response, err
}

func (s *Service) readState(ctx context.Context, caller Caller, request *protocol.Request) (*protocol.Response, error) {
	access, err := s.authorize(caller, request)
	if err != nil {
		return nil, err
	}
	state := s.config.Store
	if request.Kind == protocol.KindTxn {
		return s.readTxn(ctx, request.Txn)
	}
	response := &protocol.Response{LogIndex: s.GetLogIndex()}
	if (request.Kind == protocol.KindGetLease || request.Kind == protocol.KindListLeases) && !state.Filter().IncludeSystem {
		return nil, protocol.Errorf(protocol.CodeNotHeld, "this node holds no leases; ask a voter or a follower")
	}
	switch request.Kind {
	case protocol.KindGetLease:
		response.Lease, err = kv.GetLease(state, request.Lease, request.IncludeKeys, &access)
	case protocol.KindListLeases:
		response.Leases, err = kv.ListLeases(state, &access)
	case protocol.KindListMembers:
		response.Members = s.Members()
	case protocol.KindGetStateHash:
		err = s.computeHash(ctx, request, response)
	default:
		err = protocol.Errorf(protocol.CodeInvalidArgument, "request has the unknown kind %d", request.Kind)
	}
	return response, err
}

func (s *Service) readTxn(ctx context.Context, txn *protocol.Txn) (*protocol.Response, error) {
	if isPointRead(txn) {
		return kv.ReadTxn(s.config.Store, txn)
	}
	return s.readManyKeys(ctx, txn)
}

// isPointRead reports whether txn, which has no write, reads exactly one key.
func isPointRead(txn *protocol.Txn) bool {
	return len(txn.Compares) == 0 && len(txn.Then) == 1 && txn.Then[0].Kind == protocol.OperationRange && txn.Then[0].IsSingleKey()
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
	hash, err := s.config.Store.ComputeHash(ctx, response.LogIndex, request.Prefixes)
	response.StateHash = &hash
	return err
}

// checkHeld keeps a leaf from answering "not found" for a key that it never receives.
func (s *Service) checkHeld(keyRange protocol.KeyRange) error {
	prefixes := s.config.Store.Prefixes()
	if keyRange.IsWithin(prefixes) {
		return nil
	}
	if err := s.checkReadable(); err != nil {
		return err
	}
	return protocol.Errorf(protocol.CodeNotHeld, "this node does not hold %s; it holds the prefixes %q", keyRange, prefixes)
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
	needsConfirmation := !options.Local
	if options.MaxStaleness > 0 {
		needsConfirmation = !s.freshness.isWithin(options.MaxStaleness)
	}
	if !needsConfirmation && s.GetLogIndex() < options.MinIndex {
		graceCtx, cancel := context.WithTimeout(ctx, minIndexGrace)
		needsConfirmation = s.config.Store.WaitForLogIndex(graceCtx, options.MinIndex) != nil
		cancel()
	}
	if !needsConfirmation {
		return nil
	}
	err := s.confirmCurrent(ctx)
	current := s.GetLogIndex()
	switch {
	case err == nil && current < options.MinIndex:
		return protocol.Errorf(protocol.CodeFutureIndex, "minimum index %d is above the cluster's log index %d", options.MinIndex, current)
	case err != nil && options.Local && options.MaxStaleness == 0 && current >= options.MinIndex:
		return nil
	default:
		return err
	}
}

// confirmCurrent waits until the store reflects every write acknowledged before the call.
func (s *Service) confirmCurrent(ctx context.Context) error {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	raftIndex, err := s.config.Replica.ReadIndex(ctx)
	if err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "node cannot confirm that it is current: %v", err)
	}
	if err := s.config.Store.WaitForRaftIndex(ctx, raftIndex); err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "node lags at log index %d: %v", s.GetLogIndex(), err)
	}
	s.freshness.advance(start)
	return nil
}
