package service

import (
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/projection"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// GetProjections follows the applied member list.
func (s *Service) GetProjections() *projection.Tracker { return s.config.Store.Projections() }

// listMembers returns the members that caller may learn of.
func (s *Service) listMembers(caller Caller, request *protocol.Request) (*membership.List, error) {
	members := s.Members()
	if caller.Forward { // the etcd listener passes on only the nodes that have endpoints
		return members, nil
	}
	self, requester := members.FindByKey(s.config.Self), members.FindByKey(caller.Key)
	expectsWholeList := requester != nil && requester.GetsWholeList()
	switch {
	case expectsWholeList && self != nil && !self.GetsWholeList() && !request.Read.Local:
		// With this code, a client of any version turns to a voter.
		return nil, protocol.Errorf(protocol.CodeUnavailable, "a leaf holds only a part of the member list")
	case caller.IsVersion2 && requester != nil && requester.IsAdmin() && !members.FitsVersion2():
		return nil, protocol.Errorf(protocol.CodeTooLarge, "the list has %d members, and this client holds at most %d; "+
			"upgrade it", members.Len(), membership.MaxVersion2Members)
	default:
		return s.GetProjections().Project(caller.Key), nil
	}
}
