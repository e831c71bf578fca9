package keyindex

import (
	"bytes"
	"encoding/binary"
	"unsafe"
)

const (
	nodeCapacity  = 125 // makes a node 1 KiB
	nodeWords     = int(unsafe.Sizeof(node{}) / 8)
	nodesPerChunk = chunkBytes / 8 / nodeWords
)

// nodeID numbers the nodes from 1. 0 means none.
type nodeID uint32

// node covers the keys in [low, next.low). Those keys share the first
// prefixLength bytes, and each item caches the four bytes that follow, so a
// search seldom has to load a key from the arena.
type node struct {
	previous, next nodeID // on the same level
	// low is a slot without a value, or 0 for the empty key. A leaf owns its low
	// bound, and an inner node shares that of its first child.
	low          slotID
	prefixLength uint16
	count        uint8
	level        uint8  // 0 in a leaf
	keyCount     uint64 // below an inner node; see getKeyCount
	items        [nodeCapacity]item
}

type item struct {
	head   uint32
	target uint32 // a slotID in a leaf, otherwise a nodeID
}

// keyOrder is a B+tree of slots. Only creating or removing a key changes it. A
// leaf may be empty; an inner node has at least one child.
type keyOrder struct {
	slots          *arena
	chunks         [][]uint64
	lastID, freeID nodeID
	root, lastLeaf nodeID
}

func (o *keyOrder) initialize(slots *arena) {
	o.slots = slots
	o.root = o.allocateNode(node{})
	o.lastLeaf = o.root
}

func (o *keyOrder) get(id nodeID) *node {
	return (*node)(unsafe.Pointer(&o.chunks[int(id)/nodesPerChunk][int(id)%nodesPerChunk*nodeWords]))
}

func (o *keyOrder) allocateNode(content node) nodeID {
	id := o.freeID
	if id != 0 {
		o.freeID = o.get(id).next
	} else {
		o.lastID++
		if id = o.lastID; int(id)/nodesPerChunk == len(o.chunks) {
			o.chunks = append(o.chunks, allocateWords(chunkBytes/8, len(o.chunks) > 0))
		}
	}
	*o.get(id) = content
	return id
}

func (o *keyOrder) freeNode(id nodeID) { o.get(id).next, o.freeID = o.freeID, id }

func (o *keyOrder) close() {
	for _, chunk := range o.chunks {
		freeWords(chunk)
	}
}

func (o *keyOrder) getUsedBytes() int64 { return int64(o.lastID) * int64(nodeWords) * 8 }

func (o *keyOrder) getLow(n *node) []byte {
	if n.low == 0 {
		return nil
	}
	return o.slots.get(n.low).getKey()
}

func (o *keyOrder) getKey(n *node, index int) []byte {
	if n.level > 0 {
		return o.getLow(o.getChild(n, index))
	}
	return o.slots.get(slotID(n.items[index].target)).getKey()
}

func (o *keyOrder) getChild(n *node, index int) *node { return o.get(nodeID(n.items[index].target)) }

// getKeyCount returns the number of keys in the subtree of n.
func (n *node) getKeyCount() uint64 {
	if n.level == 0 {
		return uint64(n.count)
	}
	return n.keyCount
}

// countKeysBefore returns the number of keys under the first itemCount items of n.
func (o *keyOrder) countKeysBefore(n *node, itemCount int) (keyCount uint64) {
	if n.level == 0 {
		return uint64(itemCount)
	}
	for index := range itemCount {
		keyCount += o.getChild(n, index).getKeyCount()
	}
	return keyCount
}

// getRank returns the number of keys below key.
func (o *keyOrder) getRank(key []byte) (rank uint64) {
	for n := o.get(o.root); ; {
		index := o.search(n, key)
		if rank += o.countKeysBefore(n, index); n.level == 0 {
			return rank
		}
		n = o.getChild(n, index)
	}
}

// countRange returns the number of keys in [start, end). A nil end is unbounded.
func (o *keyOrder) countRange(start, end []byte) uint64 {
	endRank := o.get(o.root).getKeyCount()
	if end != nil {
		endRank = o.getRank(end)
	}
	return endRank - min(o.getRank(start), endRank)
}

func (n *node) getHead(key []byte) uint32 {
	suffix := key[n.prefixLength:]
	if len(suffix) >= 4 {
		return binary.BigEndian.Uint32(suffix)
	}
	var padded [4]byte
	copy(padded[:], suffix)
	return binary.BigEndian.Uint32(padded[:])
}

