package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

var testMembers = []Member{
	{Name: "voter-1", Key: identity.Key{1}, Role: RoleVoter, Site: "A", Addresses: []string{"127.0.0.1:1"}},
	{Name: "leaf-1", Key: identity.Key{2}, Role: RoleLeaf, Read: Prefixes{"truck/1/"}, Write: Prefixes{"truck/1/out/"}},
}

func TestRaftIDsAreNeverReused(t *testing.T) {
	list, err := NewList(testMembers)
	require.NoError(t, err)
	next, err := list.Replace([]Member{{Name: "voter-2", Key: identity.Key{3}, Role: RoleVoter}})
	require.NoError(t, err)
	require.EqualValues(t, 2, next.FindByName("voter-2").RaftID)
	require.EqualValues(t, 2, next.Version())
}

func TestNewListNamesTheProblem(t *testing.T) {
	for expected, member := range map[string]Member{
		"name must have":            {Name: "a b", Key: identity.Key{3}, Role: RoleLeaf},
		"member 1 of 3 has no name": {Key: identity.Key{3}, Role: RoleLeaf},
		`has the port "70000"`:      {Name: "a", Key: identity.Key{3}, Role: RoleRelay, Addresses: []string{"host:70000"}},
		"key is missing":            {Name: "a", Role: RoleLeaf},
		"role is missing":           {Name: "a", Key: identity.Key{3}},
		"the same key":              {Name: "a", Key: identity.Key{1}, Role: RoleLeaf},
		"two members have":          {Name: "leaf-1", Key: identity.Key{3}, Role: RoleLeaf},
		"takes no read prefixes":    {Name: "a", Key: identity.Key{3}, Role: RoleFollower, Read: Prefixes{"a"}},
		"expected host:port":        {Name: "a", Key: identity.Key{3}, Role: RoleRelay, Addresses: []string{"host"}},
	} {
		_, err := NewList(append([]Member{member}, testMembers...))
		require.ErrorContains(t, err, expected)
	}
	_, err := NewList(testMembers[1:])
	require.ErrorContains(t, err, "no voter")
}

func TestContainsRange(t *testing.T) {
	prefixes := Prefixes{"a/", "\xff"}.BuildIndex()
	require.True(t, prefixes.ContainsRange([]byte("a/"), []byte("a0")))
	require.True(t, prefixes.ContainsRange([]byte("\xff\x01"), nil))
	require.False(t, prefixes.ContainsRange([]byte("a/"), []byte("a0\x00")))
	require.False(t, prefixes.ContainsRange([]byte("a/"), nil))
	require.False(t, prefixes.ContainsRange([]byte("a"), []byte("a0")))
}

func FuzzDecodeList(f *testing.F) {
	list, err := NewList(testMembers)
	require.NoError(f, err)
	decoded, err := DecodeList(list.Append(nil))
	require.NoError(f, err)
	require.Equal(f, list, decoded)
	f.Add(list.Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if first, err := DecodeList(encoded); err == nil {
			second, err := DecodeList(first.Append(nil))
			require.NoError(t, err)
			require.Equal(t, first, second)
		}
	})
}
