package enrolment

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

func TestPolicyValidation(t *testing.T) {
	type prefixes = membership.Prefixes
	for expected, change := range map[string]func(*Policy){
		"expected leaf, follower or client": func(p *Policy) { p.Role = membership.RoleVoter },
		"has 0 uses":                        func(p *Policy) { p.UseCount = 0 },
		"expected a positive duration":      func(p *Policy) { p.Lifetime = MaxLifetime + 1 },
		"needs a read prefix":               func(p *Policy) { p.Read = nil },
		"takes no read prefixes":            func(p *Policy) { p.Role = membership.RoleFollower },
		`"" lacks {name}`:                   func(p *Policy) { p.Write = prefixes{""} },
		`"truck/{name}", {name} must be`:    func(p *Policy) { p.Read = prefixes{"truck/{name}"} },
		`"{name}-a/", {name} must be`:       func(p *Policy) { p.Read = prefixes{"{name}-a/"} },
		"the only placeholder":              func(p *Policy) { p.Read = prefixes{"truck/{id}/"} },
		"is not among":                      func(p *Policy) { p.Shared = prefixes{"maps/"} },
		"must have the form of a member":    func(p *Policy) { p.Site = "a/b" },
		"is reserved": func(p *Policy) {
			p.Write = prefixes{"\x00peerlog:recover\x00"}
			p.Shared = p.Write
		},
	} {
		policy := Policy{Role: membership.RoleLeaf, Read: prefixes{"truck/{name}/"}, UseCount: 1, Lifetime: time.Hour}
		require.NoError(t, policy.Validate())
		change(&policy)
		require.ErrorContains(t, policy.Validate(), expected)
	}
}

func TestTokenTextDetectsEveryTruncation(t *testing.T) {
	seed := membership.Member{Key: identity.Key{1}, Role: membership.RoleRelay, Addresses: []string{"relay:443"}}
	token := &Token{Secret: [32]byte{7}, ClusterID: identity.ClusterID{8}, Role: membership.RoleLeaf}
	token.Seeds = []membership.Member{seed}
	text := token.Encode()
	parsed, err := ParseToken(text + "\n")
	require.NoError(t, err)
	require.Equal(t, token, parsed)
	for length := range len(text) {
		_, err := ParseToken(text[:length])
		require.Error(t, err)
	}
}

func TestSignaturesCoverEveryByte(t *testing.T) {
	voter := identity.GeneratePrivateKey()
	keys := []identity.PrivateKey{identity.GeneratePrivateKey(), identity.GeneratePrivateKey()}
	token := identity.GeneratePrivateKey()
	request := NewRequest(token, "truck-7", keys, []identity.Key{voter.Public()})
	opened, err := OpenRequest(request.Encode())
	require.NoError(t, err)
	require.Equal(t, request, opened)
	verdict := opened.SignVerdict(voter, "refused")
	signer, reason, err := request.OpenVerdict(verdict)
	require.NoError(t, err)
	require.Equal(t, voter.Public(), signer)
	require.Equal(t, "refused", reason)

	flipBit := func(encoded []byte, index int) []byte {
		changed := slices.Clone(encoded)
		changed[index] ^= 1
		return changed
	}
	for index := range request.Encode() {
		_, err := OpenRequest(flipBit(request.Encode(), index))
		require.Error(t, err, "byte %d of the request", index)
	}
	for index := range verdict {
		_, _, err := request.OpenVerdict(flipBit(verdict, index))
		require.Error(t, err, "byte %d of the verdict", index)
	}
	_, _, err = NewRequest(token, "truck-7", keys, request.Voters).OpenVerdict(verdict)
	require.Error(t, err, "the verdict on one request answers a later one")
}

func TestRecoveryVoidsAToken(t *testing.T) {
	voter := membership.Member{Name: "voter", Key: identity.Key{1}, Role: membership.RoleVoter}
	members, err := membership.NewList([]membership.Member{voter})
	require.NoError(t, err)
	now := time.Unix(1000, 0)
	token := Record{Creator: "voter", MembersVersion: members.Version(), ExpiryTime: now.Add(time.Second)}
	require.NoError(t, token.CheckValid(members.WithVersion(1000), now))
	require.ErrorContains(t, token.CheckValid(members.WithVersion(1_000_000), now), "recovered")
}

func FuzzOpenRequest(f *testing.F) {
	key := identity.GeneratePrivateKey()
	f.Add(NewRequest(key, "", []identity.PrivateKey{key}, nil).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if request, err := OpenRequest(encoded); err == nil {
			require.False(t, request.IsApplied(func(identity.Key) *membership.Member { return nil }))
		}
		_, _ = DecodeRecords(encoded)
	})
}
