package node

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// The names within one member's directory.
const (
	NodeConfigName    = "node.toml"
	ClientConfigName  = "client.toml"
	KeyFileName       = "key.pem"
	DataDirectoryName = "data"
	PermitFileName    = "permit.toml"
)

// MemberSpec describes one member for WriteCluster.
type MemberSpec struct {
	// Member.Key may be zero, and then a key is generated.
	Member membership.Member
	// Config holds the optional settings. A client uses only DialProxy.
	Config Config
}

// webSocketBackendAddress is the listener of a member that has only the wss:// addresses of a load balancer.
const webSocketBackendAddress = ":7100"

// NewMemberSpec returns the spec of a member that listens on the port of its first host:port address.
func NewMemberSpec(member membership.Member) MemberSpec {
	spec := MemberSpec{Member: member}
	spec.Config.AdvertiseAddresses = member.Addresses
	switch tcpAddresses := slices.DeleteFunc(slices.Clone(member.Addresses), membership.IsWebSocketAddress); {
	case len(tcpAddresses) > 0:
		host, port, _ := net.SplitHostPort(tcpAddresses[0]) // the member list validates it
		spec.Config.ListenAddress = GetListenAddress(host, port)
	case len(member.Addresses) > 0:
		spec.Config.ListenAddress = webSocketBackendAddress
	case member.Role.IsFullReplica():
		spec.Config.ListenAddress = ":0" // discovery publishes the port
	}
	return spec
}

// GetConfigPath returns the config file that WriteCluster writes for member.
func GetConfigPath(directory string, member *membership.Member) string {
	if member.Role == membership.RoleClient {
		return filepath.Join(directory, member.Name, ClientConfigName)
	}
	return filepath.Join(directory, member.Name, NodeConfigName)
}

// IsNodeConfig reports whether the file at path has a role, which that of a client lacks.
func IsNodeConfig(path string) bool {
	var settings struct {
		Role string `toml:"role"`
	}
	content, _ := configfile.ReadFile(path) // the loader of either kind reports the error
	return toml.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), &settings) == nil && settings.Role != ""
}

// GetListenAddress returns the listen_address of a node that advertises host and port.
func GetListenAddress(host, port string) string {
	if !net.ParseIP(host).IsLoopback() && !strings.EqualFold(host, "localhost") {
		host = "" // the advertised address may belong to a NAT, not to this machine
	}
	return net.JoinHostPort(host, port)
}

// CheckIsAbsent fails if path exists, so that a new cluster overwrites no key.
func CheckIsAbsent(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return errors.Join(fmt.Errorf("%s already exists; a new cluster needs new directories", path), err)
	}
	return nil
}

// WriteCluster creates a new cluster: one self-contained subdirectory of
// directory for each member, named after it. The voters and relays are the seeds.
func WriteCluster(directory string, specs []MemberSpec) (identity.ClusterID, *membership.List, error) {
	return WriteClusterWithID(directory, specs, identity.NewClusterID())
}

// WriteClusterWithID is like WriteCluster, but takes the first half of the cluster's ID from baseID.
func WriteClusterWithID(
	directory string, specs []MemberSpec, baseID identity.ClusterID,
) (identity.ClusterID, *membership.List, error) {
	var clusterID identity.ClusterID
	members := make([]membership.Member, len(specs))
	generatedKeys := map[identity.Key]identity.PrivateKey{}
	etcdEndpoints := map[string]string{}
	for index, spec := range specs {
		member := spec.Member
		if member.Key.IsZero() {
			privateKey := identity.GeneratePrivateKey()
			member.Key = privateKey.Public()
			generatedKeys[member.Key] = privateKey
		}
		if member.Role == membership.RoleVoter && spec.Config.EtcdAddress != "" {
			etcdEndpoints[member.Name] = spec.Config.EtcdAddress
		}
		members[index] = member
	}
	list, err := newFirstList(members)
	if err != nil {
		return clusterID, nil, err
	}
	clusterID = bindClusterID(baseID, list)
	for _, member := range members {
		if err := CheckIsAbsent(filepath.Join(directory, member.Name)); err != nil {
			return clusterID, nil, err
		}
	}
	seeds, leaves := listSeeds(list.Members()), membership.NewLeafFinder(members)
	for index := range members {
		member, config := &members[index], specs[index].Config
		config.ClusterID, config.Role, config.Seeds = clusterID, member.GetConfiguredRole(), seeds
		if member.Role == membership.RoleVoter {
			config.EtcdEndpoints = etcdEndpoints
		}
		if err := writeMember(directory, member, config, members, leaves); err != nil {
			return clusterID, nil, err
		}
		if privateKey, ok := generatedKeys[member.Key]; ok {
			if err := privateKey.Save(filepath.Join(directory, member.Name, KeyFileName)); err != nil {
				return clusterID, nil, err
			}
		}
	}
	return clusterID, list, nil
}

