package protocol

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/wire"
)

// txn:       count | compare... | count | operation... (Then) | count | operation... (Else)
// compare:   key | end | field | relation | number | value
// operation: kind | fields | key | [end] | [value] | [lease] | [range options] | [txn]
// range options: fields | [sort field] | [limit] | [at index] | [page bytes] | [4 index bounds]
const (
	operationEnd = 1 << iota
	operationValue
	operationLease
	operationKeepValue
	operationKeepLease
	operationPreviousValue
	operationRange
	operationTxn
	operationFieldsEnd
)

const (
	rangeDescending = 1 << iota
	rangeKeysOnly
	rangeCountOnly
	rangeSkipCount
	rangeSortField
	rangeLimit
	rangeAtIndex
	rangePageBytes
	rangeMinModIndex
	rangeMaxModIndex
	rangeMinCreateIndex
	rangeMaxCreateIndex
	rangeFieldsEnd
)

const (
	minCompareBytes   = 6
	minOperationBytes = 3
)

// AppendTxn appends the deterministic encoding of txn, which has no version byte.
func AppendTxn(buffer []byte, txn *Txn) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(txn.Compares)))
	for index := range txn.Compares {
		compare := &txn.Compares[index]
		buffer = wire.AppendBytes(buffer, compare.Key)
		buffer = wire.AppendBytes(buffer, compare.End)
		buffer = append(buffer, byte(compare.Field), byte(compare.Relation))
		buffer = wire.AppendInt(buffer, compare.Number)
		buffer = wire.AppendBytes(buffer, compare.Value)
	}
	return appendOperations(appendOperations(buffer, txn.Then), txn.Else)
}

func appendOperations(buffer []byte, operations []Operation) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(operations)))
	for index := range operations {
		operation := &operations[index]
		buffer = append(buffer, byte(operation.Kind))
		buffer = wire.AppendUint(buffer, bitIf(len(operation.End) > 0, operationEnd)|bitIf(len(operation.Value) > 0, operationValue)|
			bitIf(operation.Lease != 0, operationLease)|bitIf(operation.KeepValue, operationKeepValue)|
			bitIf(operation.KeepLease, operationKeepLease)|bitIf(operation.PreviousValue, operationPreviousValue)|
			bitIf(operation.Range != nil, operationRange)|bitIf(operation.Txn != nil, operationTxn))
		buffer = wire.AppendBytes(buffer, operation.Key)
		buffer = appendOptionalBytes(buffer, operation.End)
		buffer = appendOptionalBytes(buffer, operation.Value)
		buffer = appendOptionalUint(buffer, uint64(operation.Lease))
		if operation.Range != nil {
			buffer = appendRangeOptions(buffer, operation.Range)
		}
		if operation.Txn != nil {
			buffer = AppendTxn(buffer, operation.Txn)
		}
	}
	return buffer
}

func appendRangeOptions(buffer []byte, options *RangeOptions) []byte {
	numbers := [...]uint64{uint64(options.SortField), options.Limit, options.AtIndex, options.PageBytes,
		options.MinModIndex, options.MaxModIndex, options.MinCreateIndex, options.MaxCreateIndex}
	bits := bitIf(options.Descending, rangeDescending) | bitIf(options.KeysOnly, rangeKeysOnly) |
		bitIf(options.CountOnly, rangeCountOnly) | bitIf(options.SkipCount, rangeSkipCount)
	for index, number := range numbers {
		bits |= bitIf(number != 0, rangeSortField<<index)
	}
	buffer = wire.AppendUint(buffer, bits)
	for _, number := range numbers {
		buffer = appendOptionalUint(buffer, number)
	}
	return buffer
}

// txnBudget bounds the recursion and the allocations of one decoded transaction or result.
type txnBudget struct {
	elementCount int
	isExceeded   bool
}

