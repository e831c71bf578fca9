package core

import (
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A recovery quorum is one of the applied list, which an old disk can bring back. R6 is safe while the bad disks
// are a minority of that list too. A list of one or two voters has no such minority, so from cluster version 3 on
// no voter change leads into or out of one. This file has the checks for the lists that those rules do not cover.

// RecoveryWaitTicks is for how long a recovery quorum gives a newer cluster the time to reach it.
const RecoveryWaitTicks = 10 * ElectionTicks

// hasUnverifiedSmallList reports whether this voter is unverified, and has a list of one or two voters.
func (e *election) hasUnverifiedSmallList() bool {
	return len(e.voters) < membership.MinChangeableVoterCount && e.local.diskStatus == DiskUnverified
}

// needsConfirmation reports whether the list may be one that the cluster has outgrown. Below cluster version 3
// a list of one or two could grow, and an image from before that would elect a leader without the later writes.
func (e *election) needsConfirmation(responses tally) bool {
	isSmall := len(e.voters) < membership.MinChangeableVoterCount
	couldGrow := isSmall && e.local.getApplied().ClusterVersion < version.V3
	return couldGrow && responses.unverifiedCount > 0 && !e.config.ConfirmsVoters
}

// isListInDoubt reports whether the recovery quorum grants must not elect this voter yet.
func (e *election) isListInDoubt(grants tally) bool {
	if e.recoveryTick == 0 {
		e.recoveryTick = max(e.now, 1)
	}
	waitedTicks := e.now - e.recoveryTick
	switch {
	case e.needsConfirmation(grants):
		return true
	case e.source.hasUnlistedSource():
		// A voter that only a newer list has is ahead, and this voter gets the time to copy that list.
		return waitedTicks <= 2*RecoveryWaitTicks
	case e.hasUnverifiedSmallList():
		// This disk may precede a succession, which the successor's nodes get the time to present.
		return waitedTicks <= RecoveryWaitTicks
	default:
		return false
	}
}
