// Package node wires the parts of one peerlog process together: configuration,
// start-up, repair of failed storage, shutdown, status and metrics.
package node

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/delvane/peerlog/internal/configfile"
	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/transport"
)

// Config is a node's TOML file; docs/configuration.md describes each setting.
// A zero value selects the default.
type Config struct {
	ClusterID     identity.ClusterID `toml:"cluster_id"`
	Role          membership.Role    `toml:"role"`
	KeyFile       string             `toml:"key_file"`
	DataDirectory string             `toml:"data_dir"`
	MarkerFile    string             `toml:"marker_file,omitempty"`
	// MembersFile is the first member list. Only the founding voters have one.
	MembersFile string `toml:"members_file,omitempty"`

	ListenAddress      string   `toml:"listen_address,omitempty"`
	AdvertiseAddresses []string `toml:"advertise_addresses,omitempty"`
	RelayOnly          bool     `toml:"relay_only,omitempty"`
	DialProxy          string   `toml:"dial_proxy,omitempty"`
	HTTPAddress        string   `toml:"http_address,omitempty"`
	EtcdAddress        string   `toml:"etcd_address,omitempty"`
	EtcdCertFile       string   `toml:"etcd_cert_file,omitempty"`
	EtcdKeyFile        string   `toml:"etcd_key_file,omitempty"`

	ElectionTimeout              configfile.Duration `toml:"election_timeout,omitempty"`
	MaxRequestBytes              int                 `toml:"max_request_bytes,omitempty"`
	MaxNamedRequests             int                 `toml:"max_named_requests,omitempty"`
	BatchCompression             record.Compression  `toml:"batch_compression,omitempty"`
	RetentionBytes               int64               `toml:"retention_bytes,omitempty"`
	HistoryChanges               int                 `toml:"history_changes,omitempty"`
	MaxChildren                  int                 `toml:"max_children,omitempty"`
	RelayMaxCircuitsPerKey       int                 `toml:"relay_max_circuits_per_key,omitempty"`
	RelayMaxBytesPerSecondPerKey int                 `toml:"relay_max_bytes_per_second_per_key,omitempty"`
	// TrustDiskOffline lets a follower or leaf serve local reads after a reboot
	// without reaching the cluster. It is off because a disk that was replaced by
	// an old copy would make reads go backwards; turn it on for a truck that must
	// start offline. See journal/feed-tree.md.
	TrustDiskOffline bool       `toml:"trust_disk_offline,omitempty"`
	LogLevel         slog.Level `toml:"log_level,omitempty"`

	// ForwardAppends is described at consensus.Config.ForwardAppends.
	ForwardAppends bool `toml:"forward_appends,omitempty"`

	// EtcdEndpoints maps member names to the etcd addresses that MemberList reports.
	EtcdEndpoints map[string]string `toml:"etcd_endpoints,omitempty"`
	Seeds         []transport.Seed  `toml:"seeds"`
}

const minElectionTimeout = 100 * time.Millisecond

// LoadConfig reads and validates a config file. Relative paths in it are
// resolved against the file's directory.
func LoadConfig(path string) (Config, error) {
	var config Config
	if err := configfile.Load(path, &config); err != nil {
		return Config{}, err
	}
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return Config{}, err
	}
	configfile.ResolvePaths(absolutePath,
		&config.KeyFile, &config.DataDirectory, &config.MarkerFile, &config.MembersFile, &config.EtcdCertFile, &config.EtcdKeyFile)
	if err := config.validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// Save writes the config file.
func (c *Config) Save(path string) error { return configfile.Save(path, c) }

func (c *Config) validate() error {
	switch {
	case c.ClusterID == identity.ClusterID{}:
		return errors.New("cluster_id is missing")
	case c.Role == 0 || c.Role == membership.RoleClient:
		return errors.New("role must be voter, follower, leaf or relay; a client's config file cannot run a node")
	case c.KeyFile == "":
		return errors.New("key_file is missing")
	case c.DataDirectory == "":
		return errors.New("data_dir is missing")
	case isInside(c.KeyFile, c.DataDirectory):
		return fmt.Errorf("key_file %s must be outside data_dir, so that the key survives a replaced disk", c.KeyFile)
	case c.MarkerFile != "" && isInside(c.MarkerFile, c.DataDirectory):
		return fmt.Errorf("marker_file %s must be outside data_dir, or it cannot reveal an old copy of data_dir", c.MarkerFile)
	case c.MembersFile != "" && c.Role != membership.RoleVoter:
		return fmt.Errorf("members_file is for founding voters, and role is %s", c.Role)
	case c.MembersFile == "" && len(c.Seeds) == 0:
		return errors.New("seeds is empty: list at least one relay or voter")
	case c.Role == membership.RoleRelay && (c.ListenAddress == "" || c.RelayOnly || c.EtcdAddress != ""):
		return errors.New("a relay needs listen_address, and takes neither relay_only nor etcd_address")
	case c.ElectionTimeout.Duration != 0 && c.ElectionTimeout.Duration < minElectionTimeout:
		return fmt.Errorf("election_timeout is %s, below the minimum of %s", c.ElectionTimeout, minElectionTimeout)
	case c.MaxRequestBytes > protocol.MaxRequestBytesCeiling:
		return fmt.Errorf("max_request_bytes is %d, above the maximum of %d", c.MaxRequestBytes, protocol.MaxRequestBytesCeiling)
	}
	for name, value := range map[string]int64{
		"max_request_bytes": int64(c.MaxRequestBytes), "max_named_requests": int64(c.MaxNamedRequests),
		"retention_bytes": c.RetentionBytes, "history_changes": int64(c.HistoryChanges), "max_children": int64(c.MaxChildren),
		"relay_max_circuits_per_key": int64(c.RelayMaxCircuitsPerKey), "relay_max_bytes_per_second_per_key": int64(c.RelayMaxBytesPerSecondPerKey),
	} {
		if value < 0 {
			return fmt.Errorf("%s is %d, expected a positive number", name, value)
		}
	}
	return c.validateAddresses()
}

func (c *Config) validateAddresses() error {
	settings := map[string][]string{
		"listen_address": {c.ListenAddress}, "advertise_addresses": c.AdvertiseAddresses, "dial_proxy": {c.DialProxy},
		"http_address": {c.HTTPAddress}, "etcd_address": {c.EtcdAddress},
	}
	for index, seed := range c.Seeds {
		if seed.Key.IsZero() || seed.Role == 0 {
			return fmt.Errorf("seed %d needs a key and a role", index+1)
		}
		settings[fmt.Sprintf("addresses of seed %d", index+1)] = seed.Addresses
	}
	for name, addresses := range settings {
		for _, address := range addresses {
			if err := membership.ValidateAddress(address); address != "" && err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

func isInside(path, directory string) bool {
	relative, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relative)
}
