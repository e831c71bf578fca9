package leaffilter

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	// A router drops the older half of its matches at defaultMaxMatches, which take about 32 MB.
	// So it covers 35 to 70 s at 30,000 writes/s.
	defaultMaxMatches = 2 << 20
	routerReadBytes   = 1 << 20
	// commonEntryWeight is the memory of a commonEntry, in matches.
	commonEntryWeight = 20
)

// Router reads each new entry once, and records which entries have a key within each prefix that some leaf holds,
// whether or not that leaf is connected. A Batch that reads only those entries, and passes each Run to Skip, is
// byte for byte the one that reads every entry. The Router grants nothing: the Batch still filters what it reads.
// See journal/leaf-router.md.
type Router struct {
	readLog    func(from, through uint64, maxBytes int) ([]wal.Entry, error)
	getMembers func() *membership.List
	cache      *Cache
	maxMatches int
	listeners  listenerSet

	// passes admits the one goroutine that may change table. It alone reads table without mutex.
	passes passGate
	mutex  sync.RWMutex // never held during a read of the log, nor for more than one entry
	table  *routeTable  // nil until Advance, and after StopIfUnused
}

// routeTable describes the entries after afterIndex, through end.index.
type routeTable struct {
	afterIndex uint64
	end        logSummary
	common     []commonEntry // ascending

	members       *membership.List // whose leaves' prefixes routes has
	routes        map[string]*route
	prefixLengths []int // of the keys of routes, ascending

	// matchCount counts the matches of all routes, and the common entries by their weight.
	matchCount int
	// halfIndex is the entry at which matchCount reached half of the limit, or 0.
	halfIndex uint64
}

// route lists the entries with a key within one prefix. It is complete after afterIndex and after that of the table.
type route struct {
	prefix     string
	afterIndex uint64
	matches    []uint64 // ascending raft indexes
}

// commonEntry is an entry that every leaf reads: it has a member change or a compaction, or begins a clock run.
type commonEntry struct {
	index  uint64
	before logSummary
}

// logSummary is all that a Batch takes from the entries through index that have nothing for its leaf.
type logSummary struct {
	index, term uint64
	// batchIndex is the last entry with a batch, which has the next two fields. It is 0 if the router has seen none.
	batchIndex   uint64
	lastLogIndex uint64
	clusterTime  time.Duration
	// spanIndex is the last entry that advanced the log index, and lastSpan its last span. It is 0 likewise.
	spanIndex uint64
	lastSpan  record.Span
}

// Run is the next consecutive entries that a leaf must read. From is 0 if there are none through Through.
type Run struct {
	From, Through uint64
	// skipped summarizes the entries before From, or through Through. It is zero before a match, because a matching
	// entry that is not common replaces all of it.
	skipped logSummary
}

// NewRouter returns a Router that shares the entries that it decodes through cache.
func NewRouter(
	readLog func(from, through uint64, maxBytes int) ([]wal.Entry, error), getMembers func() *membership.List,
	cache *Cache,
) *Router {
	return &Router{readLog: readLog, getMembers: getMembers, cache: cache, maxMatches: defaultMaxMatches}
}

// AddListener notifies matched whenever a leaf with prefixes may have a new Run, until remove is called.
func (r *Router) AddListener(prefixes membership.PrefixIndex, matched chan struct{}) (remove func()) {
	r.listeners.addListener(prefixes, matched)
	return func() { r.listeners.removeListener(prefixes, matched) }
}

// StopIfUnused forgets every entry and returns true if there is no listener.
// The next Advance notifies a listener that is added meanwhile.
func (r *Router) StopIfUnused() bool {
	if !r.listeners.isEmpty() {
		return false
	}
	for !r.passes.beginOrWait() {
		continue
	}
	defer r.passes.endPass()
	r.setTable(nil)
	return true
}

// Advance routes the entries through appliedIndex. A new or stopped Router begins after appliedIndex. So does one that
// cannot read an entry, as after a snapshot; each leaf's sender then reads that entry itself, and reports the error.
func (r *Router) Advance(appliedIndex uint64) {
	for !r.hasRouted(appliedIndex) {
		if r.passes.beginOrWait() {
			r.runPass(appliedIndex)
			r.passes.endPass()
		}
	}
}

func (r *Router) hasRouted(raftIndex uint64) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.table != nil && r.table.end.index >= raftIndex
}

