package kv

import (
	"bytes"
	"fmt"

	"github.com/delvane/peerlog/internal/record"
)

// ListLockReleases returns the changes that delete, at logIndex, every key of a
// lock or an election: NAME/LEASEHEX, attached to that lease. The leases and
// their other keys stay. A lease's attached bytes stay too, as an upper bound.
func ListLockReleases(state State, logIndex uint64) (changes []record.Change, err error) {
	err = scanSystemPrefix(state, []byte{tagAttachment}, systemKeysQuery, func(attachment record.KeyValue) bool {
		key := attachment.Key[taggedKeyBytes:]
		if bytes.HasSuffix(key, fmt.Appendf(nil, "/%x", int64(getKeyNumber(attachment.Key)))) {
			changes = append(changes,
				record.Change{Kind: record.KindDelete, KeyValue: record.KeyValue{Key: key, ModIndex: logIndex}},
				record.Change{Kind: record.KindSystemDelete, KeyValue: record.KeyValue{Key: attachment.Key}})
		}
		return true
	})
	return changes, err
}
