package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// authenticator runs TLS with this process's key, and pins the key of the peer.
type authenticator struct {
	*endpoint

	certificate    tls.Certificate
	handshakeCount atomic.Uint64
}

// newTLSConfig replaces chain verification with the key pin. Without session
// tickets, every handshake proves possession of the key afresh.
func (a *authenticator) newTLSConfig(checkKey func(identity.Key, tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{a.certificate},
		NextProtos:                  listProtocolNames(a.config.MaxVersion),
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			key, err := identity.GetPeerKey(state)
			if err != nil {
				return err
			}
			return checkKey(key, state)
		},
	}
}

func (a *authenticator) countHandshake() {
	a.handshakeCount.Add(1)
	a.metrics.handshakes.Inc()
}

// authenticate runs the dialer's TLS handshake on raw, after sending prefix. It closes raw on failure.
func (a *authenticator) authenticate(
	ctx context.Context, raw net.Conn, prefix []byte, expected identity.Key,
) (*link, error) {
	var opening preamble
	// The ticket bypasses the admission queue, because every other node depends on the voters and the relays.
	if a.hasRole(membership.RoleVoter) || a.hasRole(membership.RoleRelay) {
		opening.token = computeTicket(a.GetClusterID(), a.self, expected)
	}
	pipelined := &pipelinedConn{Conn: raw, preambles: append(prefix, opening.encode()...)}
	carrier := &socket{Conn: pipelined}
	client := tls.Client(carrier, a.newTLSConfig(func(found identity.Key, state tls.ConnectionState) error {
		if found != expected && !a.acceptRotatedPeer(state, expected) {
			return &wrongKeyError{expected: expected, found: found}
		}
		return nil
	}))
	startTime := time.Now()
	if err := client.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	carrier.Conn = raw
	a.countHandshake()
	dialed := &link{
		secureConn:   &secureConn{client, carrier},
		peerKey:      expected,
		isOutbound:   true,
		rtt:          time.Since(startTime),
		hasSlowReply: pipelined.replyWait >= slowReplyDuration,
	}
	if err := dialed.checkVersion(); err != nil {
		raw.Close()
		return nil, err
	}
	return dialed, nil
}
