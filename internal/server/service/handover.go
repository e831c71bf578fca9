package service

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/state/kv"
)

func (s *Service) transferLeadership(ctx context.Context, request *protocol.Request, access kv.Access) error {
	var target identity.Key
	if name := request.Name; name != "" {
		member := s.Members().FindByName(name)
		if member == nil || member.RaftID == 0 || member.Learner {
			return protocol.Errorf(protocol.CodeInvalidArgument, "%q is not a voter that has caught up", name)
		}
		target = member.Key
	}
	if !s.isLeader() {
		return s.newNotLeaderError()
	}
	if request.ID.Name != "" {
		if isFinished, err := s.checkNamedTransfer(ctx, request, access, target); isFinished || err != nil {
			return err
		}
	}
	err := s.config.Consensus.TransferLeadership(ctx, target)
	switch {
	case err == nil:
		return nil
	case protocol.GetCode(err) == protocol.CodeNotLeader:
		return s.newNotLeaderError()
	case protocol.GetCode(err) == protocol.CodeUnknownOutcome, errors.Is(err, consensus.ErrStopped), ctx.Err() != nil:
		return protocol.Errorf(protocol.CodeUnknownOutcome, "transfer leadership: %v", err)
	default:
		// Not retryable: each attempt pauses writes.
		return protocol.Errorf(protocol.CodeMembershipRefused, "transfer leadership: %v", err)
	}
}

// encodeLeadership identifies this voter's current term.
func (s *Service) encodeLeadership() []byte {
	return binary.BigEndian.AppendUint64(bytes.Clone(s.config.Self[:]), s.config.Consensus.GetStatus().Term)
}

// checkNamedTransfer binds the request ID to the leadership that first receives it. Only that one may hand over for it.
func (s *Service) checkNamedTransfer(
	ctx context.Context, request *protocol.Request, access kv.Access, target identity.Key,
) (isFinished bool, _ error) {
	var response *protocol.Response
	result := make(chan error, 1)
	s.proposer.enqueue(queuedWrite{
		Write: kv.Write{
			Request: request, Access: access, PayloadHash: kv.HashPayload(request), Leadership: s.encodeLeadership(),
		},
		ctx: ctx,
		done: func(stored *protocol.Response, err error) {
			response = stored
			result <- err
		},
	})
	select {
	case err := <-result:
		if err != nil {
			return false, err
		}
	case <-ctx.Done():
		return false, protocol.Errorf(protocol.CodeUnavailable, "transfer leadership: %v", ctx.Err())
	}
	switch first := response.Status; {
	case !s.isLeader():
		return false, s.newNotLeaderError()
	case bytes.Equal(first, s.encodeLeadership()):
		return false, nil
	case target == s.config.Self, target.IsZero() && !bytes.HasPrefix(first, s.config.Self[:]):
		return true, nil
	default:
		return false, protocol.Errorf(protocol.CodeRequestIDExpired, "request ID %q was first used in an earlier term, "+
			"and may have moved the leadership then; use a new ID to move it again", request.ID.Name)
	}
}
