package record

import (
	"encoding/binary"
	"time"
)

// The expiry key of a request ID is ExpiryTag, its deadline in cluster time (8 bytes, big-endian), NamedRequestTag and
// a digest. No leader deletes it before that deadline.
const (
	ExpiryTag       = 'x'
	NamedRequestTag = 'r'
)

// MakeExpiryBound returns a system key that is above the expiry keys before deadline, and below the others.
func MakeExpiryBound(deadline time.Duration) []byte {
	return binary.BigEndian.AppendUint64([]byte{ExpiryTag}, uint64(deadline))
}

// IsRequestIDExpiry reports whether systemKey is the expiry key of a request ID.
func IsRequestIDExpiry(systemKey []byte) bool {
	const tagOffset = 1 + 8
	return len(systemKey) > tagOffset && systemKey[0] == ExpiryTag && systemKey[tagOffset] == NamedRequestTag
}
