package client

import (
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// ClusterWriter is the [Event.Writer] of a change that no member made, such as the expiry of a lease.
const ClusterWriter = record.ClusterWriter

// Purpose is what the leader knew about the change of an [Event].
type Purpose = record.Purpose

// The purposes of a change.
const (
	PurposeUnknown   = record.PurposeUnknown   // a node below protocol version 3 has written, filtered or sent it
	PurposePlain     = record.PurposePlain     // none of those below
	PurposeDequeue   = record.PurposeDequeue   // the delete of a job's key by [Client.Claim]
	PurposeClaim     = record.PurposeClaim     // the put of the claimed key
	PurposeSupersede = record.PurposeSupersede // a put that keeps the claimed job of its key from returning
	PurposeCursor    = record.PurposeCursor    // the put with which [Client.ConsumeLog] saves its position
	// PurposePossibleCursor is a put of a client of protocol version 2 that may be that of [Client.ConsumeLog].
	PurposePossibleCursor = record.PurposePossibleCursor
)

// MemberDiff is the change of one member. Before is nil if it was added, and After if it was removed.
type MemberDiff struct {
	Before *Member `json:"before"`
	After  *Member `json:"after"`
}

// Since omits the events whose [Event.Time] is before the millisecond of start. Unless another option sets the
// start index, the node searches its log for it. If the log does not reach back to start, the error is [ErrCompacted].
func Since(start time.Time) WatchOption {
	return func(request *watchOptions) { request.SinceUnixMillis = max(start.UnixMilli(), 1) }
}

// OnlyMemberChanges delivers an [EventMemberChange] for each member that was added, updated or
// removed, instead of the changes of keys. It needs the admin grant.
func OnlyMemberChanges() WatchOption {
	return func(request *watchOptions) {
		OnlyAppended()(request)
		request.KeyRange = protocol.KeyRange{}
	}
}

// WithMemberChanges adds an [EventMemberChange] for each changed member to a watch of every key with [WithAppended],
// which then has an event at every log index. It has no effect without the admin grant, or on a leaf.
func WithMemberChanges() WatchOption {
	return func(request *watchOptions) { request.IncludeMemberChanges = true }
}

func decodeMemberChanges(events []Event) error {
	for index := range events {
		event := &events[index]
		if event.Type != EventAppend || event.Key != "" {
			continue
		}
		diff, err := membership.DecodeDiff(event.Value)
		if err != nil {
			return err
		}
		event.Type, event.Value = EventMemberChange, nil
		event.Member = &MemberDiff{Before: diff.Before, After: diff.After}
	}
	return nil
}
