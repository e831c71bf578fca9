package kv

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// The npm package etcd3 takes the lock NAME by creating the key NAME, empty and with a lease. Every other recipe joins
// a queue with the contender NAME/LEASE. Package lock reads both. A transaction that reads only its own form is refused
// while another lease holds the other. The refusal is an error and never a failed compare, because the same
// transaction may be no lock at all, and its caller would conclude that the key exists.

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

// checkPlainLock refuses txn, whose compares hold, if it takes a plain lock for which another lease has a contender.
func (t *txnExecution) checkPlainLock(txn *protocol.Txn) error {
	put := findPlainLockPut(txn)
	if put == nil {
		return nil
	}
	queue := protocol.NewPrefixRange(append(slices.Clip(put.Key), '/'))
	isContended, visitedCount := false, 0
	err := scanRange(t.source, queue, userKeysQuery, func(keyValue record.KeyValue) bool {
		isContended = keyValue.Lease != 0 && keyValue.Lease != put.Lease &&
			bytes.Equal(keyValue.Key[len(queue.Key):], strconv.AppendInt(nil, keyValue.Lease, 16))
		visitedCount++
		return !isContended && visitedCount < maxPlainLockScan
	})
	if err != nil || !isContended {
		return err
	}
	return protocol.Errorf(protocol.CodeLockHeld, "lock %q has a contender under %q, and the empty key %[1]q with a "+
		"lease would be a second holder; retry later, or give the key a value if it is no lock", put.Key, queue.Key)
}

// checkQueueJoin refuses txn if it joins the queue of a lock that another lease holds as a plain lock, and its caller
// will not wait for that holder. clientv3's Mutex never does, and package lock does only if it may read the key NAME.
func (t *txnExecution) checkQueueJoin(txn *protocol.Txn) error {
	put, name := findQueueJoin(txn)
	if len(name) == 0 {
		return nil
	}
	isMutex := findContenderPut(txn) != nil
	if !isMutex && t.access.CheckRead(protocol.KeyRange{Key: name}) == nil {
		return nil
	}
	var valueLength int
	holder, exists, err := t.source.Get(name, store.Query{KeysOnly: true, ValueLength: &valueLength})
	if !exists || valueLength > 0 || holder.Lease == 0 || holder.Lease == put.Lease {
		return err
	}
	return protocol.Errorf(protocol.CodeLockHeld,
		"another lease holds lock %q as the empty key %[1]q, for which this call cannot wait; retry later", name)
}

// findQueueJoin returns the put of the key NAME/LEASE in txn, and NAME, if txn also reads the oldest or newest key
// under NAME/.
func findQueueJoin(txn *protocol.Txn) (put *protocol.Operation, name []byte) {
	const maxJoinOperations = 2
	if len(txn.Compares) == 0 || len(txn.Then) > maxJoinOperations {
		return nil, nil
	}
	for index := range txn.Then {
		put := &txn.Then[index]
		if put.Kind != protocol.OperationPut || put.Lease == 0 || !isContenderKey(put.Key, put.Lease) {
			continue
		}
		separatorIndex := bytes.LastIndexByte(put.Key, '/')
		if hasQueueRead(txn, put.Key[:separatorIndex+1]) {
			return put, put.Key[:separatorIndex]
		}
	}
	return nil, nil
}

func hasQueueRead(txn *protocol.Txn, queue []byte) bool {
	isQueueRead := func(operation protocol.Operation) bool {
		if operation.Range == nil || !bytes.Equal(operation.Key, queue) {
			return false
		}
		_, isByCreation := getCreationQuery(operation.KeyRange, operation.Range)
		return isByCreation
	}
	return slices.ContainsFunc(txn.Then, isQueueRead) || slices.ContainsFunc(txn.Else, isQueueRead)
}
