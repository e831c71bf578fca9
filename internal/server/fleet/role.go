package fleet

import (
	"context"
	"errors"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/transport"
)

// RoleReply is what the applied member list of one node says about a voter or follower.
type RoleReply struct {
	Voters     voterchain.VoterList
	Role       membership.Role
	ObeysFloor bool
}

// NewRoleReply returns the zero value unless members, which may be nil, has key as a voter or follower.
func NewRoleReply(members *membership.List, key identity.Key) RoleReply {
	member := members.FindByKey(key)
	if member == nil || !member.Role.IsFullReplica() {
		return RoleReply{}
	}
	return RoleReply{Voters: voterchain.NewVoterList(members), Role: member.Role, ObeysFloor: member.ObeysFloor()}
}

// QueryRole asks voter about this node.
func QueryRole(ctx context.Context, t *transport.Transport, voter identity.Key) (reply RoleReply, err error) {
	stream, err := t.OpenStream(ctx, voter, transport.StreamFleet)
	if err != nil {
		return reply, err
	}
	err = sendRequest(ctx, stream, messageRole, nil, func(d *wire.Decoder) {
		reply.Voters = voterchain.VoterList{Version: d.ReadUint(), Keys: voterchain.ReadKeys(d)}
		reply.Role, reply.ObeysFloor = membership.Role(d.ReadUint8()), d.ReadBool()
		if !reply.Role.IsFullReplica() {
			d.Failf("the role is %s, expected voter or follower", reply.Role)
		}
	})
	return reply, err
}

func (s *Server) serveRole(decoder *wire.Decoder, requester identity.Key) ([]byte, error) {
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	if s.config.GetAppliedMembers == nil {
		return nil, errors.New("only a voter or follower answers a role query")
	}
	reply := NewRoleReply(s.config.GetAppliedMembers(), requester)
	if reply.Role == 0 {
		return nil, errors.New("the applied member list does not have the requester as a voter or follower")
	}
	encoded := reply.Voters.Keys.Append(wire.AppendUint(nil, reply.Voters.Version))
	return wire.AppendBool(append(encoded, byte(reply.Role)), reply.ObeysFloor), nil
}
