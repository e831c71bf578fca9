package identity

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRotationProofListsOnlyTheKeysThatChoseTheCurrentOne(t *testing.T) {
	current := GeneratePrivateKey()
	var expected []Key
	for range maxRotationSteps + 2 {
		next := GeneratePrivateKey()
		next.rotationProof = current.signRotation(next.Public())
		expected, current = slices.Insert(expected, 0, current.Public()), next
	}
	proof := current.GetRotationProof()
	formerKeys, err := proof.Verify(current.Public())
	require.NoError(t, err)
	require.Equal(t, expected[:maxRotationSteps], formerKeys)

	_, err = proof.Verify(GeneratePrivateKey().Public())
	require.ErrorContains(t, err, "invalid signature", "the proof is public, so another key may present it")
	_, err = slices.Concat(proof[:rotationStepBytes], proof[2*rotationStepBytes:]).Verify(current.Public())
	require.ErrorContains(t, err, "invalid signature")
	_, err = proof[1:].Verify(current.Public())
	require.ErrorContains(t, err, "bytes")
}
