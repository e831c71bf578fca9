package store

import (
	"fmt"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/record"
)

// retentionPolicyKey is the system key of the RetentionPolicy. It is absent below cluster version 3.
//
//	value: bytes | requested bytes | floor Raft index | floor log index | is settled | founding Raft index
var retentionPolicyKey = []byte{'R'}

// Floor is the last expired entry and the log index after it. No voter deletes a later entry.
type Floor struct{ RaftIndex, LogIndex uint64 }

// RetentionPolicy is the replicated retention of all voters.
type RetentionPolicy struct {
	// Bytes is the size of the log at which the leader raises Floor.
	Bytes int64
	// RequestedBytes is the largest retention_bytes that Bytes was derived from, so only a larger one changes Bytes.
	// It is 0 until every voter has reported its disk, and math.MaxInt64 once an admin has set Bytes.
	RequestedBytes int64
	Floor          Floor
	// IsSettled is set once a majority of the voters has held every entry above Floor.
	// Before that, the oldest entries may be on one voter, or on none.
	IsSettled bool
}

// GetRetentionPolicyKey returns the system key whose value DecodeRetentionPolicy reads. The caller must not modify it.
func GetRetentionPolicyKey() []byte { return retentionPolicyKey }

// NewRetentionPolicyChange returns the change that sets policy in the cluster with foundingIndex.
func NewRetentionPolicyChange(policy RetentionPolicy, foundingIndex uint64) record.Change {
	value := wire.AppendInt(nil, policy.Bytes)
	value = wire.AppendInt(value, policy.RequestedBytes)
	value = policy.Floor.Append(value)
	value = wire.AppendBool(value, policy.IsSettled)
	value = wire.AppendUint(value, foundingIndex)
	return record.Change{Kind: record.KindSystemPut, KeyValue: record.KeyValue{Key: retentionPolicyKey, Value: value}}
}

// DecodeRetentionPolicy returns the policy that value sets in the cluster with foundingIndex.
//
// A policy from before a restore keeps its size and loses its floor, because a restore
// can add older events from another backup, and can lack events above the old floor.
func DecodeRetentionPolicy(value []byte, foundingIndex uint64) (RetentionPolicy, error) {
	decoder := wire.NewDecoder(value) // a later version may append fields
	policy := RetentionPolicy{
		Bytes:          decoder.ReadInt(),
		RequestedBytes: decoder.ReadInt(),
		Floor:          ReadFloor(decoder),
		IsSettled:      decoder.ReadBool(),
	}
	if decoder.ReadUint() != foundingIndex {
		policy.Floor = Floor{}
		policy.IsSettled = false
	}
	if err := decoder.Err(); err != nil {
		return RetentionPolicy{}, fmt.Errorf("%w: decode the retention policy: %w", ErrCorrupt, err)
	}
	return policy, nil
}

// Append appends the encoding of f.
func (f Floor) Append(buffer []byte) []byte {
	return wire.AppendUint(wire.AppendUint(buffer, f.RaftIndex), f.LogIndex)
}

// ReadFloor decodes the output of Floor.Append.
func ReadFloor(decoder *wire.Decoder) Floor {
	return Floor{RaftIndex: decoder.ReadUint(), LogIndex: decoder.ReadUint()}
}

// GetRetentionPolicy returns the applied policy, if the cluster has logged one and the store has system keys.
func (s *retentionManager) GetRetentionPolicy() (policy RetentionPolicy, isLogged bool) {
	if applied := s.floor.policy.Load(); applied != nil {
		return *applied, true
	}
	return RetentionPolicy{}, false
}

// loadRetentionPolicy needs the founding index, so it follows each load of the cluster version.
func (s *Store) loadRetentionPolicy() error {
	stored, isFound, err := s.engine.Get(retentionPolicyKey, Query{Space: SpaceSystem})
	if err != nil {
		return err
	}
	var loaded *RetentionPolicy
	if isFound {
		policy, err := DecodeRetentionPolicy(stored.Value, s.FoundingIndex())
		if err != nil {
			return err
		}
		loaded = &policy
	}
	previous := s.floor.policy.Swap(loaded)
	if previous != nil && (loaded == nil || loaded.Floor.RaftIndex < previous.Floor.RaftIndex) {
		s.floor.adoptedIndex.Store(0) // a restore has withdrawn the floor
	}
	// A higher floor closes gaps, and the first one opens them. A complete log has no reader that waits.
	if loaded != nil && (previous == nil || len(listGapsAbove(s.log.ListRanges(), previous.Floor.RaftIndex)) > 0) {
		s.log.NotifyHistoryChanged()
	}
	return nil
}
