package resume

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// Cache holds at most maxChunkCount chunks of interrupted messages. Its zero value is empty.
// It is safe for concurrent use.
type Cache struct {
	mutex  sync.Mutex // guards the fields below
	chunks map[chunkHash]cachedChunk
	expiry *time.Timer
}

type cachedChunk struct {
	content []byte
	addedAt time.Time
}

// AddPartial keeps the chunks of partial, the leading bytes of a message. If they do not fit beside the earlier
// chunks, they replace those.
func (c *Cache) AddPartial(partial []byte) {
	if len(partial) < minChunkBytes {
		return
	}
	added, now := map[chunkHash]cachedChunk{}, time.Now()
	for len(partial) >= minChunkBytes && len(added) < maxChunkCount {
		var chunk []byte
		chunk, partial = cutChunk(partial)
		added[hashChunk(chunk)] = cachedChunk{content: bytes.Clone(chunk), addedAt: now}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	merged := map[chunkHash]cachedChunk{}
	for hash, chunk := range c.chunks {
		if now.Sub(chunk.addedAt) < chunkLifetime {
			merged[hash] = chunk
		}
	}
	maps.Copy(merged, added)
	if len(merged) > maxChunkCount {
		merged = added
	}
	c.replaceChunksLocked(merged)
}

func (c *Cache) replaceChunksLocked(chunks map[chunkHash]cachedChunk) {
	c.chunks = chunks
	if c.expiry != nil {
		c.expiry.Stop()
	}
	if len(chunks) > 0 {
		c.expiry = time.AfterFunc(chunkLifetime, c.Clear)
	}
}

// Clear frees every chunk.
func (c *Cache) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replaceChunksLocked(nil)
}

// EncodeOffer returns the input of Offer.SetHashes, which is empty if there is nothing to offer.
func (c *Cache) EncodeOffer() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var hashes [][]byte
	for hash, chunk := range c.chunks {
		if time.Since(chunk.addedAt) < maxOfferedAge {
			hashes = append(hashes, hash[:])
		}
	}
	slices.SortFunc(hashes, bytes.Compare)
	return slices.Concat(hashes...)
}

// GetChunk returns a copy of the chunk that reference names. After an error the caller must end the stream.
// The offer of its next stream lacks that chunk.
func (c *Cache) GetChunk(reference []byte) ([]byte, error) {
	if len(reference) != hashBytes {
		return nil, fmt.Errorf("chunk reference has %d bytes, expected %d", len(reference), hashBytes)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chunk, isCached := c.chunks[chunkHash(reference)]
	if !isCached {
		return nil, fmt.Errorf("chunk %x of an interrupted message is not cached", reference)
	}
	return bytes.Clone(chunk.content), nil
}
