package kv

import (
	"cmp"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
)

// CheckQueuedAge is checkQueuedStringAge for a leaf whose leader has version 3. It admits a write without a string ID,
// and one that a leaf of version 3 has stored, whose caller knew of no limit.
func CheckQueuedAge(write *queued.Write, leaf identity.Key, now time.Time) *protocol.Error {
	name := write.RequestName
	timedName := name
	if write.Signer == leaf { // for an etcd caller
		timedName, _, _ = protocol.CutRequestScope(name)
	}
	parsed, err := protocol.ParseRequestName(name)
	_, uuidMillis := parseTimedID(timedName)
	if name == "" || !write.HasLineage || err != nil || parsed.Producer != "" || uuidMillis != 0 {
		return nil
	}
	return checkQueuedStringAge(name, parsed, write.QueuedUnixMillis, now)
}

// checkQueuedStringAge refuses a string ID whose earlier outcome may have expired. The caller of a queued write cannot
// bound its delay, so this applies the rule by which a client stops resending.
func checkQueuedStringAge(
	name string, parsed protocol.RequestName, queuedUnixMillis int64, now time.Time,
) *protocol.Error {
	window, age := cmp.Or(parsed.Window, namedRetention), now.Sub(time.UnixMilli(queuedUnixMillis))
	if age < window-window/protocol.TransitDivisor {
		return nil
	}
	return protocol.Errorf(protocol.CodeRequestIDExpired, tooOldFormat,
		name, "is of a write that was queued "+age.Round(time.Second).String()+" ago")
}
