package node

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/lan"
	"github.com/delvane/peerlog/internal/network/transport"
)

// usesLAN reports whether the node may send or answer broadcasts. A cluster on loopback has no use for them.
func (i *instance) usesLAN() bool {
	isRemote := func(address string) bool {
		host, port, _ := net.SplitHostPort(address)
		return GetListenAddress(host, port) != address
	}
	hasRemoteSeed := slices.ContainsFunc(i.config.Seeds, func(seed transport.Seed) bool {
		return slices.ContainsFunc(seed.Addresses, isRemote)
	})
	return hasRemoteSeed && !i.config.NoLANDiscovery && !i.config.RelayOnly && i.options.Network == nil
}

// startLANResponder follows the start of the transport, which chooses the port of a depot.
func (i *instance) startLANResponder() {
	listener, err := netip.ParseAddrPort(i.transport.ListenAddress())
	if err != nil || listener.Addr().IsLoopback() || i.config.Role != membership.RoleFollower || !i.usesLAN() {
		return
	}
	socket, err := lan.Listen(lan.Port)
	if err != nil {
		i.logger.Warn("leaves cannot find this follower on its LAN", "error", err)
		return
	}
	var responder sync.WaitGroup
	formerKeys, _ := i.privateKey.GetRotationProof().Verify(i.transport.Self()) // a leaf would refuse an invalid proof
	responder.Go(func() {
		lan.AnswerQueries(socket, i.config.ClusterID, i.transport.Self(), listener.Port(), formerKeys...)
	})
	i.onStop(func() {
		socket.Close()
		responder.Wait()
	})
}

// findLANUpstreams returns the depots on a leaf's own networks, and tells the transport their addresses.
func (i *instance) findLANUpstreams(ctx context.Context) (found []identity.Key) {
	var depots []identity.Key
	for _, follower := range i.transport.Members().FilterByRole(membership.RoleFollower) {
		if !follower.FeedServer {
			depots = append(depots, follower.Key)
		}
	}
	if len(depots) == 0 || !i.usesLAN() {
		return nil
	}
	addresses, err := lan.FindFollowers(ctx, lan.ListBroadcastAddresses(), i.config.ClusterID, depots)
	if err != nil {
		i.logger.Debug("cannot search the LAN for followers", "error", err)
	}
	for key, address := range addresses {
		i.transport.SetLANAddress(key, address)
		found = append(found, key)
	}
	return found
}
