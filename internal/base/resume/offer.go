package resume

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"
)

// maxHashedBytes ends an offer early on a fast link, where hashing for offerLifetime would only cost CPU.
const maxHashedBytes = 16 << 20

// Offer is the set of chunks that the receiver of one stream has. Its zero value is empty.
// It is safe for concurrent use.
type Offer struct {
	current atomic.Pointer[hashSet]
}

type hashSet struct {
	hashes      []chunkHash // if the peer has not sorted them, fewer match
	receivedAt  time.Time
	hashedBytes atomic.Int64
}

// SetHashes replaces the offer with encoded, the output of Cache.EncodeOffer.
func (o *Offer) SetHashes(encoded []byte) error {
	if len(encoded) > MaxOfferBytes || len(encoded)%hashBytes != 0 {
		return fmt.Errorf("chunk offer has %d bytes, expected a multiple of %d up to %d",
			len(encoded), hashBytes, MaxOfferBytes)
	}
	set := &hashSet{hashes: make([]chunkHash, 0, len(encoded)/hashBytes), receivedAt: time.Now()}
	for hash := range slices.Chunk(encoded, hashBytes) {
		set.hashes = append(set.hashes, chunkHash(hash))
	}
	o.current.Store(set)
	return nil
}

// IsActive reports whether the sender should use SplitMessage.
func (o *Offer) IsActive() bool {
	set := o.current.Load()
	return set != nil && set.hashedBytes.Load() < maxHashedBytes && time.Since(set.receivedAt) < offerLifetime
}

// Part is a chunk of at most 16 KiB, or a reference to one.
type Part struct {
	Payload     []byte
	IsReference bool
	// IsLast excludes IsReference, so that the last frame can have the type of its message.
	IsLast bool
}

// SplitMessage yields the parts of message in order. IsActive must have been true.
func (o *Offer) SplitMessage(message []byte) iter.Seq[Part] {
	set := o.current.Load()
	set.hashedBytes.Add(int64(len(message)))
	compareHashes := func(a, b chunkHash) int { return bytes.Compare(a[:], b[:]) }
	return func(yield func(Part) bool) {
		for rest := message; len(rest) > 0; {
			var part Part
			part.Payload, rest = cutChunk(rest)
			part.IsLast = len(rest) == 0
			hash := hashChunk(part.Payload)
			if _, isOffered := slices.BinarySearchFunc(set.hashes, hash, compareHashes); isOffered && !part.IsLast {
				part = Part{Payload: hash[:], IsReference: true}
			}
			if !yield(part) {
				return
			}
		}
	}
}
