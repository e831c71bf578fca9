package backfill

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/store"
)

// A gap is withheld if a voter of protocol version 1 holds a part of it, which that voter can send only after its
// upgrade, or if a silent voter may have its only copy. Readers do not wait for such a gap, but backups,
// voter removals and `wait` must not take it for lost.

// holding is what a voter has last said about a gap.
type holding uint8

const (
	holdingUnknown holding = iota
	holdingDenied
	holdingConfirmed
)

// gapHolders describes the voters that may withhold one gap.
type gapHolders struct {
	holdings map[identity.Key]holding
	// confirmedNames hold the gap, and silentNames have never answered.
	confirmedNames, silentNames []string
}

func (h gapHolders) isWithheld() bool { return len(h.confirmedNames)+len(h.silentNames) > 0 }

// updateHolders records which voters withhold the gap of planned, for which no source has made an offer.
func (f *Filler) updateHolders(ctx context.Context, planned *plan) {
	gap, role := planned.gap, planned.self.Role
	isNeeded := role == membership.RoleVoter || (role == membership.RoleFollower && !gap.IsOldest)
	if !isNeeded || gap.Through.LogIndex <= max(gap.After.LogIndex, record.InitialLogIndex) {
		return
	}
	holders := gapHolders{holdings: map[identity.Key]holding{}}
	for _, voter := range planned.members.FilterByRole(membership.RoleVoter) {
		state := holdingDenied
		switch reply := planned.answers[voter.Key]; {
		case reply.err != nil: // a holder is silent while it restarts for its upgrade
			state = f.holders[gap].holdings[voter.Key]
		case reply.isUnsupported && !f.lacksGap(ctx, planned, voter.Key):
			state = holdingConfirmed
		}
		holders.holdings[voter.Key] = state
		if state == holdingConfirmed {
			holders.confirmedNames = append(holders.confirmedNames, voter.Name)
		}
		if state == holdingUnknown && !voter.Learner && f.mayHaveSingleCopy(planned) {
			holders.silentNames = append(holders.silentNames, voter.Name)
		}
	}
	f.holders[gap] = holders
	f.publishHolders(planned.members)
}

// mayHaveSingleCopy reports whether a silent voter may hold the gap of planned although a majority lacks it.
func (f *Filler) mayHaveSingleCopy(planned *plan) bool {
	local := f.config.Store
	if local.ClusterVersion() == version.V1 {
		return true // voters of protocol version 1 do not copy the log from each other
	}
	// Every founder of a restored cluster began with the same log.
	return planned.getVerdict() == verdictLikely && planned.gap.Through.RaftIndex > local.FoundingIndex()
}

func (f *Filler) publishHolders(members *membership.List) {
	voterCount := len(members.FilterByRole(membership.RoleVoter))
	self := members.FindByKey(f.config.Transport.Self())
	isVoter := self != nil && self.Role == membership.RoleVoter
	var withheld, minorityWithheld error
	for gap, holders := range f.holders {
		if !holders.isWithheld() {
			continue
		}
		withheld = newWithheldError(gap, holders)
		if count := len(holders.confirmedNames); count <= voterCount/2 && (count > 0 || isVoter) {
			minorityWithheld = withheld
		}
	}
	f.config.Store.SetWithheldError(withheld)
	f.updateProgress(func(current *progress) {
		current.withheld, current.minorityWithheld, current.membersVersion = withheld, minorityWithheld, members.Version()
	})
}

func newWithheldError(gap store.Gap, holders gapHolders) error {
	if len(holders.confirmedNames) == 0 {
		return fmt.Errorf("only the voters %s, which do not answer, may have the log through index %d; start them, "+
			"or accept the loss with `peerlog member remove --force`",
			strings.Join(holders.silentNames, ", "), gap.Through.LogIndex)
	}
	return fmt.Errorf("only the voters %s, which run protocol version 1, have the log through index %d; "+
		"upgrade one of them and keep its disk", strings.Join(holders.confirmedNames, ", "), gap.Through.LogIndex)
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
