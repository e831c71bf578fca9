package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/inventory"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

const (
	layoutFileName   = "layout.json"
	manifestFileName = "cluster.json"
	markerFileName   = "marker"
	logFileName      = "node.log"
	// relayOnlyInterval makes 20% of the read-only nodes relay-only.
	relayOnlyInterval = 5
)

// layout is what a later start needs besides the config files.
type layout struct {
	// UsesProxy is set if nodes advertise virtual addresses, which only the proxy can reach.
	UsesProxy  bool           `json:"uses_proxy"`
	PortBlocks []int          `json:"port_blocks"`
	Members    []memberLayout `json:"members"`
}

type memberLayout struct {
	membership.Member
	ProxyAddress string `json:"proxy_address"`
}

func getClientName(site string) string { return "client-" + strings.ToLower(site) }

// openLayout loads the cluster in the directory or creates one, and reserves its ports.
func (c *Cluster) openLayout() error {
	path := filepath.Join(c.Directory, layoutFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return c.createLayout()
	}
	if err == nil {
		err = json.Unmarshal(content, &c.layout)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	c.IsResumed = true
	for _, block := range c.layout.PortBlocks {
		if err := c.ports.reserveBlock(block); err != nil {
			return fmt.Errorf("the cluster in %s is already running, or another process has its ports: %w", c.Directory, err)
		}
	}
	return nil
}

func (c *Cluster) createLayout() error {
	c.layout.UsesProxy = c.options.UseProxy || c.options.SiteRTT != SiteRTT{}
	var specs []node.MemberSpec
	for _, member := range c.listInitialMembers() {
		readOnlyNumber := len(specs) + 1 - c.options.Voters - c.options.Relays - c.options.FeedServers
		isRelayOnly := c.options.Relays > 0 && readOnlyNumber > 0 &&
			(readOnlyNumber%relayOnlyInterval == 0 || readOnlyNumber == c.options.Followers+c.options.Leaves)
		spec, err := c.planMember(member, isRelayOnly)
		if err != nil {
			return err
		}
		specs = append(specs, spec)
	}
	_, list, err := node.WriteCluster(c.Directory, specs)
	if err != nil {
		return err
	}
	for index, member := range list.Members() {
		c.layout.Members[index].Key = member.Key
	}
	return c.saveLayout()
}

func (c *Cluster) saveLayout() error {
	c.layout.PortBlocks = c.ports.blocks
	return writeJSON(filepath.Join(c.Directory, layoutFileName), c.layout)
}

func (c *Cluster) listInitialMembers() []membership.Member {
	var members []membership.Member
	addMembers := func(member membership.Member, count int) {
		for index := range count {
			member.Name, member.Site = fmt.Sprintf("%s-%d", inventory.GetKind(&member), index+1), Sites[index%len(Sites)]
			member.StandbyVoter = member.FeedServer && index < c.options.StandbyVoters
			switch member.Role {
			case membership.RoleLeaf:
				member.Read = membership.Prefixes{inventory.GetLeafPrefix(index + 1)}
			case membership.RoleClient:
				member.Name, member.Read, member.Write, member.Admin = getClientName(member.Site), membership.AllPrefixes, membership.AllPrefixes, true
			}
			members = append(members, member)
		}
	}
	addMembers(membership.Member{Role: membership.RoleVoter}, c.options.Voters)
	addMembers(membership.Member{Role: membership.RoleRelay}, c.options.Relays)
	addMembers(membership.Member{Role: membership.RoleFollower, FeedServer: true}, c.options.FeedServers)
	addMembers(membership.Member{Role: membership.RoleFollower}, c.options.Followers)
	addMembers(membership.Member{Role: membership.RoleLeaf}, c.options.Leaves)
	addMembers(membership.Member{Role: membership.RoleClient}, len(Sites))
	return members
}

// planMember assigns addresses to member and appends it to the layout. Only
// voters, relays and feed servers have addresses in the member list; the rest are discovered.
func (c *Cluster) planMember(member membership.Member, isRelayOnly bool) (node.MemberSpec, error) {
	addresses, err := c.ports.allocateAddresses(4)
	if err != nil {
		return node.MemberSpec{}, err
	}
	config := node.Config{
		MarkerFile: markerFileName, RelayOnly: isRelayOnly,
		ListenAddress: addresses[0], AdvertiseAddresses: addresses[:1:1], HTTPAddress: addresses[1],
	}
	if c.layout.UsesProxy {
		config.AdvertiseAddresses = []string{netproxy.FormatVirtualAddress(len(c.layout.Members))}
	}
	if member.Role != membership.RoleRelay {
		config.EtcdAddress = addresses[2]
	}
	if member.Role == membership.RoleVoter || member.Role == membership.RoleRelay || member.FeedServer {
		member.Addresses = config.AdvertiseAddresses
	}
	if c.options.ConfigureNode != nil && member.Role != membership.RoleClient {
		c.options.ConfigureNode(&member, &config)
	}
	if config.RelayOnly {
		config.ListenAddress, config.AdvertiseAddresses, member.Addresses = "", nil, nil
	}
	c.layout.Members = append(c.layout.Members, memberLayout{Member: member, ProxyAddress: addresses[3]})
	return node.MemberSpec{Member: member, Config: config}, nil
}

// attachMember adds the member's host to the network, if there is one, and sets
// dial_proxy to match, because a resumed cluster may gain or lose its delays.
func (c *Cluster) attachMember(member memberLayout) error {
	path := node.GetConfigPath(c.Directory, &member.Member)
	hostConfig := netproxy.HostConfig{Name: member.Name, Site: member.Site}
	if c.Network != nil {
		hostConfig.ProxyAddress = member.ProxyAddress
	}
	n := &Node{Member: member.Member, ConfigPath: path, LogPath: filepath.Join(filepath.Dir(path), logFileName), cluster: c}
	var err error
	if member.Role == membership.RoleClient {
		err = updateFile(path, func(config *client.Config) {
			config.DialProxy, config.Nodes = hostConfig.ProxyAddress, c.describeReadOnlyNodes()
		})
	} else if err = n.UpdateConfig(func(config *node.Config) { config.DialProxy = hostConfig.ProxyAddress }); err == nil {
		var config node.Config
		config, err = node.LoadConfig(path)
		n.DataDirectory, n.MarkerPath, n.IsRelayOnly = config.DataDirectory, config.MarkerFile, config.RelayOnly
		n.HTTPAddress, n.EtcdAddress, hostConfig.ListenAddress = config.HTTPAddress, config.EtcdAddress, config.ListenAddress
		if n.initialAddresses = config.AdvertiseAddresses; len(config.AdvertiseAddresses) > 0 {
			hostConfig.Address = config.AdvertiseAddresses[0]
		}
		c.Nodes = append(c.Nodes, n)
	}
	if err == nil && c.Network != nil {
		n.Host, err = c.Network.AddHost(hostConfig)
	}
	return err
}

func (c *Cluster) describeReadOnlyNodes() map[string]client.Seed {
	nodes := map[string]client.Seed{}
	for _, n := range c.Nodes {
		if n.Role == membership.RoleFollower || n.Role == membership.RoleLeaf {
			nodes[n.Name] = client.Seed{Key: n.Key, Role: n.Role, Addresses: n.initialAddresses}
		}
	}
	return nodes
}

// AddNode writes the key and config of one more node. The caller adds the
// returned Node.Member to the member list and starts the node.
func (c *Cluster) AddNode(member membership.Member) (*Node, error) {
	if c.FindByName(member.Name) != nil {
		return nil, fmt.Errorf("the cluster already has a node named %q", member.Name)
	}
	template, err := node.LoadConfig(c.Nodes[0].ConfigPath)
	if err != nil {
		return nil, err
	}
	privateKey := identity.GeneratePrivateKey()
	member.Key = privateKey.Public()
	spec, err := c.planMember(member, false)
	if err != nil {
		return nil, err
	}
	config, path := spec.Config, node.GetConfigPath(c.Directory, &member)
	config.ClusterID, config.Role, config.Seeds = template.ClusterID, member.Role, template.Seeds
	config.KeyFile, config.DataDirectory = node.KeyFileName, node.DataDirectoryName
	if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if err := errors.Join(privateKey.Save(filepath.Join(filepath.Dir(path), node.KeyFileName)), config.Save(path), c.saveLayout()); err != nil {
		return nil, err
	}
	if err := c.attachMember(c.layout.Members[len(c.layout.Members)-1]); err != nil {
		return nil, err
	}
	return c.FindByName(member.Name), nil
}
