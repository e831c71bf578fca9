package projection

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	// recentListCount bounds how far the index, or a client that asks for a delta, may trail the newest list.
	recentListCount = 8
	// maxInlineMembers are indexed in about a millisecond.
	maxInlineMembers = 1024
)

// Tracker follows the lists of one node. It indexes them only on demand, so Add never delays a write.
// The zero value has no list.
type Tracker struct {
	recentMutex sync.Mutex                         // orders the calls of Add
	recent      atomic.Pointer[[]*membership.List] // oldest first

	indexMutex   sync.Mutex // held while a list is indexed
	indexed      atomic.Pointer[index]
	isRefreshing atomic.Bool
}

// Add makes list, which may be nil, the newest one.
func (t *Tracker) Add(list *membership.List) {
	t.recentMutex.Lock()
	defer t.recentMutex.Unlock()
	if list == nil || list.GetIdentity() == t.getNewest().GetIdentity() {
		return
	}
	recent := t.listRecent()
	recent = append(slices.Clone(recent[max(0, len(recent)+1-recentListCount):]), list)
	t.recent.Store(&recent)
}

func (t *Tracker) listRecent() []*membership.List {
	if recent := t.recent.Load(); recent != nil {
		return *recent
	}
	return nil
}

func (t *Tracker) getNewest() *membership.List {
	if recent := t.listRecent(); len(recent) > 0 {
		return recent[len(recent)-1]
	}
	return nil
}

// Project returns the part of the newest list that key may learn of, or nil if there is no list.
func (t *Tracker) Project(key identity.Key) *membership.List {
	projected, _ := t.ProjectAndReport(key)
	return projected
}

// ProjectAndReport is Project that also reports whether the result omits a member.
func (t *Tracker) ProjectAndReport(key identity.Key) (projected *membership.List, isPartial bool) {
	if newest := t.getNewest(); getsWholeList(newest, key) {
		return newest, false
	}
	indexed := t.getIndex()
	projected = indexed.project(key)
	return projected, projected != indexed.list
}

// GetChangeVersion returns a version since which the projection of key has not changed, or 0 if there is no list.
// A change that a later one has undone counts too: another node may have given key the list in between.
func (t *Tracker) GetChangeVersion(key identity.Key) uint64 {
	if newest := t.getNewest(); getsWholeList(newest, key) {
		return newest.GetIdentity().Version
	}
	return t.getIndex().getChangeVersion(key)
}

// PeekChangeVersion is GetChangeVersion that does not wait for a large list to be indexed.
// Until then it answers for an earlier list.
func (t *Tracker) PeekChangeVersion(key identity.Key) uint64 {
	newest, indexed := t.getNewest(), t.indexed.Load()
	if getsWholeList(newest, key) || newest.Len() <= maxInlineMembers {
		return t.GetChangeVersion(key)
	}
	if (indexed == nil || indexed.list != newest) && t.isRefreshing.CompareAndSwap(false, true) {
		go func() { // it only computes, and ends by itself
			defer t.isRefreshing.Store(false)
			t.getIndex()
		}()
	}
	if indexed == nil || indexed.entries[key] == nil {
		return newest.Version()
	}
	return indexed.getChangeVersion(key)
}

// FindDelta returns what turns the whole list base into the projection of key. It returns nil unless base is recent
// and that projection is whole too.
func (t *Tracker) FindDelta(key identity.Key, base membership.Identity) *membership.Delta {
	recent := t.listRecent()
	position := slices.IndexFunc(recent, func(list *membership.List) bool { return list.GetIdentity() == base })
	if position < 0 || !getsWholeList(recent[len(recent)-1], key) {
		return nil
	}
	return membership.NewDelta(recent[position], recent[len(recent)-1])
}

// getIndex returns the index of a list that is at least as new as the newest one at the call. There must be one.
func (t *Tracker) getIndex() *index {
	if indexed := t.indexed.Load(); indexed != nil && indexed.list == t.getNewest() {
		return indexed
	}
	t.indexMutex.Lock()
	defer t.indexMutex.Unlock()
	indexed, recent := t.indexed.Load(), t.listRecent()
	remaining := recent[len(recent)-1:]
	if indexed != nil {
		if position := slices.Index(recent, indexed.list); position >= 0 {
			remaining = recent[position+1:]
		}
	}
	for _, list := range remaining {
		next := newIndex(list)
		next.setChangeVersions(indexed)
		indexed = next
		t.indexed.Store(next)
	}
	return indexed
}

// setChangeVersions counts every projection as changed unless previous, which may be nil, has the version before.
func (x *index) setChangeVersions(previous *index) {
	isConsecutive := previous != nil && previous.list.Version()+1 == x.list.Version()
	for key, receiver := range x.entries {
		receiver.changeVersion = x.list.Version()
		if !isConsecutive {
			continue
		}
		earlier := previous.entries[key]
		if earlier != nil && previous.computeFingerprint(earlier) == x.computeFingerprint(receiver) {
			receiver.changeVersion = earlier.changeVersion
		}
	}
}

func (x *index) getChangeVersion(key identity.Key) uint64 {
	if receiver := x.entries[key]; receiver != nil {
		return receiver.changeVersion
	}
	return x.list.Version()
}
