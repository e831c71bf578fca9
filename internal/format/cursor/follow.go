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
	selection := hashSelection(request)
	if start.skipCount > 0 && start.selection != selection {
		return protocol.Errorf(protocol.CodeInvalidArgument,
			"cursor %v is within a transaction, and is from a watch of other keys or other types of event", start)
	}
	positions := counter{start: start, last: Cursor{selection: selection}}
	return watch(ctx, request, func(response *protocol.WatchResponse) error {
		return send(positions.assignCursors(response))
	})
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
