//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/delvane/peerlog/experiments/quic/keyconn"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/relay"
	"github.com/delvane/peerlog/internal/network/transport"
)

// stream is what the feed needs from a carrier.
type stream interface {
	ReadFrame() (frameType uint8, payload []byte, err error)
	// sendFrame's isBulk says that payload belongs to a catch-up.
	sendFrame(payload []byte, isBulk bool) error
	SetReadDeadline(time.Time) error
	Close() error
}

// opener opens a stream to the upstream.
type opener func(context.Context) (stream, error)

// carriers start an endpoint that passes each inbound stream to handler.
var carriers = map[string]func(spec *processSpec, key identity.PrivateKey, handler func(stream)) (opener, error){
	"tcp": startTCP, "quic": startQUIC,
}

type tcpStream struct{ *transport.Stream }

func (s tcpStream) sendFrame(payload []byte, isBulk bool) error {
	s.SetPaced(isBulk)
	if err := s.WriteFrame(1, payload); err != nil {
		return err
	}
	return s.Flush()
}

func startTCP(spec *processSpec, key identity.PrivateKey, handler func(stream)) (opener, error) {
	config := transport.Config{PrivateKey: key, ClusterID: spec.ClusterID, Role: spec.Role, ListenAddress: fmt.Sprint("0.0.0.0:", peerPort)}
	for role, member := range spec.Members {
		seed := transport.Seed{Key: member.Key, Role: role}
		if member.Address.IsValid() {
			seed.Addresses = []string{member.Address.String()}
		}
		config.Seeds = append(config.Seeds, seed)
	}
	endpoint, err := transport.New(config)
	if err == nil && spec.Role == membership.RoleRelay {
		_, err = relay.New(endpoint, relay.Config{})
	}
	if err != nil {
		return nil, err
	}
	endpoint.Handle(transport.StreamFeed, func(inbound *transport.Stream) { handler(tcpStream{inbound}) })
	return func(ctx context.Context) (stream, error) {
		opened, err := endpoint.OpenStream(ctx, spec.Members[membership.RoleFollower].Key, transport.StreamFeed)
		if err != nil {
			return nil, err
		}
		go func() {
			select {
			case <-opened.Draining():
				opened.Close()
			case <-opened.Done():
			}
		}()
		return tcpStream{opened}, nil
	}, endpoint.Start()
}

type quicStream struct {
	*quic.Stream
	*wire.FrameReader
	conn *quic.Conn
}

func newQUICStream(conn *quic.Conn, opened *quic.Stream) quicStream {
	return quicStream{opened, wire.NewFrameReader(opened, messageBytes), conn}
}

// sendFrame does not pace a catch-up, which favours QUIC's throughput.
func (s quicStream) sendFrame(payload []byte, _ bool) error {
	_, err := s.Write(wire.AppendFrame(nil, 1, payload))
	return err
}

func (s quicStream) Close() error { return s.conn.CloseWithError(0, "") }

func startQUIC(spec *processSpec, key identity.PrivateKey, handler func(stream)) (opener, error) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{Port: peerPort})
	if err != nil {
		return nil, err
	}
	config := keyconn.Config{PrivateKey: key, Relay: spec.Members[membership.RoleRelay].Key, Peers: map[identity.Key]netip.AddrPort{}}
	for _, member := range spec.Members {
		config.Peers[member.Key] = member.Address
	}
	packets, err := keyconn.New(context.Background(), socket, config)
	if err != nil {
		return nil, err
	}
	certificate, err := key.NewCertificate()
	if err != nil {
		return nil, err
	}
	endpoint := &quic.Transport{Conn: packets}
	settings := &quic.Config{InitialPacketSize: keyconn.MaxPayloadBytes, DisablePathMTUDiscovery: true}
	listener, err := endpoint.Listen(newTLSConfig(certificate, spec.Members[membership.RoleLeaf].Key), settings)
	if err != nil {
		return nil, err
	}
	go func() {
		for conn, err := listener.Accept(context.Background()); err == nil; conn, err = listener.Accept(context.Background()) {
			go func() {
				if inbound, err := conn.AcceptStream(context.Background()); err == nil {
					handler(newQUICStream(conn, inbound))
				}
			}()
		}
	}()
	return func(ctx context.Context) (stream, error) {
		upstream := spec.Members[membership.RoleFollower].Key
		conn, err := endpoint.Dial(ctx, keyconn.Address{Key: upstream}, newTLSConfig(certificate, upstream), settings)
		if err != nil {
			return nil, err
		}
		opened, err := conn.OpenStream()
		return newQUICStream(conn, opened), err
	}, nil
}

func newTLSConfig(certificate tls.Certificate, expected identity.Key) *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{certificate}, NextProtos: []string{"peerlog"}, ServerName: "peerlog",
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true, // the key is pinned below
		VerifyConnection: func(state tls.ConnectionState) error {
			actual, err := identity.GetPeerKey(state)
			if err == nil && actual != expected {
				err = fmt.Errorf("peer has key %s, expected %s", actual, expected)
			}
			return err
		},
	}
}
