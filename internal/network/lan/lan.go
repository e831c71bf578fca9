// Package lan lets a leaf find the followers on its own network, by an IPv4 broadcast, while it can reach no relay.
//
// An answer is only a hint: the transport's handshake proves the key. Neither datagram shows the cluster ID or a key,
// and a follower answers only a sender that knows the cluster ID, with fewer bytes than the query for each of its keys.
//
//	query:  "PLLQ" | nonce (16) | tag (16) of the magic and the nonce
//	answer: "PLLA" | TCP port (2) | tag (16) of the magic, the nonce, the port and the follower's key
//
// A tag is the start of an HMAC-SHA256 whose key is the cluster ID.
package lan

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
)

// Port is the UDP port on which followers receive queries.
const Port = 7100

const (
	queryMagic  = "PLLQ"
	answerMagic = "PLLA"
	nonceBytes  = 16
	tagBytes    = 16
	queryBytes  = len(queryMagic) + nonceBytes + tagBytes
	answerBytes = len(answerMagic) + 2 + tagBytes
	// answerTimeout allows for a Wi-Fi station that saves power.
	answerTimeout = 300 * time.Millisecond
)

func computeTag(clusterID identity.ClusterID, parts ...[]byte) []byte {
	hash := hmac.New(sha256.New, clusterID[:])
	hash.Write(slices.Concat(parts...))
	return hash.Sum(nil)[:tagBytes]
}

func encodeQuery(clusterID identity.ClusterID, nonce []byte) []byte {
	return slices.Concat([]byte(queryMagic), nonce, computeTag(clusterID, []byte(queryMagic), nonce))
}

func encodeAnswer(clusterID identity.ClusterID, nonce []byte, follower identity.Key, port uint16) []byte {
	header := binary.BigEndian.AppendUint16([]byte(answerMagic), port)
	return slices.Concat(header, computeTag(clusterID, header, nonce, follower[:]))
}

// Listen opens the socket of a follower on port. Every follower on the machine receives each broadcast.
func Listen(port int) (*net.UDPConn, error) {
	config := net.ListenConfig{Control: shareAddress}
	socket, err := config.ListenPacket(context.Background(), "udp4", (&net.UDPAddr{Port: port}).String())
	if err != nil {
		return nil, err
	}
	return socket.(*net.UDPConn), nil
}

// AnswerQueries tells the leaves of clusterID that follower listens on tcpPort, until socket is closed.
// It also answers under each of formerKeys, for the leaves that have missed a rotation.
func AnswerQueries(
	socket *net.UDPConn, clusterID identity.ClusterID, follower identity.Key, tcpPort uint16, formerKeys ...identity.Key,
) {
	keys := append([]identity.Key{follower}, formerKeys...)
	buffer := make([]byte, queryBytes+1)
	for {
		count, sender, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		nonce := buffer[len(queryMagic):][:nonceBytes]
		if err != nil || !hmac.Equal(buffer[:count], encodeQuery(clusterID, nonce)) {
			continue
		}
		for _, key := range keys {
			_, _ = socket.WriteToUDPAddrPort(encodeAnswer(clusterID, nonce, key, tcpPort), sender) // the leaf repeats
		}
	}
}

// ListBroadcastAddresses returns one destination with Port for each IPv4 network that this machine is on.
func ListBroadcastAddresses() (destinations []netip.AddrPort) {
	interfaces, _ := net.Interfaces() // without them, nothing is found
	for _, local := range interfaces {
		if local.Flags&net.FlagUp == 0 || local.Flags&net.FlagBroadcast == 0 {
			continue
		}
		addresses, _ := local.Addrs()
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr().Is4() && prefix.Bits() < 31 {
				destinations = append(destinations, netip.AddrPortFrom(getLastAddress(prefix), Port))
			}
		}
	}
	return destinations
}

func getLastAddress(prefix netip.Prefix) netip.Addr {
	address := prefix.Addr().As4()
	binary.BigEndian.PutUint32(address[:], binary.BigEndian.Uint32(address[:])|^uint32(0)>>prefix.Bits())
	return netip.AddrFrom4(address)
}

// FindFollowers sends one query to each of destinations, and returns the address of each of followers that answers.
func FindFollowers(
	ctx context.Context, destinations []netip.AddrPort, clusterID identity.ClusterID, followers []identity.Key,
) (map[identity.Key]string, error) {
	socket, err := net.ListenUDP("udp4", nil)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	nonce := make([]byte, nonceBytes)
	rand.Read(nonce)
	for _, destination := range destinations {
		_, _ = socket.WriteToUDPAddrPort(encodeQuery(clusterID, nonce), destination) // another network may work
	}
	addresses, buffer := map[identity.Key]string{}, make([]byte, answerBytes+1)
	for ctx.Err() == nil {
		count, sender, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil || count != answerBytes {
			continue
		}
		port := binary.BigEndian.Uint16(buffer[len(answerMagic):])
		for _, follower := range followers {
			if bytes.Equal(buffer[:count], encodeAnswer(clusterID, nonce, follower, port)) {
				addresses[follower] = netip.AddrPortFrom(sender.Addr().Unmap(), port).String()
			}
		}
	}
	return addresses, nil
}
