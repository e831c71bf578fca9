package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

func TestTallyCountsOnlyTheVotersAnswersToItsQuestion(t *testing.T) {
	const listedVersion, removalVersion = 4, 5
	first, second := identity.GeneratePrivateKey(), identity.GeneratePrivateKey()
	voters := voterchain.Keys{first.Public(), second.Public(), identity.Key{1}}
	question := removalQuestion{clusterID: identity.ClusterID{1}, leaf: identity.Key{2}, nonce: removalNonce{3}}
	earlier, otherLeaf, otherCluster := question, question, question
	earlier.nonce[0]++
	otherLeaf.leaf[0]++
	otherCluster.clusterID[0]++
	altered := question.sign(second, 0)
	altered.membersVersion = removalVersion

	tally := &removalTally{question: question, listedVersion: listedVersion, signers: map[identity.Key]bool{}}
	tally.addStatement(question.sign(first, removalVersion).encode())
	for name, statement := range map[string][]byte{
		"repeated":      question.sign(first, removalVersion+1).encode(),
		"of no voter":   question.sign(identity.GeneratePrivateKey(), removalVersion).encode(),
		"replayed":      earlier.sign(second, removalVersion).encode(),
		"other leaf":    otherLeaf.sign(second, removalVersion).encode(),
		"other cluster": otherCluster.sign(second, removalVersion).encode(),
		"outdated":      question.sign(second, listedVersion).encode(),
		"altered":       altered.encode(),
		"truncated":     question.sign(second, removalVersion).encode()[:40],
	} {
		tally.addStatement(statement)
		require.False(t, tally.isProven(voters), name)
	}
	tally.addStatement(question.sign(second, removalVersion).encode())
	require.True(t, tally.isProven(voters))
}
