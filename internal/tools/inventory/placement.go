package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// Offsets from Placement.Port, on which the node accepts its peers.
const (
	httpPortOffset  = 1
	etcdPortOffset  = 2
	sparePortOffset = 3
	portsPerNode    = 10
)

// Placement is one member on its host. It has no key.
type Placement struct {
	node.MemberSpec
	Host *Host
	// Port is the first of the node's ports, or 0 for a client.
	Port int
}

// ListPlacements returns every member, in the order of the hosts.
func (i *Inventory) ListPlacements() []Placement {
	var placements []Placement
	numbers := map[string]int{}
	for index := range i.Hosts {
		host := &i.Hosts[index]
		port := host.FirstPort
		for _, entry := range host.listRoleCounts() {
			for ordinal := range entry.count {
				member := membership.Member{Role: entry.role, FeedServer: entry.isFeedServer, Site: host.Site}
				member.StandbyVoter = entry.isFeedServer && ordinal < host.StandbyVoters
				kind := GetKind(&member)
				numbers[kind]++
				placements = append(placements, i.placeMember(host, member, numbers[kind], port))
				port += portsPerNode
			}
		}
	}
	return placements
}

func (i *Inventory) placeMember(host *Host, member membership.Member, number, port int) Placement {
	p, role, kind := Placement{Host: host}, member.Role, GetKind(&member)
	p.Member = member
	p.Member.Name = fmt.Sprintf("%s-%d", kind, number)
	if role == membership.RoleClient {
		p.Member.Read, p.Member.Write, p.Member.Admin = membership.AllPrefixes, membership.AllPrefixes, true
		return p
	}
	p.Port, p.Config = port, i.Settings[kind]
	p.Config.HTTPAddress = joinAddress(host.getLoopbackIP(), port+httpPortOffset)
	if i.HasEtcd && role != membership.RoleRelay {
		p.Config.EtcdAddress = joinAddress(host.getLoopbackIP(), port+etcdPortOffset)
	}
	if member.FeedServer && slices.ContainsFunc(i.Hosts, func(host Host) bool { return host.Trucks > 0 }) {
		p.Member.Write = membership.Prefixes{truckKeyPrefix} // so that it passes on the writes of its trucks
	}
	if role == membership.RoleLeaf {
		p.Member.Read = membership.Prefixes{GetLeafPrefix((number-1)%cmp.Or(i.LeafPrefixCount, number) + 1)}
	}
	addresses := []string{joinAddress(host.Address, port)}
	if !IsInFleet(&member) {
		p.Member.Addresses = addresses // the others are discovered
	} else {
		p.Config.RelayOnly = i.isRelayOnly(number)
	}
	if !p.Config.RelayOnly {
		p.Config.ListenAddress, p.Config.AdvertiseAddresses = node.GetListenAddress(host.Address, strconv.Itoa(port)), addresses
	}
	return p
}

// getLoopbackIP keeps hosts apart that are different loopback addresses of one machine.
func (h *Host) getLoopbackIP() string {
	if net.ParseIP(h.Address).IsLoopback() {
		return h.Address
	}
	return "127.0.0.1"
}

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// GetLoopbackAddress returns the node's peer port on the loopback interface.
func (p *Placement) GetLoopbackAddress() string { return joinAddress(p.Host.getLoopbackIP(), p.Port) }

// ListSpareAddresses returns the addresses among which a benchmark moves the node.
func (p *Placement) ListSpareAddresses() (addresses []string) {
	for offset := sparePortOffset; offset < portsPerNode; offset++ {
		addresses = append(addresses, joinAddress(p.Host.Address, p.Port+offset))
	}
	return addresses
}

// GetConfigPath returns the member's config file within the directory that WriteCluster wrote.
func (p *Placement) GetConfigPath(directory string) string {
	return node.GetConfigPath(filepath.Join(directory, p.Host.Name), &p.Member)
}

// WriteCluster creates a new cluster: one subdirectory of directory for each host,
// which holds the directories of that host's members and no other private key.
func WriteCluster(directory string, placements []Placement) (clusterID identity.ClusterID, err error) {
	specs := make([]node.MemberSpec, len(placements))
	for index, placement := range placements {
		if err := node.CheckIsAbsent(filepath.Join(directory, placement.Host.Name)); err != nil {
			return clusterID, err
		}
		specs[index] = placement.MemberSpec
	}
	// A host may have a member's name, but never this one.
	stagingDirectory := filepath.Join(directory, ".members")
	defer func() { err = errors.Join(err, os.RemoveAll(stagingDirectory)) }()
	if clusterID, _, err = node.WriteCluster(stagingDirectory, specs); err != nil {
		return clusterID, err
	}
	for _, placement := range placements {
		hostDirectory, name := filepath.Join(directory, placement.Host.Name), placement.Member.Name
		if err := disk.CreateDirectory(vfs.Default, hostDirectory); err != nil {
			return clusterID, err
		}
		if err := os.Rename(filepath.Join(stagingDirectory, name), filepath.Join(hostDirectory, name)); err != nil {
			return clusterID, err
		}
		if err := disk.SyncDirectory(vfs.Default, hostDirectory); err != nil {
			return clusterID, err
		}
	}
	return clusterID, nil
}

// GetLeafPrefix returns the prefix that the leaf with this number, from 1, holds.
func GetLeafPrefix(number int) string { return fmt.Sprintf("truck/%d/", number) }
