package wal

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testDirectory = "/data/log"

func openLog(t testing.TB, options Options) *Log {
	t.Helper()
	if options.Directory == "" {
		options.Directory = testDirectory
	}
	log, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { log.Close() })
	return log
}

// generateEntry returns an entry whose content depends only on index, term and size.
func generateEntry(index, term uint64, size int) Entry {
	entry := Entry{Index: index, Term: term}
	if size > 0 {
		var seed [32]byte
		byteOrder.PutUint64(seed[:], index<<20^term)
		entry.Data = make([]byte, size)
		_, _ = rand.NewChaCha8(seed).Read(entry.Data)
	}
	if index%5 == 0 {
		entry.Control = fmt.Appendf(nil, "control %d", term)
	}
	return entry
}

// model is the expected content of a log.
type model struct {
	base    entryID
	entries []Entry
	state   HardState
}

func (m model) getLast() entryID {
	if len(m.entries) == 0 {
		return m.base
	}
	return entryID{m.entries[len(m.entries)-1].Index, m.entries[len(m.entries)-1].Term}
}

func (m model) addEntry(added Entry) model {
	m.entries = append(slices.DeleteFunc(slices.Clone(m.entries), func(entry Entry) bool { return entry.Index >= added.Index }), added)
	return m
}

// compact drops the entries through index, and reports whether index can be a base.
func (m model) compact(index uint64) (model, bool) {
	for len(m.entries) > 0 && m.entries[0].Index <= index {
		m.base, m.entries = entryID{m.entries[0].Index, m.entries[0].Term}, m.entries[1:]
	}
	return m, m.base.index == index
}

func (m model) isEqual(other model) bool {
	return m.base == other.base && m.state == other.state && slices.EqualFunc(m.entries, other.entries, isEqualEntry)
}

func isEqualEntry(a, b Entry) bool {
	return a.Index == b.Index && a.Term == b.Term && string(a.Control) == string(b.Control) && string(a.Data) == string(b.Data)
}

func (m model) String() string {
	return fmt.Sprintf("{base %v, %d entries, last %v, state %v}", m.base, len(m.entries), m.getLast(), m.state)
}

func readModel(log *Log) (actual model, err error) {
	actual.base.index, actual.base.term = log.Base()
	actual.state = log.HardState()
	if lastIndex, _ := log.Last(); lastIndex > actual.base.index {
		actual.entries, err = log.Read(actual.base.index+1, math.MaxUint64, math.MaxInt)
	}
	return actual, err
}

// workload applies random operations to a log and to its model.
type workload struct {
	random  *rand.Rand
	log     *Log
	current model
	// candidates are the states that a crash may leave, apart from compaction.
	candidates []model
	// A crash leaves a base between these two.
	minBaseIndex, maxCompactIndex uint64
}

func newWorkload(seed uint64) *workload {
	return &workload{random: rand.New(rand.NewPCG(seed, 0)), candidates: []model{{}}}
}

func (w *workload) advance(next model) { w.current, w.candidates = next, append(w.candidates, next) }

func (w *workload) runStep() error {
	switch choice := w.random.IntN(100); {
	case choice < 50:
		return w.runAppend(false)
	case choice < 62:
		return w.runAppend(true)
	case choice < 88:
		return w.confirm(w.log.Sync())
	case choice < 97:
		w.maxCompactIndex = max(w.maxCompactIndex, w.current.state.Commit)
		err := w.log.Compact(w.current.state.Commit)
		w.minBaseIndex, _ = w.log.Base()
		w.current, _ = w.current.compact(w.minBaseIndex)
		return err
	default:
		state := w.current.state
		state.Commit += 1 + w.random.Uint64N(20)
		w.advance(model{base: entryID{state.Commit, state.Term}, state: state})
		return w.confirm(w.log.Reset(state.Commit, state.Term))
	}
}

func (w *workload) confirm(err error) error {
	if err == nil {
		w.candidates = []model{w.current}
	}
	return err
}

