package record

import (
	"encoding/binary"
	"fmt"
)

// TermBoundaryTag is the first byte of the system keys that hold term boundaries. Numbers are 8 bytes, big-endian.
//
//	'B' raft index    term
const TermBoundaryTag = 'B'

// MinForcedTermSkip is the least number of terms that a forced recovery skips. It shows such a recovery to a leaf,
// which has no term boundaries.
const MinForcedTermSkip = 1_000_000

// TermBoundary is the term of one entry next to a recovery election. It outlives the log's retention,
// so that a node with entries that the recovery has lost is recognized at any later time.
type TermBoundary struct{ RaftIndex, Term uint64 }

// Contradicts reports whether no log can hold both b and an entry of term at raftIndex. Terms never fall along a log.
func (b TermBoundary) Contradicts(raftIndex, term uint64) bool {
	return raftIndex >= b.RaftIndex && term < b.Term || raftIndex <= b.RaftIndex && term > b.Term
}

// Encode returns the system key and its value.
func (b TermBoundary) Encode() KeyValue {
	return KeyValue{
		Key:   binary.BigEndian.AppendUint64([]byte{TermBoundaryTag}, b.RaftIndex),
		Value: binary.BigEndian.AppendUint64(nil, b.Term),
	}
}

// DecodeTermBoundary decodes one system key with TermBoundaryTag.
func DecodeTermBoundary(pair KeyValue) (TermBoundary, error) {
	if len(pair.Key) != 9 || pair.Key[0] != TermBoundaryTag || len(pair.Value) != 8 {
		return TermBoundary{}, fmt.Errorf("system key %q with a value of %d bytes is not a term boundary",
			pair.Key, len(pair.Value))
	}
	return TermBoundary{RaftIndex: binary.BigEndian.Uint64(pair.Key[1:]), Term: binary.BigEndian.Uint64(pair.Value)}, nil
}
