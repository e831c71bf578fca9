package protocol

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
)

// KeyRange is one key or an interval, in etcd's convention: an empty End selects
// Key alone, End "\x00" selects every key from Key on, and otherwise [Key, End).
type KeyRange struct {
	Key []byte
	End []byte
}

// NewPrefixRange returns the range of the keys that start with prefix.
func NewPrefixRange(prefix []byte) KeyRange {
	keyRange := KeyRange{Key: prefix, End: membership.GetPrefixEnd(prefix)}
	if len(prefix) == 0 {
		keyRange.Key = []byte{0}
	}
	if keyRange.End == nil {
		keyRange.End = []byte{0}
	}
	return keyRange
}

// IsSingleKey reports whether the range selects Key alone.
func (r KeyRange) IsSingleKey() bool { return len(r.End) == 0 }

// GetUpperBound returns the exclusive end of the range, or nil if it is unbounded.
func (r KeyRange) GetUpperBound() []byte {
	switch {
	case r.IsSingleKey():
		return append(slices.Clip(r.Key), 0)
	case len(r.End) == 1 && r.End[0] == 0:
		return nil
	default:
		return r.End
	}
}

func (r KeyRange) String() string {
	switch end := r.GetUpperBound(); {
	case r.IsSingleKey():
		return fmt.Sprintf("key %q", r.Key)
	case end == nil && string(r.Key) == "\x00":
		return "every key"
	case end == nil:
		return fmt.Sprintf("the keys from %q on", r.Key)
	default:
		return fmt.Sprintf("the keys in [%q, %q)", r.Key, end)
	}
}

// Contains reports whether key is in the range.
func (r KeyRange) Contains(key []byte) bool {
	if r.IsSingleKey() {
		return bytes.Equal(key, r.Key)
	}
	end := r.GetUpperBound()
	return bytes.Compare(key, r.Key) >= 0 && (end == nil || bytes.Compare(key, end) < 0)
}

// IsWithin reports whether prefixes cover the whole range.
func (r KeyRange) IsWithin(prefixes membership.PrefixIndex) bool {
	if r.IsSingleKey() {
		return prefixes.ContainsKey(r.Key)
	}
	return prefixes.ContainsRange(r.Key, r.GetUpperBound())
}

// Field names one field of a key, for comparing and sorting.
type Field uint8

// The fields. FieldKey is valid for sorting only, and FieldLease for comparing only.
const (
	FieldKey Field = iota
	FieldVersion
	FieldCreateIndex
	FieldModIndex
	FieldValue
	FieldLease
	// FieldUnadoptedLease, of version 2, is for comparing one key in a write, with RelationEqual. It is the key's lease,
	// unless a lock recipe of etcd's client has adopted the key as its own.
	FieldUnadoptedLease
	// FieldDeletionBound, of version 2, is for comparing one key in a write, with RelationLess. It is at least the log
	// index at which a transaction last deleted the key from a lease, or passed this compare and changed a key.
	// It is at most the current log index.
	FieldDeletionBound
)

// Relation is the operator of a Compare.
type Relation uint8

// The relations.
const (
	RelationEqual Relation = iota
	RelationGreater
	RelationLess
	RelationNotEqual
)

// Compare holds if the relation holds for every key in the range. A missing key
// has 0 in every numeric field and fails every comparison of its value.
type Compare struct {
	KeyRange
	Field    Field
	Relation Relation
	Number   int64  // the operand for a numeric field
	Value    []byte // the operand for FieldValue
}

// OperationKind selects what an Operation does.
type OperationKind uint8

// The kinds of operation.
const (
	OperationRange OperationKind = iota + 1
	OperationPut
	OperationDelete
	OperationAppend // appends an event to the log; Key is its topic
	OperationTxn
)

// Operation is one step of a transaction.
type Operation struct {
	Kind OperationKind
	KeyRange
	Value         []byte        // put, append
	Lease         int64         // put
	KeepValue     bool          // put: keep the existing value
	KeepLease     bool          // put: keep the existing lease
	PreviousValue bool          // put, delete: return the replaced versions
	Range         *RangeOptions // range; nil selects the defaults
	Txn           *Txn          // nested transaction
}

// RangeOptions modifies a range operation. Zero means no limit or filter.
type RangeOptions struct {
	Limit      uint64
	AtIndex    uint64 // read at a past log index
	SortField  Field
	Descending bool
	KeysOnly   bool
	CountOnly  bool
	// SkipCount stops the scan at Limit instead of counting the rest of the range.
	SkipCount bool
	// PageBytes ends the result, with More set, once it holds that many bytes.
	PageBytes uint64
	// HonorsCompaction refuses an AtIndex below the latest compaction request, as etcd does. It is
	// not encoded, because only a read that the etcd front end executes on its own node needs it.
	HonorsCompaction bool

	MinModIndex, MaxModIndex       uint64
	MinCreateIndex, MaxCreateIndex uint64
}

// Txn runs Then if every compare holds and Else otherwise, atomically. A plain
// put, get or delete is a Txn with one operation.
type Txn struct {
	Compares []Compare
	Then     []Operation
	Else     []Operation
	// MayBeCursor is not on the wire. See MarkPossibleCursor.
	MayBeCursor bool
}

// HasWrite reports whether either branch can write.
func (t *Txn) HasWrite() bool {
	isWrite := func(operation Operation) bool {
		if operation.Kind == OperationTxn {
			return operation.Txn.HasWrite()
		}
		return operation.Kind != OperationRange
	}
	return t != nil && (slices.ContainsFunc(t.Then, isWrite) || slices.ContainsFunc(t.Else, isWrite))
}

// TxnResult has one result for each operation of the branch that ran.
type TxnResult struct {
	Succeeded bool
	Results   []OperationResult
}

// OperationResult is the result of one operation.
type OperationResult struct {
	// LogIndex is the index that the transaction had reached after this operation.
	LogIndex uint64
	// KeyValues holds the keys of a range, or the versions that a put or delete replaced.
	KeyValues []record.KeyValue
	// Count is the number of keys in a range, before limits and filters, or the number deleted.
	Count uint64
	More  bool
	Txn   *TxnResult
}

// GetSize returns the bytes of keys and values in the transaction, which may be nil.
func (t *Txn) GetSize() int {
	if t == nil {
		return 0
	}
	size := 0
	for index := range t.Compares {
		compare := &t.Compares[index]
		size += len(compare.Key) + len(compare.End) + len(compare.Value)
	}
	for _, branch := range [][]Operation{t.Then, t.Else} {
		for index := range branch {
			operation := &branch[index]
			size += len(operation.Key) + len(operation.End) + len(operation.Value) + operation.Txn.GetSize()
		}
	}
	return size
}

// GetMaxAtIndex returns the highest AtIndex among the ranges of both branches, or 0.
func (t *Txn) GetMaxAtIndex() (maxIndex uint64) {
	for _, branch := range [][]Operation{t.Then, t.Else} {
		for index := range branch {
			switch operation := &branch[index]; {
			case operation.Kind == OperationTxn:
				maxIndex = max(maxIndex, operation.Txn.GetMaxAtIndex())
			case operation.Kind == OperationRange && operation.Range != nil:
				maxIndex = max(maxIndex, operation.Range.AtIndex)
			}
		}
	}
	return maxIndex
}
