package kv

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// The system key space, as of batch format version 1. Numbers in keys are 8
// bytes, big-endian; numbers in values are varints; times are cluster time.
//
//	key                        value
//	'l' lease ID               owner key | TTL | deadline | attached bytes
//	'I' owner key | lease ID   (empty): from cluster version 4 on, the owner has that lease
//	'a' lease ID | user key    the key is attached: 1 once a lock recipe has adopted it, and (empty) until then;
//	                           cluster version 2 also wrote 2 and 3 for (empty), and 4 for 1
//	'j' lease ID | user key    key | value of the job that the user key claims; see job_lease.go
//	'j' 0 | job key            the 'j' key of the job's newest claim, which alone returns the job;
//	                           latest_claim.go has what precedes it, and what remains of a returned job
//	'J' job key                the delay that was scheduled during a claim of that job; see next_job.go
//	'u' session ID             the client's time of a session that a write has opened recently
//	'U'                        the latest time among the 'u' keys that have expired
//	's' session ID             owner key | deadline
//	'o' session ID | number    first pending sequence | (sequence | outcome)...
//	'g' fence ID | owner key   epoch | deadline
//	'r' digest of scope, name  payload hash | UUIDv7 time in ms or 0 | outcome
//	't' scope prefix | UUIDv7  payload hash | 0 | outcome
//	'T' scope                  ranges that cover the times of the scope's evicted 't' keys
//	'P' digest of scope, name  owner key | floor | outcome count | UUIDv7 time in ms or 0 | deadline | is idle
//	'p' that digest | number   payload hash | 0 | outcome
//	'L' leaf key | prefix      (empty): below cluster version 3, callers of the leaf have used names under that prefix
//	'F'                        ranges that cover the UUIDv7 times of the 'P' keys that have expired
//	'x' deadline | system key  the 'l', 's', 'u', 'g', 'r', 'T' or 'P' key is due then; for 'r', its owner key or nothing
//	'n' tag                    the number of keys with that tag
//	'N' tag | owner key        the number of those that the owner holds
//	'M' 'l' or 's'             the first such key of cluster version 1 that no 'N' key counts yet
//	'M' 'I'                    the first 'l' key that may lack its 'I' key
//	'h'                        the latest UUIDv7 time among the 'r' keys that expired at cluster version 1
//	'f'                        ranges that cover the UUIDv7 times of those that expired later
//	'w' spans                  (only ever deleted): the writers of a batch, as package record encodes them
//	'c'                        the log index of the latest compaction request
//	'e'                        next lease ID | count | key of a removed member...
//	'E'                        next lease ID | count | (former key | current key of a member)...
//	'O' member key             the first key of that member, which remains the scope and owner of its request IDs
//	'K' former key             1: a device has rotated that key
//	'D' leaf key               the version of the member list in which an admin removed that leaf
//	'i' token key              the record of an enrolment token, as package enrolment encodes it
//	'X' member name            the read and write prefixes of a member that was removed
//	'b'                        a time after every lease renewal of the restored history
//	'H'                        if that restore was a succession, the lease ID of its embargo on locks, or 0
//	'm'                        the longest TTL of a lease that has taken a lock or a claim
//	'k' member list version    the link of the voter change that made it, as package voterchain encodes it
//	'y' leaf name              the high-water mark of that leaf's outbox; see outboxState
//	'Y' leaf name              the marks of its former epochs, least recently used first
//	'Z' cluster ID             (empty): a backup of that cluster has founded this one
//	'S' Raft ID                the voter's last start, which only package consensus reads and writes
//	'B' raft index             the term of an entry next to a recovery election, as package record encodes it
//	'A'                        the Unix time in ms until which an admin holds the replacement of voters
//	'z'                        the target size of the voter list while it has a surplus; see package membership
//	'R'                        the retention policy, as package store encodes it
//	'W'                        the registered archives, as package store encodes them
//	'V'                        the cluster version, as package store encodes it
const (
	tagLease       = 'l'
	tagLeaseOwner  = 'I'
	tagAttachment  = 'a'
	tagSession     = 's'
	tagOutcomes    = 'o'
	tagNamed       = record.NamedRequestTag
	tagExpiry      = record.ExpiryTag
	tagCount       = 'n'
	tagHorizon     = 'h'
	tagForgotten   = 'f'
	tagLeaseSweep  = 'e'
	tagRestoreTime = 'b'
	tagCompaction  = record.CompactionTag
	tagVoterLink   = 'k'

	tagSuccession      = 'H'
	tagLongestLockTTL  = 'm'
	tagReplacementHold = 'A'
	tagTargetSize      = 'z'

	tagLeaseTransfer = 'E'
	tagFirstKey      = 'O'
	tagReplacedKey   = 'K'
	tagLeafRemoval   = 'D'
	tagToken         = 'i'
	tagRemovedMember = 'X'

	tagOutbox      = 'y'
	tagFormerMarks = 'Y'
	tagOrigin      = 'Z'

	tagClaim          = 'j'
	tagNextJob        = 'J'
	tagFence          = 'g'
	tagOpening        = 'u'
	tagOpeningHorizon = 'U'

	tagTimed              = 't'
	tagTimedScope         = 'T'
	tagProducer           = 'P'
	tagSequenced          = 'p'
	tagForgottenProducers = 'F'
	tagLeafScope          = 'L'
	tagHeld               = 'N'
	tagMigration          = 'M'

	// taggedKeyBytes is the length of a tag and one number.
	taggedKeyBytes = 9
)

