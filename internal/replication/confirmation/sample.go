package confirmation

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	// maxSearchedEntries bounds a search for entries with data, which skips the empty entries of elections.
	maxSearchedEntries = 64
	digestsPerSearch   = 4
)

// verdict is what the log of one other voter says about this one.
type verdict uint8

const (
	// verdictUnknown means that the voter has not answered, or that its log ends before any comparable entry.
	verdictUnknown verdict = iota
	// verdictConsistent means that both logs have the same entry with data, or that the other log has passed this
	// one's commit index and no longer has such an entry. This log then cannot win an election against that one.
	verdictConsistent
	verdictContradicted
)

// logBounds describes the end of a log.
type logBounds struct {
	CommitIndex uint64 `json:"commit_index"`
	CommitTerm  uint64 `json:"commit_term"`
	LastIndex   uint64 `json:"last_index"`
}

func getLogBounds(log *wal.Log) (logBounds, error) {
	var bounds logBounds
	bounds.LastIndex, _ = log.Last()
	bounds.CommitIndex = min(log.HardState().Commit, bounds.LastIndex)
	var err error
	bounds.CommitTerm, err = log.Term(bounds.CommitIndex)
	return bounds, err
}

type entryDigest struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	Hash  []byte `json:"hash"`
}

func computeDigest(entry wal.Entry) entryDigest {
	hash := sha256.New()
	hash.Write(entry.Control)
	hash.Write(entry.Data)
	return entryDigest{Index: entry.Index, Term: entry.Term, Hash: hash.Sum(nil)}
}

// sample is the answer to a request, which holds the requester's logBounds.
type sample struct {
	logBounds
	// Digests are those of the last entries with data that both logs may have, and that both may have committed.
	Digests []entryDigest `json:"digests"`
}

// readEntry reports isFound = false if log no longer has the entry at index as its leader wrote it.
func readEntry(log *wal.Log, index uint64) (entry wal.Entry, isFound bool, err error) {
	entries, isEventsOnly, err := log.ReadHistory(index, index, 1)
	switch {
	case errors.Is(err, wal.ErrCompacted), errors.Is(err, wal.ErrGap), errors.Is(err, wal.ErrUnavailable), isEventsOnly:
		return wal.Entry{}, false, nil
	case err != nil:
		return wal.Entry{}, false, fmt.Errorf("read the log at Raft index %d: %w", index, err)
	default:
		return entries[0], true, nil
	}
}

// searchBackwards calls visit with the entries that have data, from lastIndex down, for as long as it returns true.
func searchBackwards(log *wal.Log, lastIndex uint64, visit func(wal.Entry) bool) error {
	for index := lastIndex; index > 0 && lastIndex-index < maxSearchedEntries; index-- {
		entry, isFound, err := readEntry(log, index)
		if !isFound {
			return err
		}
		if len(entry.Control)+len(entry.Data) > 0 && !visit(entry) {
			return nil
		}
	}
	return nil
}

func createSample(log *wal.Log, requester logBounds) (result sample, err error) {
	if result.logBounds, err = getLogBounds(log); err != nil {
		return sample{}, err
	}
	// After a power loss, the commit indexes may precede every entry with data.
	lastIndexes := []uint64{min(result.CommitIndex, requester.CommitIndex), min(result.LastIndex, requester.LastIndex)}
	for _, lastIndex := range slices.Compact(lastIndexes) {
		digestLimit := len(result.Digests) + digestsPerSearch
		err := searchBackwards(log, lastIndex, func(entry wal.Entry) bool {
			result.Digests = append(result.Digests, computeDigest(entry))
			return len(result.Digests) < digestLimit
		})
		if err != nil {
			return sample{}, err
		}
	}
	return result, nil
}

// compareSample compares log, which has the bounds own, with the sample of another voter.
func compareSample(log *wal.Log, own logBounds, other sample) (verdict, error) {
	hasEqualEntry := false
	for _, digest := range other.Digests {
		entry, isFound, err := readEntry(log, digest.Index)
		switch {
		case err != nil:
			return verdictUnknown, err
		case !isFound:
		case entry.Term == digest.Term && slices.Equal(computeDigest(entry).Hash, digest.Hash):
			hasEqualEntry = true
		case entry.Term == digest.Term:
			return verdictContradicted, nil // one term has one leader, which writes each index once
		case digest.Index <= min(own.CommitIndex, other.CommitIndex):
			return verdictContradicted, nil // only an uncommitted entry is ever replaced
		}
	}
	switch {
	case other.CommitIndex >= own.CommitIndex && other.CommitTerm < own.CommitTerm:
		return verdictContradicted, nil // the terms of committed entries never fall
	case hasEqualEntry, other.LastIndex >= max(own.CommitIndex, 1):
		return verdictConsistent, nil
	default:
		return verdictUnknown, nil
	}
}