// search takes a key that n covers. In a leaf it returns the index of the first
// key at or above it, and in an inner node that of the child that covers it.
func (o *keyOrder) search(n *node, key []byte) (index int) {
	head, bias := n.getHead(key), int(min(n.level, 1))
	for limit := int(n.count); index < limit; {
		middle := (index + limit) / 2
		if other := n.items[middle].head; other < head || (other == head && bytes.Compare(o.getKey(n, middle), key) < bias) {
			index = middle + 1
		} else {
			limit = middle
		}
	}
	return index - bias
}

// isAboveAll is a fast, conservative test, because a checkpoint loads in order.
func (o *keyOrder) isAboveAll(key []byte) bool {
	last := o.get(o.lastLeaf)
	return last.count > 0 && bytes.Compare(o.getKey(last, int(last.count)-1), key) < 0
}

// seek returns the position of the first key at or above key. The index may equal the leaf's count.
func (o *keyOrder) seek(key []byte) (n *node, index int) {
	for n = o.get(o.root); n.level > 0; {
		n = o.getChild(n, o.search(n, key))
	}
	return n, o.search(n, key)
}

// insert adds a slot whose key is not in the tree.
func (o *keyOrder) insert(id slotID, key []byte) {
	isAppend, n := o.isAboveAll(key), o.get(o.lastLeaf)
	if isAppend && n.count < nodeCapacity {
		n.insertItem(int(n.count), key, uint32(id))
		for n = o.get(o.root); n.level > 0; n = o.getChild(n, int(n.count)-1) {
			n.keyCount++
		}
		return
	}
	if n = o.get(o.root); n.count == nodeCapacity {
		o.root = o.allocateNode(node{level: n.level + 1, count: 1, keyCount: n.getKeyCount(), items: [nodeCapacity]item{{target: uint32(o.root)}}})
	}
	// Splitting each full node on the way down leaves room for the next split.
	for n = o.get(o.root); n.level > 0; {
		n.keyCount++
		if index := o.search(n, key); o.getChild(n, index).count < nodeCapacity {
			n = o.getChild(n, index)
		} else {
			o.splitChild(n, index, isAppend)
			n = o.getChild(n, o.search(n, key))
		}
	}
	n.insertItem(o.search(n, key), key, uint32(id))
}

func (n *node) insertItem(index int, key []byte, target uint32) {
	copy(n.items[index+1:n.count+1], n.items[index:n.count])
	n.items[index] = item{n.getHead(key), target}
	n.count++
}

func (n *node) removeItem(index int) {
	copy(n.items[index:], n.items[index+1:n.count])
	n.count--
}

func (o *keyOrder) splitChild(parent *node, index int, isAppend bool) {
	keptCount := nodeCapacity / 2
	if isAppend {
		keptCount = nodeCapacity - 8 // appending leaves the nodes nearly full
	}
	leftID, left := nodeID(parent.items[index].target), o.getChild(parent, index)
	rightID := o.allocateNode(node{level: left.level, prefixLength: left.prefixLength, count: uint8(nodeCapacity - keptCount)})
	right := o.get(rightID)
	copy(right.items[:], left.items[keptCount:])
	if first := o.getKey(right, 0); right.level == 0 {
		right.low = o.slots.allocate(first[:getCommonLength(o.getKey(left, keptCount-1), first)+1])
	} else {
		right.low, right.keyCount = o.getChild(right, 0).low, o.countKeysBefore(right, int(right.count))
		left.keyCount -= right.keyCount
	}
	left.count = uint8(keptCount)
	o.link(rightID, left.next)
	o.link(leftID, rightID)
	o.updateHeads(left, left.prefixLength)
	o.updateHeads(right, right.prefixLength)
	parent.insertItem(index+1, o.getLow(right), uint32(rightID))
}

func (o *keyOrder) link(left, right nodeID) {
	if o.get(left).next = right; right != 0 {
		o.get(right).previous = left
	} else if o.get(left).level == 0 {
		o.lastLeaf = left
	}
}

// updateHeads recomputes the prefix length after the bounds of n changed. Each
// head in n was computed for the old prefix length or for otherLength.
func (o *keyOrder) updateHeads(n *node, otherLength uint16) {
	oldLength := n.prefixLength
	if n.prefixLength = 0; n.next != 0 {
		n.prefixLength = uint16(getCommonLength(o.getLow(n), o.getLow(o.get(n.next))))
	}
	if n.prefixLength == oldLength && oldLength == otherLength {
		return
	}
	var keys [nodeCapacity][]byte // a separate loop overlaps the cache misses
	for index := range int(n.count) {
		keys[index] = o.getKey(n, index)
	}
	for index, key := range keys[:n.count] {
		n.items[index].head = n.getHead(key)
	}
}

