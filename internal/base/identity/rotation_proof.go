package identity

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
)

const (
	rotationContext = "peerlog key rotation\x00"
	// rotationStepBytes is a former key, and its signature of the key that has replaced it.
	rotationStepBytes = len(Key{}) + ed25519.SignatureSize
	// maxRotationSteps bounds what a proof adds to a handshake.
	maxRotationSteps = 8
)

// RotationProof shows that each of the latest former keys of a process has chosen its successor, up to the current
// key. It gives the current key no more than a former key could do by itself. See journal/rotation-proofs.md.
//
//	(former key (32) | signature (64) of a context string and the next key)..., oldest first
type RotationProof []byte

// GetRotationProof returns nil if k has replaced no key, or has done so under an earlier release.
func (k PrivateKey) GetRotationProof() RotationProof { return k.rotationProof }

// signRotation returns the proof of next, which replaces k.
func (k PrivateKey) signRotation(next Key) RotationProof {
	current := k.Public()
	proof := slices.Concat(k.rotationProof, current[:], k.Sign(getRotationMessage(next)))
	return proof[max(len(proof)-maxRotationSteps*rotationStepBytes, 0):]
}

func getRotationMessage(next Key) []byte { return append([]byte(rotationContext), next[:]...) }

// Verify returns the keys that current has replaced, newest first.
func (p RotationProof) Verify(current Key) (formerKeys []Key, err error) {
	if len(p)%rotationStepBytes != 0 || len(p) > maxRotationSteps*rotationStepBytes {
		return nil, fmt.Errorf("a rotation proof has %d bytes, expected up to %d steps of %d bytes",
			len(p), maxRotationSteps, rotationStepBytes)
	}
	for end, next := len(p), current; end > 0; end -= rotationStepBytes {
		step := p[end-rotationStepBytes : end]
		former := Key(step)
		if !former.Verify(getRotationMessage(next), step[len(former):]) {
			return nil, errors.New("a rotation proof has an invalid signature of key " + former.ShortString())
		}
		formerKeys, next = append(formerKeys, former), former
	}
	return formerKeys, nil
}
