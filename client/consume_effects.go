package client

import (
	"bytes"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	// maxCommitBytes leaves the leader's batches room for other writers.
	maxCommitBytes = 256 << 10
	// maxCommitElements leaves room for the put of the cursor and three compares.
	maxCommitElements = protocol.MaxTxnOperations - 4
	// effectOverheadBytes approximates the memory of an effect, or of one of its elements, besides keys and values.
	effectOverheadBytes = 128
)

// effect is what one event changes.
type effect struct {
	// number counts the effects of a committer from 1.
	number     uint64
	cursor     Cursor
	operations []protocol.Operation
	// elementCount counts the operations and compares, nested ones included.
	elementCount int
	sizeBytes    int
	writes       []protocol.KeyRange
	// dependency is the number of the latest earlier effect that writes a key which this one uses, or 0. The two cannot
	// share a transaction, which writes each key once and evaluates all of its compares first.
	dependency uint64
}

// newEffect copies operations, because a handler may reuse its buffers.
func newEffect(position Cursor, operations []Op) *effect {
	txn := protocol.Txn{Then: appendOps(nil, operations)}
	created := &effect{cursor: position, operations: txn.Then}
	created.elementCount = detachValues(&txn)
	created.sizeBytes = txn.GetSize() + effectOverheadBytes*(1+created.elementCount)
	visitKeys(&txn, func(keys protocol.KeyRange, isWrite bool) {
		if isWrite {
			created.writes = append(created.writes, keys)
		}
	})
	return created
}

// detachValues replaces the values and the nested transactions of txn by copies.
func detachValues(txn *protocol.Txn) (elementCount int) {
	for index := range txn.Compares {
		txn.Compares[index].Value = bytes.Clone(txn.Compares[index].Value)
	}
	for _, branch := range [...][]protocol.Operation{txn.Then, txn.Else} {
		for index := range branch {
			operation := &branch[index]
			operation.Value = bytes.Clone(operation.Value)
			if nested := operation.Txn; nested != nil {
				operation.Txn = &protocol.Txn{
					Compares: slices.Clone(nested.Compares),
					Then:     slices.Clone(nested.Then),
					Else:     slices.Clone(nested.Else),
				}
				elementCount += detachValues(operation.Txn)
			}
		}
	}
	return elementCount + len(txn.Compares) + len(txn.Then) + len(txn.Else)
}

// visitKeys passes each range of keys that txn can compare, read or write to visit. An append uses no key.
func visitKeys(txn *protocol.Txn, visit func(keys protocol.KeyRange, isWrite bool)) {
	for index := range txn.Compares {
		visit(txn.Compares[index].KeyRange, false)
	}
	for _, branch := range [...][]protocol.Operation{txn.Then, txn.Else} {
		for index := range branch {
			switch operation := &branch[index]; operation.Kind {
			case protocol.OperationTxn:
				visitKeys(operation.Txn, visit)
			case protocol.OperationRange:
				visit(operation.KeyRange, false)
			case protocol.OperationPut, protocol.OperationDelete:
				visit(operation.KeyRange, true)
			}
		}
	}
}

// writeIndex finds the uncommitted effects that write a key.
type writeIndex struct {
	latestByKey map[string]uint64
	// rangeDeletes is ordered by number.
	rangeDeletes []rangeDelete
}

type rangeDelete struct {
	keys   protocol.KeyRange
	number uint64
}

func (w *writeIndex) addEffect(added *effect) {
	for _, keys := range added.writes {
		if keys.IsSingleKey() {
			w.latestByKey[string(keys.Key)] = added.number
		} else {
			w.rangeDeletes = append(w.rangeDeletes, rangeDelete{keys: keys, number: added.number})
		}
	}
}

// removeEffect takes the oldest effect.
func (w *writeIndex) removeEffect(removed *effect) {
	for _, keys := range removed.writes {
		if !keys.IsSingleKey() {
			w.rangeDeletes = w.rangeDeletes[1:]
		} else if w.latestByKey[string(keys.Key)] == removed.number {
			delete(w.latestByKey, string(keys.Key))
		}
	}
}

// findDependency returns the number of the latest effect that writes a key which txn uses, or 0.
func (w *writeIndex) findDependency(txn *protocol.Txn) (number uint64) {
	visitKeys(txn, func(keys protocol.KeyRange, _ bool) {
		for _, deleted := range w.rangeDeletes {
			if deleted.keys.Overlaps(keys) {
				number = max(number, deleted.number)
			}
		}
		if keys.IsSingleKey() {
			number = max(number, w.latestByKey[string(keys.Key)])
			return
		}
		for key, latest := range w.latestByKey {
			if keys.Contains([]byte(key)) {
				number = max(number, latest)
			}
		}
	})
	return number
}

// commit is the effects of one transaction.
type commit struct {
	effects      []*effect
	elementCount int
	sizeBytes    int
	// result is nil until the transaction is sent.
	result chan error
}

// canAdd reports whether next can join the commit, if that may have maxEffectCount effects.
func (c *commit) canAdd(next *effect, maxEffectCount int) bool {
	return c.result == nil && len(c.effects) < maxEffectCount && next.dependency < c.effects[0].number &&
		c.elementCount+next.elementCount <= maxCommitElements && c.sizeBytes+next.sizeBytes <= maxCommitBytes
}

func (c *commit) addEffect(next *effect) {
	c.effects = append(c.effects, next)
	c.elementCount += next.elementCount
	c.sizeBytes += next.sizeBytes
}

func (c *commit) encodeCursor() []byte { return []byte(c.effects[len(c.effects)-1].cursor.String()) }