func (b *txnBudget) readCount(decoder *wire.Decoder, minElementBytes, depth int) int {
	count := decoder.ReadCount(minElementBytes)
	b.elementCount += count
	if b.elementCount > MaxTxnOperations || depth > MaxTxnDepth {
		b.isExceeded = true
		decoder.Failf("transaction has more than %d elements or %d levels", MaxTxnOperations, MaxTxnDepth)
		return 0
	}
	return count
}

// readTxn fills txn. Then uses the capacity of thenStorage if that suffices.
func readTxn(decoder *wire.Decoder, budget *txnBudget, txn *Txn, thenStorage []Operation, depth int) {
	if count := budget.readCount(decoder, minCompareBytes, depth); count > 0 {
		txn.Compares = make([]Compare, count)
	}
	for index := range txn.Compares {
		compare := Compare{
			KeyRange: KeyRange{Key: decoder.ReadBytes(), End: decoder.ReadBytes()},
			Field:    Field(decoder.ReadUint8()),
			Relation: Relation(decoder.ReadUint8()),
			Number:   decoder.ReadInt(),
			Value:    decoder.ReadBytes(),
		}
		if compare.Field > FieldDeletionBound || compare.Relation > RelationNotEqual {
			decoder.Failf("compare has field %d and relation %d", compare.Field, compare.Relation)
		}
		txn.Compares[index] = compare
	}
	txn.Then = readOperations(decoder, budget, thenStorage, depth)
	txn.Else = readOperations(decoder, budget, nil, depth)
}

func readOperations(decoder *wire.Decoder, budget *txnBudget, storage []Operation, depth int) []Operation {
	count := budget.readCount(decoder, minOperationBytes, depth)
	if count == 0 {
		return nil
	}
	operations := slices.Grow(storage, count)[:count]
	for index := range operations {
		operation := &operations[index]
		operation.Kind = OperationKind(decoder.ReadUint8())
		fields := readFields(decoder, operationFieldsEnd)
		operation.Key = decoder.ReadBytes()
		operation.End = fields.readBytes(operationEnd)
		operation.Value = fields.readBytes(operationValue)
		operation.Lease = int64(fields.readUint(operationLease))
		operation.KeepValue = fields.has(operationKeepValue)
		operation.KeepLease = fields.has(operationKeepLease)
		operation.PreviousValue = fields.has(operationPreviousValue)
		if fields.has(operationRange) {
			operation.Range = readRangeOptions(decoder)
		}
		if fields.has(operationTxn) {
			operation.Txn = &Txn{}
			readTxn(decoder, budget, operation.Txn, nil, depth+1)
		}
		if operation.Kind < OperationRange || operation.Kind > OperationTxn {
			decoder.Failf("unknown operation kind %d", operation.Kind)
		}
		if (operation.Kind == OperationTxn) != (operation.Txn != nil) {
			decoder.Failf("operation of kind %d has a missing or unexpected nested transaction", operation.Kind)
		}
	}
	return operations
}

func readRangeOptions(decoder *wire.Decoder) *RangeOptions {
	fields := readFields(decoder, rangeFieldsEnd)
	sortField := fields.readUint(rangeSortField)
	if sortField > uint64(FieldLease) {
		decoder.Failf("unknown sort field %d", sortField)
	}
	return &RangeOptions{
		Descending:     fields.has(rangeDescending),
		KeysOnly:       fields.has(rangeKeysOnly),
		CountOnly:      fields.has(rangeCountOnly),
		SkipCount:      fields.has(rangeSkipCount),
		SortField:      Field(sortField),
		Limit:          fields.readUint(rangeLimit),
		AtIndex:        fields.readUint(rangeAtIndex),
		PageBytes:      fields.readUint(rangePageBytes),
		MinModIndex:    fields.readUint(rangeMinModIndex),
		MaxModIndex:    fields.readUint(rangeMaxModIndex),
		MinCreateIndex: fields.readUint(rangeMinCreateIndex),
		MaxCreateIndex: fields.readUint(rangeMaxCreateIndex),
	}
}
