package kv

import (
	"bytes"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// With a small chosen lease ID, an ordinary key such as truck/7 can have the form NAME/LEASE by coincidence. A restore
// must not take it for a lock, so its attachment is marked as plain until a transaction joins a queue with it.
// An attachment from cluster version 1 or from an import has no mark, so its key may be either.

var (
	plainKeyValue  = []byte{2}
	joinedKeyValue = []byte{3}
	// adoptedJoinedKeyValue is joinedKeyValue after an adoption.
	adoptedJoinedKeyValue = []byte{4}
)

// minGeneratedLeaseID is below the lease IDs that peerlog and etcd generate, which end no key by coincidence.
const minGeneratedLeaseID = 1 << 48

func isAmbiguousKey(key []byte, id int64) bool {
	return id != 0 && id < protocol.MinRandomLeaseID && isContenderKey(key, id)
}

func isPlainKey(attachment record.KeyValue) bool { return bytes.Equal(attachment.Value, plainKeyValue) }

func isJoinedKey(attachment record.KeyValue) bool {
	return bytes.Equal(attachment.Value, joinedKeyValue) || bytes.Equal(attachment.Value, adoptedJoinedKeyValue)
}

// getAttachmentValue takes a nil access for an import, whose keys may be locks.
func (e *Evaluator) getAttachmentValue(key []byte, id int64, access *Access) []byte {
	if access != nil && isAmbiguousKey(key, id) {
		return plainKeyValue
	}
	return nil
}

func isCreateIndexCompare(compare protocol.Compare) bool {
	return compare.Field == protocol.FieldCreateIndex
}

// hasQueueRead reports whether txn reads the oldest or newest key of the queue that key would be in.
func hasQueueRead(txn *protocol.Txn, key []byte) bool {
	queue := key[:bytes.LastIndexByte(key, '/')+1]
	isQueueRead := func(operation protocol.Operation) bool {
		if operation.Range == nil || !bytes.Equal(operation.Key, queue) {
			return false
		}
		_, isByCreation := getCreationQuery(operation.KeyRange, operation.Range)
		return isByCreation
	}
	return slices.ContainsFunc(txn.Then, isQueueRead) || slices.ContainsFunc(txn.Else, isQueueRead)
}

// unmarkContenders takes a transaction whose branch has been executed. Package lock, of every version, and clientv3's
// Mutex read the queue as they join it. clientv3's Campaign only creates its key or else reads it, as any program may,
// so such a key gets no mark.
func (e *Evaluator) unmarkContenders(txn *protocol.Txn) error {
	const maxJoinOperations = 4
	if len(txn.Then) > maxJoinOperations {
		return nil
	}
	for index := range txn.Then {
		put := &txn.Then[index]
		if put.Kind != protocol.OperationPut || !isAmbiguousKey(put.Key, put.Lease) {
			continue
		}
		key := makeAttachmentKey(put.Lease, put.Key)
		attachment, _, err := e.overlay.Get(key, systemQuery)
		if err != nil {
			return err
		}
		switch {
		case !isPlainKey(attachment):
		case hasQueueRead(txn, put.Key):
			e.putSystem(key, joinedKeyValue)
		case len(txn.Else) > 0 && slices.ContainsFunc(txn.Compares, isCreateIndexCompare):
			e.putSystem(key, nil)
		}
	}
	return nil
}
