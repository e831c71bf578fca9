package transport

import (
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"
)

// listUplinks reads every routing table, since the default route of a backup uplink may be only in its own.
// After an error it returns what it has, and dials are left to the kernel.
func listUplinks() (uplinks []uplink) {
	type routeKey struct {
		interfaceIndex int
		isIPv4         bool
	}
	table, _ := syscall.NetlinkRIB(syscall.RTM_GETROUTE, syscall.AF_UNSPEC)
	messages, _ := syscall.ParseNetlinkMessage(table)
	isListed := map[routeKey]bool{}
	for _, message := range messages {
		var route syscall.RtMsg
		_, err := binary.Decode(message.Data, binary.NativeEndian, &route)
		isDefault := route.Dst_len == 0 && route.Type == syscall.RTN_UNICAST
		if err != nil || message.Header.Type != syscall.RTM_NEWROUTE || !isDefault {
			continue
		}
		attributes, _ := syscall.ParseNetlinkRouteAttr(&message)
		for _, attribute := range attributes {
			if attribute.Attr.Type != syscall.RTA_OIF || len(attribute.Value) != 4 {
				continue
			}
			key := routeKey{int(binary.NativeEndian.Uint32(attribute.Value)), route.Family == syscall.AF_INET}
			if isListed[key] {
				continue
			}
			isListed[key] = true
			if ips := listInterfaceIPs(key.interfaceIndex, key.isIPv4); len(ips) > 0 {
				uplinks = append(uplinks, ips)
			}
		}
	}
	return uplinks
}

func listInterfaceIPs(interfaceIndex int, isIPv4 bool) (ips uplink) {
	addresses, _ := (&net.Interface{Index: interfaceIndex}).Addrs()
	for _, address := range addresses {
		prefix, err := netip.ParsePrefix(address.String())
		if ip := prefix.Addr(); err == nil && ip.IsGlobalUnicast() && ip.Is4() == isIPv4 {
			ips = append(ips, ip)
		}
	}
	return ips
}
