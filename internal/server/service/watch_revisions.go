package service

import (
	"context"
	"errors"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/state/watch"
	"github.com/delvane/peerlog/internal/storage/store"
)

// WatchRevisions is Watch as etcd defines it: a start in the future waits, and a compaction request hides
// the revisions before it, previous values included.
//
// An etcd client takes CodeCompacted for a fact about the cluster, so a range that this node lacks comes from the
// voters. It has no mark for a missing previous value, so the watch ends with CodeCompacted before such an event.
func (s *Service) WatchRevisions(
	ctx context.Context, caller Caller, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error,
) error {
	if err := s.checkWatch(ctx, caller, request); err != nil {
		return err
	}
	if err := s.admitWatch(caller); err != nil {
		return err
	}
	defer s.limits.watches.Release(caller.Key, 1)
	if request.StartIndex != 0 {
		if err := kv.CheckNotCompacted(s.config.Store, request.StartIndex); err != nil {
			return convertError(ctx, err)
		}
	}
	ctx = s.addGapSource(ctx)
	if !request.PreviousValue {
		return s.runWatch(ctx, caller, request, send)
	}
	return s.runWatch(ctx, caller, request, func(response *protocol.WatchResponse) error {
		return s.sendWithPreviousValues(ctx, response, send)
	})
}

// WatchWholeLog is Watch for a caller that asks no other node, so a range that this one lacks comes from the voters.
func (s *Service) WatchWholeLog(
	ctx context.Context, caller Caller, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error,
) error {
	return s.Watch(s.addGapSource(ctx), caller, request, send)
}

func (s *Service) addGapSource(ctx context.Context) context.Context {
	if client, isRemote := s.forwarder.(*rpc.Client); isRemote {
		return watch.WithGapSource(ctx, client.Watch)
	}
	return ctx
}

// sendWithPreviousValues sends response, or only its revisions before the first that lacks a previous value.
func (s *Service) sendWithPreviousValues(
	ctx context.Context, response *protocol.WatchResponse, send sendWatchResponse,
) error {
	hiddenCount, err := s.hideCompactedValues(response.Events)
	if err != nil {
		return convertError(ctx, err)
	}
	visible := response.Events[hiddenCount:]
	index := slices.IndexFunc(visible, func(event protocol.WatchEvent) bool {
		return event.HasPrevious() && event.Previous == nil
	})
	if index < 0 {
		return send(response)
	}
	incomplete := visible[index]
	earlierCount := slices.IndexFunc(response.Events, func(event protocol.WatchEvent) bool {
		return event.ModIndex == incomplete.ModIndex
	})
	if earlierCount > 0 {
		earlier := &protocol.WatchResponse{LogIndex: incomplete.ModIndex - 1, Events: response.Events[:earlierCount]}
		if err := send(earlier); err != nil {
			return err
		}
	}
	return s.newPreviousValueError(ctx, &incomplete)
}

// newPreviousValueError names the first revision after that of incomplete whose previous values remain.
func (s *Service) newPreviousValueError(ctx context.Context, incomplete *protocol.WatchEvent) error {
	availableIndex := incomplete.ModIndex + 1
	query := store.Query{AtIndex: incomplete.ModIndex - 1, KeysOnly: true}
	_, _, err := s.config.Store.WithContext(ctx).Get(incomplete.Key, query)
	if refusal, isTyped := errors.AsType[*protocol.Error](err); isTyped && refusal.Code == protocol.CodeCompacted {
		availableIndex = max(availableIndex, refusal.Index+1)
	}
	return protocol.NewCompactedError(incomplete.ModIndex, availableIndex)
}

// hideCompactedValues removes each previous value that a compaction request hides from a read just before its event,
// as etcd does. Those are the first hiddenCount events.
func (s *Service) hideCompactedValues(events []protocol.WatchEvent) (hiddenCount int, err error) {
	for index := range events {
		err := kv.CheckNotCompacted(s.config.Store, events[index].ModIndex-1)
		if protocol.GetCode(err) != protocol.CodeCompacted {
			return index, err
		}
		events[index].Previous = nil
	}
	return len(events), nil
}
