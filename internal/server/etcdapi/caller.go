package etcdapi

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/server/service"
)

func (s *Server) usesTLS() bool { return s.config.CertFile != "" || s.config.KeyFile != "" }

// newTLSConfig returns nil for a listener without TLS.
func (s *Server) newTLSConfig(isLoopback bool) (*tls.Config, error) {
	if !s.usesTLS() {
		if !isLoopback {
			return nil, fmt.Errorf("etcd listener address %q is not a loopback address, so it needs a TLS certificate file and key file", s.config.Address)
		}
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(s.config.CertFile, s.config.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("etcd listener certificate %q with key %q: %w", s.config.CertFile, s.config.KeyFile, err)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		// A client that offers both, such as curl, calls the gateway. gRPC offers only h2.
		NextProtos: []string{"http/1.1", "h2"},
		// The handshake proves possession of the key. The member list, not an issuer, vouches for it.
		ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := s.getMemberKey(&state)
			return err
		},
	}, nil
}

// getMemberKey returns the key of the client's certificate if it is a member's.
func (s *Server) getMemberKey(state *tls.ConnectionState) (identity.Key, error) {
	if len(state.PeerCertificates) == 0 {
		return identity.Key{}, errors.New("client sent no certificate")
	}
	publicKey, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return identity.Key{}, fmt.Errorf("client certificate has a %s key, expected Ed25519", state.PeerCertificates[0].PublicKeyAlgorithm)
	}
	key := identity.Key(publicKey)
	if s.service.Members().FindByKey(key) == nil {
		return identity.Key{}, fmt.Errorf("client key %s is not a member", key)
	}
	return key, nil
}

// admit identifies the caller and applies the require-leader metadata.
func (s *Server) admit(ctx context.Context) (service.Caller, error) {
	caller := service.Caller{Forward: true}
	if s.usesTLS() {
		// Checked on every call: a connection outlives its key's removal.
		client, _ := peer.FromContext(ctx)
		caller.Key = client.AuthInfo.(callerInfo).key
		if s.service.Members().FindByKey(caller.Key) == nil {
			return caller, rpctypes.ErrGRPCPermissionDenied
		}
	}
	if !s.hasLeader() && requiresLeader(ctx) {
		return caller, rpctypes.ErrGRPCNoLeader
	}
	return caller, nil
}

func requiresLeader(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
}
