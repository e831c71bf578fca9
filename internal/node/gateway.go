package node

import (
	"context"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/server/nativeapi"
)

// startGateway lets a follower pass on the requests of its leaves. Each client connects with the first of them.
func (i *instance) startGateway(native *nativeapi.Server) {
	if i.subscriber == nil || i.config.Role == membership.RoleLeaf {
		return
	}
	startClient := func(isForRenewals bool) *rpc.Client {
		started := rpc.New(rpc.Config{
			Transport: i.transport, Seeds: i.listReplicaSeeds(), GetMembers: i.store.Members,
			LossRemedy: rpc.LossIgnore, Pauses: i.pauses, Logger: i.logger, IsForRenewals: isForRenewals,
		})
		i.onStop(started.Close)
		return started
	}
	native.EnableGateway(gatewayForwarder{Client: startClient(false), renewals: startClient(true)})
}

// gatewayForwarder gives the renewals a connection of their own. One leaf's large request or response would
// otherwise hold those of every other leaf, for longer than a TTL on a slow link.
type gatewayForwarder struct {
	*rpc.Client
	renewals *rpc.Client
}

func (f gatewayForwarder) PassOn(ctx context.Context, request *protocol.Request, done func(*protocol.Response, error)) {
	if request.Kind == protocol.KindRenewLease {
		f.renewals.PassOn(ctx, request, done)
		return
	}
	f.Client.PassOn(ctx, request, done)
}

// IsInMinority asks both clients, because either may have had no request yet.
func (f gatewayForwarder) IsInMinority() bool {
	return f.Client.IsInMinority() || f.renewals.IsInMinority()
}