// newFirstList is membership.NewList, except that a learner of a restored list remains one.
func newFirstList(members []membership.Member) (*membership.List, error) {
	members = slices.Clone(members)
	for index := range members {
		members[index].RaftID = 0
	}
	return (&membership.List{}).Replace(members)
}

func writeMember(
	directory string, member *membership.Member, config Config,
	members []membership.Member, leaves *membership.LeafFinder,
) error {
	if err := disk.CreateDirectory(vfs.Default, filepath.Join(directory, member.Name)); err != nil {
		return err
	}
	if member.IsVoting() && config.Role == membership.RoleVoter { // a restore may have a promoted standby
		config.PermitFile = PermitFileName
		permit := Permit{ClusterID: config.ClusterID, Founder: member.Key, Members: members}
		if err := configfile.Save(filepath.Join(directory, member.Name, PermitFileName), permit); err != nil {
			return err
		}
	}
	return configfile.Save(GetConfigPath(directory, member), newFileContent(config, member, leaves))
}

// ConfigEncoder creates the config files of members of a cluster that already exists.
type ConfigEncoder struct {
	clusterID identity.ClusterID
	seeds     []transport.Seed
	leaves    *membership.LeafFinder
}

// NewConfigEncoder indexes members, so one encoder should serve all members of a change.
func NewConfigEncoder(clusterID identity.ClusterID, members []membership.Member) *ConfigEncoder {
	return &ConfigEncoder{clusterID: clusterID, seeds: listSeeds(members), leaves: membership.NewLeafFinder(members)}
}

// Encode returns the config file of member.
func (e *ConfigEncoder) Encode(member membership.Member) ([]byte, error) {
	config := NewMemberSpec(member).Config
	config.ClusterID, config.Role, config.Seeds = e.clusterID, member.GetConfiguredRole(), e.seeds
	return toml.Marshal(newFileContent(config, &member, e.leaves))
}

// newFileContent returns a Config or a client.Config, with the paths of a member's directory.
func newFileContent(config Config, member *membership.Member, leaves *membership.LeafFinder) any {
	if config.Role != membership.RoleClient {
		return newFileContentWithLeaf(config, nil)
	}
	return newFileContentWithLeaf(config, leaves.FindOwnLeaf(member))
}

// newFileContentWithLeaf is newFileContent for a client whose leaf, which may be nil, is known.
func newFileContentWithLeaf(config Config, leaf *membership.Member) any {
	if config.Role != membership.RoleClient {
		config.KeyFile, config.DataDirectory = KeyFileName, DataDirectoryName
		return config
	}
	config.KeyFile = KeyFileName
	clientConfig := config.GetClientConfig()
	if leaf != nil {
		clientConfig.Nodes = map[string]client.Seed{client.LocalNodePrefix + leaf.Name: {Key: leaf.Key, Role: leaf.Role}}
	}
	return clientConfig
}

// GetClientConfig returns the config of a client with the node's cluster, key and seeds.
func (c *Config) GetClientConfig() client.Config {
	clientConfig := client.Config{ClusterID: c.ClusterID, KeyFile: c.KeyFile, DialProxy: c.DialProxy, Metered: c.Metered}
	for _, seed := range c.Seeds {
		clientConfig.Seeds = append(clientConfig.Seeds, client.Seed(seed))
	}
	return clientConfig
}

func listSeeds(members []membership.Member) []transport.Seed {
	var seeds []transport.Seed
	for _, member := range members {
		if member.IsSeed() {
			seeds = append(seeds, transport.Seed{Key: member.Key, Role: member.Role, Addresses: member.Addresses})
		}
	}
	return seeds
}
