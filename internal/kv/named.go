package kv

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/google/uuid"

	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/wire"
)

const (
	// DefaultMaxNamedRequests caps the named request IDs that are remembered at once.
	DefaultMaxNamedRequests = 2_000_000
	namedRetention          = 24 * time.Hour
	// maxUUIDSkew limits how far an ID from a fast clock can push the horizon.
	maxUUIDSkew      = time.Hour
	namedDigestBytes = 20
)

// HashPayload identifies what a request does, whatever its ID and route. It is
// cryptographic because leaves share the loopback scope: a crafted collision would
// return another caller's outcome.
func HashPayload(request *protocol.Request) uint64 {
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

func (e *Evaluator) evaluateNamed(write *Write) (*protocol.Response, error) {
	name := write.Request.ID.Name
	digest := sha256.Sum256(append(write.Access.Scope[:], name...))
	key := append([]byte{tagNamed}, digest[:namedDigestBytes]...)
	var first namedRequest
	found, err := readSystemValue(e.overlay, key, first.decode)
	switch {
	case err != nil:
		return nil, err
	case found && first.payloadHash != write.PayloadHash:
		return nil, protocol.Errorf(protocol.CodeRequestIDConflict, "request ID %q was already used for a different request", name)
	case found:
		return e.replayOutcome(first.outcome)
	}
	uuidMillis, err := e.checkUUIDAge(name)
	if err != nil {
		return nil, err
	}
	start := e.createSavepoint()
	if err := e.incrementCount(tagNamed, e.maxNamedRequests, "named request IDs (max_named_requests)"); err != nil {
		return nil, err
	}
	response, err := e.execute(write)
	if !isFinal(err) {
		e.rollBack(start)
		return nil, err
	}
	e.putSystem(key, appendOutcome(wire.AppendUint(wire.AppendUint(nil, write.PayloadHash), uuidMillis), response, err))
	e.scheduleExpiry(key, e.now+namedRetention)
	return response, err
}

// checkUUIDAge returns the time in a UUIDv7 name, or 0 for any other name. The
// horizon, not the wall clock, is what keeps a forgotten ID from applying again.
func (e *Evaluator) checkUUIDAge(name string) (uint64, error) {
	id, err := uuid.Parse(name)
	if err != nil || id.Version() != 7 || id.Variant() != uuid.RFC4122 {
		return 0, nil
	}
	created := time.Unix(id.Time().UnixTime())
	horizon, err := readSystemNumber(e.overlay, tagHorizon)
	switch age := time.Since(created); {
	case err != nil:
		return 0, err
	case age > namedRetention || uint64(created.UnixMilli()) <= horizon:
		return 0, protocol.Errorf(protocol.CodeRequestIDExpired,
			"request ID %s is a UUIDv7 from %s, too old to check against earlier attempts", name, created.UTC().Format(time.RFC3339))
	case age < -maxUUIDSkew:
		return 0, protocol.Errorf(protocol.CodeInvalidArgument,
			"request ID %s is a UUIDv7 from %s, more than %s ahead of the leader's clock", name, created.UTC().Format(time.RFC3339), maxUUIDSkew)
	}
	return uint64(created.UnixMilli()), nil
}

func (e *Evaluator) expireNamed(key []byte, deadline time.Duration) error {
	var expired namedRequest
	if _, err := readSystemValue(e.overlay, key, expired.decode); err != nil {
		return err
	}
	horizon, err := readSystemNumber(e.overlay, tagHorizon)
	if err != nil {
		return err
	}
	if expired.uuidMillis > horizon {
		e.putSystemNumber(expired.uuidMillis, tagHorizon)
	}
	e.deleteSystem(key)
	e.cancelExpiry(key, deadline)
	return e.decrementCount(tagNamed)
}
