package store

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// logReadBytes is the size of one sequential read of the log.
const logReadBytes = 1 << 20

// recoverState finishes an interrupted install and replays the log.
func (s *Store) recoverState(initialMembers *membership.List, initialVersion version.Protocol) error {
	if err := s.directory.ReadManifest(importManifestName, s.staged.read); err != nil {
		return err
	}
	if s.staged.isCommitted {
		if err := s.finishInstall(); err != nil {
			return err
		}
	}
	state, replayThrough := s.engine.GetRecoveryPoint()
	baseIndex, _ := s.log.Base()
	lastIndex, _ := s.log.Last()
	if baseIndex > state.RaftIndex || lastIndex < replayThrough {
		return fmt.Errorf(
			"%w: the checkpoint needs the log after entry %d through entry %d, but the log goes from after %d through %d",
			ErrCorrupt, state.RaftIndex, replayThrough, baseIndex, lastIndex)
	}
	if releasedIndex := s.engine.GetStatistics().ReleasedIndex; baseIndex > releasedIndex {
		return fmt.Errorf("%w: the state is an earlier copy, with values after entry %d, but the log begins after %d",
			ErrCorrupt, releasedIndex, baseIndex)
	}
	if state.LogIndex == 0 && lastIndex > 0 { // no entry holds the founding members or their cluster version
		return fmt.Errorf("%w: the checkpoint is missing, but the log goes through entry %d", ErrCorrupt, lastIndex)
	}
	// Until the first entry exists, an operator may still correct the founding members.
	if state.LogIndex == 0 || (lastIndex == 0 && initialMembers != nil) {
		var err error
		if state, err = s.installInitialState(initialMembers, initialVersion); err != nil {
			return err
		}
	}
	s.loadedState = state
	s.publish(state, 0)
	if s.log.HasHistory() { // a program that knows no history may have installed another filter
		if err := s.recordHistoryFilter(); err != nil {
			return err
		}
	}
	s.recordFilterForRepair()
	usedFiles := append(s.engine.ListFiles(), s.staged.listFiles()...)
	s.discardFiles(datafile.SubtractFiles(s.directory.ListInitialFiles(), usedFiles))
	if err := s.replayLog(state.RaftIndex+1, max(replayThrough, min(s.log.HardState().Commit, lastIndex))); err != nil {
		return err
	}
	return s.loadClusterVersion()
}

// replayLog overlaps reading the log with applying it.
func (s *Store) replayLog(from, through uint64) error {
	group, ctx := errgroup.WithContext(context.Background())
	pending := make(chan []wal.Entry, 2)
	group.Go(func() error {
		defer close(pending)
		for from <= through && ctx.Err() == nil {
			entries, err := s.readLog(from, through, logReadBytes)
			if err != nil || len(entries) == 0 {
				return err
			}
			from = entries[len(entries)-1].Index + 1
			select {
			case pending <- entries:
			case <-ctx.Done():
			}
		}
		return nil
	})
	group.Go(func() error {
		for entries := range pending {
			if err := s.Apply(entries); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// readLog reads entries of the live log, and latches corruption. It returns none
// if a sparse log has no entry in the range.
func (s *storeCore) readLog(from, through uint64, maxBytes int) ([]wal.Entry, error) {
	entries, err := s.log.Read(from, through, maxBytes)
	return entries, s.classifyLogError(err, false)
}

// classifyLogError ignores an empty range of a sparse log, and latches damage or an unreadable
// sector, which only the live log reports.
func (s *storeCore) classifyLogError(err error, isEventsOnly bool) error {
	switch {
	case errors.Is(err, wal.ErrUnavailable) && (isEventsOnly || !s.Filter().IsFull()):
		return nil
	case errors.Is(err, wal.ErrCorrupt) || errors.Is(err, syscall.EIO):
		return s.fail(err)
	}
	return err
}
