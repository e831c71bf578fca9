package etcdapi

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/delvane/peerlog/internal/format/cursor"
	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

const (
	// confirmationInterval bounds how long a resumed stream with no event waits for its headers.
	confirmationInterval = 500 * time.Millisecond
	// reconnectDelay is what an EventSource waits after the end of its stream.
	reconnectDelay = time.Second
)

// eventQuery is the query of /v1/events.
type eventQuery struct {
	request protocol.WatchRequest
	// start is the zero value unless hasCursor is set.
	start          cursor.Cursor
	hasCursor      bool
	startsAtOldest bool
}

// parseEventQuery prefers lastEventID to the start in the query, which an EventSource repeats when it reconnects.
func parseEventQuery(rawQuery, lastEventID string) (*eventQuery, error) {
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, err
	}
	for name, list := range values {
		isText := name == "prefix" || name == "match" || name == "cursor"
		isSwitch := name == "from_oldest" || name == "events_only"
		if len(list) > 1 || !isText && (!isSwitch || list[0] != "true" && list[0] != "false") {
			return nil, fmt.Errorf("the parameter %q is %q; expected at most one each of prefix, match, cursor, "+
				"from_oldest=true and events_only=true", name, list)
		}
	}
	query := &eventQuery{}
	prefix := cmp.Or(values.Get("prefix"), protocol.GetPatternPrefix(values.Get("match")))
	isEventsOnly := values.Get("events_only") == "true"
	query.request = protocol.WatchRequest{
		KeyRange:      protocol.NewPrefixRange([]byte(prefix)),
		Filter:        protocol.KeyFilter{Pattern: values.Get("match")},
		IncludeEvents: true, OmitPuts: isEventsOnly, OmitDeletes: isEventsOnly,
		AllowsPartial: true, ProgressInterval: confirmationInterval,
		IgnoresMarks: true, // or an idle leaf would ask its upstream before each progress notice
	}
	cursorText := cmp.Or(lastEventID, values.Get("cursor"))
	query.hasCursor = cursorText != ""
	query.startsAtOldest = !query.hasCursor && values.Get("from_oldest") == "true"
	if query.start, err = cursor.Parse(cursorText); query.hasCursor || query.startsAtOldest {
		query.request.StartIndex = query.start.LogIndex()
	}
	return query, err
}

// streamEvents serves server-sent events. The ID of each is its cursor.
func (c *apiCall) streamEvents() error {
	query, err := parseEventQuery(c.request.URL.RawQuery, c.request.Header.Get("Last-Event-ID"))
	if err != nil {
		return newArgumentError(err)
	}
	stream := &eventStream{apiCall: c, position: query.start, skipsConfirmation: query.request.StartIndex != 0}
	if query.request.StartIndex == 0 {
		stream.position = cursor.NewAfterIndex(max(c.server.service.GetLogIndex(), c.server.service.GetPromisedIndex()))
		query.request.StartIndex = stream.position.LogIndex()
	}
	ctx, cancel := c.server.newWaitContext(c.request.Context())
	defer cancel(nil)
	watch := c.watchLog
	if query.startsAtOldest {
		watch = cursor.StartAtOldest(watch)
	}
	err = cursor.Follow(ctx, watch, &query.request, query.start, stream.writePage)
	statusCode, described := describeAPIError(err)
	isTemporary := statusCode == http.StatusServiceUnavailable || statusCode == http.StatusTooManyRequests
	if stream.writtenAt.IsZero() && !isTemporary {
		return err // an EventSource does not reconnect after such a status
	}
	_ = stream.writeMessage("event: failure\n", described) // the stream ends either way
	return nil
}

// eventStream writes the pages of one watch.
type eventStream struct {
	*apiCall
	position cursor.Cursor
	// skipsConfirmation delays the headers beyond the first page, which precedes the search for a missing range.
	// A cursor that has expired then gets its own status.
	skipsConfirmation bool
	writtenAt         time.Time // zero before the headers
	isStale           bool
}

func (s *eventStream) writePage(page cursor.Page) error {
	if s.skipsConfirmation && len(page.Events) == 0 {
		s.skipsConfirmation = false
		return nil
	}
	if len(page.Events) == 0 {
		return s.writeProgress(page)
	}
	s.skipsConfirmation = false
	for index := range page.Events {
		event := &page.Events[index]
		s.position = page.Cursors[index]
		queuedAt := record.Stamp{UnixMillis: event.Annotation.QueuedUnixMillis}.GetTime()
		stamp := jsonform.NewStamp(event.Stamp.GetTime(), event.Stamp.Writer, queuedAt)
		message := jsonform.NewEvent(&event.Change, stamp, s.position)
		if err := s.writeMessage("id: "+s.position.String()+"\n", message); err != nil {
			return err
		}
	}
	return http.NewResponseController(s.writer).Flush()
}

// writeProgress keeps the ID of a quiet stream ahead of the retention floor.
func (s *eventStream) writeProgress(page cursor.Page) error {
	if page.LogIndex >= s.position.LogIndex() { // otherwise the node lags, or the position is within a transaction
		s.position = cursor.NewAfterIndex(page.LogIndex)
	}
	if time.Since(s.writtenAt) < progressInterval && page.IsStale == s.isStale {
		return nil
	}
	s.isStale = page.IsStale
	fields := "event: progress\nid: " + s.position.String() + "\n"
	if err := s.writeMessage(fields, jsonform.NewProgress(s.position, page.IsStale)); err != nil {
		return err
	}
	return http.NewResponseController(s.writer).Flush()
}

// writeMessage writes the lines in fields, and data as one line of JSON.
func (s *eventStream) writeMessage(fields string, data any) error {
	if s.writtenAt.IsZero() {
		s.writer.Header().Set("Content-Type", "text/event-stream")
		s.writer.Header().Set("Cache-Control", "no-store")
		disableProxyBuffering(s.writer)
		fields = fmt.Sprintf("retry: %d\n%s", reconnectDelay.Milliseconds(), fields)
	}
	s.writtenAt = time.Now()
	encoded, err := json.Marshal(data)
	if err != nil {
		return err
	}
	memory := s.server.service.GetMemory()
	defer memory.HoldSingleEvent(s.caller.Key, 2*len(encoded), s.client.conn.disconnect).Release()
	_, err = fmt.Fprintf(s.writer, "%sdata: %s\n\n", fields, encoded)
	return err
}
