package store

import (
	"bytes"
	"fmt"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// clusterVersionKey is the system key of the cluster version. It is absent at cluster version 1.
//
//	value: cluster version (1 byte) | founding Raft index (varint)
var clusterVersionKey = []byte{'V'}

type clusterVersionRecord struct {
	version       version.Protocol
	foundingIndex uint64
}

// NewClusterVersionChange returns the change that sets the results of ClusterVersion and FoundingIndex.
func NewClusterVersionChange(clusterVersion version.Protocol, foundingIndex uint64) record.Change {
	value := wire.AppendUint([]byte{byte(clusterVersion)}, foundingIndex)
	return record.Change{Kind: record.KindSystemPut, KeyValue: record.KeyValue{Key: clusterVersionKey, Value: value}}
}

// ClusterVersion returns the applied cluster version. It is version 1 in a store without system keys.
func (s *Store) ClusterVersion() version.Protocol { return s.clusterVersion.Load().version }

// FoundingIndex returns the Raft index of the state with which the founders of the cluster began: 0 for a new
// cluster, and higher for a restored one. A voter whose log ends there holds only its founding permit.
func (s *Store) FoundingIndex() uint64 { return s.clusterVersion.Load().foundingIndex }

// updateSettings reloads the system keys that the store interprets.
// It runs after the engine has applied changes, and before they are published.
func (s *Store) updateSettings(changes []record.Change) error {
	for index := range changes {
		change := &changes[index]
		if change.Kind != record.KindSystemPut {
			continue
		}
		if bytes.Equal(change.Key, clusterVersionKey) || bytes.Equal(change.Key, retentionPolicyKey) {
			return s.loadClusterVersion()
		}
	}
	return nil
}

// decodeClusterVersion ignores further fields. A later version may append some, and a follower must still store them.
func decodeClusterVersion(value []byte) (clusterVersionRecord, error) {
	decoder := wire.NewDecoder(value)
	decoded := clusterVersionRecord{version: version.Protocol(decoder.ReadUint8()), foundingIndex: decoder.ReadUint()}
	return decoded, decoder.Err()
}

// findClusterVersion returns zero if c has no value of clusterVersionKey.
func (c *chunk) findClusterVersion() (clusterVersionRecord, error) {
	for index := range c.changes {
		change := &c.changes[index]
		if change.Kind != record.KindSystemPut || !bytes.Equal(change.Key, clusterVersionKey) || isValueOmitted(change) {
			continue
		}
		var decoded clusterVersionRecord
		value, err := c.readValue(change)
		if err == nil {
			decoded, err = decodeClusterVersion(value)
		}
		if err != nil {
			return clusterVersionRecord{}, fmt.Errorf("%w: decode the cluster version: %w", ErrInvalidSnapshot, err)
		}
		return decoded, nil
	}
	return clusterVersionRecord{}, nil
}

func (s *Store) loadClusterVersion() error {
	stored, isFound, err := s.engine.Get(clusterVersionKey, Query{Space: SpaceSystem})
	if err != nil {
		return err
	}
	loaded := clusterVersionRecord{version: version.V1}
	if isFound {
		if loaded, err = decodeClusterVersion(stored.Value); err != nil {
			return fmt.Errorf("%w: decode the cluster version: %w", ErrCorrupt, err)
		}
	}
	if previous := s.clusterVersion.Load(); previous != nil && previous.version < loaded.version {
		// A voter that was rolled back to protocol version 1 has denied the history segments that it now offers.
		s.ClearUnavailable()
	}
	s.clusterVersion.Store(&loaded)
	return s.loadRetentionPolicy()
}

// installInitialState installs the state at Raft index 0. With members, that state is a founding permit.
func (s *Store) installInitialState(members *membership.List, clusterVersion version.Protocol) (engine.State, error) {
	snapshot := engine.Snapshot{State: engine.State{
		Position: Position{LogIndex: record.InitialLogIndex},
		Members:  members,
		Filter:   Filter{Prefixes: membership.AllPrefixes, IncludeSystem: true},
	}}
	if members != nil && clusterVersion > version.V1 {
		if err := s.writeSnapshotFiles(&snapshot, NewClusterVersionChange(clusterVersion, 0)); err != nil {
			return engine.State{}, err
		}
	}
	return snapshot.State, s.engine.Install(snapshot)
}

func (s *Store) writeSnapshotFiles(snapshot *engine.Snapshot, change record.Change) (err error) {
	changes := []datafile.Change{{Change: change}}
	values := s.directory.NewWriter()
	defer values.Abort()
	if err := values.WriteValues(datafile.PackValues(nil, changes), changes); err != nil {
		return err
	}
	if snapshot.ValueFiles, err = values.Finish(nil); err != nil {
		return err
	}
	keys := s.directory.NewWriter()
	defer keys.Abort()
	if err := keys.WriteKeys(changes); err != nil {
		return err
	}
	snapshot.KeyFiles, err = keys.Finish(nil)
	return err
}
