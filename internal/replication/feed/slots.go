package feed

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

const maxVacancies = 8 // in one refusal

var errEvicted = errors.New("the upstream evicted the subscription")

// slotTable holds the admitted streams of one kind, at most one for each key. The zero value is empty.
type slotTable struct {
	mutex    sync.Mutex
	children map[identity.Key]*child
	// counts, by role, change under mutex. The senders and heartbeats of the children read them without it.
	counts [membership.RoleRelay + 1]atomic.Int32
}

// addChild admits c unless limit children of its role remain. Then it evicts one that canEvict accepts, if it can.
func (t *slotTable) addChild(c *child, limit int, canEvict func(*child) bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.children == nil {
		t.children = map[identity.Key]*child{}
	}
	if previous := t.children[c.key]; previous != nil {
		t.evictLocked(previous)
	}
	if t.countChildren(c.role) >= limit && canEvict != nil {
		for _, other := range t.children {
			if other.role == c.role && canEvict(other) {
				t.evictLocked(other)
				break
			}
		}
	}
	if t.countChildren(c.role) >= limit {
		return false
	}
	t.children[c.key] = c
	t.counts[c.role].Add(1)
	c.hasSlot.Store(true)
	return true
}

func (t *slotTable) evictAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range t.children {
		t.evictLocked(c)
	}
}

func (t *slotTable) evictLocked(c *child) {
	c.cancel(errEvicted)
	t.removeChildLocked(c)
}

func (t *slotTable) removeChild(c *child) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeChildLocked(c)
}

func (t *slotTable) removeChildLocked(c *child) {
	if t.children[c.key] == c {
		delete(t.children, c.key)
		c.hasSlot.Store(false)
		t.counts[c.role].Add(-1)
	}
}

// countOthers returns the number of children with the role of c and another key. c must not be in another table.
func (t *slotTable) countOthers(c *child) int {
	if c.hasSlot.Load() {
		return max(t.countChildren(c.role)-1, 0)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if previous := t.children[c.key]; previous != nil && previous.role == c.role {
		return t.countChildren(c.role) - 1
	}
	return t.countChildren(c.role)
}

func (t *slotTable) countChildren(role membership.Role) int { return int(t.counts[role].Load()) }

func (t *slotTable) listChildren() []*child {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.children))
}

// listVacancies returns the shallowest vacancy below each child, shallowest first.
func (t *slotTable) listVacancies() []vacancy {
	var vacancies []vacancy
	for _, c := range t.listChildren() {
		if v := c.vacancy.Load(); v != nil && !v.key.IsZero() {
			vacancies = append(vacancies, *v)
		}
	}
	slices.SortFunc(vacancies, func(a, b vacancy) int { return a.depth - b.depth })
	return vacancies[:min(len(vacancies), maxVacancies)]
}