var (
	systemQuery     = store.Query{Space: store.SpaceSystem}
	systemKeysQuery = store.Query{Space: store.SpaceSystem, KeysOnly: true}
)

func makeSystemKey(tag byte, number uint64, suffix []byte) []byte {
	key := make([]byte, 1, taggedKeyBytes+len(suffix))
	key[0] = tag
	return append(binary.BigEndian.AppendUint64(key, number), suffix...)
}

func getKeyNumber(systemKey []byte) uint64 { return binary.BigEndian.Uint64(systemKey[1:]) }

func scanSystemPrefix(source view, prefix []byte, query store.Query, visit func(record.KeyValue) bool) error {
	return source.Scan(prefix, membership.GetPrefixEnd(prefix), query, visit)
}

// readSystemValue passes the value of key to decode, and reports whether key exists.
func readSystemValue(source view, key []byte, decode func(*wire.Decoder)) (bool, error) {
	keyValue, found, err := source.Get(key, systemQuery)
	if !found {
		return false, err
	}
	return true, decodeSystemValue(keyValue, decode)
}

func decodeSystemValue(keyValue record.KeyValue, decode func(*wire.Decoder)) error {
	decoder := wire.NewDecoder(keyValue.Value)
	decode(decoder)
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("system key %q: %w", keyValue.Key, err)
	}
	return nil
}

func readSystemNumber(source view, key ...byte) (number uint64, err error) {
	_, err = readSystemValue(source, key, func(decoder *wire.Decoder) { number = decoder.ReadUint() })
	return number, err
}

func (b *batchBuilder) putSystem(key, value []byte) {
	b.addChange(record.KindSystemPut, record.KeyValue{Key: key, Value: value})
}

func (b *batchBuilder) deleteSystem(key []byte) {
	b.addChange(record.KindSystemDelete, record.KeyValue{Key: key})
}

func (b *batchBuilder) putSystemNumber(number uint64, key ...byte) {
	b.putSystem(key, wire.AppendUint(nil, number))
}

// scheduleExpiry and cancelExpiry maintain the one queue of deadlines. Because
// the queue is replicated, a new leader has nothing to rebuild.
func (b *batchBuilder) scheduleExpiry(key []byte, deadline time.Duration) {
	b.putSystem(makeSystemKey(tagExpiry, uint64(deadline), key), nil)
}

func (b *batchBuilder) cancelExpiry(key []byte, deadline time.Duration) {
	b.deleteSystem(makeSystemKey(tagExpiry, uint64(deadline), key))
}

// incrementCount reserves one more key with tag, unless limit of them exist. It has no shares; see acquire.
func (b *batchBuilder) incrementCount(tag byte, limit uint64, noun string) error {
	count, err := readSystemNumber(b.overlay, tagCount, tag)
	if err != nil {
		return err
	}
	if count >= limit {
		return protocol.Errorf(protocol.CodeQuotaExceeded,
			"the cluster holds its limit of %d %s; retry when some have expired", limit, noun)
	}
	b.putSystemNumber(count+1, tagCount, tag)
	return nil
}

// CheckNotCompacted refuses an index below the latest compaction request.
func CheckNotCompacted(state State, index uint64) error { return checkNotCompacted(state, index) }

func checkNotCompacted(source view, index uint64) error {
	compacted, err := readSystemNumber(source, tagCompaction)
	if err == nil && index < compacted {
		return protocol.NewCompactedError(index, compacted)
	}
	return err
}

// compact only hides history, as etcd clients expect. Retention frees the space.
func (e *Evaluator) compact(index uint64) error {
	if index > e.logIndex {
		return newFutureIndexError(index, e.logIndex)
	}
	var compacted uint64
	found, err := readSystemValue(e.overlay, []byte{tagCompaction}, func(decoder *wire.Decoder) {
		compacted = decoder.ReadUint()
	})
	if err != nil {
		return err
	}
	if found && index <= compacted {
		return protocol.NewCompactedError(index, compacted)
	}
	e.putSystemNumber(index, tagCompaction)
	return nil
}
