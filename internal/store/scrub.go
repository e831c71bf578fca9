package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/store/datafile"
	"github.com/delvane/peerlog/internal/syncutil"
	"github.com/delvane/peerlog/internal/wal"
)

// One pass over a 400 GB log takes about seven hours.
const (
	scrubBytesPerSecond = 16 << 20
	scrubPassInterval   = time.Hour
	firstScrubDelay     = time.Second
)

func (s *Store) runScrubber() {
	pace := func(byteCount int64) error {
		return syncutil.Sleep(s.lifetime, time.Duration(byteCount)*time.Second/scrubBytesPerSecond)
	}
	for delay := firstScrubDelay; syncutil.Sleep(s.lifetime, delay) == nil; delay = scrubPassInterval {
		_ = s.scrub(pace) // an error is latched
	}
}

// Scrub verifies the checksums of the data files and the applied log at full
// speed, which the background does slowly. Damage is fatal.
func (s *Store) Scrub(ctx context.Context) error {
	return s.scrub(func(int64) error { return ctx.Err() })
}

// scrub calls pace after each step, with the bytes that it read.
func (s *Store) scrub(pace func(byteCount int64) error) error {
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
	for from, through := uint64(0), s.Position().RaftIndex; ; {
		baseIndex, _ := s.log.Base()
		if from = max(from, baseIndex+1); from > through {
			return s.checkOpen()
		}
		entries, err := s.readLog(from, through, logReadBytes)
		if errors.Is(err, wal.ErrCompacted) {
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
}

func (s *Store) scrubFile(file datafile.File) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.checkOpen(); err != nil || !slices.Contains(s.engine.ListFiles(), file) {
		return err
	}
	if err := s.directory.ReadFrames(file, func([]byte) error { return nil }); err != nil {
		return s.fail(fmt.Errorf("scrub: %w", err))
	}
	return nil
}
