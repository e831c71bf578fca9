// Package resume lets a feed message arrive although every connection breaks before its end. It is for the
// connections that the transport does not resume: between voters, and with a peer of version 2.
//
// The receiver keeps the leading bytes of an interrupted message in a Cache, and offers the hashes of their chunks on
// its next stream. The sender builds its messages as usual, and replaces each chunk that is in the Offer by its hash.
// So the receiver gets exactly the bytes of the new message, whether or not that repeats the interrupted one.
//
//	offer:     hash..., in ascending order
//	reference: hash
//	hash:      the first 16 bytes of the chunk's SHA-256
package resume

import (
	"crypto/sha256"
	"encoding/binary"
	"time"
)

const (
	minChunkBytes = 4 << 10
	maxChunkBytes = 16 << 10
	// boundaryBits gives chunks of about 8 KiB.
	boundaryBits = 12
	hashBytes    = 16
	// maxChunkCount covers the largest request, even with chunks of minChunkBytes.
	maxChunkCount = 2048
	// MaxOfferBytes takes 2 s at 128 kbit/s.
	MaxOfferBytes = maxChunkCount * hashBytes

	// A chunk is offered until maxOfferedAge, and an offer is used for offerLifetime. The rest of chunkLifetime is
	// for the transit of the offer and of the references.
	maxOfferedAge = 5 * time.Minute
	offerLifetime = time.Minute
	chunkLifetime = maxOfferedAge + 2*offerLifetime
)

type chunkHash [hashBytes]byte

func hashChunk(chunk []byte) chunkHash {
	sum := sha256.Sum256(chunk)
	return chunkHash(sum[:hashBytes])
}

// gearTable has the terms of the rolling hash. Both ends must use the same, or no chunk matches.
var gearTable = func() (table [256]uint64) {
	for index := range table {
		sum := sha256.Sum256([]byte{byte(index)})
		table[index] = binary.BigEndian.Uint64(sum[:])
	}
	return table
}()

// cutChunk separates the first chunk of message. The content determines the boundary, so the later
// chunks stay the same if a call ID, a log index or an earlier value changes its length.
func cutChunk(message []byte) (chunk, rest []byte) {
	end := min(len(message), maxChunkBytes)
	var rollingHash uint64
	for index := minChunkBytes; index < end; index++ {
		rollingHash = rollingHash<<1 + gearTable[message[index]]
		if rollingHash>>(64-boundaryBits) == 0 {
			end = index + 1
		}
	}
	return message[:end], message[end:]
}
