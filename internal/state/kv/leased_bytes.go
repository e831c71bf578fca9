package kv

import (
	"cmp"
	"context"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// MeasureLeasedBytes returns the size of the leased keys with their values, which a succession logs again.
// It reads no value.
func MeasureLeasedBytes(ctx context.Context, state State) (totalBytes int64, err error) {
	const metadataBytes = 32
	var valueBytes int
	var getErr error
	query := store.Query{KeysOnly: true, ValueLength: &valueBytes}
	err = scanSystemPrefix(state, []byte{tagAttachment}, systemKeysQuery, func(attachment record.KeyValue) bool {
		key := attachment.Key[taggedKeyBytes:]
		valueBytes = 0
		_, _, getErr = state.Get(key, query)
		totalBytes += int64(len(key) + valueBytes + metadataBytes)
		return getErr == nil && ctx.Err() == nil
	})
	return totalBytes, cmp.Or(err, getErr, ctx.Err())
}