func getCommonLength(a, b []byte) (length int) {
	for length < len(a) && length < len(b) && a[length] == b[length] {
		length++
	}
	return length
}

// remove deletes a key that is in the tree.
func (o *keyOrder) remove(key []byte) {
	root := o.get(o.root)
	o.removeBelow(root, key)
	if root.level > 0 && root.count == 1 {
		o.freeNode(o.root)
		o.root = nodeID(root.items[0].target)
	}
}

func (o *keyOrder) removeBelow(n *node, key []byte) {
	index := o.search(n, key)
	if n.level == 0 {
		n.removeItem(index)
		return
	}
	n.keyCount--
	child := o.getChild(n, index)
	if o.removeBelow(child, key); child.count >= nodeCapacity/4 {
		return
	}
	limit := nodeCapacity / 2 // leaves room, so that a split does not follow at once
	if child.count == min(child.level, 1) {
		limit = nodeCapacity
	}
	for left := max(index-1, 0); left <= index && left+1 < int(n.count); left++ {
		if int(o.getChild(n, left).count)+int(o.getChild(n, left+1).count) <= limit {
			o.mergeChildren(n, left)
			return
		}
	}
}

// mergeChildren moves the items of child index+1 into child index.
func (o *keyOrder) mergeChildren(parent *node, index int) {
	left, right := o.getChild(parent, index), o.getChild(parent, index+1)
	left.count += uint8(copy(left.items[left.count:], right.items[:right.count]))
	left.keyCount += right.keyCount
	o.link(nodeID(parent.items[index].target), right.next)
	o.updateHeads(left, right.prefixLength)
	if right.level == 0 {
		o.slots.free(right.low)
	}
	o.freeNode(nodeID(parent.items[index+1].target))
	parent.removeItem(index + 1)
}

// collect appends the first slots of [start, end) in the given direction until
// ids is at capacity, and reports whether more remain. A nil end is unbounded.
func (o *keyOrder) collect(ids []slotID, start, end []byte, isDescending bool) (_ []slotID, hasMore bool) {
	if end != nil && bytes.Compare(start, end) >= 0 {
		return ids, false
	}
	low, lowIndex := o.seek(start)
	high, highIndex := o.get(o.lastLeaf), int(o.get(o.lastLeaf).count)
	if end != nil {
		high, highIndex = o.seek(end)
	}
	for low != high || lowIndex < highIndex {
		switch {
		case !isDescending && lowIndex == int(low.count):
			low, lowIndex = o.get(low.next), 0
		case isDescending && highIndex == 0:
			high = o.get(high.previous)
			highIndex = int(high.count)
		case len(ids) == cap(ids):
			return ids, true
		case isDescending:
			highIndex--
			ids = append(ids, slotID(high.items[highIndex].target))
		default:
			ids = append(ids, slotID(low.items[lowIndex].target))
			lowIndex++
		}
	}
	return ids, false
}

// sample visits evenly spaced slots of [start, end), each with the number of
// slots that it stands for: the product of the branch counts on its path.
func (o *keyOrder) sample(start, end []byte, visit func(id slotID, weight float64)) {
	const sampleCount = 256
	if ids, hasMore := o.collect(make([]slotID, 0, 2*sampleCount), start, end, false); !hasMore {
		for _, id := range ids {
			visit(id, 1)
		}
		return
	}
	for sample := range sampleCount {
		fraction, weight := (float64(sample)+0.5)/sampleCount, 1.0/sampleCount
		for n, coversStart, coversEnd := o.get(o.root), true, end != nil; ; {
			first, limit := 0, int(n.count)
			if coversStart {
				first = o.search(n, start)
			}
			if coversEnd {
				limit = o.search(n, end) + int(min(n.level, 1))
			}
			if first >= limit {
				break
			}
			fraction, weight = fraction*float64(limit-first), weight*float64(limit-first)
			index := first + int(fraction)
			if n.level == 0 {
				visit(slotID(n.items[index].target), weight)
				break
			}
			fraction -= float64(index - first)
			n, coversStart, coversEnd = o.getChild(n, index), coversStart && index == first, coversEnd && index == limit-1
		}
	}
}
