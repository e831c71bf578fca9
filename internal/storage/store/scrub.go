package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// One pass over a 400 GB log takes about seven hours.
const (
	scrubBytesPerSecond = 16 << 20
	scrubPassInterval   = time.Hour
	firstScrubDelay     = time.Second
	// A repair reads no record of a sealed segment, so the damage that caused it may still be in the history.
	repairScrubBytesPerSecond = 256 << 20
)

func (s *maintainer) runScrubber() {
	for delay := firstScrubDelay; ; delay = scrubPassInterval {
		bytesPerSecond := time.Duration(scrubBytesPerSecond)
		select {
		case <-time.After(delay):
		case <-s.maintenance.hasAdoptedLog:
			bytesPerSecond = repairScrubBytesPerSecond
		case <-s.lifetime.Done():
			return
		}
		pace := func(byteCount int64) error {
			return syncutil.Sleep(s.lifetime, time.Duration(byteCount)*time.Second/bytesPerSecond)
		}
		if err := s.scrub(pace); err != nil && s.checkOpen() == nil {
			s.logger.Warn("the scrub ended early", "error", err) // damage would have stopped the store
		}
	}
}

// Scrub verifies the checksums of the data files, the history and the applied log at full
// speed, which the background does slowly. Damage is fatal, except in the history.
func (s *maintainer) Scrub(ctx context.Context) error {
	return s.scrub(func(int64) error { return ctx.Err() })
}

// scrub calls pace after each step, with the bytes that it read.
func (s *maintainer) scrub(pace func(byteCount int64) error) error {
	s.maintenanceMutex.Lock()
	var files []datafile.File
	if s.checkOpen() == nil {
		files = s.engine.ListFiles()
	}
	s.maintenanceMutex.Unlock()
	for _, file := range files {
		if err := s.scrubFile(file); err != nil {
			return err
		}
		if err := pace(file.Bytes); err != nil {
			return err
		}
	}
	for _, held := range s.history.ListRanges() {
		if err := s.scrubRange(held, pace); err != nil {
			return err
		}
	}
	return s.checkOpen()
}

// scrubRange reads the entries of held that the log still has. Damage in the history only makes a gap.
func (s *maintainer) scrubRange(held wal.Range, pace func(byteCount int64) error) error {
	for from := held.AfterIndex + 1; from <= held.ThroughIndex; {
		if err := s.findDetachment(); err != nil {
			return err // the log would latch a missing segment as damage
		}
		entries, _, err := s.history.ReadHistory(from, held.ThroughIndex, logReadBytes)
		if IsMissingFromLog(err) {
			ranges := s.log.ListRanges()
			next := slices.IndexFunc(ranges, func(candidate wal.Range) bool { return candidate.ThroughIndex >= from })
			if next < 0 {
				return nil
			}
			from = max(from, ranges[next].AfterIndex+1)
			continue
		} else if err != nil || len(entries) == 0 {
			return err
		}
		var byteCount int64
		for _, entry := range entries {
			from, byteCount = entry.Index+1, byteCount+int64(len(entry.Data))
		}
		if err := pace(byteCount); err != nil {
			return err
		}
	}
	return nil
}

func (s *maintainer) scrubFile(file datafile.File) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.checkOpen(); err != nil || !slices.Contains(s.engine.ListFiles(), file) {
		return err
	}
	if err := s.directory.ReadFrames(file, func([]byte) error { return nil }); err != nil {
		return s.failUnlessDetached(fmt.Errorf("scrub: %w", err))
	}
	return nil
}
