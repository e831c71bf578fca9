package node

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/proxydial"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/replacement"
	"github.com/delvane/peerlog/internal/server/etcdapi"
	"github.com/delvane/peerlog/internal/storage/store"
)

// Config is a node's TOML file, and defines its flags and variables (see configfile.Setting).
// docs/configuration.md describes each setting. A zero value, or a nil pointer, selects the default.
type Config struct {
	ClusterID     identity.ClusterID `toml:"cluster_id" type:"ID" help:"the cluster, as printed by init"`
	Role          membership.Role    `toml:"role" type:"voter|follower|leaf|relay" help:"as the member was added"`
	KeyFile       string             `toml:"key_file" type:"file" help:"the node's private key"`
	DataDirectory string             `toml:"data_dir" type:"directory" help:"location of the log and the store"`
	MarkerFile    string             `toml:"marker_file,omitempty" type:"file" help:"proves after a process restart that the data is current (default in /dev/shm on Linux)"`
	MembersFile   string             `toml:"members_file,omitempty" type:"file" help:"ignored"`
	// PermitFile is described at Permit. MembersFile remains so that the config files of version 1 load.
	PermitFile string `toml:"permit_file,omitempty" type:"file" help:"founds the cluster; deleted at the first start"`

	ListenAddress      string   `toml:"listen_address,omitempty" type:"host:port" help:"listener for peers and clients (default none: the node only dials)"`
	AdvertiseAddresses []string `toml:"advertise_addresses,omitempty" type:"host:port,..." help:"what peers are told to dial (default the listener's addresses)"`
	RelayOnly          bool     `toml:"relay_only,omitempty" help:"reach every peer through relays"`
	DialProxy          string   `toml:"dial_proxy,omitempty" type:"URL" help:"HTTP or SOCKS5 proxy for every dial"`
	HTTPAddress        string   `toml:"http_address,omitempty" type:"host:port" help:"listener for health, status and metrics, or off (default 127.0.0.1:7180)"`
	EtcdAddress        string   `toml:"etcd_address,omitempty" type:"host:port" help:"listener for the etcd v3 API"`
	EtcdCertFile       string   `toml:"etcd_cert_file,omitempty" type:"file" help:"TLS certificate of the etcd listener"`
	EtcdKeyFile        string   `toml:"etcd_key_file,omitempty" type:"file" help:"TLS private key of the etcd listener"`

	AllowedOrigins []string `toml:"allowed_origins,omitempty" type:"origin,..." help:"web pages that may use the HTTP API"`

	MaxChangedKeys int `toml:"max_changed_keys,omitempty" type:"N" help:"limit on the keys that one request deletes"`

	ElectionTimeout              configfile.Duration `toml:"election_timeout,omitempty" type:"duration" help:"the same on all voters (default 300ms)"`
	MaxRequestBytes              int                 `toml:"max_request_bytes,omitempty" type:"N" help:"limit on the keys and values of one request"`
	MaxNamedRequests             int                 `toml:"max_named_requests,omitempty" type:"N" help:"limit on the named request IDs remembered at once"`
	BatchCompression             record.Compression  `toml:"batch_compression,omitempty" type:"s2|zstd|none" help:"how a leader compresses batches"`
	RetentionBytes               int64               `toml:"retention_bytes,omitempty" type:"N" help:"size of the retained log"`
	HistoryChanges               int                 `toml:"history_changes,omitempty" type:"N" help:"changes kept for reads at a past index"`
	Upstream                     string              `toml:"upstream,omitempty" type:"name" help:"a leaf's follower"`
	RelayMaxCircuitsPerKey       int                 `toml:"relay_max_circuits_per_key,omitempty" type:"N" help:"limit on one member's circuits through this relay"`
	RelayMaxBytesPerSecondPerKey int                 `toml:"relay_max_bytes_per_second_per_key,omitempty" type:"N" help:"limit on one member's traffic through this relay"`
	// TrustDiskOffline lets a follower or leaf serve local reads after a reboot
	// without reaching the cluster. It is off because a disk that was replaced by
	// an old copy would make reads go backwards; turn it on for a truck that must
	// start offline. See journal/feed-tree.md.
	TrustDiskOffline bool       `toml:"trust_disk_offline,omitempty" help:"serve local reads after a reboot without contact with the cluster"`
	LogLevel         slog.Level `toml:"log_level,omitempty" type:"debug|info|warn|error" help:"lowest level to log (default info)"`
	LogFormat        string     `toml:"log_format,omitempty" type:"text|json" help:"format of the log on standard error (default text)"`

	HTTPHosts []string `toml:"http_hosts,omitempty" type:"name,..." help:"further DNS names of the HTTP listener"`
	// HTTPProfiles serves /debug/pprof/. It is off because a profile costs CPU and any local process
	// could request one; turn it on to study a node's speed or memory. See journal/http-host.md.
	HTTPProfiles bool `toml:"http_profiles,omitempty" help:"serve Go profiles, if http_address is on loopback"`

	MemoryBytes int64 `toml:"memory_bytes,omitempty" type:"N" help:"memory to plan with (default 4 GB; leaf 100 MB)"`

	// Metered brings an idle leaf from about 200 to under 50 MB a month. It is off because the leaf then finds a dead
	// link only after up to 30 s, and has no standby; turn it on if the link is paid by the byte. See
	// journal/idle-leaves.md.
	Metered bool `toml:"metered,omitempty" help:"on a leaf, save traffic and find a dead link later"`

	NoLANDiscovery bool `toml:"no_lan_discovery,omitempty" help:"send and answer no broadcast to find a depot"`

	OutboxBytes int64 `toml:"outbox_bytes,omitempty" type:"N" help:"limit on a leaf's queued writes (default 1 GiB)"`

	// MaxChildren is a pointer because 0 means none.
	MaxChildren *int `toml:"max_children,omitempty" type:"N" help:"limit on the followers that this node feeds"`

	// LeaderSite is described at consensus.Config.LeaderSite.
	LeaderSite string `toml:"leader_site,omitempty" type:"site" help:"the site whose voters should lead"`
	// ForwardAppends is described at consensus.Config.ForwardAppends.
	ForwardAppends bool `toml:"forward_appends,omitempty" help:"send appends once to each remote site, whose voters pass them on"`
	// ReplacementMode applies while this node leads; see package replacement.
	ReplacementMode replacement.Mode `toml:"replacement_mode,omitempty" type:"demote|standby|off" help:"if a voter dies"`
	// ReplacementDelay is described at replacement.Config.Delay.
	ReplacementDelay configfile.Duration `toml:"replacement_delay,omitempty" type:"duration" help:"until a voter is dead"`
	// HoldClusterVersion is off because the fixes of a cluster version apply only once it has risen. Turn it on
	// for the days in which an upgrade may have to be rolled back. See journal/upgrades.md.
	HoldClusterVersion bool `toml:"hold_cluster_version,omitempty" help:"keep a rollback of the voters possible"`

	// EtcdEndpoints maps member names to the etcd addresses that MemberList reports.
	EtcdEndpoints map[string]string `toml:"etcd_endpoints,omitempty"`
	Seeds         []transport.Seed  `toml:"seeds"`
}