func (r *Router) setTable(table *routeTable) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.table = table
}

func (r *Router) runPass(appliedIndex uint64) {
	members := r.getMembers()
	if r.table != nil {
		if members != r.table.members {
			r.setTable(r.table.copyForMembers(members))
		}
		if r.routeThrough(appliedIndex) == nil {
			return
		}
	}
	empty := routeTable{afterIndex: appliedIndex, end: logSummary{index: appliedIndex}}
	r.setTable(empty.copyForMembers(members))
	r.listeners.notifyAll()
}

func (r *Router) routeThrough(appliedIndex uint64) error {
	for r.table.end.index < appliedIndex {
		entries, err := r.readLog(r.table.end.index+1, appliedIndex, routerReadBytes)
		if err != nil {
			return err
		}
		for _, entry := range r.cache.lookUpEntries(entries) {
			if err := r.routeEntry(entry); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Router) routeEntry(entry *decodedEntry) error {
	if len(entry.Data) > 0 {
		if err := entry.decodeMetadata(r.cache); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	matchedPrefixes, isCommon := r.table.addEntry(entry)
	r.table.limitMatches(r.maxMatches)
	r.mutex.Unlock()
	if isCommon {
		r.listeners.notifyAll()
	} else {
		r.listeners.notifyPrefixes(matchedPrefixes)
	}
	return nil
}

// addEntry takes an entry whose metadata is decoded, unless it has no data.
func (t *routeTable) addEntry(entry *decodedEntry) (matchedPrefixes []string, isCommon bool) {
	before := t.end
	t.end.index, t.end.term = entry.Index, entry.Term
	if len(entry.Data) == 0 {
		return nil, false
	}
	beginsClockRun := t.end.addBatch(entry)
	isCommon = beginsClockRun || entry.batch.GetMembersVersion() > 0
	for index := range entry.batch.Changes {
		change := &entry.batch.Changes[index]
		if change.IsCompaction() {
			isCommon = true
		} else if !change.Kind.IsSystem() {
			matchedPrefixes = t.addKey(matchedPrefixes, change.Key, entry.Index)
		}
	}
	if isCommon {
		t.common = append(t.common, commonEntry{index: entry.Index, before: before})
		t.matchCount += commonEntryWeight
	}
	return matchedPrefixes, isCommon
}

// addKey appends the prefixes of key to matchedPrefixes, except those that raftIndex has matched before.
func (t *routeTable) addKey(matchedPrefixes []string, key []byte, raftIndex uint64) []string {
	for _, length := range t.prefixLengths {
		if length > len(key) {
			break
		}
		matched := t.routes[string(key[:length])]
		if matched == nil || matched.getLastMatch() == raftIndex {
			continue
		}
		matched.matches = append(matched.matches, raftIndex)
		t.matchCount++
		matchedPrefixes = append(matchedPrefixes, matched.prefix)
	}
	return matchedPrefixes
}

// FindRun returns the first Run after afterIndex. isRouted is false if the leaf must read the next entry itself.
func (r *Router) FindRun(prefixes membership.PrefixIndex, afterIndex uint64) (run Run, isRouted bool) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	table := r.table
	if !table.covers(prefixes, afterIndex) || afterIndex >= table.end.index {
		return Run{}, false
	}
	var nearest []uint64
	for _, prefix := range prefixes {
		later := table.routes[prefix].listMatchesAfter(afterIndex)
		if len(later) > 0 && (nearest == nil || later[0] < nearest[0]) {
			nearest = later
		}
	}
	common := table.listCommonAfter(afterIndex)
	switch {
	case len(common) > 0 && (nearest == nil || common[0].index <= nearest[0]):
		return Run{From: common[0].index, Through: common[0].index, skipped: common[0].before}, true
	case nearest == nil:
		return Run{Through: table.end.index, skipped: table.end}, true
	}
	return Run{From: nearest[0], Through: findRunEnd(nearest)}, true
}

// maxRunLength bounds the work of FindRun for a leaf that matches every entry.
const maxRunLength = 1024

// findRunEnd returns the last of the consecutive indexes with which matches begins.
func findRunEnd(matches []uint64) uint64 {
	length := 1
	for length < min(len(matches), maxRunLength) && matches[length] == matches[length-1]+1 {
		length++
	}
	return matches[length-1]
}

// HasFewMatches reports whether it is known that at most limit entries after afterIndex have a key within prefixes.
func (r *Router) HasFewMatches(prefixes membership.PrefixIndex, afterIndex uint64, limit int) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if !r.table.covers(prefixes, afterIndex) {
		return false
	}
	count := 0
	for _, prefix := range prefixes {
		count += len(r.table.routes[prefix].listMatchesAfter(afterIndex))
	}
	return count <= limit
}

// GetLastMatch returns the last entry that is known to have a key within prefixes, or 0.
func (r *Router) GetLastMatch(prefixes membership.PrefixIndex) (raftIndex uint64) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.table == nil {
		return 0
	}
	for _, prefix := range prefixes {
		if known := r.table.routes[prefix]; known != nil {
			raftIndex = max(raftIndex, known.getLastMatch())
		}
	}
	return raftIndex
}

