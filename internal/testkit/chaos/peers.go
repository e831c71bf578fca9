package chaos

import (
	"context"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func resetConnections(r *Run, first, second netproxy.Selector) {
	for _, connection := range r.Network.GetConnections(first, second) {
		connection.Reset()
	}
}

// WaitForPath waits until from reports that its traffic to another node takes
// path, which is transport.PathDirect or transport.PathRelayed.
func (ns *nodeSet) WaitForPath(from, to *Node, path string) {
	ns.WaitUntil(fmt.Sprintf("the path from %s to %s is %s", from.Name, to.Name, path), func(ctx context.Context) error {
		peer, err := getPeerStatus(ctx, from, to)
		if err == nil && (peer.Path != path || !peer.IsResponsive) {
			err = fmt.Errorf("its status is %+v", peer)
		}
		return err
	})
}

func getPeerStatus(ctx context.Context, from, to *Node) (transport.PeerStatus, error) {
	status, err := from.GetStatus(ctx)
	index := slices.IndexFunc(status.Peers, func(peer transport.PeerStatus) bool { return peer.Key == to.Key })
	if index < 0 {
		return transport.PeerStatus{Key: to.Key, Path: transport.PathNone}, err
	}
	return status.Peers[index], nil
}

// checkOneSurvivor reports unless the two ends of a pair agree on exactly one
// active connection for each of lanes, and have no other direct one.
func checkOneSurvivor(first, second transport.PeerStatus, lanes ...string) error {
	for _, lane := range lanes {
		var survivors [2][]transport.ConnectionStatus
		for end, peer := range []transport.PeerStatus{first, second} {
			survivors[end] = slices.DeleteFunc(slices.Clone(peer.Connections), func(connection transport.ConnectionStatus) bool {
				return connection.Lane != lane || connection.Path != transport.PathDirect
			})
			if len(survivors[end]) != 1 || survivors[end][0].State != transport.StateActive {
				return fmt.Errorf("one end has these direct %s connections, expected one that is active: %+v", lane, survivors[end])
			}
		}
		if survivors[0][0].ID != survivors[1][0].ID {
			return fmt.Errorf("the ends kept different %s connections, %s and %s", lane, survivors[0][0].ID, survivors[1][0].ID)
		}
	}
	return nil
}
