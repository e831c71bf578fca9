package nativeapi

import (
	"sync/atomic"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// memberSender gives the client of one request stream its projection of the member list.
type memberSender struct {
	backend    Backend
	client     identity.Key
	isVersion2 bool
	heldList   atomic.Pointer[membership.Identity] // as of the last FrameGetMembers, or nil
}

// narrowView announces a new list only if the client's part of it has changed.
func (s *memberSender) narrowView(view protocol.View) protocol.View {
	view.MembersVersion = min(view.MembersVersion, s.backend.GetProjections().PeekChangeVersion(s.client))
	return view
}

// setHeldList takes the message of a FrameGetMembers.
func (s *memberSender) setHeldList(message []byte) error {
	if len(message) == 0 {
		s.heldList.Store(nil)
		return nil
	}
	held, err := wire.Decode(message, membership.ReadIdentity)
	s.heldList.Store(&held)
	return err
}

// writeList answers a FrameGetMembers, unless the node has no list yet.
func (s *memberSender) writeList(writer *protocol.MessageWriter) error {
	projections := s.backend.GetProjections()
	if held := s.heldList.Load(); held != nil {
		if delta := projections.FindDelta(s.client, *held); delta != nil {
			return writer.Write(protocol.FrameMemberDelta, nil, delta.Append(nil))
		}
	}
	members := projections.Project(s.client)
	if members == nil {
		return nil
	}
	if s.isVersion2 {
		members = members.ReduceToVersion2(s.client)
	}
	return writer.Write(protocol.FrameMembers, nil, members.Append(nil))
}

// fitResponse returns response, which may be nil, with a member list that the client can decode.
func (s *memberSender) fitResponse(response *protocol.Response) *protocol.Response {
	if !s.isVersion2 || response == nil || response.Members == nil {
		return response
	}
	reduced := *response
	reduced.Members, reduced.HasPartialMembers = response.Members.ReduceToVersion2(s.client), false
	return &reduced
}
