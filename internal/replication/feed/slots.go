package feed

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

const maxVacancies = 8 // in one refusal

var errEvicted = errors.New("the upstream evicted the subscription")

// slotTable holds the admitted streams of one kind, at most one for each key. The zero value is empty.
type slotTable struct {
	mutex    sync.Mutex
	children map[identity.Key]*child
	counts   map[membership.Role]int
}

// addChild admits c unless limit children of its role remain. Then it evicts one that canEvict accepts, if it can.
func (t *slotTable) addChild(c *child, limit int, canEvict func(*child) bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.children == nil {
		t.children, t.counts = map[identity.Key]*child{}, map[membership.Role]int{}
	}
	if previous := t.children[c.key]; previous != nil {
		t.evictLocked(previous)
	}
	if t.counts[c.role] >= limit && canEvict != nil {
		for _, other := range t.children {
			if other.role == c.role && canEvict(other) {
				t.evictLocked(other)
				break
			}
		}
	}
	if t.counts[c.role] >= limit {
		return false
	}
	t.children[c.key] = c
	t.counts[c.role]++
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
		t.counts[c.role]--
	}
}

// countOthers returns the number of children with role, other than excludedKey, which may be zero.
func (t *slotTable) countOthers(role membership.Role, excludedKey identity.Key) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if excluded := t.children[excludedKey]; excluded != nil && excluded.role == role {
		return t.counts[role] - 1
	}
	return t.counts[role]
}

func (t *slotTable) countChildren(role membership.Role) int {
	return t.countOthers(role, identity.Key{})
}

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
