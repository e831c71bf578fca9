package membership

import (
	"fmt"
	"net"
	"regexp"
	"strconv"
)

// hostPattern matches a DNS name, an IP address with an optional zone, or the empty host of a listener.
var hostPattern = regexp.MustCompile(`^[A-Za-z0-9._:%-]{0,253}$`)

// splitAddress returns the host of host:port. It is all that a stored list is checked
// by, because a list of version 1 can hold any text as a host.
func splitAddress(address string) (host string, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("expected host:port: %w", err)
	}
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return "", fmt.Errorf("address %q has the port %q, expected a number up to 65535", address, port)
	}
	return host, nil
}

// ValidateAddress verifies that address is host:port, with a DNS name or an IP address and a numeric port.
func ValidateAddress(address string) error {
	host, err := splitAddress(address)
	if err == nil && !hostPattern.MatchString(host) {
		return fmt.Errorf("address %.300q has an invalid host, expected a DNS name in ASCII or an IP address", address)
	}
	return err
}

// ValidateMemberAddresses applies ValidateDialAddress to members that are about to be added or updated.
func ValidateMemberAddresses(members []Member) error {
	for index := range members {
		for _, address := range members[index].Addresses {
			if err := ValidateDialAddress(address); err != nil {
				return &MemberError{Index: index, Field: "addresses", error: fmt.Errorf("member %q: %w", members[index].Name, err)}
			}
		}
	}
	return nil
}
