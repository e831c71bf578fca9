package sitebench

import (
	"context"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/inventory"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

// localNode is a node of this host. Only those in the fleet have a Host in the proxy, if the plan needs one.
type localNode struct {
	*devcluster.Node
	// number is unique in the cluster.
	number uint64
	// faultMutex is held from the start of a fault until the node has caught up.
	faultMutex sync.Mutex
	faultCount atomic.Int64

	recordMutex sync.Mutex
	record      *nodeRecord // of the current phase
}

func (n *localNode) updateRecord(update func(*nodeRecord)) {
	n.recordMutex.Lock()
	defer n.recordMutex.Unlock()
	update(n.record)
}

func (n *localNode) recordProblem(err error) {
	if err != nil {
		n.updateRecord(func(record *nodeRecord) { record.Problems = append(record.Problems, err.Error()) })
	}
}

func (h *hostRun) openNodes() error {
	h.network.OpenGateway(func(address netip.AddrPort) bool {
		ip, port := address.Addr().String(), int(address.Port())
		return slices.ContainsFunc(h.Inventory.Hosts, func(host inventory.Host) bool {
			return host.Address == ip && port >= host.FirstPort && port <= host.GetLastPort()
		})
	})
	options := devcluster.Options{Executable: h.Executable, Followers: h.Host.Followers, Leaves: h.Host.Leaves}
	for index, placement := range h.placements {
		if placement.Host.Name != h.Host.Name || placement.Member.Role == membership.RoleClient {
			continue
		}
		n, err := devcluster.OpenNode(placement.Member, placement.GetConfigPath(h.ClusterDirectory), options)
		if err != nil {
			return err
		}
		privateKey, err := identity.LoadPrivateKey(filepath.Join(filepath.Dir(n.ConfigPath), node.KeyFileName))
		if err == nil && inventory.IsInFleet(&n.Member) {
			err = h.attachToProxy(n, &placement)
		}
		if err != nil {
			return err
		}
		n.Key = privateKey.Public()
		h.nodes = append(h.nodes, &localNode{Node: n, number: uint64(index)})
	}
	return nil
}

// attachToProxy rewrites the node's config so that all of its traffic crosses its emulated link, if the plan has any.
func (h *hostRun) attachToProxy(n *devcluster.Node, placement *inventory.Placement) (err error) {
	if !h.Plan.needsProxy() {
		return n.UpdateConfig(func(config *node.Config) { // an earlier plan may have changed it
			config.DialProxy, config.ListenAddress, config.AdvertiseAddresses = "", placement.Config.ListenAddress, placement.Config.AdvertiseAddresses
		})
	}
	if n.Host, err = h.network.AddHost(netproxy.HostConfig{Name: n.Name, ListenAddress: placement.GetLoopbackAddress()}); err != nil {
		return err
	}
	h.network.AddRTT(netproxy.Hosts(n.Host), netproxy.AnyHost, h.Plan.getLink(n.Role).RoundTrip.Duration)
	if !n.IsRelayOnly {
		if err := n.Host.Expose(placement.ListSpareAddresses()); err != nil {
			return err
		}
	}
	return n.UpdateConfig(func(config *node.Config) {
		if config.DialProxy = n.Host.ProxyAddress(); !config.RelayOnly {
			config.ListenAddress, config.AdvertiseAddresses = placement.GetLoopbackAddress(), []string{n.Host.Address()}
		}
	})
}

// settleNodes starts the nodes that the next stage needs and waits for them to catch
// up. One that does not is left to show up in the figures, so that the other hosts can go on.
func (h *hostRun) settleNodes(ctx context.Context, stopsFleet bool) error {
	var needed []*devcluster.Node
	var unneeded []*localNode
	for _, n := range h.nodes {
		if stopsFleet && inventory.IsInFleet(&n.Member) {
			unneeded = append(unneeded, n)
			continue
		}
		if needed = append(needed, n.Node); !n.IsRunning() {
			if err := n.CheckNotCrashed(); err != nil {
				h.crashes = append(h.crashes, err)
			}
			if err := n.Start(); err != nil {
				return err
			}
		}
	}
	if start := time.Now(); len(needed) > 0 {
		ctx, cancel := context.WithTimeout(ctx, h.Plan.SettleTimeout.Duration)
		defer cancel()
		if err := h.waitForCatchUp(ctx, needed...); err != nil {
			h.Logger.Warn("continuing with a node that is not up to date", "error", err)
		} else {
			h.Logger.Info("nodes are up to date", "nodes", len(needed), "duration", time.Since(start).Round(time.Millisecond))
		}
	}
	return stopNodes(unneeded)
}

// waitForCatchUp waits until nodes are ready and have every write that was committed by then.
func (h *hostRun) waitForCatchUp(ctx context.Context, nodes ...*devcluster.Node) error {
	if err := devcluster.WaitUntilReady(ctx, nodes...); err != nil {
		return err
	}
	cluster, err := client.Open(h.clientConfigPath)
	if err != nil {
		return err
	}
	defer cluster.Close()
	var logIndex uint64
	if err := h.retryUntilDone(ctx, "catch-up", func() (err error) {
		logIndex, err = cluster.GetLogIndex(ctx)
		return err
	}); err != nil {
		return err
	}
	replicas := slices.DeleteFunc(slices.Clone(nodes), func(n *devcluster.Node) bool { return n.Role == membership.RoleRelay })
	return devcluster.WaitForLogIndex(ctx, logIndex, replicas...)
}

func stopNodes(nodes []*localNode) error {
	var stops errgroup.Group
	for _, n := range nodes {
		stops.Go(n.Stop)
	}
	return stops.Wait()
}
