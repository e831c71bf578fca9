package chaos

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/inventory"
)

const etcdCertificateName = "etcd.crt"

// ExternalCluster is a test cluster whose nodes something else starts, stops and injects faults into.
type ExternalCluster struct {
	directory  string
	placements []inventory.Placement
}

// LoadExternalCluster reads an inventory, and adds the grants and listeners that
// the workloads need. directory holds the members' files, or will after WriteFiles.
func LoadExternalCluster(inventoryPath, directory string) (*ExternalCluster, error) {
	hosts, err := inventory.Load(inventoryPath)
	if err != nil {
		return nil, err
	}
	hosts.HasEtcd = true
	c, roleCounts := &ExternalCluster{directory, hosts.ListPlacements()}, map[membership.Role]int{}
	for index := range c.placements {
		placement := &c.placements[index]
		member, config := &placement.Member, &placement.Config
		roleCounts[member.Role]++
		grantFollowerWrites(member, config)
		grantGroupPrefix(member, config)
		for _, address := range []*string{&config.HTTPAddress, &config.EtcdAddress} {
			if *address != "" {
				*address = node.GetListenAddress(placement.Host.Address, getPort(*address))
			}
		}
		if config.EtcdAddress != "" {
			config.EtcdCertFile, config.EtcdKeyFile = etcdCertificateName, node.KeyFileName
		}
	}
	switch {
	case roleCounts[membership.RoleClient] == 0:
		err = errors.New("the workload needs a host with clients = 1")
	case roleCounts[membership.RoleVoter]+roleCounts[membership.RoleFollower] < 2:
		err = errors.New("comparing replicas needs at least 2 voters and followers in all")
	case hosts.LeafPrefixCount != 0 || roleCounts[membership.RoleLeaf] > truckCount:
		err = fmt.Errorf("the workload needs a prefix for each leaf: no leaf_prefix_count, and at most %d leaves", truckCount)
	default:
		return c, nil
	}
	return nil, fmt.Errorf("%s: %w", inventoryPath, err)
}

func getPort(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

// WriteFiles writes one directory for each host, with the keys, certificates and configs of its members.
func (c *ExternalCluster) WriteFiles() error {
	_, err := inventory.WriteCluster(c.directory, c.placements)
	for _, placement := range c.placements {
		if directory := filepath.Dir(placement.GetConfigPath(c.directory)); err == nil && placement.Config.EtcdAddress != "" {
			err = writeCertificate(filepath.Join(directory, node.KeyFileName), filepath.Join(directory, etcdCertificateName))
		}
	}
	return err
}

// attachCluster is StartCluster for nodes that already run. r.Network stays nil.
func (r *Run) attachCluster(c *ExternalCluster) {
	cluster := &devcluster.Cluster{Directory: c.directory}
	for _, placement := range c.placements {
		configPath := placement.GetConfigPath(c.directory)
		if placement.Member.Role == membership.RoleClient {
			config, err := client.LoadConfig(configPath)
			r.Must(err)
			r.externalClient = &config
			continue
		}
		n, err := devcluster.OpenNode(placement.Member, configPath, devcluster.Options{})
		r.Must(err)
		privateKey, err := identity.LoadPrivateKey(filepath.Join(filepath.Dir(configPath), node.KeyFileName))
		r.Must(err)
		n.Key, n.HTTPAddress = privateKey.Public(), net.JoinHostPort(placement.Host.Address, getPort(n.HTTPAddress))
		if n.EtcdAddress != "" {
			n.EtcdAddress = net.JoinHostPort(placement.Host.Address, getPort(n.EtcdAddress))
		}
		cluster.Nodes = append(cluster.Nodes, n)
	}
	r.Cluster = cluster
	r.CloseAtEnd(func() { r.Cluster = nil }) // it is not this run's to stop
	r.WaitUntil("nodes are ready", func(ctx context.Context) error { return devcluster.WaitUntilReady(ctx, cluster.Nodes...) })
	admin, _ := r.NewClient("admin", "")
	r.WaitUntil("the cluster answers", func(ctx context.Context) error {
		logIndex, err := admin.GetLogIndex(ctx)
		if err == nil && logIndex != 1 {
			r.Must(fmt.Errorf("the cluster is at log index %d, expected 1: the checks need a cluster that has taken no write", logIndex))
		}
		return err
	})
	r.Admin = admin
	r.terms.countElections(true)
}
