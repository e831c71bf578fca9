package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// tail is the raft.Storage: the end of the log, in memory. It holds every entry
// above the applied index and a bounded amount below it, so Raft never reads the
// disk. The machine appends to it when it queues a write; the library reads its own
// copy of such entries until it is told that they are synced.
type tail struct {
	base    EntryID // the entry before entries[0]
	entries []*raftpb.Entry
	// offsets[i] is the running total of bytes up to index base.Index+i.
	offsets []int

	initialState *raftpb.HardState
	initialGroup *raftpb.ConfState
}

func newTail(base EntryID) *tail { return &tail{base: base, offsets: []int{0}} }

func (t *tail) getBaseIndex() uint64 { return t.base.Index }

func (t *tail) getLast() EntryID {
	if len(t.entries) == 0 {
		return t.base
	}
	entry := t.entries[len(t.entries)-1]
	return getEntryID(entry)
}

// getRange returns the entries in (after, through].
func (t *tail) getRange(after, through uint64) []*raftpb.Entry {
	return t.entries[after-t.base.Index : through-t.base.Index]
}

// getEndOffset grows by the size of each appended entry.
func (t *tail) getEndOffset() int { return t.offsets[len(t.offsets)-1] }

// countBytes returns the size of the entries in (after, through].
func (t *tail) countBytes(after, through uint64) int {
	return t.offsets[through-t.base.Index] - t.offsets[after-t.base.Index]
}

// findEntryBefore returns the first entry that at most byteCount bytes separate from index, or else the base.
func (t *tail) findEntryBefore(index uint64, byteCount int) EntryID {
	endOffset := t.offsets[max(index, t.base.Index)-t.base.Index]
	position, _ := slices.BinarySearch(t.offsets, endOffset-byteCount)
	if position == 0 {
		return t.base
	}
	return getEntryID(t.entries[position-1])
}

func (t *tail) contains(id EntryID) bool {
	term, err := t.Term(id.Index)
	return err == nil && term == id.Term
}

func (t *tail) hasVoterChange(after, through uint64) bool {
	return slices.ContainsFunc(t.getRange(after, through), isVoterChange)
}

// append replaces the suffix that starts at entries[0].
func (t *tail) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	keptCount := entries[0].GetIndex() - t.base.Index - 1
	t.entries, t.offsets = append(t.entries[:keptCount], entries...), t.offsets[:keptCount+1]
	for _, entry := range entries {
		t.offsets = append(t.offsets, t.getEndOffset()+len(entry.GetData())+EntryOverheadBytes)
	}
}

// trim drops entries up to limit while more than keptBytes of applied entries remain.
func (t *tail) trim(limit, applied uint64, keptBytes int) {
	for t.base.Index < min(limit, applied) && t.countBytes(t.base.Index, applied) > keptBytes {
		t.base = getEntryID(t.entries[0])
		t.entries[0] = nil
		t.entries, t.offsets = t.entries[1:], t.offsets[1:]
	}
}

func (t *tail) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return t.initialState, t.initialGroup, nil
}

func (t *tail) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= t.base.Index {
		return nil, raft.ErrCompacted
	}
	if high > t.getLast().Index+1 {
		return nil, raft.ErrUnavailable
	}
	entries := t.getRange(low-1, high-1)
	var size uint64
	for position, entry := range entries {
		size += uint64(proto.Size(entry))
		if position > 0 && size > maxBytes {
			entries = entries[:position]
			break
		}
	}
	return slices.Clone(entries), nil // append and trim overwrite t.entries
}

func (t *tail) Term(index uint64) (uint64, error) {
	switch {
	case index < t.base.Index:
		return 0, raft.ErrCompacted
	case index == t.base.Index:
		return t.base.Term, nil
	case index > t.getLast().Index:
		return 0, raft.ErrUnavailable
	}
	return t.entries[index-t.base.Index-1].GetTerm(), nil
}

func (t *tail) FirstIndex() (uint64, error) { return t.base.Index + 1, nil }

func (t *tail) LastIndex() (uint64, error) { return t.getLast().Index, nil }

// Snapshot returns no data: it only names the entry that a voter must reach
// through the feed before this leader can replicate to it.
func (t *tail) Snapshot() (*raftpb.Snapshot, error) {
	metadata := &raftpb.SnapshotMetadata{Index: new(t.base.Index), Term: new(t.base.Term)}
	return &raftpb.Snapshot{Metadata: metadata}, nil
}
