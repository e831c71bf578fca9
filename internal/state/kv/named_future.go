package kv

import (
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// The oldest timed ID is evicted first. So IDs from the future could displace all others of their scope, and its
// forgotten times would reach the present. A scope may therefore hold only 1/busyScopeDivisor of the capacity in IDs
// that are more than maxUncountedSkew ahead.
const maxUncountedSkew = 10 * time.Second

// futureTimes has the ascending times of those IDs, for each busy scope that has sent one during this leadership.
// It may include an ID whose write was rolled back.
type futureTimes map[identity.Key][]uint64

// checkFutureShare refuses an ID with the time millis if scope, which holds heldCount IDs, has too many of the future.
// The refusal passes with time, so it leaves a queued write pending.
func (n *namedRequests) checkFutureShare(name string, scope identity.Key, millis uint64, heldCount int64) error {
	maxCount, bound := n.quotas.timed.Capacity/busyScopeDivisor, n.getWallTime().Add(maxUncountedSkew)
	boundMillis := uint64(max(bound.UnixMilli(), 0))
	if heldCount <= maxCount {
		delete(n.futureTimes, scope)
		return nil
	}
	if millis < boundMillis {
		return nil
	}
	times, isKnown := n.futureTimes[scope]
	if !isKnown {
		end := membership.GetPrefixEnd(makeTimedKey(scope, nil))
		err := n.overlay.Scan(makeTimedBound(scope, bound), end, systemKeysQuery, func(keyValue record.KeyValue) bool {
			times = append(times, getUUIDMillis(keyValue.Key[1+scopeBytes:]))
			return int64(len(times)) <= maxCount
		})
		if err != nil {
			return err
		}
	}
	if n.futureTimes == nil {
		n.futureTimes = futureTimes{}
	}
	pastCount, _ := slices.BinarySearch(times, boundMillis)
	times = times[pastCount:]
	if n.futureTimes[scope] = times; int64(len(times)) > maxCount {
		return protocol.Errorf(protocol.CodeQuotaExceeded,
			"request ID %s and over %d others of its member have a UUIDv7 from more than %s ahead of the leader's clock; "+
				"correct the clock, or retry later", name, maxCount, maxUncountedSkew)
	}
	index, _ := slices.BinarySearch(times, millis+1)
	n.futureTimes[scope] = slices.Insert(times, index, millis)
	return nil
}
