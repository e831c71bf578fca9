package consensus

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	writeInterval = 10 * time.Millisecond
	readInterval  = 50 * time.Millisecond
)

// history proposes writes to unique keys and records their outcomes.
type history struct {
	// isLoaded makes every leader write, and every voter read, at a fixed rate.
	isLoaded atomic.Bool
	// fixedKey, if set, replaces the unique keys.
	fixedKey []byte

	mutex  sync.Mutex
	writes []*write
	// lastLogIndexes plays the part of the evaluator's overlay.
	lastLogIndexes       map[*Leadership]uint64
	acknowledgedLogIndex uint64
	acknowledgementTimes []time.Time
}

type write struct {
	key        []byte
	logIndex   uint64
	leadership *Leadership
	// answerNumber is the position of its callback among all callbacks, from 1.
	answerNumber int64
	err          error
}

var answerCount atomic.Int64

func (h *history) propose(leadership *Leadership, state *store.Store, members *membership.List, valueBytes int) <-chan error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lastLogIndexes == nil {
		h.lastLogIndexes = map[*Leadership]uint64{}
	}
	if h.lastLogIndexes[leadership] == 0 {
		h.lastLogIndexes[leadership] = state.Position().LogIndex
	}
	h.lastLogIndexes[leadership]++
	w := &write{key: fmt.Appendf(nil, "key-%d", len(h.writes)), logIndex: h.lastLogIndexes[leadership], leadership: leadership}
	if h.fixedKey != nil {
		w.key = h.fixedKey
	}
	h.writes = append(h.writes, w)
	value := make([]byte, valueBytes)
	rand.Read(value)
	batch := record.Batch{BaseLogIndex: w.logIndex - 1, LastLogIndex: w.logIndex, Members: members, Changes: []record.Change{{
		Kind: record.KindPut, KeyValue: record.KeyValue{Key: w.key, Value: value, CreateIndex: w.logIndex, ModIndex: w.logIndex, Version: 1},
	}}}
	result := make(chan error, 1)
	leadership.Propose(batch.Encode(), members, func(err error) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if w.answerNumber != 0 {
			panic("a proposal was answered twice")
		}
		w.answerNumber, w.err = answerCount.Add(1), err
		if err == nil {
			h.acknowledgedLogIndex = max(h.acknowledgedLogIndex, w.logIndex)
			h.acknowledgementTimes = append(h.acknowledgementTimes, time.Now())
		}
		result <- err
	})
	return result
}

// propose proposes one write through v, which must be the leader.
func (v *testVoter) propose() <-chan error {
	leadership := v.getLeadership()
	require.NotNil(v.cluster.t, leadership, "%s does not lead", v.name)
	return v.cluster.history.propose(leadership, v.store, nil, 100)
}

// commitWrites commits count writes through v.
func (v *testVoter) commitWrites(count int) {
	v.cluster.t.Helper()
	var last <-chan error
	for range count {
		last = v.propose()
	}
	require.NoError(v.cluster.t, <-last)
}

func (h *history) generateWrites(p *process) {
	for p.ctx.Err() == nil {
		leadership, err := p.node.WaitForLeadership(p.ctx)
		if err != nil {
			return
		}
		if h.isLoaded.Load() {
			h.propose(leadership, p.store, nil, 100)
		}
		select {
		case <-time.After(writeInterval):
		case <-leadership.Done():
		}
	}
}

// generateReads checks that each ReadIndex covers the writes acknowledged before it.
func (h *history) generateReads(t *testing.T, p *process) {
	for {
		select {
		case <-time.After(readInterval):
		case <-p.ctx.Done():
			return
		}
		if !h.isLoaded.Load() {
			continue
		}
		expected := h.getAcknowledgedLogIndex()
		if index, err := p.node.ReadIndex(p.ctx); err == nil && p.store.WaitForRaftIndex(p.ctx, index) == nil {
			if actual := p.store.Position().LogIndex; actual < expected {
				t.Errorf("a linearizable read saw log index %d after %d was acknowledged", actual, expected)
			}
		}
	}
}

func (h *history) getAcknowledgedLogIndex() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.acknowledgedLogIndex
}

// getLongestGap returns the longest time without an acknowledgement from start until now.
func (h *history) getLongestGap(start time.Time) (gap time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, acknowledged := range append(slices.Clone(h.acknowledgementTimes), time.Now()) {
		if acknowledged.After(start) {
			gap, start = max(gap, acknowledged.Sub(start)), acknowledged
		}
	}
	return gap
}

func (h *history) countOutcomes(outcome error) (count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, w := range h.writes {
		if w.answerNumber != 0 && errors.Is(w.err, outcome) {
			count++
		}
	}
	return count
}

// verify stops the load, waits until the running voters converge, and checks every outcome.
func (c *testCluster) verify() {
	c.t.Helper()
	h, running := &c.history, c.getRunning()
	h.isLoaded.Store(false)
	c.waitUntilReadable(running)
	c.waitUntil("a write commits", func() bool {
		leader := findLeader(running)
		return leader != nil && <-leader.propose() == nil
	})
	c.waitUntil("every voter follows Raft and has applied every write", func() bool {
		return !slices.ContainsFunc(running, func(v *testVoter) bool {
			status := v.node.GetStatus()
			return v.store.Position().LogIndex < h.getAcknowledgedLogIndex() || status.State != StateFollower && status.State != StateLeader
		})
	})
	expected := readLogIndexes(c.t, running[0].store)
	for _, v := range running {
		require.NoError(c.t, v.node.Err())
		require.True(c.t, maps.Equal(expected, readLogIndexes(c.t, v.store)), "%s differs from %s", v.name, running[0].name)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	lastAnswers, termLeaders := map[*Leadership]int64{}, map[uint64]*Node{}
	for _, w := range h.writes {
		require.Greater(c.t, w.answerNumber, lastAnswers[w.leadership], "%s was answered out of order, or never", w.key)
		lastAnswers[w.leadership] = w.answerNumber
		if other := termLeaders[w.leadership.term]; other != nil && other != w.leadership.node {
			c.t.Fatalf("term %d had two leaders", w.leadership.term)
		}
		termLeaders[w.leadership.term] = w.leadership.node
		if w.err == nil {
			require.Equal(c.t, w.logIndex, expected[string(w.key)], "acknowledged write %s", w.key)
		} else if errors.Is(w.err, ErrNotApplied) {
			require.Zero(c.t, expected[string(w.key)], "refused write %s", w.key)
		}
	}
}

func readLogIndexes(t *testing.T, state *store.Store) map[string]uint64 {
	logIndexes := map[string]uint64{}
	require.NoError(t, state.Scan(nil, nil, store.Query{KeysOnly: true}, func(pair record.KeyValue) bool {
		logIndexes[string(pair.Key)] = pair.ModIndex
		return true
	}))
	return logIndexes
}
