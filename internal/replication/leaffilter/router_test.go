package leaffilter

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// routedLog generates entries of every kind that a leaf's batch treats differently.
type routedLog struct {
	t       *testing.T
	random  *rand.Rand
	entries []wal.Entry
	members *membership.List
	router  *Router
	cache   Cache

	term, logIndex, clockRunBase uint64
	failsNextRead                bool
}

func newRoutedLog(t *testing.T, seed uint64, leaves ...membership.Prefixes) *routedLog {
	l := &routedLog{t: t, random: rand.New(rand.NewPCG(seed, 0)), term: 1, logIndex: record.InitialLogIndex}
	l.setLeaves(leaves)
	l.router = NewRouter(l.readEntries, func() *membership.List { return l.members }, &l.cache)
	return l
}

func (l *routedLog) setLeaves(leaves []membership.Prefixes) {
	members := []membership.Member{{Name: "voter", Key: identity.Key{1}, Role: membership.RoleVoter}}
	for index, prefixes := range leaves {
		members = append(members, membership.Member{
			Name: fmt.Sprint("leaf-", index), Key: identity.Key{2, byte(index)}, Role: membership.RoleLeaf, Read: prefixes,
		})
	}
	var err error
	l.members, err = membership.NewList(members)
	require.NoError(l.t, err)
}

func (l *routedLog) readEntries(from, through uint64, _ int) ([]wal.Entry, error) {
	if l.failsNextRead {
		l.failsNextRead = false
		return nil, errors.New("injected")
	}
	return l.entries[from-1 : min(through, from+l.random.Uint64N(4))], nil
}

func (l *routedLog) getLastIndex() uint64 { return uint64(len(l.entries)) }

func (l *routedLog) appendBatch(batch *record.Batch) {
	batch.LastLogIndex, batch.ClusterTime = l.logIndex, time.Duration(len(l.entries))
	l.entries = append(l.entries, wal.Entry{Index: l.getLastIndex() + 1, Term: l.term, Data: batch.Encode()})
}

func (l *routedLog) addPut(batch *record.Batch, key string, valueBytes int) {
	l.logIndex++
	value := record.KeyValue{Key: []byte(key), Value: make([]byte, valueBytes), ModIndex: l.logIndex}
	value.CreateIndex, value.Version = l.logIndex, 1
	batch.Changes = append(batch.Changes, record.Change{Kind: record.KindPut, KeyValue: value})
}

func (l *routedLog) appendRandomEntry() {
	batch := &record.Batch{BaseLogIndex: l.logIndex}
	switch l.random.IntN(30) {
	case 0:
		l.term++
		l.entries = append(l.entries, wal.Entry{Index: l.getLastIndex() + 1, Term: l.term})
		return
	case 1:
		batch.Members = l.members
	case 2:
		request := record.KeyValue{Key: []byte{record.CompactionTag}, Value: []byte{1}}
		batch.Changes = append(batch.Changes, record.Change{Kind: record.KindSystemPut, KeyValue: request})
	case 3:
		next, err := l.members.Replace(l.members.Members())
		require.NoError(l.t, err)
		batch.MemberDelta = membership.NewDelta(l.members, next)
	}
	var spans record.Attribution
	for range l.random.IntN(3) {
		if l.random.IntN(25) == 0 {
			l.clockRunBase = l.logIndex
		}
		l.addPut(batch, fmt.Sprintf("truck/%d/job", l.random.IntN(25)), []int{1, 1, 1, 20_000}[l.random.IntN(4)])
		stamp := record.Stamp{Writer: fmt.Sprint("writer-", l.random.IntN(2)), UnixMillis: int64(l.logIndex)}
		spans = spans.Extend(record.Span{Stamp: stamp, LastIndex: l.logIndex, ClockRunBase: l.clockRunBase})
	}
	if l.random.IntN(30) > 0 {
		batch.AddAttribution(spans)
	}
	l.appendBatch(batch)
}

// testSender follows a routedLog as a leaf's sender does.
type testSender struct {
	batch        Batch
	scannedIndex uint64
	readCount    int
	sent         []wal.Entry
}

