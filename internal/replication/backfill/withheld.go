package backfill

import (
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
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
	// oldestIndexes has the first log index of the gap that each confirmed voter holds.
	oldestIndexes map[identity.Key]uint64
	// confirmedNames hold the most of the gap, and silentNames have never answered.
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
	holders := gapHolders{holdings: map[identity.Key]holding{}, oldestIndexes: map[identity.Key]uint64{}}
	lowestIndex := uint64(math.MaxUint64)
	for _, voter := range planned.members.FilterByRole(membership.RoleVoter) {
		state, oldestIndex := holdingDenied, uint64(0)
		switch reply := planned.answers[voter.Key]; {
		case reply.err != nil: // a holder is silent while it restarts for its upgrade
			state, oldestIndex = f.holders[gap].holdings[voter.Key], f.holders[gap].oldestIndexes[voter.Key]
		}
		holders.holdings[voter.Key], holders.oldestIndexes[voter.Key] = state, oldestIndex
		if state == holdingConfirmed && oldestIndex < lowestIndex {
			lowestIndex, holders.confirmedNames = oldestIndex, nil
		}
		if state == holdingConfirmed && oldestIndex == lowestIndex {
			holders.confirmedNames = append(holders.confirmedNames, voter.Name)
		}
		if state == holdingUnknown && !voter.Learner && f.mayHaveSingleCopy(planned, voter.Key) {
			holders.silentNames = append(holders.silentNames, voter.Name)
		}
	}
	f.holders[gap] = holders
	f.publishHolders(planned.members)
}

// mayHaveSingleCopy reports whether the silent voter may hold the gap of planned although a majority lacks it.
// Voters of protocol version 1 do not copy the log from each other.
func (f *Filler) mayHaveSingleCopy(planned *plan, voter identity.Key) bool {
	local := f.config.Store
	if local.ClusterVersion() == version.V1 {
		return true
	}
	isVoter, own := planned.self.Role == membership.RoleVoter, local.GetRetention()
	if isVoter && (planned.isDroppedByRetention(own) || f.isDenialValid(planned.gap, voter)) {
		return false
	}
	// The peers' disks may have been full too. Each would then be complete only because another one was.
	if isVoter && local.HasDroppedForDiskSpace() && !planned.isDroppedByPeer(own) {
		return !planned.gap.IsOldest || !f.isCoveredByOwnLog(voter)
	}
	return planned.getVerdict() == verdictLikely || isVoter && !planned.isBeyondRetention(own)
}

// isDenialValid reports whether every voter has once denied having gap, and voter has not reported a part of it since.
// A salvage or a returned volume can give a voter entries that it has denied.
func (f *Filler) isDenialValid(gap store.Gap, voter identity.Key) bool {
	throughIndex := gap.Through.RaftIndex
	return gap.IsOldest && f.config.Store.HasSavedDenial(throughIndex) &&
		!f.getVoterLogs()[voter].hasEntriesThrough(throughIndex)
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
