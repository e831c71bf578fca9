package kv

import (
	"bytes"
	"hash/maphash"
)

const minBucketCount = 64

var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

// entryTable maps keys to overlay entries, which form the chains of its buckets. Unlike a Go map it takes the hash
// from its caller, and removes an entry without reading its key, which has left the CPU's cache by then.
// The zero value is empty.
type entryTable struct {
	buckets []*overlayEntry // a power of two
	count   int
}

func (t *entryTable) getBucket(hash uint64) **overlayEntry {
	return &t.buckets[hash&uint64(len(t.buckets)-1)]
}

// find returns the entry of key, whose hashKey is hash, or nil.
func (t *entryTable) find(key []byte, hash uint64) *overlayEntry {
	if t.count == 0 {
		return nil
	}
	entry := *t.getBucket(hash)
	for entry != nil && (entry.hash != hash || !bytes.Equal(entry.Key, key)) {
		entry = entry.nextInBucket
	}
	return entry
}

// prefetch loads the first entry of the bucket of hash.
func (t *entryTable) prefetch(hash uint64) uint64 {
	if t.count == 0 || *t.getBucket(hash) == nil {
		return 0
	}
	return (*t.getBucket(hash)).hash
}

// add takes an entry whose key is not in t.
func (t *entryTable) add(entry *overlayEntry) {
	if t.count++; 4*t.count > len(t.buckets) {
		t.grow()
	}
	t.link(entry)
}

func (t *entryTable) link(entry *overlayEntry) {
	bucket := t.getBucket(entry.hash)
	entry.nextInBucket, *bucket = *bucket, entry
}

func (t *entryTable) grow() {
	oldBuckets := t.buckets
	t.buckets = make([]*overlayEntry, max(2*len(oldBuckets), minBucketCount))
	for _, entry := range oldBuckets {
		for entry != nil {
			next := entry.nextInBucket
			t.link(entry)
			entry = next
		}
	}
}

// remove takes an entry that is in t.
func (t *entryTable) remove(entry *overlayEntry) {
	link := t.getBucket(entry.hash)
	for *link != entry {
		link = &(*link).nextInBucket
	}
	*link, entry.nextInBucket = entry.nextInBucket, nil
	t.count--
}
