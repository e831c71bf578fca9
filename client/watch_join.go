package client

import (
	"context"

	"github.com/delvane/peerlog/internal/format/cursor"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// maxJoinedBytes bounds the keys and values that a watch holds to deliver one transaction whole.
const maxJoinedBytes = 256 << 20

// joinResponses returns a watch whose responses hold whole transactions.
func joinResponses(watch cursor.WatchFunc) cursor.WatchFunc {
	return func(ctx context.Context, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error) error {
		var joiner responseJoiner
		return watch(ctx, request, func(response *protocol.WatchResponse) error {
			if isComplete, err := joiner.joinResponse(response); !isComplete {
				return err
			}
			return send(response)
		})
	}
}

// responseJoiner joins the responses over which a node has split a transaction.
type responseJoiner struct {
	events    []protocol.WatchEvent
	sizeBytes int
}

// joinResponse keeps the events of a partial response. It gives them to the response that completes their
// transaction, and reports whether response is now one to deliver.
func (j *responseJoiner) joinResponse(response *protocol.WatchResponse) (isComplete bool, err error) {
	if len(j.events) == 0 && !response.IsPartial() {
		return true, nil
	}
	if len(response.Events) == 0 {
		return false, nil // its LogIndex would cover kept events of earlier transactions
	}
	j.events = append(j.events, response.Events...)
	if !response.IsPartial() {
		response.Events, *j = j.events, responseJoiner{}
		return true, nil
	}
	for _, event := range response.Events {
		j.sizeBytes += len(event.Key) + len(event.Value)
		if event.Previous != nil {
			j.sizeBytes += len(event.Previous.Key) + len(event.Previous.Value)
		}
	}
	if j.sizeBytes > maxJoinedBytes {
		return false, protocol.Errorf(protocol.CodeTooLarge,
			"the events of log index %d exceed the %d bytes of one batch; use Watch or WithPartialBatches",
			response.LogIndex+1, maxJoinedBytes)
	}
	return false, nil
}
