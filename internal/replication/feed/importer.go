package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// FormerLog describes what the install of a snapshot would keep of the log from before a repair.
type FormerLog struct {
	// End is its last position, which Upstream has not contradicted. It is zero if nothing remains.
	End      store.Position
	Upstream identity.Key
	// Filter is that of the snapshot.
	Filter store.Filter
}

// CheckFormerLogFunc precedes each install, and may drop the former log. After an error the install is repeated.
type CheckFormerLogFunc func(context.Context, FormerLog) error

// importer stages and installs the snapshots of one subscription. Only the applier calls it.
type importer struct {
	link     *link
	progress *progressTracker

	staged      *store.Import // nil outside a snapshot
	resumeIndex atomic.Uint64 // see ping
	// isUpstreamCurrent means that the upstream confirmed a ReadIndex after its offer. It is asked after a conflict.
	isUpstreamCurrent bool
	// comparedPosition is the end of the former log of a repair that the upstream was last asked to compare.
	comparedPosition store.Position
	offeredFilter    store.Filter
}

func (i *importer) isActive() bool { return i.staged != nil }

func (i *importer) applyMessage(ctx context.Context, m message) error {
	switch {
	case m.messageType == messageSnapshotOffer && !i.isActive():
		return i.acceptOffer(ctx, m.payload)
	case m.messageType == messageChunk && i.isActive():
		return i.addChunk(m.payload)
	case m.messageType == messageSnapshotEnd && i.isActive() && i.staged.IsComplete():
		return i.installSnapshot(ctx)
	}
	return newUnexpectedMessageError(m.messageType)
}

func (i *importer) acceptOffer(ctx context.Context, payload []byte) error {
	r := i.link.receiver
	filter, err := wire.Decode(payload, engine.ReadFilter)
	if err != nil {
		return err
	}
	i.offeredFilter = filter
	i.link.suspendFlow()
	r.sources.setInSnapshot(true, time.Now())
	if i.staged, err = r.replica.openImport(filter); err != nil {
		return i.reportError(err)
	}
	i.progress.setPhase(phaseSnapshot)
	// The reply must precede the chunks, which would block it in a full queue.
	if r.conflicts.hasConflict(r.replica.store.Position().RaftIndex) {
		readCtx, cancel := context.WithTimeout(ctx, joinTimeout)
		_, err := r.reads.request(readCtx)
		cancel()
		i.isUpstreamCurrent = err == nil
	}
	return i.link.conn.WriteMessage(messageCursor, i.staged.Cursor())
}

func (i *importer) addChunk(payload []byte) error {
	if err := i.staged.Add(payload); err != nil {
		return i.reportError(err)
	}
	resumeIndex, _ := i.link.receiver.replica.store.GetStagedProgress()
	i.resumeIndex.Store(resumeIndex)
	i.progress.observeChunk(i.staged.Progress())
	return nil
}

func (i *importer) installSnapshot(ctx context.Context) error {
	if isRequested, err := i.requestFormerLogComparison(); isRequested || err != nil {
		return err
	}
	r := i.link.receiver
	if r.checkFormerLog != nil {
		position, err := i.staged.FindFormerPosition()
		if err == nil {
			err = r.checkFormerLog(ctx, FormerLog{End: position, Upstream: i.link.getKey(), Filter: i.offeredFilter})
		}
		if err != nil {
			return i.reportError(err)
		}
	}
	i.progress.setPhase(phaseInstall)
	if err := r.replica.installSnapshot(i.staged); err != nil {
		return i.reportError(err)
	}
	i.close()
	r.logger.Info("installed a snapshot",
		"upstream", i.link.getKey().ShortString(), "log_index", r.replica.store.Position().LogIndex)
	r.updateStatus(func(status *Status) { status.SnapshotCount++ })
	i.progress.setPhase(phaseEntries)
	r.sources.setInSnapshot(false, time.Now())
	return i.link.sendStart()
}

// requestFormerLogComparison delays the install that would make the former log of a repair readable. It sends the end
// of that log as a start with the empty filter, which an upstream of any version compares with its history. The
// upstream then reports a divergence, or offers the snapshot again, which resumes at its end.
func (i *importer) requestFormerLogComparison() (isRequested bool, err error) {
	if snapshot.IsSameFilter(i.offeredFilter, store.Filter{}) { // such a log has no write
		return false, nil
	}
	position, err := i.staged.FindFormerPosition()
	if err != nil {
		return false, i.reportError(err)
	}
	if position.RaftIndex == 0 || position == i.comparedPosition {
		return false, nil
	}
	i.comparedPosition = position
	i.close()
	return true, i.link.conn.WriteMessage(messageStart, startRequest{position: position}.encode())
}

// close keeps what was staged for a later subscription.
func (i *importer) close() {
	if i.isActive() {
		i.link.receiver.replica.closeImport(i.staged)
		i.staged = nil
	}
}

// recordConflict records that the upstream's snapshot contradicts the store, and reports whether the store is wrong.
// An upstream that is not current may have a lost history, and a single current one may have damaged values.
func (i *importer) recordConflict() (hasDiverged bool) {
	r, key := i.link.receiver, i.link.getKey()
	currentCount := r.conflicts.addConflict(key, r.replica.store.Position().RaftIndex, i.isUpstreamCurrent)
	if currentCount == 0 || !i.isUpstreamCurrent {
		return false
	}
	isOtherVoter := func(voter *membership.Member) bool {
		return !voter.Learner && voter.Key != key && voter.Key != r.transport.Self()
	}
	return currentCount > 1 || !slices.ContainsFunc(r.getMembers().FilterByRole(membership.RoleVoter), isOtherVoter)
}

func (i *importer) reportError(err error) error {
	isConflict := errors.Is(err, store.ErrHeldValuesDiffer) || errors.Is(err, store.ErrSnapshotTermBehind)
	if isConflict && i.recordConflict() {
		return markFatal(fmt.Errorf("%w: upstream %s: %w", ErrDiverged, i.link.getKey().ShortString(), err))
	}
	i.link.receiver.logger.Warn("cannot store a snapshot", "upstream", i.link.getKey().ShortString(), "error", err)
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("store snapshot: %w", err)
	}
	full := diskFullError{neededBytes: minNeededBytes, cause: err}
	if i.isActive() {
		doneBytes, totalBytes := i.staged.Progress()
		full.neededBytes = max(totalBytes-doneBytes, minNeededBytes)
	}
	return full
}