func (w *workload) runAppend(isReplacement bool) error {
	next, index := w.current, w.current.getLast().index
	if isReplacement || next.state.Term == 0 {
		index -= w.random.Uint64N(index - next.state.Commit + 1)
		next.state.Term, next.state.Vote = next.state.Term+1, w.random.Uint64N(8)
	}
	var entries []Entry
	for range w.random.IntN(6) {
		w.advance(next)
		if index++; w.log.options.Sparse {
			index += w.random.Uint64N(3)
		}
		entry := generateEntry(index, next.state.Term, w.random.IntN(1+10_000>>w.random.IntN(12)))
		if w.random.IntN(20) == 0 {
			clear(entry.Data)
		}
		entries, next = append(entries, entry), next.addEntry(entry)
	}
	if len(entries) > 0 {
		w.advance(next)
	}
	if w.random.IntN(4) == 0 {
		next.state.Commit += w.random.Uint64N(next.getLast().index - next.state.Commit + 1)
	}
	w.advance(next)
	return w.log.Append(entries, next.state)
}

// resume verifies that a reopened log is one of the candidates, and continues on it.
func (w *workload) resume(t testing.TB, log *Log, description string) {
	t.Helper()
	actual, err := readModel(log)
	require.NoError(t, err, description)
	require.GreaterOrEqual(t, actual.base.index, w.minBaseIndex, description)
	isCandidate := slices.ContainsFunc(w.candidates, func(candidate model) bool {
		candidate, _ = candidate.compact(min(actual.base.index, w.maxCompactIndex))
		candidate.state.Commit = max(candidate.state.Commit, candidate.base.index)
		return candidate.isEqual(actual)
	})
	if !isCandidate {
		t.Fatalf("%s: recovered %v, expected one of %v", description, actual, w.candidates)
	}
	w.log, w.current, w.candidates = log, actual, []model{actual}
}

func (w *workload) verifyReads(t *testing.T) {
	t.Helper()
	actual, err := readModel(w.log)
	require.NoError(t, err)
	require.True(t, actual.isEqual(w.current), "log has %v, expected %v", actual, w.current)
	last, segments := w.current.getLast(), w.log.Segments()
	lastIndex, lastTerm := w.log.Last()
	require.Equal(t, last, entryID{lastIndex, lastTerm})
	require.Equal(t, last.index, segments[len(segments)-1].LastIndex)

	from := w.current.base.index + 1 + w.random.Uint64N(last.index-w.current.base.index+1)
	through, maxBytes := from-1+w.random.Uint64N(20), w.random.IntN(8000)
	var expected []Entry
	var totalBytes int64
	for _, entry := range w.current.entries {
		if entry.Index >= from && entry.Index <= through {
			if totalBytes += entry.getContentBytes(); len(expected) == 0 || totalBytes <= int64(maxBytes) {
				expected = append(expected, entry)
			}
		}
	}
	entries, err := w.log.Read(from, through, maxBytes)
	require.Equal(t, expected, entries)
	if len(expected) == 0 {
		require.ErrorIs(t, err, ErrUnavailable)
		return
	}
	term, err := w.log.Term(from)
	if entry := expected[0]; entry.Index == from {
		require.NoError(t, err)
		require.Equal(t, entry.Term, term)
		offset := w.random.IntN(len(entry.Data) + 1)
		part := make([]byte, len(entry.Data)-offset)
		require.NoError(t, w.log.ReadData(from, uint32(offset), part))
		require.Equal(t, string(entry.Data[offset:]), string(part))
		require.ErrorContains(t, w.log.ReadData(from, uint32(offset+1), part), "exceeds")
	} else {
		require.ErrorIs(t, err, ErrUnavailable)
	}
}

func TestRandomOperationsMatchModel(t *testing.T) {
	for seed := range uint64(18) {
		options := Options{FS: vfs.NewMem(), SegmentBytes: 4 << 10 << (seed / 6 * 2), Sparse: seed%2 == 1, CacheBytes: []int64{-1, 3000, 0}[seed%3]}
		w := newWorkload(seed)
		w.log = openLog(t, options)
		for step := range 400 {
			require.NoError(t, w.runStep())
			if step%37 == 0 {
				require.NoError(t, w.confirm(w.log.Close()))
				w.resume(t, openLog(t, options), fmt.Sprintf("seed %d, step %d", seed, step))
				w.log.segments.files.limit = 2
			}
			w.verifyReads(t)
		}
	}
}
