package membership

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

const (
	webSocketScheme = "wss://"
	// maxWebSocketAddressBytes lets the wire form fit an address record.
	maxWebSocketAddressBytes = 250
)

var webSocketPattern = regexp.MustCompile(`^wss://[A-Za-z0-9._:\[\]-]+(/[A-Za-z0-9._~/-]*)?$`)

// IsWebSocketAddress reports whether address has the scheme of a WebSocket address, which may be invalid otherwise.
func IsWebSocketAddress(address string) bool { return strings.HasPrefix(address, webSocketScheme) }

// GetTCPAddress returns the host:port of the TCP connection that reaches address.
func GetTCPAddress(address string) (string, error) {
	if !IsWebSocketAddress(address) {
		return address, nil
	}
	parsed, err := url.Parse(address)
	if err != nil || parsed.Hostname() == "" || !webSocketPattern.MatchString(address) ||
		len(address) > maxWebSocketAddressBytes {
		return "", fmt.Errorf("address %.300q is not wss://host[:port][/path] with at most %d characters and no query",
			address, maxWebSocketAddressBytes)
	}
	return net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "443")), nil
}

// ValidateDialAddress is ValidateAddress that also accepts wss://host[:port][/path].
func ValidateDialAddress(address string) error {
	if strings.Contains(address, "://") && !IsWebSocketAddress(address) {
		return fmt.Errorf("address %.300q has an unknown scheme, expected host:port or wss://host/path", address)
	}
	tcpAddress, err := GetTCPAddress(address)
	if err != nil {
		return err
	}
	return ValidateAddress(tcpAddress)
}

// A process of protocol version 2 refuses a whole member list or address record if one address is not host:port, but
// accepts any text as a host. So the wire form of a WebSocket address is [URL]:443, with braces for the URL's own
// brackets. Such a process fails to resolve that host, and dials the member's other addresses.
const wireFormSuffix = "]:443"

var (
	bracketEscaper   = strings.NewReplacer("[", "{", "]", "}")
	bracketUnescaper = strings.NewReplacer("{", "[", "}", "]")
)

func encodeAddress(address string) string {
	if !IsWebSocketAddress(address) || ValidateDialAddress(address) != nil {
		return address
	}
	return "[" + bracketEscaper.Replace(address) + wireFormSuffix
}

// EncodeAddresses returns the wire form of addresses, which it does not modify.
func EncodeAddresses(addresses []string) []string {
	if !slices.ContainsFunc(addresses, IsWebSocketAddress) {
		return addresses
	}
	encoded := make([]string, len(addresses))
	for index, address := range addresses {
		encoded[index] = encodeAddress(address)
	}
	return encoded
}

// DecodeAddresses reverses EncodeAddresses in place, and returns its argument.
func DecodeAddresses(addresses []string) []string {
	for index, encoded := range addresses {
		if !strings.HasPrefix(encoded, "["+webSocketScheme) {
			continue
		}
		// Any other text must keep its encoding, on which the checksum of a list depends.
		decoded := bracketUnescaper.Replace(strings.TrimSuffix(encoded[1:], wireFormSuffix))
		if encodeAddress(decoded) == encoded {
			addresses[index] = decoded
		}
	}
	return addresses
}
