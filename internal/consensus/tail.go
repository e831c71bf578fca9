package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// tail is the raft.Storage: the end of the log, in memory. It holds every entry
// above the applied index and a bounded amount below it, so Raft never reads the
// disk. The loop appends to it when it queues a write; the library reads its own
// copy of such entries until it is told that they are synced.
type tail struct {
	base    entryID // the entry before entries[0]
	entries []*raftpb.Entry
	// offsets[i] is the running total of bytes up to index base.index+i.
	offsets []int

	initialState *raftpb.HardState
	initialGroup *raftpb.ConfState
}

func newTail(base entryID) *tail { return &tail{base: base, offsets: []int{0}} }

func (t *tail) getLast() entryID {
	if len(t.entries) == 0 {
		return t.base
	}
	entry := t.entries[len(t.entries)-1]
	return entryID{entry.GetTerm(), entry.GetIndex()}
}

// getRange returns the entries in (after, through].
func (t *tail) getRange(after, through uint64) []*raftpb.Entry {
	return t.entries[after-t.base.index : through-t.base.index]
}

// countBytes returns the size of the entries in (after, through].
func (t *tail) countBytes(after, through uint64) int {
	return t.offsets[through-t.base.index] - t.offsets[after-t.base.index]
}

func (t *tail) contains(id entryID) bool {
	term, err := t.Term(id.index)
	return err == nil && term == id.term
}

func (t *tail) hasVoterChange(after, through uint64) bool {
	return slices.ContainsFunc(t.getRange(after, through), isVoterChange)
}

func isVoterChange(entry *raftpb.Entry) bool { return entry.GetType() == typeVoterChange }

// append replaces the suffix that starts at entries[0].
func (t *tail) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	keptCount := entries[0].GetIndex() - t.base.index - 1
	t.entries, t.offsets = append(t.entries[:keptCount], entries...), t.offsets[:keptCount+1]
	for _, entry := range entries {
		t.offsets = append(t.offsets, t.offsets[len(t.offsets)-1]+len(entry.GetData())+entryOverheadBytes)
	}
}

// trim drops entries up to limit while more than keptBytes of applied entries remain.
func (t *tail) trim(limit, applied uint64, keptBytes int) {
	for t.base.index < min(limit, applied) && t.countBytes(t.base.index, applied) > keptBytes {
		t.base = entryID{t.entries[0].GetTerm(), t.entries[0].GetIndex()}
		t.entries[0] = nil
		t.entries, t.offsets = t.entries[1:], t.offsets[1:]
	}
}

func (t *tail) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return t.initialState, t.initialGroup, nil
}

func (t *tail) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= t.base.index {
		return nil, raft.ErrCompacted
	}
	if high > t.getLast().index+1 {
		return nil, raft.ErrUnavailable
	}
	entries := t.getRange(low-1, high-1)
	var size uint64
	for position, entry := range entries {
		if size += uint64(proto.Size(entry)); position > 0 && size > maxBytes {
			entries = entries[:position]
			break
		}
	}
	return slices.Clone(entries), nil // append and trim overwrite t.entries
}

func (t *tail) Term(index uint64) (uint64, error) {
	switch {
	case index < t.base.index:
		return 0, raft.ErrCompacted
	case index == t.base.index:
		return t.base.term, nil
	case index > t.getLast().index:
		return 0, raft.ErrUnavailable
	}
	return t.entries[index-t.base.index-1].GetTerm(), nil
}

func (t *tail) FirstIndex() (uint64, error) { return t.base.index + 1, nil }

func (t *tail) LastIndex() (uint64, error) { return t.getLast().index, nil }

// Snapshot returns no data: it only names the entry that a voter must reach
// through the feed before this leader can replicate to it.
func (t *tail) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(t.base.index), Term: new(t.base.term)}}, nil
}
