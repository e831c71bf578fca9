package store

import (
	"bytes"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/format/record"
)

// expiryMargin makes checkHeldRequestIDs independent of whether a batch's cluster time precedes its expiries.
const expiryMargin = time.Minute

// checkHeldRequestIDs refuses a chunk that lacks an unexpired request ID of this store. The sender has passed this
// store's position and drops no such ID early, so its history does not have that request.
// That reveals a lost write even if its terms were repeated and its value was overwritten.
func (i *Import) checkHeldRequestIDs(next *chunk) error {
	start, end := i.getScannedExpiryRange(next)
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	isOffered := make(map[string]bool, len(next.changes))
	for index := range next.changes {
		if change := &next.changes[index]; change.Kind.IsSystem() {
			isOffered[string(change.Key)] = true
		}
	}
	isComplete := true
	err := i.store.Scan(start, end, Query{Space: SpaceSystem, KeysOnly: true}, func(held record.KeyValue) bool {
		isComplete = !record.IsRequestIDExpiry(held.Key) || isOffered[string(held.Key)]
		return isComplete
	})
	if err == nil && !isComplete {
		return fmt.Errorf("%w: it lacks a request ID that this store has applied", ErrHeldValuesDiffer)
	}
	return err
}

// getScannedExpiryRange returns the range of the expiry keys that the sender has scanned for next, and that were not
// due then. start is not below end if there is none.
func (i *Import) getScannedExpiryRange(next *chunk) (start, end []byte) {
	before, after := &i.progress, &next.progress
	canCompare := i.filter.IncludeSystem && i.store.Filter().IncludeSystem &&
		after.state.RaftIndex >= i.store.Position().RaftIndex
	if !canCompare || before.phase > phaseSystemKeys || after.phase < phaseSystemKeys {
		return nil, nil
	}
	start, end = record.MakeExpiryBound(after.state.ClusterTime+expiryMargin), []byte{record.ExpiryTag + 1}
	if before.phase == phaseSystemKeys && bytes.Compare(before.nextKey, start) > 0 {
		start = before.nextKey
	}
	if after.phase == phaseSystemKeys && bytes.Compare(after.nextKey, end) < 0 {
		end = after.nextKey
	}
	return start, end
}
