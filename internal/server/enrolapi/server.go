// Package enrolapi serves the joins and key rotations of devices.
//
//	device --handshake query--> relay or follower --stream--> a voter that the device knows --stream--> leader
//
// A device may also start at a voter. The leader turns all waiting requests into one member change.
//
// Promises:
//   - A verdict reflects every change that was acknowledged before the request arrived.
//   - A request with no valid token or member key reaches neither the leader's queue nor the log.
package enrolapi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/state/kv"
)

// The frames of a transport.StreamEnrolment: one request, and one reply.
const (
	frameRequest uint8 = iota + 1 // an enrolment.Request, or its link query
	frameVerdict                  // the verdict of the stream's acceptor, or its links
	frameFailure                  // text; the request has no verdict
)

// Voter is the part of a voter that enrolment uses.
type Voter struct {
	PrivateKey identity.PrivateKey
	State      kv.State
	// GetLeader returns a zero key if the voter knows no leader.
	GetLeader func() identity.Key
	// Execute runs a request with the grants of the voter, and forwards no write.
	Execute func(context.Context, *protocol.Request) (*protocol.Response, error)
	Logger  *slog.Logger
}

// confirmCurrent returns once State has every acknowledged write.
func (v *Voter) confirmCurrent(ctx context.Context) error {
	_, err := v.Execute(ctx, &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{}})
	return err
}

// Server serves enrolment on one node.
type Server struct {
	transport *transport.Transport
	handlers  *transport.HandlerGroup
	voter     *Voter   // nil on a relay or follower
	batcher   *batcher // likewise
}

// Register starts a server. voter is nil on a relay or follower.
func Register(keyed *transport.Transport, voter *Voter) *Server {
	s := &Server{transport: keyed, handlers: keyed.NewHandlerGroup(), voter: voter}
	if voter != nil {
		s.batcher = newBatcher(voter)
		s.handlers.Go(s.batcher.run)
		s.handlers.Handle(transport.StreamEnrolment, s.serveStream)
	}
	s.handlers.HandleEnrolment(s.serveQuery)
	return s
}

// Close ends the waiting requests without a verdict.
func (s *Server) Close() { s.handlers.Close() }

// serveQuery answers a key that may be no member, so its errors name no node.
func (s *Server) serveQuery(ctx context.Context, query []byte) ([]byte, error) {
	query, isLinkQuery := enrolment.CutLinkQuery(query)
	request, err := enrolment.OpenRequest(query)
	if err != nil {
		return nil, err
	}
	if isLinkQuery {
		proof, err := s.serveLinkQuery(ctx, request)
		if err != nil {
			return nil, errors.New("no voter has given its links")
		}
		return proof, nil
	}
	var verdict []byte
	if s.voter != nil && request.Voters.Contains(s.transport.Self()) {
		verdict, err = s.signVerdict(ctx, request, true)
	} else if voter, isFound := s.selectVoter(request); isFound {
		verdict, err = s.exchangeFrame(ctx, voter, request.Encode())
	} else {
		return nil, errors.New("this node lists none of the device's voters; make a new token, or update the seeds")
	}
	if err != nil {
		return nil, errors.New("no leader has answered in time, or a voter needs an upgrade")
	}
	return verdict, nil
}

// selectVoter returns a random voter that the device knows, and prefers one that is connected.
func (s *Server) selectVoter(request *enrolment.Request) (voter identity.Key, isFound bool) {
	current := s.transport.GetVoterList().Keys
	known := slices.DeleteFunc(slices.Clone(request.Voters), func(key identity.Key) bool { return !current.Contains(key) })
	if len(known) == 0 {
		return identity.Key{}, false
	}
	return s.selectResponsive(known), true
}

// selectResponsive returns a random one of voters, which it shuffles, and prefers one that is connected.
func (s *Server) selectResponsive(voters voterchain.Keys) identity.Key {
	rand.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
	for _, key := range voters {
		if peer, _ := s.transport.GetPeer(key); peer.IsResponsive {
			return key
		}
	}
	return voters[0]
}

