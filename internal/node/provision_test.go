package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
)

func TestLoopbackAddressListensOnlyOnLoopback(t *testing.T) {
	for address, expected := range map[string]string{
		"localhost:7100":         "localhost:7100",
		"LocalHost:7100":         "LocalHost:7100",
		"127.0.0.2:7100":         "127.0.0.2:7100",
		"[::1]:7100":             "[::1]:7100",
		"10.0.1.1:7100":          ":7100",
		"relay.example.com:7100": ":7100",
	} {
		spec := NewMemberSpec(membership.Member{Role: membership.RoleVoter, Addresses: []string{address}})
		require.Equal(t, expected, spec.Config.ListenAddress, address)
	}
}
