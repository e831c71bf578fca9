package core

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/record"
)

// StartKeyTag is the first byte of the system keys that hold the voters' last starts, so that
// snapshots carry them. Numbers are 8 bytes, big-endian.
//
//	'S' Raft ID    start ID
const StartKeyTag = 'S'

// Start names the process that last asked to verify a voter (R4).
type Start struct{ RaftID, StartID uint64 }

// deriveStartID returns the start ID of a process. 0 stands for a voter with no logged start.
func deriveStartID(bootID identity.BootID) uint64 {
	return max(binary.BigEndian.Uint64(bootID[:]), 1)
}

// DecodeStart decodes one system key with StartKeyTag.
func DecodeStart(pair record.KeyValue) (Start, error) {
	if len(pair.Key) != 9 || pair.Key[0] != StartKeyTag || len(pair.Value) != 8 {
		return Start{}, fmt.Errorf("system key %q with a value of %d bytes is not a start", pair.Key, len(pair.Value))
	}
	return Start{RaftID: binary.BigEndian.Uint64(pair.Key[1:]), StartID: binary.BigEndian.Uint64(pair.Value)}, nil
}

// encodeStartBatch returns a batch that leaves the log index at logIndex.
func encodeStartBatch(starts []Start, boundaries []record.TermBoundary, logIndex uint64) []byte {
	batch := record.Batch{BaseLogIndex: logIndex, LastLogIndex: logIndex}
	for _, boundary := range boundaries {
		batch.Changes = append(batch.Changes, record.Change{Kind: record.KindSystemPut, KeyValue: boundary.Encode()})
	}
	for _, start := range starts {
		pair := record.KeyValue{
			Key:   binary.BigEndian.AppendUint64([]byte{StartKeyTag}, start.RaftID),
			Value: binary.BigEndian.AppendUint64(nil, start.StartID),
		}
		batch.Changes = append(batch.Changes, record.Change{Kind: record.KindSystemPut, KeyValue: pair})
	}
	return batch.Encode()
}

func decodeStartBatch(data []byte) ([]Start, error) {
	batch, err := record.Decode(data)
	if err != nil {
		return nil, err
	}
	var starts []Start
	for _, change := range batch.Changes {
		if _, err := record.DecodeTermBoundary(change.KeyValue); err == nil {
			continue
		}
		start, err := DecodeStart(change.KeyValue)
		if err != nil {
			return nil, err
		}
		starts = append(starts, start)
	}
	if len(starts) == 0 {
		return nil, errors.New("start entry has no start")
	}
	return starts, nil
}

// startTable holds each voter's last start in the local log, applied or not (R5).
type startTable struct {
	applied map[uint64]uint64 // start ID by Raft ID
	pending []pendingStart    // above the applied index, in log order
}

type pendingStart struct {
	Start
	index uint64
}

// append replaces the suffix that starts at entries[0].
func (t *startTable) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	t.pending = slices.DeleteFunc(t.pending, func(start pendingStart) bool { return start.index >= entries[0].GetIndex() })
	for _, entry := range entries {
		if entry.GetType() != typeStart {
			continue
		}
		starts, err := decodeStartBatch(entry.GetData())
		if err != nil {
			panic(err) // DecodeMessage validates what arrives, and the log has checksums
		}
		for _, start := range starts {
			t.pending = append(t.pending, pendingStart{Start: start, index: entry.GetIndex()})
		}
	}
}

func (t *startTable) applyThrough(index uint64) {
	for len(t.pending) > 0 && t.pending[0].index <= index {
		t.applied[t.pending[0].RaftID] = t.pending[0].StartID
		t.pending = t.pending[1:]
	}
}

// findLast returns the start ID of the last start of the voter raftID, or 0.
func (t *startTable) findLast(raftID uint64) uint64 {
	for _, start := range slices.Backward(t.pending) {
		if start.RaftID == raftID {
			return start.StartID
		}
	}
	return t.applied[raftID]
}
