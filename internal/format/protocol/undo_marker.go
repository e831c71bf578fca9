package protocol

import (
	"bytes"
	"math"
)

// The last compare of a write of undo is its marker: a version is less than a bound that no key reaches.
// So it always holds, needs no further grant, and is valid at every version.
// The bound encodes the first reverted index. A consumer's write marks its cursor key likewise, with CursorBound.

// CursorBound is the bound of the marker of a write that saves a consumer's cursor.
const CursorBound = math.MaxInt64

// EncodeUndoBound returns the bound of the marker of a write that reverts the changes from firstIndex on.
func EncodeUndoBound(firstIndex uint64) uint64 { return math.MaxInt64 - firstIndex }

// DecodeUndoMarker returns the firstIndex of the marker of txn, or 0 if txn has none.
func DecodeUndoMarker(txn *Txn) (firstIndex uint64) {
	if len(txn.Compares) == 0 {
		return 0
	}
	last := &txn.Compares[len(txn.Compares)-1]
	if last.Field != FieldVersion || last.Relation != RelationLess || last.Number <= math.MaxInt64/4 {
		return 0
	}
	return uint64(math.MaxInt64 - last.Number)
}

// DecodeCursorMarker returns the cursor key that txn saves, or nil if txn has no such marker.
func DecodeCursorMarker(txn *Txn) (cursorKey []byte) {
	if len(txn.Compares) == 0 {
		return nil
	}
	last := &txn.Compares[len(txn.Compares)-1]
	if last.Field != FieldVersion || last.Relation != RelationLess || last.Number != CursorBound {
		return nil
	}
	return last.Key
}

// MarkPossibleCursor takes the request of a client of version 2, whose consumers send no marker. It sets
// Txn.MayBeCursor if the request equals their write, whose first operation saves the cursor. So may that of a counter.
func MarkPossibleCursor(request *Request) {
	txn := request.Txn
	if txn == nil || request.Origin.Forwarded || len(txn.Compares) != 1 || len(txn.Then) == 0 || len(txn.Else) > 0 {
		return
	}
	compare, put := &txn.Compares[0], &txn.Then[0]
	isSwap := compare.Field == FieldModIndex && compare.Relation == RelationEqual && bytes.Equal(compare.Key, put.Key)
	isNumeric := len(put.Value) > 0 && len(bytes.TrimLeft(put.Value, "0123456789.")) == 0
	txn.MayBeCursor = isSwap && put.Kind == OperationPut && isNumeric
}
