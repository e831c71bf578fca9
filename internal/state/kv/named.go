package kv

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	// DefaultMaxNamedRequests is how many strings a member that is alone may have remembered at once.
	DefaultMaxNamedRequests = 2_000_000
	namedRetention          = protocol.MaxRequestWindow
	namedDigestBytes        = 20
	// namedWork is for the hashes and the lookups of absent keys, and replayWork for decompressing a block.
	// Without them a batch of retries takes many times as long as its work says, and delays the writes in it.
	namedWork  = 300
	replayWork = 1000
)

type namedRequest struct {
	payloadHash uint64
	uuidMillis  uint64
	// digestRest completes payloadHash to a PayloadDigest. It is nil if cluster version 1 has stored the outcome.
	digestRest []byte
	call       uint64
	outcome    []byte
}

func (n *namedRequest) decode(decoder *wire.Decoder) {
	n.payloadHash, n.uuidMillis = decoder.ReadUint(), decoder.ReadUint()
	n.outcome = decoder.ReadRaw(uint64(decoder.Len()))
	const callOffset = 1 + sha256.Size - shortDigestBytes
	if len(n.outcome) > callOffset+8 && n.outcome[0] == outcomeOfCall {
		n.digestRest, n.call = n.outcome[1:callOffset], binary.BigEndian.Uint64(n.outcome[callOffset:])
		n.outcome = n.outcome[callOffset+8:]
	}
}

// hasPayload reports whether n is the outcome of write, at whichever cluster version it was stored.
func (n *namedRequest) hasPayload(write *Write) bool {
	return n.hasDigest(&write.PayloadHash) || isTTLPut(write.Request) && n.hasDigest(new(hashWithLease(write.Request)))
}

func (n *namedRequest) hasDigest(digest *PayloadDigest) bool {
	return n.payloadHash == digest.getShortDigest() &&
		(n.digestRest == nil || bytes.Equal(n.digestRest, digest[shortDigestBytes:]))
}

func makeDigestKey(tag byte, scope identity.Key, name string, digestBytes int) []byte {
	var buffer [len(scope) + protocol.MaxRequestNameBytes]byte
	digest := sha256.Sum256(append(append(buffer[:0], scope[:]...), name...))
	return append([]byte{tag}, digest[:digestBytes]...)
}

// namedRequests applies a write with a named request ID once, and replays its outcome to each retry.
type namedRequests struct {
	*batchBuilder
	quotas *quotaLedger
	// execute runs a write that is no retry.
	execute func(*Write) (*protocol.Response, error)

	movedRetries movedRetryChecker
	// limitsQueuedAge is set for each queued write. It is false for one of version 3, whose caller knew of no limit.
	limitsQueuedAge bool

	futureTimes futureTimes // may be nil
	// producerCursor is the digest of the producer at which the next sample starts.
	producerCursor []byte
}

// evaluateNamed applies write unless its name has an outcome, or may have had one.
func (n *namedRequests) evaluateNamed(write *Write) (*protocol.Response, error) {
	n.overlay.work.total += namedWork
	keys, err := n.quotas.loadFirstKeys()
	if err != nil {
		return nil, err
	}
	resolved, err := n.resolveName(write, keys)
	if err != nil {
		return nil, err
	}
	if response, isFound, err := n.replayOfVersion1(write); isFound || err != nil {
		return response, err
	}
	if resolved.lacksScope {
		return n.replayWithoutScope(write, resolved)
	}
	write.scope = resolved.scope
	write.owner = cmp.Or(resolved.scope, keys.getFirstKey(write.Access.Principal.Key))
	// Cluster version 1 has stored every kind of name under this key, and version 2 a UUIDv7 with a scope.
	key := makeDigestKey(tagNamed, resolved.scope, resolved.name, namedDigestBytes)
	if response, isFound, err := n.replayNamed(key, write); isFound || err != nil {
		return response, err
	}
	isLock := isLockOfAnonymousCaller(write)
	if isLock {
		if response, isFound, err := n.replayLockOutcome(write); isFound || err != nil {
			return response, err
		}
	}
	if response, isFound, err := n.movedRetries.checkRetry(write); isFound || err != nil {
		return response, err
	}
	if isLock {
		return n.executeLock(key, write)
	}
	parsed, err := protocol.ParseRequestName(resolved.name)
	if err != nil {
		return nil, err
	}
	if parsed.Producer != "" {
		return n.evaluateSequenced(write, parsed)
	}
	if id, uuidMillis := parseTimedID(resolved.timedName); uuidMillis != 0 {
		if !resolved.isStoredAsString {
			return n.evaluateTimed(write, id, uuidMillis)
		}
		if response, isFound, err := n.replayNamed(makeTimedKey(write.scope, id[:]), write); isFound || err != nil {
			return response, err
		}
	} else if write.queuedUnixMillis != 0 && n.limitsQueuedAge {
		if err := checkQueuedStringAge(write.Request.ID.Name, parsed, write.queuedUnixMillis, n.getWallTime()); err != nil {
			return nil, err
		}
	}
	return n.executeString(key, write, cmp.Or(parsed.Window, namedRetention))
}

// makeOutcomeKey returns the key at which cluster version 2 stores the outcome of name in scope.
func makeOutcomeKey(scope identity.Key, name string) []byte {
	if parsed, err := protocol.ParseRequestName(name); err == nil && parsed.Producer != "" {
		source := producer{key: makeDigestKey(tagProducer, scope, parsed.Producer, producerDigestBytes)}
		return binary.BigEndian.AppendUint64(source.makeOutcomePrefix(), parsed.Sequence)
	}
	if id, uuidMillis := parseTimedID(name); uuidMillis != 0 {
		return makeTimedKey(scope, id[:])
	}
	return makeDigestKey(tagNamed, scope, name, namedDigestBytes)
}

