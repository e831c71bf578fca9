package archive

import (
	"errors"
	"log/slog"
	"time"

	"github.com/delvane/peerlog/internal/replication/backup"
)

const (
	// segmentBytes ends a segment. An archiver holds three: one is collected, and one is uploaded from an encoded copy.
	segmentBytes = 16 << 20
	// entryOverheadBytes is the memory of an entry besides its batch.
	entryOverheadBytes = 96
	// minIdleEntryCount keeps the archiver's own report, which is an entry with no log index, from causing the next
	// segment, and still moves the hold in a cluster that only renews leases.
	minIdleEntryCount = 1000
)

// errCurrent ends the stream for Config.StopsWhenCurrent.
var errCurrent = errors.New("the archive is current")

// collector is the backup.LogReceiver that cuts the log into segments. It outlasts each stream.
type collector struct {
	interval         time.Duration
	stopsWhenCurrent bool
	logger           *slog.Logger
	emit             func(*segment) error

	open      segment
	openBytes int
	emitTime  time.Time
	// hasProgress is set by each entry and each mark, and cleared by the caller.
	hasProgress bool
}

func (c *collector) getRequest() backup.LogRequest {
	return backup.LogRequest{
		AfterIndex:    c.open.through.raftIndex,
		AfterTerm:     c.open.through.term,
		FoundingIndex: c.open.foundingIndex,
		Prefixes:      c.open.prefixes,
	}
}

func (c *collector) SetFoundingIndex(foundingIndex uint64) { c.open.foundingIndex = foundingIndex }

func (c *collector) AddEntry(entry backup.LogEntry) error {
	added, err := decodeStep(c.open.through, entry)
	if err != nil {
		return err
	}
	switch gap := added.findGap(); {
	case gap == nil:
	case added.before.logIndex == 0:
		c.logger.Info("the archive starts at the oldest entry of the log", "log_index", gap.NextIndex)
	default:
		c.logger.Error("the archive has a gap, because the cluster no longer has that part of the log",
			"first_log_index", gap.FirstIndex, "last_log_index", gap.NextIndex-1)
	}
	c.hasProgress = true
	c.open.entries = append(c.open.entries, entry)
	c.open.through = added.after
	if c.openBytes += entryOverheadBytes + len(entry.Data); c.openBytes >= segmentBytes {
		return c.flush()
	}
	return nil
}

func (c *collector) MarkCurrent() error {
	c.hasProgress = true
	if c.stopsWhenCurrent {
		return errCurrent
	}
	return c.flushIfDue()
}

func (c *collector) flushIfDue() error {
	after, through := c.open.after, c.open.through
	isIdle := through.logIndex == after.logIndex && through.raftIndex-after.raftIndex < minIdleEntryCount
	if isIdle || time.Since(c.emitTime) < c.interval {
		return nil
	}
	return c.flush()
}

func (c *collector) flush() error {
	if len(c.open.entries) == 0 {
		return nil
	}
	if err := c.emit(new(c.open)); err != nil {
		return err
	}
	c.open.after, c.open.entries = c.open.through, nil
	c.openBytes, c.emitTime = 0, time.Now()
	return nil
}
