package rpc

import (
	"errors"
	"slices"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// writeFence is the client's side of protocol.Fence. Client.mutex guards it. It keeps two rules:
//
//   - A write that starts after an unknown outcome has a higher epoch than every attempt of the abandoned write.
//   - No attempt takes a faster path than a pending one with a lower epoch, unless that one has a fast path too. The
//     leader cannot tell a pending attempt from an abandoned one, so it would refuse it after its whole upload.
type writeFence struct {
	current protocol.Fence
	isUsed  bool // an attempt has carried current.ID
	// recordedEpoch is the highest epoch that the cluster is known to have committed.
	recordedEpoch uint64

	// revocationEpoch excludes every abandoned revocation. It is 0 once a renewal with it has succeeded.
	revocationEpoch        uint64
	pendingRevocationCount int

	// singlePathCount counts the attempts in flight that may not be spread, and outdatedCount those of them whose
	// epoch is below the current one.
	singlePathCount, outdatedCount int

	// inherited has the fences of ended processes that the cluster is not known to have raised. No write starts before.
	inherited []protocol.Fence
	// raisingCount counts the pending requests that raise them.
	raisingCount int
}

func newWriteFence(inherited []protocol.Fence, isLinked bool) writeFence {
	id := protocol.NewFenceID()
	if isLinked {
		id = protocol.LinkFenceID(id)
	}
	return writeFence{current: protocol.Fence{ID: id}, inherited: slices.Clone(inherited)}
}

// resume replaces the new fence by that of an ended process, which may have abandoned a revocation too.
func (f *writeFence) resume(continued protocol.Fence) {
	f.current, f.revocationEpoch = continued, continued.Epoch
}

// adopt takes the epoch of a refusal. It is above the current one only if the fence is linked or resumed.
func (f *writeFence) adopt(epoch uint64) {
	if epoch > f.current.Epoch {
		f.current.Epoch = epoch - 1
		f.raise()
	}
}

// raise makes every later attempt exclude those that were sent so far.
func (f *writeFence) raise() {
	f.current.Epoch++
	f.outdatedCount = f.singlePathCount
	if f.pendingRevocationCount > 0 {
		f.revocationEpoch = f.current.Epoch
	}
}

// allowsSpreading reports whether a new attempt may take another path than the pending ones.
func (f *writeFence) allowsSpreading() bool { return f.outdatedCount == 0 }

// getRenewalFence returns the fence that makes a renewal exclude the abandoned revocations, or zero. It is not the
// current one: a renewal overtakes the leader's queue, so after any timeout it would exclude the queued writes.
func (f *writeFence) getRenewalFence() protocol.Fence {
	if f.revocationEpoch == 0 {
		return protocol.Fence{}
	}
	return protocol.Fence{ID: f.current.ID, Epoch: f.revocationEpoch}
}

func (f *writeFence) startCall(started *call) {
	switch {
	case started.purpose == purposeFence:
	case started.kind == protocol.KindRevokeLease:
		f.pendingRevocationCount++
	case started.kind == protocol.KindRenewLease && f.revocationEpoch != 0:
		started.id.Fence = f.getRenewalFence()
	}
}

// startAttempt gives the current fence to the attempt of write that is about to be sent, and to its copy.
// The first one selects the shared fence if a leader may have version 2, and so would ignore a link.
func (f *writeFence) startAttempt(write *call, clusterVersion version.Protocol) {
	if !f.isUsed && f.current.IsLinked() && clusterVersion < version.V3 {
		f.current.ID = protocol.AliasFenceID(f.current.ID)
	}
	f.isUsed = true
	write.id.Fence = f.current
	if !write.isSpreadable() {
		write.countedBy = f
		f.singlePathCount++
	}
}

// endAttempt follows each startAttempt that has set write.countedBy.
func (f *writeFence) endAttempt(write *call) {
	write.countedBy = nil
	f.singlePathCount--
	if write.id.Fence.Epoch < f.current.Epoch {
		f.outdatedCount--
	}
}

// finishCall updates the fence with the result of finished.
func (f *writeFence) finishCall(finished *call) {
	sent := finished.id.Fence
	isEvaluated := finished.err == nil || protocol.GetCode(finished.err).ReportsAbsence()
	switch {
	case finished.purpose == purposeFence:
		f.raisingCount--
		if isEvaluated {
			f.inherited = slices.DeleteFunc(f.inherited, func(other protocol.Fence) bool { return other == sent })
		}
		return
	case finished.effect != effectOnce:
	case isEvaluated:
		f.recordedEpoch = max(f.recordedEpoch, sent.Epoch)
	case finished.retry.isUnknown:
		f.raise()
	}
	switch {
	case finished.kind == protocol.KindRevokeLease:
		f.pendingRevocationCount--
	case finished.kind == protocol.KindRenewLease && finished.err == nil && sent.Epoch == f.revocationEpoch:
		f.revocationEpoch = 0 // it is committed, so later renewals may skip the log again
	}
}

// passInheritedFencesLocked reports whether waiting may be sent. Otherwise the inherited fences are being raised.
func (c *Client) passInheritedFencesLocked(waiting *call) bool {
	if len(c.fence.inherited) == 0 || !waiting.isWrite() || waiting.purpose != purposeRequest {
		return true
	}
	if c.fence.raisingCount > 0 {
		return false
	}
	for _, inherited := range slices.Clone(c.fence.inherited) {
		// No lease has the ID 0, so this write, which needs no grant, only records the epoch.
		request := &protocol.Request{Kind: protocol.KindRevokeLease, ID: protocol.RequestID{Fence: inherited}}
		raising, err := c.OnLeader().newCall(c.ctx, request)
		if err != nil {
			break // the client is closed
		}
		raising.purpose, raising.effect, raising.chargedBytes = purposeFence, effectRepeatable, 0
		raising.done = func(_ *protocol.Response, err error) { c.handleRaisedFence(err) }
		c.fence.raisingCount++
		c.startLocked(raising)
	}
	return false
}

// handleRaisedFence releases the waiting writes, or refuses them if no retry can raise an inherited fence.
func (c *Client) handleRaisedFence(err error) {
	c.mutex.Lock()
	defer c.unlockAndDeliver()
	if len(c.fence.inherited) == 0 {
		c.dispatchWaitingLocked(true)
		return
	}
	refusal, isTyped := errors.AsType[*protocol.Error](err)
	if !isTyped || refusal.Code.IsRetryable() || refusal.Code.ReportsAbsence() {
		return
	}
	for waiting := range c.pending.all {
		if waiting.isWrite() && waiting.purpose == purposeRequest {
			c.refuseLocked(waiting, refusal)
		}
	}
}

// RaiseFence is for a caller of Submit that stops waiting when its context ends. Each such write then applies before
// the writes that start after RaiseFence, or never.
func (c *Client) RaiseFence() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fence.raise()
}

// GetFence returns the fence of the next attempt.
func (c *Client) GetFence() protocol.Fence {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.fence.current
}

// ListUnrecordedFences returns the fences, inherited or of c, below which an abandoned write may still apply.
// They are the Config.InheritedFences of a client that continues the writes of c.
func (c *Client) ListUnrecordedFences() []protocol.Fence {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fences := slices.Clone(c.fence.inherited)
	if c.fence.recordedEpoch < c.fence.current.Epoch {
		fences = append(fences, c.fence.current)
	}
	return fences
}
