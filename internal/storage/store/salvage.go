package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/indexstore"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// SalvageLog moves the intact entries of this node's former log in directory to the history.
// It omits those that a recovery has lost. No backfill may run meanwhile.
func (s *Store) SalvageLog(ctx context.Context, directory string) error {
	if !s.Filter().IncludeSystem {
		return s.salvageFilteredLog(ctx, directory)
	}
	boundaries, err := s.ListTermBoundaries()
	if err != nil {
		return err
	}
	newAppender := func(afterIndex, afterTerm uint64, isEventsOnly bool) (wal.HistoryAppender, error) {
		writer, err := s.NewHistoryWriter(afterIndex, afterTerm, isEventsOnly)
		return salvageAppender{HistoryWriter: writer, boundaries: boundaries}, err
	}
	err = s.log.Salvage(ctx, directory, 0, newAppender)
	// A recovery by the first release records no boundary, so nothing shows where its lost entries begin.
	if errors.Is(err, ErrHistoryMismatch) && s.ClusterVersion() < version.V2 {
		return s.dropFormerLog(directory, err)
	}
	return err
}

// salvageFilteredLog is SalvageLog for a leaf, which has no term boundaries.
func (s *Store) salvageFilteredLog(ctx context.Context, directory string) error {
	filter := s.Filter()
	if err := s.inspectRanges(func([]wal.Range, Position) error { return s.recordHistoryFilter() }); err != nil {
		return err
	}
	newAppender := func(afterIndex, afterTerm uint64, isEventsOnly bool) (wal.HistoryAppender, error) {
		writer, err := s.NewHistoryWriter(afterIndex, afterTerm, isEventsOnly)
		// The writer fails if the prefixes change from now on, and this covers the time before.
		if err == nil && !s.Filter().Equal(filter) {
			writer.Close()
			return nil, errors.New("the node's prefixes changed during the salvage")
		}
		return writer, err
	}
	// A log that ends before a forced recovery may hold writes which that recovery lost.
	term := s.Position().Term
	err := s.log.Salvage(ctx, directory, term-min(term, record.MinForcedTermSkip-1), newAppender)
	if errors.Is(err, ErrHistoryMismatch) {
		return s.dropFormerLog(directory, err)
	}
	return err
}

// recordFilterForSalvage lets a repair tell which prefixes a leaf's log has. The caller excludes an install.
func (s *Store) recordFilterForSalvage() {
	if !s.Filter().IncludeSystem && s.Position().RaftIndex > 0 {
		_ = s.recordHistoryFilter() // a node must start on a full disk, and each start tries again
	}
}

// RecordFilterOfDamagedLog is recordFilterForSalvage for a leaf's replica that does not open. Format version 1 has
// recorded no prefixes in the log. It emptied the log at each change of them, so they are those of the checkpoint.
func RecordFilterOfDamagedLog(fileSystem vfs.FS, statePath, logPath string) error {
	state, err := indexstore.ReadCheckpointState(&datafile.Directory{FS: fileSystem, Path: statePath})
	if err != nil || state.RaftIndex == 0 {
		return err
	}
	return wal.RecordMissingFilter(fileSystem, logPath, state.Filter.Append(nil))
}

// dropFormerLog deletes the salvaged entries before directory, so that a call after a crash finds the mismatch again.
func (s *Store) dropFormerLog(directory string, mismatch error) error {
	s.logger.Warn("dropping the damaged log, because the cluster has lost some of its entries", "error", mismatch)
	baseIndex, _ := s.log.Base()
	if err := s.DropHistory(baseIndex); err != nil {
		return err
	}
	return s.directory.FS.RemoveAll(directory)
}

// salvageAppender drops the entries that contradict boundaries, which are a suffix of the former log.
type salvageAppender struct {
	*HistoryWriter
	boundaries []record.TermBoundary
}

func (a salvageAppender) Append(entries []wal.Entry) error {
	for _, boundary := range a.boundaries {
		isLost := func(entry wal.Entry) bool { return boundary.Contradicts(entry.Index, entry.Term) }
		if position := slices.IndexFunc(entries, isLost); position >= 0 {
			entries = entries[:position]
		}
	}
	return a.HistoryWriter.Append(entries)
}

// ListTermBoundaries returns the boundaries that the recovery elections have recorded.
func (s *Store) ListTermBoundaries() (boundaries []record.TermBoundary, err error) {
	var decodeErr error
	start, end := []byte{record.TermBoundaryTag}, []byte{record.TermBoundaryTag + 1}
	err = s.Scan(start, end, Query{Space: SpaceSystem}, func(pair record.KeyValue) bool {
		var boundary record.TermBoundary
		boundary, decodeErr = record.DecodeTermBoundary(pair)
		boundaries = append(boundaries, boundary)
		return decodeErr == nil
	})
	if err := errors.Join(err, decodeErr); err != nil {
		return nil, fmt.Errorf("read the term boundaries: %w", err)
	}
	return boundaries, nil
}
