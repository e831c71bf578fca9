package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/store"
)

// A gap is withheld if a voter of protocol version 1 holds a part of it, which that voter can send only after its
// upgrade. Readers do not wait for such a gap, but backups, voter removals and `wait` must not take it for lost.

// updateHolders records which voters withhold the gap of planned, for which no source has made an offer.
func (f *Filler) updateHolders(ctx context.Context, planned *plan) {
	gap, role := planned.gap, planned.self.Role
	isNeeded := role == membership.RoleVoter || (role == membership.RoleFollower && !gap.IsOldest)
	if !isNeeded || gap.Through.LogIndex <= max(gap.After.LogIndex, record.InitialLogIndex) {
		return
	}
	var holders []string
	voters := planned.members.FilterByRole(membership.RoleVoter)
	for _, voter := range voters {
		reply := planned.answers[voter.Key]
		// A holder is silent while it restarts for its upgrade.
		isSilentHolder := reply.err != nil && slices.Contains(f.holders[gap], voter.Name)
		isHolder := reply.isUnsupported && !f.lacksGap(ctx, planned, voter.Key)
		if isHolder || isSilentHolder {
			holders = append(holders, voter.Name)
		}
	}
	if f.holders[gap] = holders; len(holders) == 0 {
		delete(f.holders, gap)
	}
	f.publishHolders()
}

func (f *Filler) publishHolders() {
	members := f.config.Store.Members()
	voterCount := len(members.FilterByRole(membership.RoleVoter))
	var withheld, minorityWithheld error
	for gap, holders := range f.holders {
		withheld = newWithheldError(gap, holders)
		if len(holders) <= voterCount/2 {
			minorityWithheld = withheld
		}
	}
	f.config.Store.SetWithheldError(withheld)
	f.updateProgress(func(current *progress) { current.minorityWithheld = minorityWithheld })
}

func newWithheldError(gap store.Gap, holders []string) error {
	return fmt.Errorf("only the voters %s, which run protocol version 1, have the log through index %d; "+
		"upgrade one of them and keep its disk", strings.Join(holders, ", "), gap.Through.LogIndex)
}

// lacksGap reports whether voter denies having the end of the gap of planned.
func (f *Filler) lacksGap(ctx context.Context, planned *plan, voter identity.Key) bool {
	through, role := planned.gap.Through, planned.self.Role
	if !lacksLogIndex(ctx, f.config.Transport, voter, through.LogIndex) {
		return false
	}
	// Version 1 also refuses a watch below an etcd Compact, so its feed must confirm the denial.
	// That question would end a subscription to voter, and the first entry has no events.
	isUpstream := role != membership.RoleVoter && voter == f.config.GetUpstream()
	if isUpstream || through.RaftIndex == 1 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	return feed.LacksLogAfter(ctx, f.config.Transport, role, voter, through.RaftIndex-1)
}

// lacksLogIndex reports whether voter refuses a watch of logIndex as compacted. A log of version 1 has no gaps,
// so it then has no earlier index either.
func lacksLogIndex(ctx context.Context, t *transport.Transport, voter identity.Key, logIndex uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	stream, err := t.OpenStream(ctx, voter, transport.StreamWatch)
	if err != nil {
		return false
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	request := protocol.WatchRequest{
		KeyRange: protocol.NewPrefixRange(nil), StartIndex: logIndex, EndIndex: logIndex, OmitPuts: true, OmitDeletes: true,
	}
	encoded := protocol.AppendWatchRequest(nil, stream.Version(), &request)
	err = errors.Join(stream.WriteFrame(protocol.FrameWatchRequest, encoded), stream.Flush())
	var frameType uint8
	var message []byte
	for err == nil && frameType != protocol.FrameError && frameType != protocol.FrameWatchEnd {
		frameType, message, err = stream.ReadFrame()
	}
	if err != nil || frameType != protocol.FrameError {
		return false
	}
	if _, message, err = protocol.SplitCallID(message); err != nil {
		return false
	}
	refusal, err := protocol.DecodeError(message)
	return err == nil && refusal.Code == protocol.CodeCompacted
}
