package consensus

import (
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/wal"
)

// trust says how sure a voter is that its disk holds everything it has
// acknowledged. The values are part of the wire format.
type trust uint8

const (
	trustStale    trust = iota // the marker shows that the disk lost something
	trustEmpty                 // no marker and no Raft state
	trustPresumed              // Raft state but no marker: intact, or an old copy
	trustVerified
)

// staleMarker is newer than any disk. It replaces the marker of a stale voter
// before that voter acknowledges anything that the marker would not record.
var staleMarker = wal.Marker{Term: maxCounter, LastIndex: maxCounter, LastTerm: maxCounter}

// preloadedEntries is the number of applied entries loaded at start, so that after
// a restart of every voter the leader can serve those that are slightly behind.
const preloadedEntries = 128

// diskState is what a replica starts from.
type diskState struct {
	state   wal.HardState
	tail    *tail
	applied uint64
	members *membership.List
	trust   trust
}

// loadInitialState loads the state of a process that has just started.
func loadInitialState(config *Config) (*diskState, error) {
	marker, hasMarker := config.Marker.Read()
	level := trustPresumed
	lastIndex, _ := config.Log.Last()
	switch {
	case hasMarker && marker.ClusterID == config.ClusterID && marker.Key == config.Transport.Self():
		level = compareWithMarker(config, marker)
	case config.Log.HardState().Term == 0 || lastIndex == 0:
		level = trustEmpty
	}
	return loadState(config, level)
}

// compareWithMarker returns trustVerified if the disk is at least as new as
// marker, and trustStale otherwise.
func compareWithMarker(config *Config, marker wal.Marker) trust {
	state := config.Log.HardState()
	if state.Term < marker.Term || state.Term == marker.Term && marker.Vote != 0 && state.Vote != marker.Vote {
		return trustStale
	}
	// A higher last term alone is not enough: the marked entry may have replaced it.
	// A higher applied term is, because no entry of a lower term can commit after it.
	_, lastTerm := config.Log.Last()
	applied := config.Store.Position()
	isSuperseded := applied.RaftIndex >= marker.LastIndex || applied.Term > marker.LastTerm || lastTerm > marker.LastTerm && lastTerm >= marker.Term
	if term, err := config.Log.Term(marker.LastIndex); isSuperseded || err == nil && term == marker.LastTerm {
		return trustVerified
	}
	return trustStale
}

// loadState reads the log and the store, which nothing else may be writing.
func loadState(config *Config, level trust) (*diskState, error) {
	position := config.Store.Position()
	loaded := &diskState{state: config.Log.HardState(), applied: position.RaftIndex, members: config.Store.Members(), trust: level}
	var err error
	if loaded.tail, err = loadTail(config, entryID{position.Term, position.RaftIndex}); err != nil {
		return nil, fmt.Errorf("load the end of the log: %w", err)
	}
	last := loaded.tail.getLast()
	if loaded.state.Term < last.term {
		// The feed copied entries of a term in which this voter may have voted before it lost its disk.
		loaded.state.Term, loaded.state.Vote = last.term, unknownVote
	}
	loaded.state.Commit = max(min(loaded.state.Commit, last.index), loaded.applied)
	// A leader logs a voter change only after the one before has committed. A torn
	// write can lose that commit index, and leave this voter two changes behind.
	var previousChange uint64
	for _, entry := range loaded.tail.getRange(loaded.state.Commit, last.index) {
		if isVoterChange(entry) {
			loaded.state.Commit, previousChange = max(loaded.state.Commit, previousChange), entry.GetIndex()
		}
	}
	// The sync also covers what a killed process wrote but did not sync.
	stored := loaded.state
	if level == trustEmpty {
		// With a term, a partial copy would be presumed intact after the next restart.
		stored = config.Log.HardState()
	}
	if err := persist(config, nil, stored); err != nil {
		return nil, err
	}
	if level == trustVerified {
		err = writeMarker(config, newMarker(loaded.state, last))
	}
	return loaded, err
}

// unknownVote is a vote for no existing Raft ID. It blocks voting in its term.
const unknownVote = maxCounter

func loadTail(config *Config, applied entryID) (*tail, error) {
	baseIndex, _ := config.Log.Base()
	start := max(baseIndex, applied.index-min(applied.index, preloadedEntries))
	if term, err := config.Log.Term(start); err == nil && start < applied.index {
		// Retention runs concurrently, and may remove applied entries.
		if loaded, err := readTail(config, entryID{term, start}, applied.index); !errors.Is(err, wal.ErrCompacted) {
			return loaded, err
		}
	}
	return readTail(config, applied, applied.index)
}

func readTail(config *Config, base entryID, applied uint64) (*tail, error) {
	lastIndex, _ := config.Log.Last()
	if lastIndex < applied {
		return nil, fmt.Errorf("%w: it ends at raft index %d, but the store has applied %d", wal.ErrCorrupt, lastIndex, applied)
	}
	loaded := newTail(base)
	for loaded.getLast().index < lastIndex {
		entries, err := config.Log.Read(loaded.getLast().index+1, lastIndex, config.TailBytes)
		if err != nil {
			return nil, err
		}
		loaded.append(convertToRaft(entries))
		loaded.trim(applied, min(applied, loaded.getLast().index), config.TailBytes)
	}
	return loaded, nil
}

func newMarker(state wal.HardState, last entryID) wal.Marker {
	return wal.Marker{Term: state.Term, Vote: state.Vote, LastIndex: last.index, LastTerm: last.term}
}

func writeMarker(config *Config, marker wal.Marker) error {
	marker.ClusterID, marker.Key = config.ClusterID, config.Transport.Self()
	if err := config.Marker.Write(marker); err != nil {
		return fmt.Errorf("write the marker: %w", err)
	}
	return nil
}

func persist(config *Config, entries []wal.Entry, state wal.HardState) error {
	if err := config.Log.Append(entries, state); err != nil {
		return fmt.Errorf("append to the log: %w", err)
	}
	if err := config.Log.Sync(); err != nil {
		return fmt.Errorf("sync the log: %w", err)
	}
	return nil
}
