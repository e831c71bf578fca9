package cursor

import (
	"context"
	"errors"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

type sendFunc = func(*protocol.WatchResponse) error

// StartAtOldest returns a watch that skips the expired start of the log. Once it has passed a log index,
// a gap is an error. That includes the gap after the appended events that a restore has kept, which it delivers first.
func StartAtOldest(watch WatchFunc) WatchFunc {
	return func(ctx context.Context, request *protocol.WatchRequest, send sendFunc) error {
		attempt := *request
		attempt.StartIndex = max(attempt.StartIndex, record.InitialLogIndex+1)
		if attempt.EndIndex != 0 && attempt.EndIndex < attempt.StartIndex {
			return watch(ctx, request, send)
		}
		attempt.StartsAtOldest = !attempt.EndsAtOfflineGap // that reader must not take a pending gap for the start
		for {
			hasAdvanced := false
			err := watch(ctx, &attempt, func(response *protocol.WatchResponse) error {
				if len(response.Events) == 0 && response.LogIndex+1 < attempt.StartIndex {
					return nil // the node has yet to learn where the log starts
				}
				hasAdvanced = hasAdvanced || len(response.Events) > 0 || response.LogIndex >= attempt.StartIndex
				return send(response)
			})
			availableIndex := getAvailableIndex(err)
			if hasAdvanced || availableIndex <= attempt.StartIndex {
				return err
			}
			switch hasEvents, err := sendAppendedEvents(ctx, watch, attempt, availableIndex, send); {
			case err != nil:
				return err
			case hasEvents:
				return newEventsOnlyError(availableIndex)
			case attempt.EndIndex != 0 && attempt.EndIndex < availableIndex:
				return nil
			}
			attempt.StartIndex = availableIndex
		}
	}
}

func newEventsOnlyError(availableIndex uint64) error {
	err := protocol.Errorf(protocol.CodeCompacted, "the log before index %d has only appended events, which were "+
		"delivered, and lacks its puts, its deletes and any lost writes; the oldest complete index is %[1]d", availableIndex)
	err.Index = availableIndex
	return err
}

// SkipGapsBefore returns a watch that continues after each gap that ends before logIndex.
// It delivers the appended events that such a range still has.
func SkipGapsBefore(watch WatchFunc, logIndex uint64) WatchFunc {
	return func(ctx context.Context, request *protocol.WatchRequest, send sendFunc) error {
		attempt := *request
		for {
			nextIndex := attempt.StartIndex
			err := watch(ctx, &attempt, func(response *protocol.WatchResponse) error {
				nextIndex = max(nextIndex, response.LogIndex+1)
				return send(response)
			})
			availableIndex := getAvailableIndex(err)
			if availableIndex <= nextIndex || availableIndex > logIndex {
				return err
			}
			attempt.StartsAtOldest = attempt.StartsAtOldest && nextIndex == attempt.StartIndex
			attempt.StartIndex = max(nextIndex, 1)
			if _, err := sendAppendedEvents(ctx, watch, attempt, availableIndex, send); err != nil {
				return err
			}
			if attempt.EndIndex != 0 && attempt.EndIndex < availableIndex {
				return nil
			}
			attempt.StartIndex = availableIndex
		}
	}
}

// getAvailableIndex returns the log index after the gap that err reports, or 0.
func getAvailableIndex(err error) uint64 {
	if refusal, isTyped := errors.AsType[*protocol.Error](err); isTyped && refusal.Code == protocol.CodeCompacted {
		return refusal.Index
	}
	return 0
}

// sendAppendedEvents delivers what the log has of request before availableIndex, where it lacks the puts and deletes.
// It sends no response before the first event, so a reader that gets none keeps its position.
func sendAppendedEvents(
	ctx context.Context, watch WatchFunc, request protocol.WatchRequest, availableIndex uint64, send sendFunc,
) (hasEvents bool, err error) {
	if !request.IncludeEvents || request.OmitPuts && request.OmitDeletes {
		return false, nil
	}
	request.OmitPuts, request.OmitDeletes = true, true
	if request.EndIndex == 0 || request.EndIndex >= availableIndex {
		request.EndIndex = availableIndex - 1
	}
	for request.StartIndex <= request.EndIndex {
		nextIndex := request.StartIndex
		err := watch(ctx, &request, func(response *protocol.WatchResponse) error {
			nextIndex = max(nextIndex, response.LogIndex+1)
			if len(response.Events) == 0 {
				return nil
			}
			if !hasEvents { // a watch begins with an empty response
				hasEvents = true
				if err := send(&protocol.WatchResponse{LogIndex: response.Events[0].ModIndex - 1}); err != nil {
					return err
				}
			}
			response.IsEventsOnly = true
			return send(response)
		})
		if request.StartIndex = getAvailableIndex(err); request.StartIndex <= nextIndex {
			return hasEvents, err
		}
	}
	return hasEvents, nil
}
