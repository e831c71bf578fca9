package service

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/watch"
)

type sendWatchResponse = func(*protocol.WatchResponse) error

// omitEarlierEvents keeps the events whose time is unknown. Earlier ones can follow
// the start of a watch, because a wall clock can step back.
func omitEarlierEvents(sinceUnixMillis int64, send sendWatchResponse) sendWatchResponse {
	return func(response *protocol.WatchResponse) error {
		response.Events = slices.DeleteFunc(response.Events, func(event protocol.WatchEvent) bool {
			return event.Stamp.UnixMillis != 0 && event.Stamp.UnixMillis < sinceUnixMillis
		})
		return send(response)
	}
}

// watchSince runs request from the first log index that its time may select.
func (s *Service) watchSince(
	ctx context.Context, caller Caller, request *protocol.WatchRequest, send sendWatchResponse,
) error {
	searchCtx, finish, err := s.registerBlocking(ctx)
	if err != nil {
		return err
	}
	resolved := *request
	resolved.StartIndex, err = s.hub.FindStartIndex(watch.WithOwner(searchCtx, caller.Key), request)
	if err != nil {
		err = convertError(searchCtx, err)
	}
	finish()
	if err != nil {
		return err
	}
	if request.EndIndex != 0 && resolved.StartIndex > request.EndIndex {
		return send(&protocol.WatchResponse{LogIndex: request.EndIndex})
	}
	isConfirmed := false
	err = s.runWatch(ctx, caller, &resolved, func(response *protocol.WatchResponse) error {
		isConfirmed = true
		return send(response)
	})
	if refusal, ok := errors.AsType[*protocol.Error](err); ok && refusal.Code == protocol.CodeCompacted && !isConfirmed {
		since := time.UnixMilli(request.SinceUnixMillis).UTC().Format(time.RFC3339)
		explained := protocol.Errorf(protocol.CodeCompacted,
			"the log does not reach back to %s; the next available log index is %d", since, refusal.Index)
		explained.Index = refusal.Index
		return explained
	}
	return err
}

// addMemberChanges extends the range of a watch of the whole log to the empty topic, if it asks for that and may.
func (s *Service) addMemberChanges(caller Caller, request *protocol.WatchRequest) *protocol.WatchRequest {
	if !request.IncludeMemberChanges || !request.IsForWholeLog() || s.authorizeMemberChanges(caller) != nil {
		return request
	}
	extended := *request
	extended.Key = nil
	return &extended
}

func (s *Service) authorizeMemberChanges(caller Caller) error {
	access, err := s.resolveAccess(caller, protocol.Origin{})
	if err != nil {
		return err
	}
	// Whoever may change the members may read their changes.
	if err := access.Authorize(&protocol.Request{Kind: protocol.KindChangeMembers}); err != nil {
		return err
	}
	if !s.config.Store.Filter().IsFull() {
		return protocol.Errorf(protocol.CodeNotHeld, "this node holds no member changes; ask a voter or a follower")
	}
	return nil
}
