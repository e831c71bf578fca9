package cursor

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

const transactionIndex = 5

// newTransactionWatch serves one transaction with a put and two appended events. If isRestored, it lacks the put.
func newTransactionWatch(isRestored bool) WatchFunc {
	return func(_ context.Context, request *protocol.WatchRequest, send sendFunc) error {
		if request.StartIndex > transactionIndex {
			return nil
		}
		if isRestored && !request.OmitPuts {
			return protocol.NewCompactedError(transactionIndex, transactionIndex+1)
		}
		response := &protocol.WatchResponse{LogIndex: transactionIndex}
		for index, key := range []string{"put", "first", "second"} {
			change := record.Change{Kind: record.KindEvent, KeyValue: record.KeyValue{Key: []byte(key)}}
			if change.ModIndex = transactionIndex; index > 0 || !request.OmitPuts {
				response.Events = append(response.Events, protocol.WatchEvent{Change: change})
			}
		}
		return send(response)
	}
}

func TestCursorThatHasCountedAPutSkipsNoRestoredEvent(t *testing.T) {
	follow := func(isRestored bool, start Cursor) (keys []string, cursors []Cursor, err error) {
		request := &protocol.WatchRequest{StartIndex: transactionIndex, IncludeEvents: true}
		watch := SkipGapsBefore(newTransactionWatch(isRestored), transactionIndex+1)
		err = Follow(t.Context(), watch, request, start, func(page Page) error {
			for _, event := range page.Events {
				keys = append(keys, string(event.Key))
			}
			cursors = append(cursors, page.Cursors...)
			return nil
		})
		return keys, cursors, err
	}
	start := NewAfterIndex(transactionIndex - 1)
	_, wholeCursors, err := follow(false, start)
	require.NoError(t, err)
	keys, _, err := follow(true, wholeCursors[0])
	require.ErrorContains(t, err, "set it to 5 to get all of those")
	require.Empty(t, keys)

	keys, restoredCursors, err := follow(true, start)
	require.NoError(t, err)
	require.Equal(t, []string{"first", "second"}, keys)
	keys, _, err = follow(true, restoredCursors[0])
	require.NoError(t, err)
	require.Equal(t, []string{"second"}, keys)
	_, _, err = follow(false, restoredCursors[0])
	require.ErrorContains(t, err, "other types of event")
}