// covers reports whether t, which may be nil, has every match of prefixes after afterIndex.
func (t *routeTable) covers(prefixes membership.PrefixIndex, afterIndex uint64) bool {
	if t == nil || afterIndex < t.afterIndex {
		return false
	}
	return !slices.ContainsFunc(prefixes, func(prefix string) bool {
		known := t.routes[prefix]
		return known == nil || afterIndex < known.afterIndex
	})
}

// copyForMembers returns the successor of t. It shares the routes of the prefixes that members still has, and begins
// those of the new ones.
func (t *routeTable) copyForMembers(members *membership.List) *routeTable {
	routes, lengths := make(map[string]*route, len(t.routes)), map[int]struct{}{}
	for _, leaf := range members.FilterByRole(membership.RoleLeaf) {
		for _, prefix := range leaf.Read {
			routes[prefix] = t.routes[prefix]
			if routes[prefix] == nil {
				routes[prefix] = &route{prefix: prefix, afterIndex: t.end.index}
			}
			lengths[len(prefix)] = struct{}{}
		}
	}
	next := *t
	next.members, next.routes, next.prefixLengths = members, routes, slices.Sorted(maps.Keys(lengths))
	return &next
}

func (t *routeTable) listCommonAfter(afterIndex uint64) []commonEntry {
	position, _ := slices.BinarySearchFunc(t.common, afterIndex+1, func(entry commonEntry, index uint64) int {
		return cmp.Compare(entry.index, index)
	})
	return t.common[position:]
}

// limitMatches forgets the older half of the entries once there are limit matches.
func (t *routeTable) limitMatches(limit int) {
	if t.halfIndex == 0 && t.matchCount >= limit/2 {
		t.halfIndex = t.end.index
	}
	if t.matchCount < limit {
		return
	}
	t.afterIndex, t.halfIndex = t.halfIndex, 0
	t.common = slices.Clone(t.listCommonAfter(t.afterIndex))
	t.matchCount = commonEntryWeight * len(t.common)
	for _, known := range t.routes {
		// Unlike a clone, an empty copy does not keep the old array.
		known.matches = append([]uint64(nil), known.listMatchesAfter(t.afterIndex)...)
		t.matchCount += len(known.matches)
	}
}

func (r *route) listMatchesAfter(afterIndex uint64) []uint64 {
	position, _ := slices.BinarySearch(r.matches, afterIndex+1)
	return r.matches[position:]
}

func (r *route) getLastMatch() uint64 {
	if len(r.matches) == 0 {
		return 0
	}
	return r.matches[len(r.matches)-1]
}

// addBatch reports whether the batch of entry begins a clock run, as the first one that the router sees may.
func (s *logSummary) addBatch(entry *decodedEntry) (beginsClockRun bool) {
	s.batchIndex, s.lastLogIndex, s.clusterTime = entry.Index, entry.batch.LastLogIndex, entry.batch.ClusterTime
	spans := entry.spans.OrUnknown(entry.batch)
	if len(spans) == 0 {
		return false
	}
	isInOtherRun := func(span record.Span) bool { return span.ClockRunBase != s.lastSpan.ClockRunBase }
	beginsClockRun = s.spanIndex == 0 || slices.ContainsFunc(spans, isInOtherRun)
	s.spanIndex, s.lastSpan = entry.Index, spans[len(spans)-1]
	s.lastSpan.Annotations = nil // they would keep the entry in memory
	return beginsClockRun
}
