package cursor

import (
	"context"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// WatchFunc runs a watch on a node or through a client.
type WatchFunc = func(context.Context, *protocol.WatchRequest, func(*protocol.WatchResponse) error) error

// Page is a watch response with the position after each of its events.
type Page struct {
	protocol.WatchResponse
	Cursors []Cursor
}

// Follow runs request, and omits the events before start. If start is within a transaction, that must be the one at
// request.StartIndex.
func Follow(
	ctx context.Context, watch WatchFunc, request *protocol.WatchRequest, start Cursor, send func(Page) error,
) error {
	eventsOnly := *request
	eventsOnly.OmitPuts = true
	selection, eventsOnlySelection := hashSelection(request), hashSelection(&eventsOnly)
	if start.skipCount > 0 && start.selection != selection && start.selection != eventsOnlySelection {
		return newOtherSelectionError(start)
	}
	positions := counter{start: start}
	return watch(ctx, request, func(response *protocol.WatchResponse) error {
		positions.last.selection = selection
		if response.IsEventsOnly {
			positions.last.selection = eventsOnlySelection
		}
		// A count of other types of event would skip the wrong ones.
		hasStartIndex := len(response.Events) > 0 && response.Events[0].ModIndex == start.logIndex
		switch {
		case !hasStartIndex || start.skipCount == 0 || start.selection == positions.last.selection:
			return send(positions.assignCursors(response))
		case response.IsEventsOnly:
			return protocol.Errorf(protocol.CodeInvalidArgument,
				"cursor %v is within a transaction of which a restore has kept only the appended events; "+
					"set it to %d to get all of those, or to %d to omit them", start, start.logIndex, start.logIndex+1)
		default:
			return newOtherSelectionError(start)
		}
	})
}

func newOtherSelectionError(start Cursor) error {
	return protocol.Errorf(protocol.CodeInvalidArgument,
		"cursor %v is within a transaction, and is from a watch of other keys or other types of event", start)
}

// counter assigns the cursors of one watch.
type counter struct {
	start Cursor
	// last is after the last event, in the form that it has within a transaction.
	last Cursor
}

// assignCursors returns the events of response that are after the start.
func (c *counter) assignCursors(response *protocol.WatchResponse) Page {
	events := response.Events
	page := Page{WatchResponse: *response, Cursors: make([]Cursor, 0, len(events))}
	for index := range events {
		logIndex := events[index].ModIndex
		if logIndex != c.last.logIndex {
			c.last.logIndex, c.last.skipCount = logIndex, 0
		}
		c.last.skipCount++
		completeIndex := response.LogIndex
		if index+1 < len(events) {
			completeIndex = events[index+1].ModIndex - 1
		}
		switch {
		case logIndex == c.start.logIndex && c.last.skipCount <= c.start.skipCount:
			page.Events = events[index+1:]
		case logIndex <= completeIndex:
			// This form suits any selection, and does not need the log to retain logIndex.
			page.Cursors = append(page.Cursors, NewAfterIndex(logIndex))
		default:
			page.Cursors = append(page.Cursors, c.last)
		}
	}
	return page
}