const (
	minElectionTimeout  = 100 * time.Millisecond
	defaultHTTPAddress  = "127.0.0.1:7180"
	disabledHTTPAddress = "off"
)

// LoadConfig reads and validates a config file. Relative paths in it are
// resolved against the file's directory.
func LoadConfig(path string) (Config, error) { return LoadConfigWith(path, nil) }

// LoadConfigWith is LoadConfig with the values of flags and variables.
func LoadConfigWith(path string, overrides configfile.Overrides) (Config, error) {
	var config Config
	if err := configfile.LoadAndValidate(path, &config, overrides, config.validate); err != nil {
		return Config{}, err
	}
	return config, nil
}

// Save writes the config file.
func (c *Config) Save(path string) error { return configfile.Save(path, c) }

func (c *Config) validate() error {
	switch {
	case c.ClusterID == identity.ClusterID{}:
		return errors.New("cluster_id is missing")
	case c.Role == 0:
		return errors.New("role is missing; a client's config file cannot run a node")
	case !c.Role.IsFullReplica() && c.Role != membership.RoleLeaf && c.Role != membership.RoleRelay:
		return configfile.Errorf("role", "must be voter, follower, leaf or relay; a client's config file cannot run a node")
	case c.KeyFile == "":
		return configfile.Errorf("key_file", "is missing")
	case c.DataDirectory == "":
		return configfile.Errorf("data_dir", "is missing")
	case isInside(c.KeyFile, c.DataDirectory):
		return configfile.Errorf("key_file", "%s must be outside data_dir, so that the key survives a replaced disk", c.KeyFile)
	case c.MarkerFile != "" && isInside(c.MarkerFile, c.DataDirectory):
		return configfile.Errorf("marker_file", "%s must be outside data_dir, or it cannot reveal an old copy of data_dir", c.MarkerFile)
	case c.PermitFile != "" && c.Role != membership.RoleVoter:
		return configfile.Errorf("permit_file", "is for founding voters, and role is %s", c.Role)
	case c.Upstream != "" && c.Role != membership.RoleLeaf:
		return configfile.Errorf("upstream", "is for leaves, and role is %s", c.Role)
	case c.Metered && c.Role != membership.RoleLeaf:
		return configfile.Errorf("metered", "is for leaves and clients, and role is %s", c.Role)
	case c.PermitFile == "" && c.MembersFile == "" && len(c.Seeds) == 0:
		return configfile.Errorf("seeds", "is empty: list at least one relay or voter")
	case c.Role == membership.RoleRelay && (c.ListenAddress == "" || c.RelayOnly || c.EtcdAddress != ""):
		return configfile.Errorf("role", "is relay, which needs listen_address and takes neither relay_only nor etcd_address")
	case c.ElectionTimeout.Duration != 0 && c.ElectionTimeout.Duration < minElectionTimeout:
		return configfile.Errorf("election_timeout", "is %s, below the minimum of %s", c.ElectionTimeout, minElectionTimeout)
	case c.ReplacementDelay.Duration != 0 && c.ReplacementDelay.Duration < replacement.MinDelay:
		return configfile.Errorf("replacement_delay", "is %s, below the minimum of %s",
			c.ReplacementDelay, replacement.MinDelay)
	case c.MaxRequestBytes > protocol.MaxRequestBytesCeiling:
		return configfile.Errorf("max_request_bytes", "is %d, above the maximum of %d", c.MaxRequestBytes, protocol.MaxRequestBytesCeiling)
	case c.HistoryChanges > store.MaxHistoryChanges:
		return configfile.Errorf("history_changes", "is %d, above the maximum of %d",
			c.HistoryChanges, store.MaxHistoryChanges)
	case c.MaxChildren != nil && *c.MaxChildren < 0:
		return configfile.Errorf("max_children", "is %d, expected 0 or a positive number", *c.MaxChildren)
	case c.MemoryBytes != 0 && c.MemoryBytes < minMemoryBytes:
		return configfile.Errorf("memory_bytes", "is %d, below the minimum of %d", c.MemoryBytes, minMemoryBytes)
	case len(c.AdvertiseAddresses) > transport.MaxAddresses:
		return configfile.Errorf("advertise_addresses", "has %d addresses, above the maximum of %d",
			len(c.AdvertiseAddresses), transport.MaxAddresses)
	case !slices.Contains([]string{"", "text", "json"}, c.LogFormat):
		return configfile.Errorf("log_format", "is %q, expected text or json", c.LogFormat)
	}
	for name, value := range map[string]int64{
		"max_changed_keys": int64(c.MaxChangedKeys), "outbox_bytes": c.OutboxBytes,
		"max_request_bytes": int64(c.MaxRequestBytes), "max_named_requests": int64(c.MaxNamedRequests),
		"retention_bytes": c.RetentionBytes, "history_changes": int64(c.HistoryChanges),
		"relay_max_circuits_per_key": int64(c.RelayMaxCircuitsPerKey), "relay_max_bytes_per_second_per_key": int64(c.RelayMaxBytesPerSecondPerKey),
	} {
		if value < 0 {
			return configfile.Errorf(name, "is %d, expected a positive number", value)
		}
	}
	return c.validateAddresses()
}

