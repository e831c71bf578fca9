package watch

import (
	"bytes"
	"cmp"
	"math/rand/v2"
)

// intervalTree finds the k intervals that contain a key in O((k+1) log n)
// expected time. It is a treap ordered by start, in which each node records the
// greatest end in its subtree. The zero value is empty.
type intervalTree[T any] struct {
	root         *interval[T]
	lastSequence uint64
}

// interval is [start, end). A nil end is unbounded, in maxEnd too.
type interval[T any] struct {
	start, end, maxEnd []byte
	sequence           uint64 // orders equal starts
	priority           uint64
	left, right        *interval[T]
	value              T
}

// insert adds an interval and returns its handle for remove.
func (t *intervalTree[T]) insert(start, end []byte, value T) *interval[T] {
	t.lastSequence++
	added := &interval[T]{start: start, end: end, maxEnd: end, sequence: t.lastSequence, priority: rand.Uint64(), value: value}
	before, after := t.root.split(added)
	t.root = before.merge(added).merge(after)
	return added
}

func (t *intervalTree[T]) remove(removed *interval[T]) {
	before, after := t.root.split(removed)
	t.root = before.merge(after)
	removed.left, removed.right = nil, nil
}

func (t *intervalTree[T]) visitContaining(key []byte, visit func(T)) {
	t.root.visitContaining(key, visit)
}

func (n *interval[T]) visitContaining(key []byte, visit func(T)) {
	for ; n != nil && isBelow(key, n.maxEnd); n = n.right {
		n.left.visitContaining(key, visit)
		if bytes.Compare(key, n.start) < 0 {
			return
		}
		if isBelow(key, n.end) {
			visit(n.value)
		}
	}
}

// split returns the nodes before and after pivot, without pivot itself.
func (n *interval[T]) split(pivot *interval[T]) (before, after *interval[T]) {
	switch {
	case n == nil:
		return nil, nil
	case n == pivot:
		return n.left, n.right
	case cmp.Or(bytes.Compare(n.start, pivot.start), cmp.Compare(n.sequence, pivot.sequence)) < 0:
		n.right, after = n.right.split(pivot)
		return n.updateMaxEnd(), after
	default:
		before, n.left = n.left.split(pivot)
		return before, n.updateMaxEnd()
	}
}

// merge joins n with a tree whose nodes all sort after it.
func (n *interval[T]) merge(after *interval[T]) *interval[T] {
	switch {
	case n == nil:
		return after
	case after == nil:
		return n
	case n.priority > after.priority:
		n.right = n.right.merge(after)
		return n.updateMaxEnd()
	default:
		after.left = n.merge(after.left)
		return after.updateMaxEnd()
	}
}

func (n *interval[T]) updateMaxEnd() *interval[T] {
	n.maxEnd = n.end
	for _, child := range [...]*interval[T]{n.left, n.right} {
		if child != nil && n.maxEnd != nil && isBelow(n.maxEnd, child.maxEnd) {
			n.maxEnd = child.maxEnd
		}
	}
	return n
}

func isBelow(key, end []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }
