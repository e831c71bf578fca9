package keyindex

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"github.com/tidwall/btree"
)

// leafCapacity makes a leaf fit the allocator's 1 KiB size class.
const leafCapacity = 122

// leaf holds the slots whose keys are in [low, next.low), in order. Those keys
// share the first prefixLength bytes, and each item caches the four bytes that
// follow, so a search seldom has to load a key from the arena.
type leaf struct {
	previous, next      *leaf
	low                 string
	prefixLength, count int32
	items               [leafCapacity]item
}

type item struct {
	head uint32
	id   slotID
}

// keyOrder is a B+tree of slots. Only creating or removing a key changes it.
type keyOrder struct {
	slots  *arena
	leaves btree.Map[string, *leaf] // by low
	last   *leaf
}

func (o *keyOrder) initialize(slots *arena) {
	o.slots, o.last = slots, &leaf{}
	o.leaves.Set("", o.last)
}

func (l *leaf) getHead(key []byte) uint32 {
	var padded [4]byte
	copy(padded[:], key[l.prefixLength:])
	return binary.BigEndian.Uint32(padded[:])
}

func (o *keyOrder) getKey(l *leaf, index int32) []byte {
	return o.slots.get(l.items[index].id).getKey()
}

// seek returns the position of the first key at or above key. The index may equal the leaf's count.
func (o *keyOrder) seek(key []byte) (l *leaf, index int32) {
	if l = o.last; string(key) < l.low {
		o.leaves.Descend(unsafe.String(unsafe.SliceData(key), len(key)), func(_ string, found *leaf) bool {
			l = found
			return false
		})
	} else if l.count > 0 && bytes.Compare(o.getKey(l, l.count-1), key) < 0 {
		return l, l.count // loading appends in order
	}
	head := l.getHead(key)
	for limit := l.count; index < limit; {
		middle := (index + limit) / 2
		if other := l.items[middle].head; other < head || (other == head && bytes.Compare(o.getKey(l, middle), key) < 0) {
			index = middle + 1
		} else {
			limit = middle
		}
	}
	return l, index
}

// insert adds a slot whose key is not in the tree.
func (o *keyOrder) insert(id slotID, key []byte) {
	l, index := o.seek(key)
	if l.count == leafCapacity {
		keptCount := int32(leafCapacity / 2)
		if l == o.last && index == leafCapacity {
			keptCount = leafCapacity - 8 // appending leaves the leaves nearly full
		}
		o.split(l, keptCount)
		l, index = o.seek(key)
	}
	copy(l.items[index+1:l.count+1], l.items[index:l.count])
	l.items[index] = item{l.getHead(key), id}
	l.count++
}

func (o *keyOrder) split(l *leaf, keptCount int32) {
	first := o.getKey(l, keptCount)
	right := &leaf{previous: l, next: l.next, prefixLength: l.prefixLength, count: l.count - keptCount}
	right.low = string(first[:getCommonLength(o.getKey(l, keptCount-1), first)+1])
	copy(right.items[:], l.items[keptCount:l.count])
	o.link(right, l.next)
	o.link(l, right)
	l.count = keptCount
	o.leaves.Set(right.low, right)
	o.updateHeads(l, false)
	o.updateHeads(right, false)
}

func (o *keyOrder) link(left, right *leaf) {
	if left.next = right; right != nil {
		right.previous = left
	} else {
		o.last = left
	}
}

// updateHeads recomputes the prefix length after the bounds of l changed.
func (o *keyOrder) updateHeads(l *leaf, hasForeignItems bool) {
	previousLength := l.prefixLength
	if l.prefixLength = 0; l.next != nil {
		l.prefixLength = int32(getCommonLength(l.low, l.next.low))
	}
	if l.prefixLength != previousLength || hasForeignItems {
		for index := range l.count {
			l.items[index].head = l.getHead(o.getKey(l, index))
		}
	}
}

func getCommonLength[T string | []byte](a, b T) (length int) {
	for length < len(a) && length < len(b) && a[length] == b[length] {
		length++
	}
	return length
}

// remove deletes a key that is in the tree.
func (o *keyOrder) remove(key []byte) {
	l, index := o.seek(key)
	copy(l.items[index:], l.items[index+1:l.count])
	if l.count--; l.count >= leafCapacity/4 {
		return
	}
	canMerge := func(other *leaf) bool { return other != nil && (l.count == 0 || l.count+other.count <= leafCapacity/2) }
	if canMerge(l.previous) {
		o.mergeNext(l.previous)
	} else if canMerge(l.next) {
		o.mergeNext(l)
	}
}

func (o *keyOrder) mergeNext(l *leaf) {
	right := l.next
	l.count += int32(copy(l.items[l.count:], right.items[:right.count]))
	o.link(l, right.next)
	o.leaves.Delete(right.low)
	o.updateHeads(l, right.prefixLength != l.prefixLength)
}

// collect appends the first slots of [start, end) in the given direction until
// ids is at capacity, and reports whether more remain. A nil end is unbounded.
func (o *keyOrder) collect(ids []slotID, start, end []byte, isDescending bool) (_ []slotID, hasMore bool) {
	if end != nil && bytes.Compare(start, end) >= 0 {
		return ids, false
	}
	low, lowIndex := o.seek(start)
	high, highIndex := o.last, o.last.count
	if end != nil {
		high, highIndex = o.seek(end)
	}
	for low != high || lowIndex < highIndex {
		switch {
		case !isDescending && lowIndex == low.count:
			low, lowIndex = low.next, 0
		case isDescending && highIndex == 0:
			high, highIndex = high.previous, high.previous.count
		case len(ids) == cap(ids):
			return ids, true
		case isDescending:
			highIndex--
			ids = append(ids, high.items[highIndex].id)
		default:
			ids = append(ids, low.items[lowIndex].id)
			lowIndex++
		}
	}
	return ids, false
}

// sample visits evenly spaced slots of [start, end), each with the number of
// slots that it stands for. The cost does not grow with the number of keys.
func (o *keyOrder) sample(start, end []byte, visit func(id slotID, weight float64)) {
	const sampleCount = 256
	if ids, hasMore := o.collect(make([]slotID, 0, 4*leafCapacity), start, end, false); !hasMore {
		for _, id := range ids {
			visit(id, 1)
		}
		return
	}
	first, limit := o.getLeafRank(start), o.leaves.Len()
	if end != nil {
		limit = o.getLeafRank(end)
	}
	leafCount := limit - first
	for sample := range sampleCount {
		if _, l, _ := o.leaves.GetAt(first + leafCount*sample/sampleCount); l.count > 0 {
			visit(l.items[int32(sample)%l.count].id, float64(l.count)*float64(leafCount)/sampleCount)
		}
	}
}

// getLeafRank returns the number of leaves whose low bound is below key.
func (o *keyOrder) getLeafRank(key []byte) (rank int) {
	for limit := o.leaves.Len(); rank < limit; {
		middle := (rank + limit) / 2
		if low, _, _ := o.leaves.GetAt(middle); low < string(key) {
			rank = middle + 1
		} else {
			limit = middle
		}
	}
	return rank
}

func (o *keyOrder) getUsedBytes() int64 { return int64(o.leaves.Len()) * int64(unsafe.Sizeof(leaf{})) }
