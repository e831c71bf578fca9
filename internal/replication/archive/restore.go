package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// Restored describes the result of Restore.
type Restored struct {
	ClusterID identity.ClusterID
	// Description names the backup, and the end of the log that was replayed after it.
	Description string
}

// Limit names the last write to restore. At most one field is set.
type Limit struct {
	Time     time.Time
	LogIndex uint64
}

// IsZero reports whether l admits every write.
func (l Limit) IsZero() bool { return l.Time.IsZero() && l.LogIndex == 0 }

func (l Limit) isExceededAt(end position) bool {
	if l.LogIndex != 0 {
		return end.logIndex > l.LogIndex
	}
	return end.latestUnixMillis > l.Time.UnixMilli()
}

// Restore fills the empty destination from the newest backup that is not after limit, and replays the log up to
// the first entry with a later write. With the zero limit it restores all that the archive has. After an error the
// caller must discard destination.
func (a *Archive) Restore(ctx context.Context, destination *backup.Replica, limit Limit) (Restored, error) {
	segments, err := a.openView(ctx)
	hasOnlyBackups := errors.Is(err, ErrEmpty) && limit.IsZero()
	switch {
	case hasOnlyBackups:
	case err != nil:
		return Restored{}, err
	case len(segments.latest.prefixes) > 0:
		return Restored{}, fmt.Errorf("the archive holds only %s, and a restore needs the whole log; "+
			"pass one of its backups to --from instead", formatPrefixes(segments.latest.prefixes))
	}
	lastIndex := uint64(math.MaxUint64)
	if !limit.IsZero() {
		if lastIndex, err = findLastEntry(ctx, segments, limit); err != nil {
			return Restored{}, err
		}
	}
	base, err := a.selectBackup(ctx, lastIndex)
	if err != nil {
		return Restored{}, err
	}
	if !hasOnlyBackups && base.ClusterID != segments.latest.clusterID {
		return Restored{}, fmt.Errorf("%s is of cluster %s, and the log of %s",
			base.backupName, base.ClusterID, segments.latest.clusterID)
	}
	_, err = a.readBackup(ctx, base.backupName, func(input io.Reader) (backup.Summary, error) {
		return backup.Summary{}, destination.ScanFile(ctx, input)
	})
	if err != nil {
		return Restored{}, err
	}
	summary, err := a.readBackup(ctx, base.backupName, func(input io.Reader) (backup.Summary, error) {
		return destination.LoadFile(ctx, input)
	})
	if err != nil {
		return Restored{}, err
	}
	if summary.Checksum != base.Checksum || summary.GetEnd().RaftIndex != base.RaftIndex {
		return Restored{}, fmt.Errorf("%s is not the backup that its %s object describes", base.backupName, catalogSuffix)
	}
	restored := Restored{ClusterID: base.ClusterID}
	restored.Description = fmt.Sprintf("loaded %s at log index %d", base.backupName, summary.LogIndex)
	if hasOnlyBackups {
		return restored, nil
	}
	end, err := replayLog(ctx, segments, destination, lastIndex)
	if end.logIndex > summary.LogIndex {
		restored.Description += ", and replayed the archive through " + end.format()
	}
	return restored, err
}

// findLastEntry returns the Raft index before the first entry with a write after limit.
func findLastEntry(ctx context.Context, segments *view, limit Limit) (lastIndex uint64, err error) {
	latest := segments.latest.through
	if !limit.isExceededAt(latest) {
		return 0, fmt.Errorf("the archive ends at %s, and may lack later writes; "+
			"pass an earlier time or index, or none to restore all that it has", latest.format())
	}
	start, err := segments.findStart(ctx, limit.isExceededAt)
	if err != nil {
		return 0, err
	}
	var gap *GapError // after the last write that is known to be early enough
	var firstOmitted *step
	err = segments.visitSegments(ctx, start, func(next *segment) error {
		return next.visitSteps(func(next *step) error {
			if found := next.findGap(); found != nil && firstOmitted == nil {
				gap = found
			}
			if !limit.isExceededAt(next.after) {
				if len(next.spans) > 0 {
					gap = nil
				}
				return nil
			}
			firstOmitted = cmp.Or(firstOmitted, next)
			if limit.Time.IsZero() || next.after.latestUnixMillis-latest.maxRegressionMillis > limit.Time.UnixMilli() {
				return errStop // no later write can have an earlier time
			}
			return checkOmittedTimes(firstOmitted, next, limit.Time)
		})
	})
	switch {
	case err != nil:
		return 0, err
	case gap != nil:
		return 0, fmt.Errorf("that point is within a gap: %w", gap)
	case firstOmitted == nil:
		return 0, fmt.Errorf("the object %s %w: no segment reaches %s", headName, errDamaged, latest.format())
	case limit.LogIndex == 0 && firstOmitted.before.latestUnixMillis == 0 &&
		firstOmitted.before.logIndex > record.InitialLogIndex:
		return 0, fmt.Errorf("the writes through %s are of version 1 and have no time; pass --through-index",
			firstOmitted.before.format())
	default:
		return firstOmitted.before.raftIndex, nil
	}
}

