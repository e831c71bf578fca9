package kv

import (
	"errors"
	"math"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

// MinRetentionBytes is the smallest retention that an admin can set. It is the size of the smallest log segment.
const MinRetentionBytes = 1 << 20

// UpdateRetention adds the policy that plan derives from the current one to the batch, if the two differ.
// plan gets a zero policy if the cluster has none.
func (e *Evaluator) UpdateRetention(plan func(store.RetentionPolicy) store.RetentionPolicy) error {
	if e.ClusterVersion() < version.V3 {
		return nil
	}
	current, err := e.readRetentionPolicy()
	if err != nil {
		return err
	}
	if next := plan(current); next != current {
		e.putRetentionPolicy(next)
	}
	return nil
}

func (e *Evaluator) readRetentionPolicy() (store.RetentionPolicy, error) {
	stored, isFound, err := e.overlay.Get(store.GetRetentionPolicyKey(), systemQuery)
	if !isFound {
		return store.RetentionPolicy{}, err
	}
	return store.DecodeRetentionPolicy(stored.Value, e.state.FoundingIndex())
}

func (e *Evaluator) putRetentionPolicy(policy store.RetentionPolicy) {
	change := store.NewRetentionPolicyChange(policy, e.state.FoundingIndex())
	e.addChange(change.Kind, change.KeyValue)
}

// setRetention executes KindSetRetention. No voter's retention_bytes changes the size afterwards.
func (e *Evaluator) setRetention(byteCount uint64) error {
	if byteCount < MinRetentionBytes || byteCount > store.UnlimitedBytes {
		return protocol.Errorf(protocol.CodeInvalidArgument,
			"the retention is %d bytes, expected %d to %d", byteCount, MinRetentionBytes, int64(store.UnlimitedBytes))
	}
	if err := e.requireVersion3("its retention"); err != nil {
		return err
	}
	policy, err := e.readRetentionPolicy()
	if err != nil {
		return err
	}
	policy.Bytes, policy.RequestedBytes = int64(byteCount), math.MaxInt64
	e.putRetentionPolicy(policy)
	return nil
}

// raiseFloor executes KindRaiseFloor. The floor stays below logIndex if the entry with logIndex also has later ones.
func (e *Evaluator) raiseFloor(logIndex uint64) error {
	policy, err := e.readRetentionPolicy()
	switch appliedIndex := e.state.Position().LogIndex; {
	case err != nil:
		return err
	case policy.Bytes == 0:
		return protocol.Errorf(protocol.CodeInvalidArgument,
			"the cluster has no retention floor yet; set its size with `peerlog retention set` first")
	case logIndex > appliedIndex:
		return newFutureIndexError(logIndex, appliedIndex)
	case logIndex <= policy.Floor.LogIndex:
		return nil
	}
	floor, err := e.state.FindFloorBefore(logIndex + 1)
	if gap, isMissing := errors.AsType[store.PendingGapError](err); isMissing {
		return protocol.Errorf(protocol.CodeInvalidArgument, "the leader lacks the log indexes %d to %d; "+
			"expire the log through %d, or wait until it has copied them", gap.FirstIndex, gap.LastIndex, gap.LastIndex)
	}
	if err == nil && floor.RaftIndex > policy.Floor.RaftIndex {
		policy.Floor = floor
		e.putRetentionPolicy(policy)
	}
	return err
}