// executeString remembers the outcome of write for all of window, because nothing could refuse it afterwards.
func (n *namedRequests) executeString(key []byte, write *Write, window time.Duration) (*protocol.Response, error) {
	owner := write.owner
	if err := n.quotas.checkShareOfRequest(n.quotas.strings, owner, write); err != nil {
		return nil, err
	}
	return n.executeNamed(key, write, func() error { return n.registerString(key, owner, window) })
}

// registerString adds the count and the expiry of the outcome at key.
func (n *namedRequests) registerString(key []byte, owner identity.Key, window time.Duration) error {
	n.putSystem(makeSystemKey(tagExpiry, uint64(n.now+window), key), owner[:])
	return n.quotas.addHeld(tagNamed, owner, 1)
}

// checkShareOfRequest admits every member change: it is how an admin stops the member that has filled a quota.
func (q *quotaLedger) checkShareOfRequest(limit quota, owner identity.Key, write *Write) error {
	if write.Request.Kind == protocol.KindChangeMembers {
		return nil
	}
	return q.checkShare(limit, owner, &write.Access)
}

// executeNamed executes write and stores its outcome at key. register adds the counts and the expiry of that key.
func (n *namedRequests) executeNamed(key []byte, write *Write, register func() error) (*protocol.Response, error) {
	start := n.createSavepoint()
	if err := register(); err != nil {
		n.rollBack(start)
		return nil, err
	}
	response, err := n.execute(write)
	// A full quota or disk and an embargo pass, and the caller must then be able to use the same ID.
	refusal, isTyped := errors.AsType[*protocol.Error](err)
	if !isFinal(err) || isTyped && (refusal.Code == protocol.CodeQuotaExceeded || refusal.IsEmbargo()) {
		n.rollBack(start)
		return nil, err
	}
	if !usesUpName(write.Request, response, err) {
		n.rollBack(start)
		return response, err
	}
	digest := write.PayloadHash
	if isTTLPut(write.Request) && n.ClusterVersion() < version.V4 { // a leader of version 3 may get the retry
		digest = hashWithLease(write.Request)
	}
	header := wire.AppendUint(make([]byte, 0, 80), digest.getShortDigest())
	header = wire.AppendUint(header, 0) // only cluster version 1 stored a UUIDv7 time here
	header = append(append(header, outcomeOfCall), digest[shortDigestBytes:]...)
	header = binary.BigEndian.AppendUint64(header, write.Request.ID.Call)
	n.putSystem(key, n.appendOutcome(header, response, err))
	return response, err
}

// usesUpName reports whether an outcome of request is stored. Otherwise its caller sends the same name again.
func usesUpName(request *protocol.Request, response *protocol.Response, err error) bool {
	switch {
	case request.Kind != protocol.KindClaim && !request.IsConditional:
		return true
	case err == nil:
		return response.Txn.Succeeded
	case request.IsConditional:
		return false
	default: // a claim that has skipped too many jobs continues with a start key
		return protocol.GetCode(err) != protocol.CodeTooLarge || request.GetStartKey() != ""
	}
}

// replayNamed returns the outcome at key, if there is one.
func (n *namedRequests) replayNamed(key []byte, write *Write) (_ *protocol.Response, isFound bool, _ error) {
	var first namedRequest
	isFound, err := readSystemValue(n.overlay, key, first.decode)
	if !isFound || err != nil {
		return nil, false, err
	}
	response, err := n.replayStored(&first, write)
	return response, true, err
}

// replayStored returns the outcome of first, which is a replay unless it is from an attempt of the same call.
func (n *namedRequests) replayStored(first *namedRequest, write *Write) (*protocol.Response, error) {
	n.overlay.work.total += replayWork
	id := write.Request.ID
	if !first.hasPayload(write) {
		return nil, newConflictError(id.Name)
	}
	response, err := n.replayOutcome(first.outcome)
	if err == nil {
		response.IsReplay = first.call == 0 || first.call != id.Call
	}
	return response, err
}

// newTooOldError refuses a name that may have had an outcome. reason completes "request ID NAME ...".
func newTooOldError(write *Write, reason string) error {
	code := protocol.CodeRequestIDExpired
	if write.Request.ID.IsOrdered {
		code = protocol.CodeRequestNameExpired
	}
	return protocol.Errorf(code, tooOldFormat, write.Request.ID.Name, reason)
}

const tooOldFormat = "request ID %s %s, too old to check against earlier attempts, which may have applied"

func (n *namedRequests) expireNamed(key []byte, deadline time.Duration) error {
	expiry, _, err := n.overlay.Get(makeSystemKey(tagExpiry, uint64(deadline), key), systemQuery)
	if err != nil {
		return err
	}
	if len(expiry.Value) == len(identity.Key{}) {
		err = n.quotas.addHeld(tagNamed, identity.Key(expiry.Value), -1)
	} else {
		err = n.releaseNameOfVersion1(key)
	}
	n.deleteSystem(key)
	n.cancelExpiry(key, deadline)
	return err
}

// releaseNameOfVersion1 accounts for the expiry of a name that has no owner, and may be a UUIDv7.
func (n *namedRequests) releaseNameOfVersion1(key []byte) error {
	var expired namedRequest
	if _, err := readSystemValue(n.overlay, key, expired.decode); err != nil {
		return err
	}
	if expired.uuidMillis != 0 {
		if err := n.recordEvictedTimes([]byte{tagForgotten}, expired.uuidMillis); err != nil {
			return err
		}
	}
	return n.addToNumber([]byte{tagCount, tagNamed}, -1)
}
