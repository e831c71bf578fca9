package rpc

import (
	"context"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// A node of protocol version 1 omits the member changes that an upgraded leader has logged. It may serve a watch
// that includes them anyway, because most logs have none: each omission shows as a log index without an event.

// mayReadMemberChanges reports whether node would send every event to this client after its upgrade.
func (c *Client) mayReadMemberChanges(ctx context.Context, node identity.Key) bool {
	c.waitForMembers(ctx)
	members := c.getMembers()
	if members == nil {
		return false
	}
	self, source := members.FindByKey(c.config.Transport.Self()), members.FindByKey(node)
	isAdmin := self != nil && self.IsAdmin() && slices.Contains(self.GetReadPrefixes(), "")
	return isAdmin && source != nil && source.Role.IsFullReplica()
}

// truncateAtOmission ends response before its first log index without an event, and returns the refusal of that index.
// It returns nil if the response of node has none, or if the watch does not expect an event at every index.
func (w *watch) truncateAtOmission(ctx context.Context, node identity.Key, response *protocol.WatchResponse) error {
	if !w.request.IncludeMemberChanges || !w.request.IsForWholeLog() || w.request.OmitDeletes {
		return nil
	}
	if w.request.StartIndex == 0 { // the first response only tells where the watch starts
		return nil
	}
	nextIndex, eventCount := max(w.request.StartIndex, record.InitialLogIndex+1), 0
	if w.partialCount > 0 {
		nextIndex++
	}
	for _, event := range response.Events {
		if event.ModIndex > nextIndex {
			break
		}
		nextIndex, eventCount = max(nextIndex, event.ModIndex+1), eventCount+1
	}
	isComplete := eventCount == len(response.Events) && response.LogIndex < nextIndex
	isAfterEnd := w.request.EndIndex != 0 && nextIndex > w.request.EndIndex
	if isComplete || isAfterEnd || !w.client.mayReadMemberChanges(ctx, node) {
		return nil
	}
	response.Events, response.LogIndex = response.Events[:eventCount], nextIndex-1
	refusal := protocol.Errorf(protocol.CodeUnsupported, "log index %d is a member change, which a node of protocol "+
		"version 1 cannot send; use an upgraded node, or continue at index %d", nextIndex, nextIndex+1)
	refusal.Index = nextIndex + 1
	return interruption{refusal}
}
