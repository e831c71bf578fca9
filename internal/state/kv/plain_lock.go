package kv

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// The npm package etcd3 takes the lock NAME by creating the key NAME, empty and with a lease. Package lock waits for
// such a plain lock, and here it is refused while the lock has a contender NAME/LEASE.

// maxPlainLockScan bounds the search below NAME/, which may hold any amount of data if no lock has that name.
// In the queue of a lock, the first key is a contender.
const maxPlainLockScan = 256

// findPlainLockPut returns the put of txn if txn has the form with which etcd3 takes a lock, and otherwise nil.
func findPlainLockPut(txn *protocol.Txn) *protocol.Operation {
	put := findLeasedCreation(txn)
	if put == nil || len(put.Value) > 0 || len(txn.Then) != 1 || len(txn.Else) != 0 {
		return nil
	}
	return put
}

// isPlainLockContended reports whether txn takes a plain lock for which another lease has a contender.
func (t *txnExecution) isPlainLockContended(txn *protocol.Txn) (isContended bool, err error) {
	put := findPlainLockPut(txn)
	if put == nil {
		return false, nil
	}
	queue, visitedCount := protocol.NewPrefixRange(append(slices.Clip(put.Key), '/')), 0
	err = scanRange(t.source, queue, store.Query{KeysOnly: true}, func(keyValue record.KeyValue) bool {
		isContended = keyValue.Lease != 0 && keyValue.Lease != put.Lease &&
			bytes.Equal(keyValue.Key[len(queue.Key):], strconv.AppendInt(nil, keyValue.Lease, 16))
		visitedCount++
		return !isContended && visitedCount < maxPlainLockScan
	})
	return isContended, err
}