// checkOmittedTimes fails if omitted, an entry from firstOmitted on, has a write that is not after throughTime.
func checkOmittedTimes(firstOmitted, omitted *step, throughTime time.Time) error {
	for _, span := range omitted.spans {
		if span.UnixMillis != 0 && span.UnixMillis <= throughTime.UnixMilli() {
			return fmt.Errorf("a leader's clock has stepped, so the time selects no single point: %s, "+
				"precedes log index %d, written at %s; find the writes with log read, and pass --through-index",
				firstOmitted.after.format(), span.LastIndex, span.GetTime().Format(jsonform.TimeLayout))
		}
	}
	return nil
}

func (a *Archive) selectBackup(ctx context.Context, lastIndex uint64) (newest catalogEntry, err error) {
	entries, err := a.listBackups(ctx)
	if err != nil {
		return newest, err
	}
	for _, entry := range entries {
		if entry.RaftIndex <= lastIndex && entry.RaftIndex >= newest.RaftIndex {
			newest = entry
		}
	}
	switch {
	case len(entries) == 0:
		return newest, errors.New("the archive has no backup; `peerlog backup --archive URL` adds one")
	case newest.backupName == "":
		return newest, fmt.Errorf("each of the archive's %d backups is after that time", len(entries))
	default:
		return newest, nil
	}
}

// replayLog applies the entries after the state of destination through lastIndex, and returns the last position read.
func replayLog(ctx context.Context, segments *view, destination *backup.Replica, lastIndex uint64) (position, error) {
	base := destination.Store.Position()
	otherHistoryErr := errors.New("the backup and the log are of different histories; pass the backup to --from instead")
	loaded := catalogEntry{FoundingIndex: destination.Store.FoundingIndex(), RaftIndex: base.RaftIndex, Term: base.Term}
	if loaded.isOfOtherHistory(newCatalogEntryAt(&segments.latest)) {
		return position{}, otherHistoryErr
	}
	if base.RaftIndex > segments.latest.through.raftIndex {
		return position{}, nil // the backup is newer than the log
	}
	end, err := segments.findStart(ctx, func(end position) bool { return end.raftIndex > base.RaftIndex })
	if err != nil || base.RaftIndex == lastIndex {
		return end, err
	}
	err = segments.visitSegments(ctx, end, func(next *segment) error {
		var entries []wal.Entry
		nextIndex := destination.Store.Position().RaftIndex + 1
		err := next.visitSteps(func(next *step) error {
			switch {
			case next.before.raftIndex == base.RaftIndex && next.before.term != base.Term:
				return otherHistoryErr
			case next.Index < nextIndex:
			case next.Index != nextIndex || next.IsEventsOnly:
				return fmt.Errorf("the archive lacks the entries after %s: %w; pass a time before that, or after "+
					"a later backup", next.before.format(), errNotCopied)
			default:
				entries = append(entries, next.Entry)
				nextIndex++
			}
			if end = next.after; next.Index >= lastIndex {
				return errStop
			}
			return nil
		})
		if err == nil || errors.Is(err, errStop) {
			if replayErr := destination.ReplayEntries(entries); replayErr != nil {
				return replayErr
			}
		}
		return err
	})
	return end, err
}
