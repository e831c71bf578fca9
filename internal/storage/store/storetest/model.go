// Package storetest checks a store engine against a model with seeded operations.
package storetest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// FullFilter selects everything.
var FullFilter = store.Filter{Prefixes: membership.AllPrefixes, IncludeSystem: true}

// Model generates a random log and remembers every version of every key.
type Model struct {
	Random *rand.Rand
	// KeyCount and MaxValueBytes shape the generated changes.
	KeyCount, MaxValueBytes int
	// Entries[i] has Raft index i+1. Positions[i] and Members[i] are at Raft index i.
	Entries   []wal.Entry
	Positions []store.Position
	Members   []*membership.List
	versions  [2]map[string][]version // by space
}

type version struct {
	raftIndex uint64
	record.Change
}

// NewModel returns a model at Raft index 0.
func NewModel(seed uint64, keyCount, maxValueBytes int) *Model {
	return &Model{
		Random: rand.New(rand.NewPCG(seed, 0)), KeyCount: keyCount, MaxValueBytes: maxValueBytes,
		Positions: []store.Position{{LogIndex: record.InitialLogIndex}}, Members: []*membership.List{nil},
		versions: [2]map[string][]version{{}, {}},
	}
}

// GenerateKey returns a skewed choice among keys that share prefixes, are
// prefixes of each other, contain 0x00 and 0xff, and reach 4 KiB.
func (m *Model) GenerateKey() []byte {
	number := m.Random.IntN(1 + m.Random.IntN(m.KeyCount))
	suffixes := []string{"", "\x00", "\x00\x00", "\xff", "/route/current"}
	key := fmt.Appendf(nil, "%s%d%s", []string{"a/", "b/", "truck/long-shared-prefix/", "\xff\xff"}[number%4], number/20, suffixes[number/4%5])
	if number%101 == 100 {
		key = append(key, strings.Repeat("k", 4096-len(key))...)
	}
	return key
}

func (m *Model) generateValue() []byte {
	size := m.Random.IntN(1 + m.MaxValueBytes>>m.Random.IntN(4)>>(12*(m.Random.IntN(16)/15)))
	value := make([]byte, 0, size+8)
	for isCompressible, word := m.Random.IntN(2) == 0, m.Random.Uint64(); len(value) < size; {
		if value = binary.LittleEndian.AppendUint64(value, word); !isCompressible {
			word = m.Random.Uint64()
		}
	}
	return value[:size]
}

// Generate appends entryCount random entries and returns them.
func (m *Model) Generate(entryCount int) []wal.Entry {
	for range entryCount {
		position, members := m.Positions[len(m.Entries)], m.Members[len(m.Entries)]
		position.RaftIndex++
		entry := wal.Entry{Index: position.RaftIndex}
		if position.Term == 0 || m.Random.IntN(40) == 0 {
			position.Term++ // a new leader's entry is empty
		} else {
			batch := m.generateBatch(position)
			position.LogIndex, position.ClusterTime, entry.Data = batch.LastLogIndex, batch.ClusterTime, batch.Encode()
			if batch.Members != nil {
				members = batch.Members
			}
		}
		entry.Term = position.Term
		m.Entries, m.Positions, m.Members = append(m.Entries, entry), append(m.Positions, position), append(m.Members, members)
	}
	return m.Entries[len(m.Entries)-entryCount:]
}

func (m *Model) generateBatch(position store.Position) *record.Batch {
	batch := &record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex, ClusterTime: position.ClusterTime + time.Millisecond}
	if m.Random.IntN(50) == 0 {
		member := membership.Member{Name: fmt.Sprint("voter-", position.RaftIndex), Key: identity.Key{1}, Role: membership.RoleVoter}
		var err error
		if batch.Members, err = membership.NewList([]membership.Member{member}); err != nil {
			panic(err)
		}
		batch.LastLogIndex += uint64(m.Random.IntN(2)) << 40 // as after a restore
	}
	kinds := []record.Kind{record.KindPut, record.KindPut, record.KindPut, record.KindPut, record.KindDelete, record.KindEvent, record.KindSystemPut, record.KindSystemDelete}
	for range m.Random.IntN(32) {
		change := record.Change{Kind: kinds[m.Random.IntN(len(kinds))], KeyValue: record.KeyValue{Key: m.GenerateKey()}}
		if !change.Kind.IsSystem() {
			if batch.LastLogIndex == batch.BaseLogIndex || m.Random.IntN(4) > 0 {
				batch.LastLogIndex++
			}
			change.ModIndex = batch.LastLogIndex
		}
		if !isDelete(change.Kind) {
			change.Value = m.generateValue()
		}
		space := m.versions[store.SpaceUser]
		if change.Kind.IsSystem() {
			space = m.versions[store.SpaceSystem]
		}
		history := space[string(change.Key)]
		if change.Kind == record.KindPut {
			change.CreateIndex, change.Version, change.Lease = change.ModIndex, 1, m.Random.Int64N(3)-1
			if len(history) > 0 && history[len(history)-1].Kind == record.KindPut {
				change.CreateIndex, change.Version = history[len(history)-1].CreateIndex, history[len(history)-1].Version+1
			}
		}
		if change.Kind != record.KindEvent {
			space[string(change.Key)] = append(history, version{position.RaftIndex, change})
		}
		batch.Changes = append(batch.Changes, change)
	}
	return batch
}

func isDelete(kind record.Kind) bool {
	return kind == record.KindDelete || kind == record.KindSystemDelete
}

// Scan returns what a store with filter at raftIndex must return.
func (m *Model) Scan(raftIndex uint64, filter store.Filter, start, end []byte, query store.Query) []record.KeyValue {
	var result []record.KeyValue
	for _, key := range slices.Sorted(maps.Keys(m.versions[query.Space])) {
		if key < string(start) || (end != nil && key >= string(end)) {
			continue
		}
		if item, isFound := m.Get(raftIndex, filter, []byte(key), query); isFound {
			result = append(result, item)
		}
	}
	if query.Descending {
		slices.Reverse(result)
	}
	return result
}

// Get returns what a store with filter at raftIndex must return.
func (m *Model) Get(raftIndex uint64, filter store.Filter, key []byte, query store.Query) (record.KeyValue, bool) {
	history := m.versions[query.Space][string(key)]
	count := sort.Search(len(history), func(index int) bool {
		return history[index].raftIndex > raftIndex || (query.AtIndex != 0 && history[index].ModIndex > query.AtIndex)
	})
	isHeld := filter.Prefixes.ContainsKey(key)
	if query.Space == store.SpaceSystem {
		isHeld = filter.IncludeSystem
	}
	if count == 0 || !isHeld || isDelete(history[count-1].Kind) {
		return record.KeyValue{}, false
	}
	item := history[count-1].KeyValue
	if query.KeysOnly {
		item.Value = nil
	}
	return item, true
}

// IsEqual compares two versions, and treats nil and empty values alike.
func IsEqual(a, b record.KeyValue) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) &&
		a.CreateIndex == b.CreateIndex && a.ModIndex == b.ModIndex && a.Version == b.Version && a.Lease == b.Lease
}
