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
// Refusal. A retired node does not know which plans it has endorsed before that one.
func MayRefuse(retired *Plan) bool { return retired == nil }

// MayResume reports whether a node that has retired for the plan retired may return to the parent cluster, once the
// node refuser has refused that plan. The refusal says nothing about the plans that retired supersedes.
func MayResume(retired *Plan, refuser identity.Key) bool {
	return len(retired.Superseded) == 0 && retired.Participants.Contains(refuser)
}

// SignRefusal returns the refusal of plan by the holder of privateKey.
func SignRefusal(plan *Plan, privateKey identity.PrivateKey) Refusal {
	return Refusal{Participant: privateKey.Public(), Signature: privateKey.Sign(getRefusedBytes(plan))}
}

// Cancels reports whether r is a valid refusal of plan, for which MayResume holds.
func (r Refusal) Cancels(plan *Plan) bool {
	return MayResume(plan, r.Participant) && r.Participant.Verify(getRefusedBytes(plan), r.Signature)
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
