package service

import (
	"time"

	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/projection"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
)

// GetProjections follows the applied member list.
func (s *Service) GetProjections() *projection.Tracker { return s.config.Store.Projections() }

// listTokens returns the encoded records of the valid enrolment tokens.
func (s *Service) listTokens() ([]byte, error) {
	if !s.config.Store.Filter().IncludeSystem {
		return nil, protocol.Errorf(protocol.CodeNotHeld, "this node holds no tokens; ask a voter or a follower")
	}
	tokens, err := kv.ListTokens(s.config.Store, time.Now())
	return enrolment.EncodeRecords(tokens), err
}

// listMembers puts the members that caller may learn of into response.
func (s *Service) listMembers(caller Caller, request *protocol.Request, response *protocol.Response) error {
	members := s.Members()
	self, requester := members.FindByKey(s.selectListedKey(members, s.config.Self)), members.FindByKey(caller.Key)
	holdsWholeList := self == nil || self.GetsWholeList()
	expectsWholeList := requester != nil && requester.GetsWholeList()
	switch {
	case caller.Forward: // the etcd listener passes on only the nodes that have endpoints
		response.Members = members
	case expectsWholeList && !holdsWholeList && !request.Read.Local:
		// With this code, a client of any version turns to a voter.
		return protocol.Errorf(protocol.CodeUnavailable, "a leaf holds only a part of the member list")
	case expectsWholeList && !holdsWholeList && caller.IsVersion2: // it would take a part for the whole list
		return protocol.Errorf(protocol.CodeNotHeld,
			"a leaf holds only a part of the member list; ask a voter or a follower, or upgrade this client")
	case caller.IsVersion2 && requester != nil && requester.IsAdmin() && !members.FitsVersion2():
		return protocol.Errorf(protocol.CodeTooLarge, "the list has %d members, and this client holds at most %d; "+
			"upgrade it", members.Len(), membership.MaxVersion2Members)
	default:
		response.Members, response.HasPartialMembers = s.GetProjections().ProjectAndReport(caller.Key)
		response.HasPartialMembers = response.HasPartialMembers || !holdsWholeList
	}
	return nil
}
