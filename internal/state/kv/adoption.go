package kv

import (
	"bytes"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// clientv3's Mutex and Election put the key NAME/LEASE only if it is missing, and otherwise adopt it with no write.
// A failed call of the Lock service may have put that key, and its late withdrawal must not delete it then.
// So the adoption is recorded, as the value of the key's attachment to its lease. A key that clientv3 has put
// itself counts as adopted too, because a later call of the Lock service may resume it and then fail.

var (
	adoptedValue = []byte{1}
	// adoptedValueOfVersion2 is what a leader of version 2 writes instead for some keys of a chosen lease ID.
	adoptedValueOfVersion2 = []byte{4}
)

// findContenderPut returns the put of txn if txn has the form with which clientv3 joins a queue, and otherwise nil.
func findContenderPut(txn *protocol.Txn) *protocol.Operation {
	if put := findLeasedCreation(txn); put != nil && isContenderKey(put.Key, put.Lease) {
		return put
	}
	return nil
}

// findLeasedCreation returns the first operation of txn if it puts a key with a lease only while that key is missing.
func findLeasedCreation(txn *protocol.Txn) *protocol.Operation {
	if len(txn.Compares) != 1 || len(txn.Then) == 0 {
		return nil
	}
	compare, put := &txn.Compares[0], &txn.Then[0]
	testsAbsence := compare.Field == protocol.FieldCreateIndex && compare.Relation == protocol.RelationEqual &&
		compare.Number == 0 && compare.IsSingleKey()
	if !testsAbsence || put.Kind != protocol.OperationPut || put.Lease == 0 || !bytes.Equal(compare.Key, put.Key) {
		return nil
	}
	return put
}

// recordAdoption takes a transaction whose branch has been executed.
func (e *Evaluator) recordAdoption(txn *protocol.Txn) error {
	put := findContenderPut(txn)
	if put == nil {
		return nil
	}
	key := makeAttachmentKey(put.Lease, put.Key)
	attachment, isAttached, err := e.overlay.Get(key, systemQuery)
	if isAttached && isAdoptable(attachment) {
		e.putSystem(key, adoptedValue)
	}
	return err
}

// isUnadopted evaluates a compare of protocol.FieldUnadoptedLease.
func isUnadopted(source view, compare *protocol.Compare) (bool, error) {
	attachment, isAttached, err := source.Get(makeAttachmentKey(compare.Number, compare.Key), systemQuery)
	return isAttached && isAdoptable(attachment), err
}

func isAdoptable(attachment record.KeyValue) bool {
	return !bytes.Equal(attachment.Value, adoptedValue) && !bytes.Equal(attachment.Value, adoptedValueOfVersion2)
}
