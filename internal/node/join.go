package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/enrolclient"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// JoinOptions describe one device.
type JoinOptions struct {
	Token *enrolment.Token
	Name  string
	// Directory gets one subdirectory for each member.
	Directory string
	// Settings go into the node's config file. A client uses only dial_proxy.
	Settings configfile.Overrides
	// Network defaults to TCP, through dial_proxy if that is set.
	Network transport.Network
}

// JoinedMember is one member that Join has added.
type JoinedMember struct {
	Name       string          `json:"name"`
	Role       membership.Role `json:"role"`
	Key        identity.Key    `json:"key"`
	ConfigPath string          `json:"config"`
}

// Join makes the keys of a device, adds them to the cluster and writes their config files. The keys are durable before
// the request is sent, and no file is ever replaced, so a repetition finishes an interrupted call.
func Join(ctx context.Context, options JoinOptions) ([]JoinedMember, error) {
	members, err := enrolment.ListMembers(options.Token.Role, options.Name)
	if err != nil {
		return nil, err
	}
	config, err := newJoinConfig(options, members[0])
	if err != nil {
		return nil, err
	}
	var privateKeys []identity.PrivateKey
	for index := range members {
		privateKey, err := prepareJoinDirectory(GetConfigPath(options.Directory, &members[index]), config.ClusterID)
		if err != nil {
			return nil, err
		}
		members[index].Key = privateKey.Public()
		privateKeys = append(privateKeys, privateKey)
	}
	cluster := enrolclient.Client{Network: options.Network, Seeds: config.Seeds}
	if cluster.Network == nil {
		cluster.Network = config.getNetwork()
	}
	if err := cluster.Join(ctx, options.Token.GetPrivateKey(), options.Name, privateKeys); err != nil {
		return nil, err
	}
	return writeJoinConfigs(options.Directory, members, config)
}

// newJoinConfig returns the validated settings of member.
func newJoinConfig(options JoinOptions, member membership.Member) (Config, error) {
	config := NewMemberSpec(member).Config
	for _, setting := range configfile.ListSettings(&config) {
		if override, isSet := options.Settings[setting.Key]; isSet {
			if err := setting.Assign(&config, override.Text); err != nil {
				return config, fmt.Errorf("%s: %w", override.Source, err)
			}
		}
	}
	config.ClusterID, config.Role, config.Seeds = options.Token.ClusterID, member.Role, listSeeds(options.Token.Seeds)
	config.KeyFile, config.DataDirectory = KeyFileName, DataDirectoryName
	if member.Role == membership.RoleClient {
		clientConfig := config.GetClientConfig()
		return config, clientConfig.Validate()
	}
	return config, config.validate()
}

// prepareJoinDirectory returns the key beside configPath, which it generates if the directory is new.
func prepareJoinDirectory(configPath string, clusterID identity.ClusterID) (identity.PrivateKey, error) {
	directory := filepath.Dir(configPath)
	keyPath := filepath.Join(directory, KeyFileName)
	content, err := os.ReadFile(configPath)
	if errors.Is(err, fs.ErrNotExist) {
		if err := disk.CreateDirectory(vfs.Default, directory); err != nil {
			return identity.PrivateKey{}, err
		}
		return identity.LoadOrGeneratePrivateKey(keyPath)
	}
	var existing seedSettings
	if err == nil {
		err = toml.Unmarshal(content, &existing)
	}
	if err != nil {
		return identity.PrivateKey{}, fmt.Errorf("read %s: %w", configPath, err)
	}
	if existing.ClusterID == nil || *existing.ClusterID != clusterID {
		return identity.PrivateKey{}, fmt.Errorf("%s belongs to another cluster; move its directory aside", configPath)
	}
	return identity.LoadPrivateKey(keyPath)
}

// writeJoinConfigs writes the file of the node last, so that its presence proves a complete join.
func writeJoinConfigs(directory string, members []membership.Member, config Config) ([]JoinedMember, error) {
	joined := make([]JoinedMember, len(members))
	for index, member := range slices.Backward(members) {
		var ownLeaf *membership.Member
		if index > 0 {
			ownLeaf = &members[0]
		}
		path := GetConfigPath(directory, &member)
		config.Role = member.Role
		content, err := toml.Marshal(newFileContentWithLeaf(config, ownLeaf))
		if err == nil {
			err = configfile.CreatePrivate(path, content, "")
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, fmt.Errorf("%s is a member now, but has no config file; repeat the command: %w", member.Name, err)
		}
		joined[index] = JoinedMember{Name: member.Name, Role: member.Role, Key: member.Key, ConfigPath: path}
	}
	return joined, nil
}
