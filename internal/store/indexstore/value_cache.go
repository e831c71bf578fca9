package indexstore

import (
	"encoding/binary"

	"github.com/delvane/peerlog/internal/store/datafile"
)

// maxCachedValueBytes excludes the values that fill most of a block, for which the cache saves little.
const maxCachedValueBytes = 8 << 10

// readCachedValue spares a repeated read two system calls and the decoding of a block.
// The value at a location never changes, so a write invalidates nothing.
func (e *indexEngine) readCachedValue(location datafile.Location) ([]byte, error) {
	if e.valueCache == nil || location.Length == 0 || location.Length > maxCachedValueBytes || e.values.IsBlockCached(location) {
		return e.values.Read(location)
	}
	var key [16]byte
	binary.LittleEndian.PutUint64(key[:], uint64(location.Source))
	binary.LittleEndian.PutUint32(key[8:], location.BlockOffset)
	binary.LittleEndian.PutUint32(key[12:], location.Offset)
	if value := e.valueCache.Get(nil, key[:]); len(value) > 0 {
		return value, nil
	}
	value, err := e.values.Read(location)
	if err == nil {
		e.valueCache.Set(key[:], value)
	}
	return value, err
}
