package transport

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBridgesDoNotDisplaceOtherAddresses(t *testing.T) {
	var ips []netip.Addr
	for number := range byte(12) {
		ips = append(ips, netip.AddrFrom4([4]byte{172, 17 + number, 0, 1}))
	}
	others := []netip.Addr{netip.MustParseAddr("192.168.1.5"), netip.MustParseAddr("2001:db8::5")}
	selected := selectAdvertisedIPs(append(ips, others...))
	require.Len(t, selected, MaxAddresses)
	require.Subset(t, selected, others)
}
