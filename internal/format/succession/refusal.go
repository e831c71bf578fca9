package succession

import (
	"crypto/ed25519"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
)

// Refusal is a participant's statement that it has not endorsed a plan, and has durably promised not to.
// An endorsement stays valid for ever, so only this proves that the plan cannot become a succession.
type Refusal struct {
	Participant identity.Key
	Signature   []byte
}

// MayRefuse reports whether a node that has retired for the plan retired, or for none if that is nil, may sign a
// Refusal. A retired node may have endorsed that plan, or an earlier one.
func MayRefuse(retired *Plan) bool { return retired == nil }

// MayResume reports whether a retired node may return to the parent cluster. endorsed are the plans that it has signed
// since it last ran, and hasRefused reports whether a key has refused a plan. The node itself then refuses the plan for
// which it has retired.
func MayResume(endorsed []*Plan, hasRefused func(*Plan, identity.Key) bool) bool {
	mayComplete := func(plan *Plan) bool {
		return !slices.ContainsFunc(plan.Participants, func(key identity.Key) bool { return hasRefused(plan, key) })
	}
	return !slices.ContainsFunc(endorsed, mayComplete)
}

// SignRefusal returns the refusal of plan by the holder of privateKey.
func SignRefusal(plan *Plan, privateKey identity.PrivateKey) Refusal {
	return Refusal{Participant: privateKey.Public(), Signature: privateKey.Sign(getRefusedBytes(plan))}
}

// CancelAll reports whether refusals satisfy MayResume for endorsed.
func CancelAll(refusals []Refusal, endorsed []*Plan) bool {
	return MayResume(endorsed, func(plan *Plan, key identity.Key) bool {
		return slices.ContainsFunc(refusals, func(refusal Refusal) bool {
			return refusal.Participant == key && key.Verify(getRefusedBytes(plan), refusal.Signature)
		})
	})
}

func getRefusedBytes(plan *Plan) []byte { return plan.appendContent([]byte("peerlog refusal\x00")) }

// Append appends the encoding of r.
//
//	participant (32) | signature (64)
func (r Refusal) Append(buffer []byte) []byte {
	return append(append(buffer, r.Participant[:]...), r.Signature...)
}

// ReadRefusal reads the output of Refusal.Append, and verifies no signature.
func ReadRefusal(decoder *wire.Decoder) (refusal Refusal) {
	decoder.ReadFixed(refusal.Participant[:])
	refusal.Signature = slices.Clone(decoder.ReadRaw(ed25519.SignatureSize))
	return refusal
}
