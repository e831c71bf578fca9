package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

var errEventsOnly = errors.New("they are from before a restore, which keeps only the appended events")

// EventReader reads the events of an archive as a watch does.
type EventReader struct {
	Archive *Archive
	// UntilUnixMillis, if not 0, lets the read end once no later event can have an earlier time.
	UntilUnixMillis int64
	// Note gets what limits the result and is no error.
	Note func(format string, arguments ...any)
}

// Watch is a cursor.WatchFunc that ends with the archive. With no start in request it begins with the archive, and a
// gap before the first whole entry is only a note. Any other gap is a *GapError.
func (r EventReader) Watch(
	ctx context.Context, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error,
) error {
	segments, err := r.Archive.openView(ctx)
	if err != nil {
		return err
	}
	latest := &segments.latest
	if err := r.checkSelection(request, latest); err != nil {
		return err
	}
	scan := eventScan{EventReader: r, request: request, send: send}
	scan.hasStarted = request.StartIndex != 0 || request.SinceUnixMillis != 0
	var start position
	if scan.hasStarted {
		if start, err = segments.findStart(ctx, scan.isAtStart); err != nil {
			return err
		}
	}
	if request.SinceUnixMillis != 0 && start.latestUnixMillis == 0 { // the earlier writes, if any, have no time
		isAtStartIndex := func(end position) bool { return end.logIndex >= request.StartIndex }
		if start, err = segments.findStart(ctx, isAtStartIndex); err != nil {
			return err
		}
	}
	isComplete := func(end position) bool {
		isAfterIndex := request.EndIndex != 0 && end.logIndex >= request.EndIndex
		earliestLaterMillis := end.latestUnixMillis - latest.through.maxRegressionMillis
		return isAfterIndex || (r.UntilUnixMillis != 0 && earliestLaterMillis >= r.UntilUnixMillis)
	}
	end := start
	err = segments.visitSegments(ctx, start, func(next *segment) error {
		return next.visitSteps(func(next *step) error {
			if err := scan.addStep(next); err != nil {
				return err
			}
			if end = next.after; isComplete(end) {
				return errStop
			}
			return nil
		})
	})
	switch {
	case err != nil || scan.untimedErr != nil || isComplete(end):
		return cmp.Or(err, scan.untimedErr)
	case request.EndIndex != 0 || request.StartIndex > end.getNextLogIndex():
		return fmt.Errorf("the archive ends at %s, before index %d", end.format(), max(request.EndIndex, request.StartIndex))
	default:
		r.Note("the archive ends at %s", end.format())
		return nil
	}
}

func (r EventReader) checkSelection(request *protocol.WatchRequest, latest *header) error {
	switch {
	case len(latest.prefixes) == 0:
	case request.IsForMemberChanges() || (!request.IsForWholeLog() && !request.IsWithin(latest.prefixes.BuildIndex())):
		return fmt.Errorf("the archive holds only %s", formatPrefixes(latest.prefixes))
	case request.IsForWholeLog():
		r.Note("the archive holds only %s", formatPrefixes(latest.prefixes))
	}
	return nil
}

// eventScan selects the events of one read.
type eventScan struct {
	EventReader
	request *protocol.WatchRequest
	send    func(*protocol.WatchResponse) error
	// hasStarted makes a gap an error. It is set by a start in request, or else by the first whole entry.
	hasStarted         bool
	hasNotedEventsOnly bool
	// untimedErr names a selected change with no time, until a later write is known to precede the start.
	untimedErr error
}

func (s *eventScan) isAtStart(end position) bool {
	return end.logIndex >= s.request.StartIndex && end.latestUnixMillis >= s.request.SinceUnixMillis
}

