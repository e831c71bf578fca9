package succession

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

func newSuccession(t testing.TB, number uint64, parent identity.ClusterID) *Succession {
	signer, voter := identity.GeneratePrivateKey(), identity.GeneratePrivateKey()
	members, err := membership.NewList([]membership.Member{
		{Name: "voter", Key: voter.Public(), Role: membership.RoleVoter, Addresses: []string{"host:1"}},
		{Name: "admin", Key: signer.Public(), Role: membership.RoleClient, Admin: true},
	})
	require.NoError(t, err)
	plan := Plan{Number: number, Parent: parent, Term: 9, LogIndex: 9, Participants: voterchain.Keys{voter.Public()}}
	plan.SetMembers(members)
	plan.Sign(signer)
	endorsement := Endorsement{LogEnd: EntryID{Term: 2, RaftIndex: 7}, MembersVersion: 1}
	endorsement.Sign(&plan, voter)
	return &Succession{Plan: plan, Endorsements: []Endorsement{endorsement}}
}

func TestEveryChangedByteOfAChainIsRefused(t *testing.T) {
	first := newSuccession(t, 1, identity.NewClusterID())
	chain := Chain{first, newSuccession(t, 2, first.ID())}
	encoded := chain.Append(nil)
	verify := func(encoded []byte) error {
		decoded, err := wire.Decode(encoded, ReadChain)
		for index := 0; err == nil && index < len(decoded); index++ {
			err = decoded[index].VerifySignatures()
		}
		return err
	}
	decoded, err := wire.Decode(encoded, ReadChain)
	require.NoError(t, err)
	require.Equal(t, chain, decoded)
	require.NoError(t, verify(encoded))
	for index := range encoded {
		changed := slices.Clone(encoded)
		changed[index] ^= 1
		require.ErrorIs(t, verify(changed), wire.ErrMalformed, "byte %d", index)
	}
}

func TestChainDropsItsOldestSuccessionsAtTheSizeLimit(t *testing.T) {
	var chain Chain
	for number := range uint64(900) {
		chain = chain.Extend(newSuccession(t, number+1, chain.GetClusterID(identity.ClusterID{})))
	}
	require.Less(t, len(chain), 900)
	require.Equal(t, uint64(900), chain.GetNumber())
	require.LessOrEqual(t, len(chain.Append(nil)), MaxChainBytes)
}

func TestAdminClientsRecoverOnlyIfNoMemberHasTheGrant(t *testing.T) {
	members := []membership.Member{
		{Name: "voter", Key: identity.Key{1}, Role: membership.RoleVoter},
		{Name: "depot", Key: identity.Key{2}, Role: membership.RoleFollower, Admin: true},
		{Name: "backup-job", Key: identity.Key{3}, Role: membership.RoleClient, Admin: true},
		{Name: "safe", Key: identity.Key{4}, Role: membership.RoleClient},
	}
	list, err := membership.NewList(members)
	require.NoError(t, err)
	require.Equal(t, voterchain.Keys{{3}}, ListRecoverers(list))
	members[3].Recover = true
	list, err = membership.NewList(members)
	require.NoError(t, err)
	require.Equal(t, voterchain.Keys{{4}}, ListRecoverers(list))
}

func TestIsPrefix(t *testing.T) {
	base := EntryID{Term: 5, RaftIndex: 100}
	for name, testCase := range map[string]struct {
		applied, last EntryID
		isPrefix      bool
	}{
		"empty":                             {isPrefix: true},
		"equal":                             {applied: base, last: base, isPrefix: true},
		"unapplied entry beyond the base":   {applied: base, last: EntryID{Term: 5, RaftIndex: 101}},
		"later term below the base":         {applied: EntryID{Term: 4, RaftIndex: 9}, last: EntryID{Term: 6, RaftIndex: 10}},
		"tail that a later leader replaced": {last: EntryID{Term: 4, RaftIndex: 200}, isPrefix: true},
		"applied beyond the base":           {applied: EntryID{Term: 4, RaftIndex: 101}, last: EntryID{Term: 4}},
	} {
		require.Equal(t, testCase.isPrefix, IsPrefix(testCase.applied, testCase.last, base), name)
	}
}

func FuzzReadChain(f *testing.F) {
	f.Add(Chain{newSuccession(f, 1, identity.NewClusterID())}.Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if chain, err := wire.Decode(encoded, ReadChain); err == nil {
			decoded, err := wire.Decode(chain.Append(nil), ReadChain)
			require.NoError(t, err)
			require.Equal(t, chain, decoded)
		}
	})
}
