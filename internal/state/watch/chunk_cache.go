package watch

import (
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/delvane/peerlog/internal/storage/store"
)

// chunkCache lets replays share one scan of the log. A replay that finds its chunks here is faster than
// the one that reads them, so replays that start near each other converge. It is empty while none runs.
type chunkCache struct {
	maxBytes int
	reads    singleflight.Group // by Raft index

	mutex     sync.Mutex  // guards the fields below
	chunks    []*logChunk // oldest first
	size      int
	userCount int
	readCount int
}

// maxCachedChunks bounds the search of the cache.
const maxCachedChunks = 128

func (c *chunkCache) addUser() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.userCount++
}

func (c *chunkCache) removeUser() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.userCount--; c.userCount == 0 {
		c.chunks, c.size = nil, 0
	}
}

// find returns a current chunk that covers raftIndex, or nil.
func (c *chunkCache) find(raftIndex uint64) *logChunk {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, chunk := range slices.Backward(c.chunks) {
		if chunk.firstRaftIndex <= raftIndex && raftIndex < chunk.nextRaftIndex && !chunk.isOutdated() {
			return chunk
		}
	}
	return nil
}

// load is readChunk through the cache.
func (c *chunkCache) load(state *store.Store, raftIndex uint64) (*logChunk, error) {
	result, err, isShared := c.reads.Do(strconv.FormatUint(raftIndex, 10), func() (any, error) {
		if chunk := c.find(raftIndex); chunk != nil {
			return chunk, nil
		}
		chunk, err := readChunk(state, raftIndex)
		if chunk != nil {
			c.add(chunk)
		}
		return chunk, err
	})
	chunk := result.(*logChunk)
	if isShared && chunk != nil && chunk.isOutdated() { // the read may be from before this call and an install
		return readChunk(state, raftIndex)
	}
	return chunk, err
}

// add keeps chunk even if it is above maxBytes alone, because every watcher of a large entry needs it.
func (c *chunkCache) add(chunk *logChunk) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readCount++
	c.size += chunk.size
	for len(c.chunks) > 0 && (c.size > c.maxBytes || len(c.chunks) >= maxCachedChunks) {
		c.size -= c.chunks[0].size
		c.chunks = slices.Delete(c.chunks, 0, 1)
	}
	c.chunks = append(c.chunks, chunk)
}
