package node

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/configfile"
	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/transport"
)

// The names within one member's directory.
const (
	NodeConfigName    = "node.toml"
	ClientConfigName  = "client.toml"
	KeyFileName       = "key.pem"
	DataDirectoryName = "data"
	membersFileName   = "members.toml"
)

// MembersFile is the TOML form of a member list.
type MembersFile struct {
	Members []membership.Member `toml:"members"`
}

// LoadMembers reads a member list file.
func LoadMembers(path string) (*membership.List, error) {
	var file MembersFile
	if err := configfile.Load(path, &file); err != nil {
		return nil, err
	}
	list, err := membership.NewList(file.Members)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return list, nil
}

// MemberSpec describes one member for WriteCluster.
type MemberSpec struct {
	// Member.Key may be zero, and then a key is generated.
	Member membership.Member
	// Config holds the optional settings. A client uses only DialProxy.
	Config Config
}

// GetConfigPath returns the config file that WriteCluster writes for member.
func GetConfigPath(directory string, member *membership.Member) string {
	if member.Role == membership.RoleClient {
		return filepath.Join(directory, member.Name, ClientConfigName)
	}
	return filepath.Join(directory, member.Name, NodeConfigName)
}

// GetListenAddress returns the listen_address of a node that advertises host and port.
func GetListenAddress(host, port string) string {
	if !net.ParseIP(host).IsLoopback() {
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
	clusterID := identity.NewClusterID()
	members := make([]membership.Member, len(specs))
	generatedKeys := map[identity.Key]identity.PrivateKey{}
	var seeds []transport.Seed
	etcdEndpoints := map[string]string{}
	for index, spec := range specs {
		member := spec.Member
		if member.Key.IsZero() {
			privateKey := identity.GeneratePrivateKey()
			member.Key = privateKey.Public()
			generatedKeys[member.Key] = privateKey
		}
		if member.Role == membership.RoleVoter || member.Role == membership.RoleRelay {
			seeds = append(seeds, transport.Seed{Key: member.Key, Role: member.Role, Addresses: member.Addresses})
		}
		if member.Role == membership.RoleVoter && spec.Config.EtcdAddress != "" {
			etcdEndpoints[member.Name] = spec.Config.EtcdAddress
		}
		members[index] = member
	}
	list, err := membership.NewList(members)
	if err != nil {
		return clusterID, nil, err
	}
	for _, member := range members {
		if err := CheckIsAbsent(filepath.Join(directory, member.Name)); err != nil {
			return clusterID, nil, err
		}
	}
	for index := range members {
		member, config := &members[index], specs[index].Config
		config.ClusterID, config.Role, config.Seeds = clusterID, member.Role, seeds
		if member.Role == membership.RoleVoter {
			config.EtcdEndpoints = etcdEndpoints
		}
		if err := writeMember(directory, member, config, members); err != nil {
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

func writeMember(directory string, member *membership.Member, config Config, members []membership.Member) error {
	if err := os.MkdirAll(filepath.Join(directory, member.Name), 0o700); err != nil {
		return err
	}
	path := GetConfigPath(directory, member)
	if member.Role == membership.RoleClient {
		clientConfig := client.Config{ClusterID: config.ClusterID, KeyFile: KeyFileName, DialProxy: config.DialProxy}
		for _, seed := range config.Seeds {
			clientConfig.Seeds = append(clientConfig.Seeds, client.Seed(seed))
		}
		return clientConfig.Save(path)
	}
	config.KeyFile, config.DataDirectory = KeyFileName, DataDirectoryName
	if member.Role == membership.RoleVoter {
		config.MembersFile = membersFileName
		if err := configfile.Save(filepath.Join(directory, member.Name, membersFileName), MembersFile{members}); err != nil {
			return err
		}
	}
	return config.Save(path)
}