func (c *Config) validateAddresses() error {
	settings := map[string][]string{
		"listen_address": {c.ListenAddress}, "etcd_address": {c.EtcdAddress},
	}
	if c.HTTPAddress != disabledHTTPAddress {
		settings["http_address"] = []string{c.HTTPAddress}
	}
	for name, addresses := range settings {
		for _, address := range addresses {
			if err := membership.ValidateAddress(address); address != "" && err != nil {
				return configfile.Errorf(name, "is invalid: %w", err)
			}
		}
	}
	for _, address := range c.AdvertiseAddresses {
		if err := membership.ValidateDialAddress(address); address != "" && err != nil {
			return configfile.Errorf("advertise_addresses", "is invalid: %w", err)
		}
	}
	if _, err := proxydial.Parse(c.DialProxy); c.DialProxy != "" && err != nil {
		return configfile.Errorf("dial_proxy", "is invalid: %w", err)
	}
	for _, origin := range c.AllowedOrigins {
		if err := etcdapi.ValidateOrigin(origin); err != nil {
			return configfile.Errorf("allowed_origins", "is invalid: %w", err)
		}
	}
	for index, seed := range c.Seeds {
		if err := client.Seed(seed).Validate(); err != nil {
			return &configfile.KeyError{Key: fmt.Sprint("seeds.", index), Err: fmt.Errorf("seed %d: %w", index+1, err)}
		}
	}
	return nil
}

func isInside(path, directory string) bool {
	relative, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relative)
}
