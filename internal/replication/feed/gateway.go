package feed

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// GetGateway returns the value for rpc.Config.GetGateway. The requests of a leaf follow its feed: they wait while it
// looks for a feed server, and go to the voters only once it has fallen back too.
func (s *Subscriber) GetGateway() rpc.Gateway {
	r := s.receiver
	r.mutex.Lock()
	upstream, isDiskFull := r.status.LastUpstream, r.status.State == StateDiskFull
	r.mutex.Unlock()
	members := r.getMembers()
	mayBeGateway := func(key identity.Key) bool { return members.MayBeGateway(key, r.transport.Self()) }
	switch {
	case isDiskFull || s.Err() != nil: // nothing would replace a dead upstream
		return rpc.Gateway{}
	case upstream.IsZero():
		isRequired := slices.ContainsFunc(members.FeedServers(), func(server *membership.Member) bool {
			return mayBeGateway(server.Key)
		})
		return rpc.Gateway{IsRequired: isRequired}
	case mayBeGateway(upstream):
		return rpc.Gateway{IsRequired: true, Key: upstream}
	default:
		return rpc.Gateway{}
	}
}
