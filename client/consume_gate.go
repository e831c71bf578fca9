package client

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// committerSet has the committers of a client that use [WithBatchedCommits]. Its methods are the gate of every blocking
// call, so that a call in a handler neither misses nor overtakes the effect of an earlier event.
type committerSet struct {
	count      atomic.Int64
	committers sync.Map
}

func (s *committerSet) add(added *committer) {
	s.count.Add(1)
	s.committers.Store(added, nil)
}

func (s *committerSet) remove(removed *committer) {
	if _, isPresent := s.committers.LoadAndDelete(removed); isPresent {
		s.count.Add(-1)
	}
}

// waitForEffects waits for each uncommitted effect that conflicts with txn. It fails if one of them will not commit.
// Every effect conflicts with a nil txn.
func (s *committerSet) waitForEffects(ctx context.Context, txn *protocol.Txn) error {
	if s.count.Load() == 0 {
		return nil
	}
	for running := range s.committers.Range {
		if err := running.(*committer).waitForEffects(ctx, txn); err != nil {
			return err
		}
	}
	return nil
}

// waitForRanges is waitForEffects for a call that may read or write any key of ranges.
func (s *committerSet) waitForRanges(ctx context.Context, ranges ...Range) error {
	if s.count.Load() == 0 {
		return nil
	}
	var txn protocol.Txn
	for _, keys := range ranges {
		txn.Then = append(txn.Then, OpDeleteRange(keys).operation)
	}
	return s.waitForEffects(ctx, &txn)
}

// waitForAllEffects is waitForEffects for a call whose keys only the cluster knows, such as those of a lease.
func (s *committerSet) waitForAllEffects(ctx context.Context) error {
	return s.waitForEffects(ctx, nil)
}

// waitBeforeTxn takes an empty txn for that of GetLogIndex, whose result can bound a read of any part of the log.
func (s *committerSet) waitBeforeTxn(ctx context.Context, txn *protocol.Txn) error {
	if len(txn.Compares)+len(txn.Then)+len(txn.Else) == 0 {
		return s.waitForAllEffects(ctx)
	}
	return s.waitForEffects(ctx, txn)
}
