package kv

import (
	"hash/crc32"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// deletionBucketCount makes about 1% of the keys share a bucket with one of 600 recent deletions.
const deletionBucketCount = 1 << 16

// deletionTable has, for each key, an upper bound on the log index of its last deletion while it had a lease.
// It is not replicated, so the bound is at least the log index at which the leadership began.
type deletionTable struct {
	startIndex uint64
	buckets    *[deletionBucketCount]uint64 // nil until the first deletion
}

func getDeletionBucket(key []byte) uint32 { return crc32.ChecksumIEEE(key) % deletionBucketCount }

func (d *deletionTable) recordDeletion(key []byte, logIndex uint64) {
	if d.buckets == nil {
		d.buckets = new([deletionBucketCount]uint64)
	}
	d.buckets[getDeletionBucket(key)] = logIndex
}

// getBound never exceeds currentIndex, which a deletion that was rolled back would do.
func (d *deletionTable) getBound(key []byte, currentIndex uint64) uint64 {
	if d.buckets == nil {
		return d.startIndex
	}
	return min(max(d.buckets[getDeletionBucket(key)], d.startIndex), currentIndex)
}

// recordBoundCompares raises the bound of each key whose bound txn has compared. So a lock call that resumes
// a key ends the earlier hold as a deletion does, and an ordinary put of that key does not.
func (t *txnExecution) recordBoundCompares(txn *protocol.Txn, result *protocol.TxnResult) {
	if !result.Succeeded || t.logIndex == t.baseIndex {
		return
	}
	for index := range txn.Compares {
		if compare := &txn.Compares[index]; compare.Field == protocol.FieldDeletionBound {
			t.evaluator.deletions.recordDeletion(compare.Key, t.logIndex)
		}
	}
}
