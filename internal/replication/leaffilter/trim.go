package leaffilter

import (
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/format/record"
)

// TrimBatch returns the part after afterLogIndex of a batch that TakeEntry encoded. It keeps the member
// list, which is the newest one of the whole batch, and every compaction request.
func TrimBatch(data []byte, afterLogIndex uint64) ([]byte, error) {
	batch, err := record.Decode(data)
	if err != nil {
		return nil, err
	}
	if afterLogIndex < batch.BaseLogIndex || afterLogIndex > batch.LastLogIndex {
		return nil, fmt.Errorf("log index %d is outside the batch from %d to %d",
			afterLogIndex, batch.BaseLogIndex, batch.LastLogIndex)
	}
	spans, err := batch.DecodeAttribution()
	if err != nil {
		return nil, err
	}
	batch.BaseLogIndex = afterLogIndex
	batch.Changes = slices.DeleteFunc(batch.Changes, func(change record.Change) bool {
		return !change.IsCompaction() && (change.Kind.IsSystem() || change.ModIndex <= afterLogIndex)
	})
	batch.AddAttribution(slices.DeleteFunc(spans, func(span record.Span) bool { return span.LastIndex <= afterLogIndex }))
	return batch.Encode(), nil
}
