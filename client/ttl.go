package client

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

type ttlOption time.Duration

func (o ttlOption) apply(target *options) { target.ttl = new(time.Duration(o)) }
func (ttlOption) isPutOption()            {}

// WithTTL deletes the key once ttl has passed, unless a later write has replaced it. The put grants a lease of its
// own in the same write. That lease counts toward the member's quota until it ends. With a condition on its key
// and a ttl of up to 10 minutes, the put counts as a lock, which a recovery protects for that long.
func WithTTL(ttl time.Duration) PutOption { return ttlOption(ttl) }

// chooseTTLLease sets the lease of a put with [WithTTL]. The lease is a function of the request ID, if there is one,
// because to a leader below version 4 a repetition by another process must be the same request. A newer leader ignores
// this ID, and chooses another.
func (c *Client) chooseTTLLease(key string, options *options) error {
	if options.lease != 0 || options.keepsLease {
		err := protocol.Errorf(protocol.CodeInvalidArgument, "WithTTL excludes WithLease and KeepLease")
		return convertError(err, true)
	}
	number := rand.Uint64()
	if options.requestID != "" {
		member := c.transport.GetFirstKey()
		hash := sha256.Sum256([]byte(member.String() + options.requestID + "\x00" + key))
		number = binary.BigEndian.Uint64(hash[:])
	}
	options.lease = LeaseID(int64(number>>1) | protocol.MinRandomLeaseID)
	return checkTTL(*options.ttl)
}
