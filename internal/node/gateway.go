package node

import (
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/server/nativeapi"
)

// startGateway lets a follower pass on the requests of its leaves. The client connects with the first of them.
func (i *instance) startGateway(native *nativeapi.Server) {
	if i.subscriber == nil || i.config.Role == membership.RoleLeaf {
		return
	}
	forwarder := rpc.New(rpc.Config{
		Transport: i.transport, Seeds: i.listReplicaSeeds(), GetMembers: i.store.Members,
		LossRemedy: rpc.LossIgnore, Pauses: i.pauses, Logger: i.logger,
	})
	i.onStop(forwarder.Close)
	native.EnableGateway(forwarder)
}
