package etcdapi

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/service"
)

const (
	// requestIDKey is the metadata key that carries a write's request ID.
	requestIDKey = "request-id"
	// applyTimeout bounds how long a lagging voter delays the reply to a committed write.
	applyTimeout = time.Second
)

func (s *Server) usesTLS() bool { return s.config.CertFile != "" || s.config.KeyFile != "" }

func (s *Server) newCredentials(isLoopback bool) (credentials.TransportCredentials, error) {
	if !s.usesTLS() {
		if !isLoopback {
			return nil, fmt.Errorf("etcd listener address %q is not a loopback address, so it needs a TLS certificate file and key file", s.config.Address)
		}
		return insecure.NewCredentials(), nil
	}
	certificate, err := tls.LoadX509KeyPair(s.config.CertFile, s.config.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("etcd listener certificate %q with key %q: %w", s.config.CertFile, s.config.KeyFile, err)
	}
	return credentials.NewTLS(&tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		// The handshake proves possession of the key. The member list, not an issuer, vouches for it.
		ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := s.getMemberKey(&state)
			return err
		},
	}), nil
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
		state := client.AuthInfo.(credentials.TLSInfo).State
		var err error
		if caller.Key, err = s.getMemberKey(&state); err != nil {
			return caller, rpctypes.ErrGRPCPermissionDenied
		}
	}
	if !s.service.HasLeader() && requiresLeader(ctx) {
		return caller, rpctypes.ErrGRPCNoLeader
	}
	return caller, nil
}

func requiresLeader(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
}

// execute runs the request of a call with one response. Its errors are status errors.
func (s *Server) execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	caller, err := s.admit(ctx)
	if err != nil {
		return nil, err
	}
	if request.IsWrite() {
		if ids := metadata.ValueFromIncomingContext(ctx, requestIDKey); len(ids) == 1 && ids[0] != "" {
			request.ID.Name = ids[0]
		} else if len(ids) > 0 {
			return nil, status.Errorf(codes.InvalidArgument, "peerlog: metadata %q has the values %q, expected one that is not empty", requestIDKey, ids)
		}
	}
	response, err := s.service.Execute(ctx, caller, request)
	if protocol.GetCode(err) == protocol.CodeUnavailable && !s.service.HasLeader() {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	if err != nil {
		return nil, convertError(err)
	}
	s.waitUntilApplied(ctx, response.LogIndex)
	return response, nil
}

// waitUntilApplied makes a forwarded write visible on this voter before its
// caller learns of it. etcd does so, and clients rely on it when they follow a
// write with a serializable read or a watch. Other roles are allowed to lag.
func (s *Server) waitUntilApplied(ctx context.Context, logIndex uint64) {
	if s.service.GetLogIndex() >= logIndex || !s.isVoter() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	_ = s.service.WaitForLogIndex(ctx, logIndex) // the write is committed either way
}

func (s *Server) isVoter() bool {
	self := s.service.Members().FindByKey(s.service.Self())
	return self != nil && self.Role == membership.RoleVoter && !self.Learner
}