func (s *eventScan) addStep(next *step) error {
	if next.batch == nil {
		return nil
	}
	// The times within a gap are unknown, so a gap matters unless a later write precedes the start.
	if gap := next.findGap(); gap != nil && gap.NextIndex > s.request.StartIndex {
		isBeforeSince := len(next.spans) > 0 && next.before.latestUnixMillis < s.request.SinceUnixMillis &&
			next.spans[0].UnixMillis != 0 && next.spans[0].UnixMillis < s.request.SinceUnixMillis
		switch {
		case isBeforeSince:
		case s.hasStarted:
			return gap
		default:
			s.Note("the log indexes %d to %d precede the archive", gap.FirstIndex, gap.NextIndex-1)
		}
	}
	if err := s.checkUntimed(next); err != nil {
		return err
	}
	if next.batch.LastLogIndex == next.batch.BaseLogIndex || !s.isAtStart(next.after) {
		return nil
	}
	if next.IsEventsOnly && !s.request.OmitPuts && !store.IsLosslessJump(next.batch) {
		if s.hasStarted {
			return fmt.Errorf("the archive lacks the puts and deletes through log index %d: %w",
				next.after.logIndex, errEventsOnly)
		}
		if !s.hasNotedEventsOnly {
			s.hasNotedEventsOnly = true
			s.Note("the first log indexes have no puts or deletes: %v", errEventsOnly)
		}
	}
	s.hasStarted = s.hasStarted || !next.IsEventsOnly
	return s.sendEvents(next)
}

// checkUntimed fails if a selected change of version 1, which has no time, may be at or after the start time.
// All such changes precede the first write with a time.
func (s *eventScan) checkUntimed(next *step) error {
	if s.request.SinceUnixMillis == 0 || next.before.latestUnixMillis != 0 {
		return nil
	}
	for index := range next.batch.Changes {
		if change := &next.batch.Changes[index]; s.isSelected(change) && next.spans.Find(change.ModIndex).UnixMillis == 0 {
			s.untimedErr = fmt.Errorf("log index %d has no time, because protocol version 1 wrote or copied it; "+
				"start at an index, or at a later time", change.ModIndex)
		}
	}
	firstTimed := slices.IndexFunc(next.spans, func(span record.Span) bool { return span.UnixMillis != 0 })
	if firstTimed < 0 {
		return nil
	}
	if next.spans[firstTimed].UnixMillis < s.request.SinceUnixMillis {
		s.untimedErr = nil
	}
	return s.untimedErr
}

func (s *eventScan) sendEvents(next *step) error {
	var response protocol.WatchResponse
	var withValues *record.Batch // decoded only if a change is selected
	for index := range next.batch.Changes {
		change := &next.batch.Changes[index]
		// The entries that two voters have coalesced can overlap.
		if change.ModIndex <= next.before.logIndex || !s.isSelected(change) {
			continue
		}
		span := next.spans.Find(change.ModIndex)
		if span.UnixMillis < s.request.SinceUnixMillis {
			continue
		}
		if withValues == nil {
			var err error
			if withValues, err = record.Decode(next.Data); err != nil {
				return fmt.Errorf("the archived entry %d %w: %w", next.Index, errDamaged, err)
			}
		}
		response.Events = append(response.Events, protocol.WatchEvent{
			Change: withValues.Changes[index], Stamp: span.Stamp, Annotation: span.GetAnnotation(change),
		})
	}
	if len(response.Events) == 0 {
		return nil
	}
	response.LogIndex = next.after.logIndex
	return s.send(&response)
}

func (s *eventScan) isSelected(change *record.Change) bool {
	request := s.request
	switch {
	case change.Kind.IsSystem() || change.ModIndex < request.StartIndex:
		return false
	case request.EndIndex != 0 && change.ModIndex > request.EndIndex:
		return false
	case change.IsMemberChange():
		return request.IsForMemberChanges() || (request.IncludeMemberChanges && request.IsForWholeLog())
	case change.Kind != record.KindEvent && request.OmitPuts:
		return false
	default:
		return request.Contains(change.Key) && request.Filter.Matches(change.Key)
	}
}
