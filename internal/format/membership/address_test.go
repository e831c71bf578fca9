package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestValidateAddressAcceptsNamesAndIPAddresses(t *testing.T) {
	for _, address := range []string{"127.0.0.1:1", "[::1]:1", "[fe80::1%eth0]:1", "depot_1.example.com.:443", ":7100"} {
		require.NoError(t, ValidateAddress(address))
	}
}

func TestInvalidHostIsRefusedAsInputButDecodesFromAStoredList(t *testing.T) {
	for _, address := range []string{"\x1bc\nvoter-9 voter:1", " 127.0.0.1:7101", "a,b:1", "a\u202e:1"} {
		members := []Member{{Name: "voter", Key: identity.Key{1}, Role: RoleVoter, Addresses: []string{address}}}
		require.ErrorContains(t, ValidateMembers(members), "invalid host")
		stored, err := NewList(members)
		require.NoError(t, err)
		_, err = DecodeList(stored.Append(nil))
		require.NoError(t, err)
	}
}