// exchangeFrame returns the reply of voter to query, which is a request or a link query.
func (s *Server) exchangeFrame(ctx context.Context, voter identity.Key, query []byte) ([]byte, error) {
	stream, err := s.transport.OpenStream(ctx, voter, transport.StreamEnrolment)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	if err := errors.Join(stream.WriteFrame(frameRequest, query), stream.Flush()); err != nil {
		return nil, err
	}
	frameType, reply, err := stream.ReadFrame()
	if err == nil && frameType != frameVerdict {
		return nil, fmt.Errorf("voter %s has no verdict: %q", voter.ShortString(), reply)
	}
	return slices.Clone(reply), err
}

// serveStream runs on a voter.
func (s *Server) serveStream(ctx context.Context, stream *transport.Stream) {
	sender := s.voter.State.Members().FindByKey(stream.Peer())
	if sender == nil || !sender.Role.IsFullReplica() && sender.Role != membership.RoleRelay {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, transport.EnrolmentTimeout)
	defer cancel()
	_ = stream.SetReadDeadline(time.Now().Add(transport.EnrolmentTimeout))
	frameType, payload, err := stream.ReadFrame()
	if err != nil || frameType != frameRequest {
		return
	}
	payload, isLinkQuery := enrolment.CutLinkQuery(payload)
	request, err := enrolment.OpenRequest(payload)
	if err != nil {
		return
	}
	// Two voters with different leaders must not pass a request back and forth.
	mayForward := sender.Role != membership.RoleVoter || !request.Voters.Contains(sender.Key)
	frameType = frameVerdict
	var reply []byte
	if isLinkQuery {
		reply, err = s.encodeProof(request)
	} else {
		reply, err = s.signVerdict(ctx, request, mayForward)
	}
	if err != nil {
		s.voter.Logger.Debug("an enrolment request has no verdict", "error", err)
		frameType, reply = frameFailure, fmt.Appendf(nil, "%.512v", err)
	}
	if stream.WriteFrame(frameType, reply) == nil {
		_ = stream.Flush() // the device repeats its request
	}
}

func (s *Server) signVerdict(ctx context.Context, request *enrolment.Request, mayForward bool) ([]byte, error) {
	err := s.decideRequest(ctx, request, mayForward)
	if refusal, isRefusal := errors.AsType[*enrolment.RefusalError](err); isRefusal {
		return request.SignVerdict(s.voter.PrivateKey, refusal.Reason), nil
	} else if err != nil {
		return nil, err
	}
	return request.SignVerdict(s.voter.PrivateKey, ""), nil
}

// decideRequest returns nil for a committed request, an *enrolment.RefusalError, or why there is no verdict.
func (s *Server) decideRequest(ctx context.Context, request *enrolment.Request, mayForward bool) error {
	if s.checkAuthority(request) != nil {
		if err := s.voter.confirmCurrent(ctx); err != nil {
			return err
		}
		if err := s.checkAuthority(request); err != nil {
			return err
		}
	}
	leader := s.voter.GetLeader()
	if leader == s.transport.Self() {
		return s.batcher.submit(ctx, request)
	}
	if leader.IsZero() || !mayForward {
		return errors.New("the voter is not the leader")
	}
	verdict, err := s.exchangeFrame(ctx, leader, request.Encode())
	if err != nil {
		return err
	}
	_, reason, err := request.OpenVerdict(verdict)
	if err == nil && reason != "" {
		return &enrolment.RefusalError{Reason: reason}
	}
	return err
}

// checkAuthority refuses, by the applied state alone, a request that has no valid token or member key.
func (s *Server) checkAuthority(request *enrolment.Request) error {
	state := s.voter.State
	if state.ClusterVersion() < version.V3 {
		return enrolment.Refusef("the cluster is at version %d, and enrolment needs version %d; upgrade every voter",
			state.ClusterVersion(), version.V3)
	}
	var err error
	if request.IsRotation() {
		_, err = findRotatingMember(state, state.Members().FindByKey, request)
	} else {
		_, err = findValidToken(state, request.Authority, time.Now())
	}
	// This comes last, because a duplicate of request may consume the token or the key at any time.
	if err != nil && request.IsApplied(state.Members().FindByKey) {
		return nil
	}
	return err
}