func (s *testSender) send(entries ...wal.Entry) error {
	s.sent = append(s.sent, entries...)
	return nil
}

func (s *testSender) scanToEnd(l *routedLog, usesRouter bool) {
	for s.scannedIndex < l.getLastIndex() {
		run := Run{From: s.scannedIndex + 1, Through: s.scannedIndex + 1}
		routed, isRouted := l.router.FindRun(s.batch.Prefixes.BuildIndex(), s.scannedIndex)
		if usesRouter && isRouted && s.batch.CanSkip() {
			run = routed
			s.batch.Skip(run)
		}
		if run.From != 0 {
			require.NoError(l.t, s.batch.AddEntries(&l.cache, l.entries[run.From-1:run.Through], s.send))
			s.readCount += int(run.Through - run.From + 1)
		}
		s.scannedIndex = run.Through
	}
}

func TestRoutedBatchEqualsScannedBatch(t *testing.T) {
	leaves := []membership.Prefixes{{"truck/1/"}, {"truck/1"}, {"truck/2/", "truck/20/", "truck/2/j"}, {""}, {"idle/"}}
	routedCount, scannedCount := 0, 0
	for seed := range uint64(60) {
		l := newRoutedLog(t, seed, leaves...)
		l.router.maxMatches = 100 + l.random.IntN(1000)
		routed, scanned := make([]testSender, len(leaves)), make([]testSender, len(leaves))
		for index, prefixes := range leaves {
			batch := Batch{Prefixes: prefixes, SelectMembers: func(uint64) *membership.List { return l.members }}
			routed[index].batch, scanned[index].batch = batch, batch
		}
		for range 150 {
			for range 1 + l.random.IntN(5) {
				l.appendRandomEntry()
			}
			switch l.random.IntN(50) {
			case 0:
				l.failsNextRead = true
			case 1:
				l.router.StopIfUnused()
			case 2:
				l.setLeaves(leaves[l.random.IntN(len(leaves)):])
			case 3, 4, 5, 6:
				l.setLeaves(leaves)
			}
			l.router.Advance(l.getLastIndex())
			index, takesEntry := l.random.IntN(len(leaves)), l.random.IntN(2) == 0
			for _, s := range []*testSender{&routed[index], &scanned[index]} {
				s.scanToEnd(l, s == &routed[index])
				if takesEntry {
					s.sent = append(s.sent, s.batch.TakeEntry())
				}
			}
		}
		for index := range leaves {
			require.Equal(t, scanned[index].sent, routed[index].sent, "seed %d, prefixes %q", seed, leaves[index])
			routedCount, scannedCount = routedCount+routed[index].readCount, scannedCount+scanned[index].readCount
		}
	}
	require.Less(t, routedCount, scannedCount*2/3, "the router must have skipped entries")
}

func TestRouterNotifiesAndListsOnlyMatches(t *testing.T) {
	truck, other := membership.Prefixes{"truck/1/"}, membership.Prefixes{"truck/2/"}
	l := newRoutedLog(t, 1, truck, other)
	put := func(key string) {
		batch := &record.Batch{BaseLogIndex: l.logIndex}
		l.addPut(batch, key, 1)
		l.appendBatch(batch)
		l.router.Advance(l.getLastIndex())
	}
	put("begin")
	put("begin") // the first batch that the router sees is common
	sender := testSender{batch: Batch{Prefixes: truck}}
	sender.scanToEnd(l, true)
	matched := make(chan struct{}, 1)
	remove := l.router.AddListener(truck.BuildIndex(), matched)
	for range 100 {
		put("truck/2/job")
	}
	require.Empty(t, matched)
	put("truck/1/job")
	put("truck/2/job")
	require.Len(t, matched, 1)
	require.EqualValues(t, 103, l.router.GetLastMatch(truck.BuildIndex()))
	require.True(t, l.router.HasFewMatches(truck.BuildIndex(), 2, 1))
	require.False(t, l.router.HasFewMatches(other.BuildIndex(), 2, 100))
	sender.scanToEnd(l, true)
	require.Equal(t, 3, sender.readCount)
	require.False(t, l.router.StopIfUnused())
	remove()
	require.True(t, l.router.StopIfUnused())
}
