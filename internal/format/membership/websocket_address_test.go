package membership

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestWebSocketAddressesPassTheCheckOfVersion2(t *testing.T) {
	for address, expected := range map[string]string{
		"wss://relay.example.com/peerlog": "relay.example.com:443",
		"wss://10.0.0.1:8443":             "10.0.0.1:8443",
		"wss://[2001:db8::1]/a/b":         "[2001:db8::1]:443",
	} {
		require.NoError(t, ValidateDialAddress(address))
		require.Error(t, ValidateAddress(address), "a listener cannot have it")
		tcpAddress, err := GetTCPAddress(address)
		require.NoError(t, err)
		require.Equal(t, expected, tcpAddress)
		_, err = splitAddress(EncodeAddresses([]string{address})[0])
		require.NoError(t, err)

		addresses := []string{"10.0.0.2:7100", address}
		list, err := NewList([]Member{{Name: "voter", Key: identity.Key{1}, Role: RoleVoter, Addresses: addresses}})
		require.NoError(t, err)
		decoded, err := DecodeList(list.Append(nil))
		require.NoError(t, err)
		require.Equal(t, addresses, decoded.FindByName("voter").Addresses)
		require.Equal(t, list.GetIdentity(), decoded.GetIdentity())
	}
}

func TestInvalidWebSocketAddresses(t *testing.T) {
	for _, address := range []string{
		"wss://", "wss:///path", "wss://host:99999", "wss://user@host", "wss://host/a?b", "wss://host/a b",
		"wss://host/\r\nHeader: 1", "ws://host", "https://host:443",
	} {
		require.Error(t, ValidateDialAddress(address), address)
	}
}

func FuzzStoredAddressKeepsItsEncoding(f *testing.F) {
	for _, stored := range []string{"[wss://a/b]:443", "[wss://a/b]:80", "[wss://a b]:443", "[wss://{::1}]:443", "a:1"} {
		f.Add(stored)
	}
	f.Fuzz(func(t *testing.T, stored string) {
		if _, err := splitAddress(stored); err == nil {
			addresses := []string{stored}
			require.Equal(t, addresses, EncodeAddresses(DecodeAddresses(slices.Clone(addresses))))
		}
	})
}
