package kv

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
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

// HashPayload identifies what a request does, whatever its ID and route. It is
// cryptographic because leaves share the loopback scope: a crafted collision would
// return another caller's outcome.
func HashPayload(request *protocol.Request) uint64 {
	if request.Kind == protocol.KindChangeMembers { // a caller that repeats an update has read its members again
		unconditional := *request
		unconditional.Index = 0
		request = &unconditional
	}
	digest := sha256.Sum256(protocol.AppendRequestBody(nil, request))
	return binary.BigEndian.Uint64(digest[:])
}

type namedRequest struct {
	payloadHash uint64
	uuidMillis  uint64
	outcome     []byte
}

func (n *namedRequest) decode(decoder *wire.Decoder) {
	n.payloadHash, n.uuidMillis, n.outcome = decoder.ReadUint(), decoder.ReadUint(), decoder.ReadRaw(uint64(decoder.Len()))
}

func makeDigestKey(tag byte, scope identity.Key, name string, digestBytes int) []byte {
	var buffer [len(scope) + protocol.MaxRequestNameBytes]byte
	digest := sha256.Sum256(append(append(buffer[:0], scope[:]...), name...))
	return append([]byte{tag}, digest[:digestBytes]...)
}

// evaluateNamed applies write unless its name has an outcome, or may have had one.
func (e *Evaluator) evaluateNamed(write *Write) (*protocol.Response, error) {
	e.overlay.work.total += namedWork
	name := write.Request.ID.Name
	// Cluster version 1 has stored every kind of name under this key.
	key := makeDigestKey(tagNamed, write.Access.Scope, name, namedDigestBytes)
	if response, isFound, err := e.replayNamed(key, write); isFound || err != nil {
		return response, err
	}
	parsed, err := protocol.ParseRequestName(name)
	if err != nil {
		return nil, err
	}
	id, uuidMillis := parseTimedID(name)
	switch {
	case parsed.Producer != "":
		return e.evaluateSequenced(write, parsed)
	case uuidMillis == 0:
	case e.ClusterVersion() >= version.V2:
		return e.evaluateTimed(write, id, uuidMillis)
	default:
		if err := e.checkUUIDTime(write, uuidMillis, maxUUIDSkew); err != nil {
			return nil, err
		}
	}
	return e.executeString(key, write, uuidMillis, cmp.Or(parsed.Window, namedRetention))
}

// executeString remembers the outcome of write for all of window, because nothing could refuse it afterwards.
func (e *Evaluator) executeString(
	key []byte, write *Write, uuidMillis uint64, window time.Duration,
) (*protocol.Response, error) {
	owner := write.Access.Principal.Key
	if err := e.checkShareOfRequest(e.quotas.strings, owner, write); err != nil {
		return nil, err
	}
	return e.executeNamed(key, write, uuidMillis, func() error {
		if !e.countsOwners() {
			e.scheduleExpiry(key, e.now+window)
			return e.addToNumber([]byte{tagCount, tagNamed}, 1)
		}
		e.putSystem(makeSystemKey(tagExpiry, uint64(e.now+window), key), owner[:])
		return e.addHeld(tagNamed, owner, 1)
	})
}

// checkShareOfRequest admits every member change: it is how an admin stops the member that has filled a quota.
func (e *Evaluator) checkShareOfRequest(limit quota, owner identity.Key, write *Write) error {
	if write.Request.Kind == protocol.KindChangeMembers {
		return nil
	}
	return e.checkShare(limit, owner, &write.Access)
}

// executeNamed executes write and stores its outcome at key. register adds the counts and the expiry of that key.
func (e *Evaluator) executeNamed(
	key []byte, write *Write, uuidMillis uint64, register func() error,
) (*protocol.Response, error) {
	start := e.createSavepoint()
	if err := register(); err != nil {
		e.rollBack(start)
		return nil, err
	}
	response, err := e.execute(write)
	// A full quota or disk passes, and the caller must then be able to use the same ID.
	if !isFinal(err) || protocol.GetCode(err) == protocol.CodeQuotaExceeded {
		e.rollBack(start)
		return nil, err
	}
	header := wire.AppendUint(wire.AppendUint(make([]byte, 0, 48), write.PayloadHash), uuidMillis)
	if call := write.Request.ID.Call; call != 0 && e.ClusterVersion() >= version.V2 {
		header = binary.BigEndian.AppendUint64(append(header, outcomeOfCall), call)
	}
	e.putSystem(key, e.appendOutcome(header, response, err))
	return response, err
}

// replayNamed returns the outcome at key, which is a replay unless it is known to be from an attempt of the same call.
func (e *Evaluator) replayNamed(key []byte, write *Write) (_ *protocol.Response, isFound bool, _ error) {
	var first namedRequest
	isFound, err := readSystemValue(e.overlay, key, first.decode)
	if !isFound || err != nil {
		return nil, false, err
	}
	e.overlay.work.total += replayWork
	id := write.Request.ID
	if first.payloadHash != write.PayloadHash {
		return nil, true, protocol.Errorf(protocol.CodeRequestIDConflict,
			"request ID %q was already used for a different request", id.Name)
	}
	const prefixBytes = 1 + 8
	outcome, isOwnOutcome := first.outcome, false
	if len(outcome) > prefixBytes && outcome[0] == outcomeOfCall {
		isOwnOutcome = binary.BigEndian.Uint64(outcome[1:]) == id.Call
		outcome = outcome[prefixBytes:]
	}
	response, err := e.replayOutcome(outcome)
	if err == nil {
		response.IsReplay = !isOwnOutcome
	}
	return response, true, err
}

// newTooOldError refuses a name that may have had an outcome. reason completes "request ID NAME ...".
func newTooOldError(write *Write, reason string) error {
	code := protocol.CodeRequestIDExpired
	if write.Request.ID.IsOrdered {
		code = protocol.CodeRequestNameExpired
	}
	return protocol.Errorf(code, "request ID %s %s, too old to check against earlier attempts, which may have applied",
		write.Request.ID.Name, reason)
}

func (e *Evaluator) expireNamed(key []byte, deadline time.Duration) error {
	expiry, _, err := e.overlay.Get(makeSystemKey(tagExpiry, uint64(deadline), key), systemQuery)
	if err != nil {
		return err
	}
	if len(expiry.Value) == len(identity.Key{}) {
		err = e.addHeld(tagNamed, identity.Key(expiry.Value), -1)
	} else {
		err = e.releaseNameOfVersion1(key)
	}
	e.deleteSystem(key)
	e.cancelExpiry(key, deadline)
	return err
}

// releaseNameOfVersion1 accounts for the expiry of a name that has no owner, and may be a UUIDv7.
func (e *Evaluator) releaseNameOfVersion1(key []byte) error {
	var expired namedRequest
	if _, err := readSystemValue(e.overlay, key, expired.decode); err != nil {
		return err
	}
	timesKey := []byte{tagForgotten}
	if e.ClusterVersion() < version.V2 { // a leader of version 1 reads only the horizon
		timesKey = []byte{tagHorizon}
	}
	if expired.uuidMillis != 0 {
		if err := e.forgetTimes(timesKey, expired.uuidMillis); err != nil {
			return err
		}
	}
	return e.addToNumber([]byte{tagCount, tagNamed}, -1)
}
