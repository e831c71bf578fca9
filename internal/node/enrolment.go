package node

import (
	"context"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/server/enrolapi"
	"github.com/delvane/peerlog/internal/server/service"
)

// startEnrolment serves the joins and key rotations of devices. A leaf takes no connection from them.
func (i *instance) startEnrolment() {
	if i.config.Role == membership.RoleLeaf {
		return
	}
	var voter *enrolapi.Voter
	if i.consensus != nil {
		self := service.Caller{Key: i.privateKey.Public()}
		voter = &enrolapi.Voter{
			PrivateKey: i.privateKey,
			State:      i.store,
			GetLeader:  func() identity.Key { return i.consensus.GetStatus().Leader },
			Execute: func(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
				return i.service.Execute(ctx, self, request)
			},
			Logger: i.logger,
		}
	}
	i.onStop(enrolapi.Register(i.transport, voter).Close)
}
