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
	// writes has the keys that it puts or deletes, and uses the keys that it compares or reads, and its topics.
	writes, uses []protocol.KeyRange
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
	visitKeys(&txn, func(keys protocol.KeyRange, access keyAccess) {
		if access == accessWrite {
			created.writes = append(created.writes, keys)
		} else {
			created.uses = append(created.uses, keys)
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

// keyAccess is the way in which a transaction uses a range of keys.
type keyAccess uint8

const (
	accessRead   keyAccess = iota // a compare or a read
	accessWrite                   // a put or a delete
	accessAppend                  // an append to the topic, which changes no key
)

// visitKeys passes each range of keys and each topic that txn can use to visit.
func visitKeys(txn *protocol.Txn, visit func(protocol.KeyRange, keyAccess)) {
	for index := range txn.Compares {
		visit(txn.Compares[index].KeyRange, accessRead)
	}
	for _, branch := range [...][]protocol.Operation{txn.Then, txn.Else} {
		for index := range branch {
			switch operation := &branch[index]; operation.Kind {
			case protocol.OperationTxn:
				visitKeys(operation.Txn, visit)
			case protocol.OperationRange:
				visit(operation.KeyRange, accessRead)
			case protocol.OperationPut, protocol.OperationDelete:
				visit(operation.KeyRange, accessWrite)
			case protocol.OperationAppend:
				visit(operation.KeyRange, accessAppend)
			}
		}
	}
}

// effectIndex finds the uncommitted effects that have a key.
type effectIndex struct {
	latestByKey map[string]uint64
	// ranges has those of several keys, and is ordered by number.
	ranges []effectRange
}

type effectRange struct {
	keys   protocol.KeyRange
	number uint64
}

// addRanges takes the ranges of the newest effect, and its number.
func (i *effectIndex) addRanges(ranges []protocol.KeyRange, number uint64) {
	for _, keys := range ranges {
		if keys.IsSingleKey() {
			i.latestByKey[string(keys.Key)] = number
		} else {
			i.ranges = append(i.ranges, effectRange{keys: keys, number: number})
		}
	}
}

// removeRanges takes the ranges of the oldest effect, and its number.
func (i *effectIndex) removeRanges(ranges []protocol.KeyRange, number uint64) {
	for _, keys := range ranges {
		if !keys.IsSingleKey() {
			i.ranges = i.ranges[1:]
		} else if i.latestByKey[string(keys.Key)] == number {
			delete(i.latestByKey, string(keys.Key))
		}
	}
}

// findLatest returns the number of the latest effect that has one of keys, or 0.
func (i *effectIndex) findLatest(keys protocol.KeyRange) (number uint64) {
	for _, indexed := range i.ranges {
		if indexed.keys.Overlaps(keys) {
			number = indexed.number
		}
	}
	if keys.IsSingleKey() {
		return max(number, i.latestByKey[string(keys.Key)])
	}
	for key, latest := range i.latestByKey {
		if keys.Contains([]byte(key)) {
			number = max(number, latest)
		}
	}
	return number
}

// commit is the effects of one transaction.
type commit struct {
	effects      []*effect
	elementCount int
	sizeBytes    int
	// result is nil until the transaction is sent.
	result chan commitResult
}

type commitResult struct {
	logIndex uint64
	err      error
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
