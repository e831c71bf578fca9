// Package inventory describes a cluster by its machines: the address and site of
// each, and how many nodes of each role it runs. docs/inventory.md has the format.
package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"regexp"
	"slices"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

const defaultFirstPort = 7100

// hostNamePattern admits DNS names and IPv4 addresses, and only safe directory names.
var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)

// Inventory is the content of an inventory file.
type Inventory struct {
	FirstPort int `toml:"first_port,omitempty"`
	// HasEtcd opens a loopback etcd listener on every node that holds keys.
	HasEtcd          bool `toml:"etcd,omitempty"`
	RelayOnlyPercent int  `toml:"relay_only_percent,omitempty"`
	// LeafPrefixCount makes further leaves share the prefixes of the first ones. 0 gives each its own.
	LeafPrefixCount int `toml:"leaf_prefix_count,omitempty"`
	// Settings holds node settings by the result of GetKind.
	Settings map[string]node.Config `toml:"settings,omitempty"`
	Hosts    []Host                 `toml:"hosts"`
}

// Host is one machine.
type Host struct {
	Name        string `toml:"name,omitempty"`
	Address     string `toml:"address"`
	Site        string `toml:"site,omitempty"`
	FirstPort   int    `toml:"first_port,omitempty"`
	Voters      int    `toml:"voters,omitempty"`
	Relays      int    `toml:"relays,omitempty"`
	FeedServers int    `toml:"feed_servers,omitempty"`
	Followers   int    `toml:"followers,omitempty"`
	Leaves      int    `toml:"leaves,omitempty"`
	Clients     int    `toml:"clients,omitempty"`
	// StandbyVoters marks that many of the host's feed servers, from the first.
	StandbyVoters int `toml:"standby_voters,omitempty"`
	// Trucks counts further leaves, which a benchmark adds and runs within its own process.
	Trucks int `toml:"trucks,omitempty"`
}

// FeedServerKind takes the place of the role in the names, the settings and the reports of feed servers.
const FeedServerKind = "feed-server"

// GetKind returns the name of the member's role, or FeedServerKind.
func GetKind(member *membership.Member) string {
	if member.FeedServer {
		return FeedServerKind
	}
	return member.Role.String()
}

// IsInFleet reports whether member is a depot or a truck, and so has neither a place in a site nor a stable address.
func IsInFleet(member *membership.Member) bool {
	return member.Role == membership.RoleLeaf || member.Role == membership.RoleFollower && !member.FeedServer
}

type roleCount struct {
	role         membership.Role
	isFeedServer bool
	count        int
}

func (h *Host) listRoleCounts() []roleCount {
	return []roleCount{
		{role: membership.RoleVoter, count: h.Voters},
		{role: membership.RoleRelay, count: h.Relays},
		{role: membership.RoleFollower, isFeedServer: true, count: h.FeedServers},
		{role: membership.RoleFollower, count: h.Followers},
		{role: membership.RoleLeaf, count: h.Leaves},
		{role: membership.RoleClient, count: h.Clients},
	}
}

// Load reads an inventory file, fills in the defaults and validates it.
func Load(path string) (*Inventory, error) {
	inventory := &Inventory{FirstPort: defaultFirstPort}
	if err := configfile.Load(path, inventory); err != nil {
		return nil, err
	}
	for index := range inventory.Hosts {
		host := &inventory.Hosts[index]
		host.Name, host.FirstPort = cmp.Or(host.Name, host.Address), cmp.Or(host.FirstPort, inventory.FirstPort)
	}
	if err := inventory.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return inventory, nil
}

// FindHost returns the host with name, or nil.
func (i *Inventory) FindHost(name string) *Host {
	if index := slices.IndexFunc(i.Hosts, func(host Host) bool { return host.Name == name }); index >= 0 {
		return &i.Hosts[index]
	}
	return nil
}

func (i *Inventory) validate() error {
	totals, memberCount := map[membership.Role]int{}, 0
	for index := range i.Hosts {
		host := &i.Hosts[index]
		if err := host.validate(); err != nil {
			return fmt.Errorf("host %d: %w", index+1, err)
		}
		if i.FindHost(host.Name) != host {
			return fmt.Errorf("host %d: the name %q is already in use", index+1, host.Name)
		}
		for _, entry := range host.listRoleCounts() {
			totals[entry.role] += entry.count
			memberCount += entry.count
		}
		memberCount += host.Trucks
	}
	switch voterCount := totals[membership.RoleVoter]; {
	case voterCount < 1 || voterCount > membership.MaxVoters:
		return fmt.Errorf("the hosts have %d voters, expected 1 to %d", voterCount, membership.MaxVoters)
	case memberCount > membership.MaxMembers:
		return fmt.Errorf("the hosts have %d members, expected at most %d", memberCount, membership.MaxMembers)
	case i.RelayOnlyPercent < 0 || i.RelayOnlyPercent > 100:
		return fmt.Errorf("relay_only_percent is %d, expected 0 to 100", i.RelayOnlyPercent)
	case i.RelayOnlyPercent > 0 && totals[membership.RoleRelay] == 0:
		return errors.New("relay_only_percent needs a host with relays")
	case i.LeafPrefixCount < 0:
		return fmt.Errorf("leaf_prefix_count is %d, expected a positive number", i.LeafPrefixCount)
	}
	return cmp.Or(i.validateSettings(), i.validatePorts())
}

func (h *Host) validate() error {
	if _, err := netip.ParseAddr(h.Address); err != nil && !hostNamePattern.MatchString(h.Address) {
		return fmt.Errorf("address is %q, expected an IP address or a DNS name, with no port", h.Address)
	}
	if !hostNamePattern.MatchString(h.Name) {
		return fmt.Errorf("name is %q, expected a letter or digit followed by letters, digits, '.', '_' or '-'", h.Name)
	}
	if h.StandbyVoters < 0 || h.StandbyVoters > max(h.FeedServers, 0) {
		return fmt.Errorf("standby_voters is %d, expected 0 to the %d feed servers", h.StandbyVoters, h.FeedServers)
	}
	for _, entry := range h.listRoleCounts() {
		if entry.count < 0 || entry.count > membership.MaxMembers {
			kind := GetKind(&membership.Member{Role: entry.role, FeedServer: entry.isFeedServer})
			return fmt.Errorf("the %s count is %d, expected 0 to %d", kind, entry.count, membership.MaxMembers)
		}
	}
	if h.Trucks < 0 || h.Trucks > membership.MaxMembers {
		return fmt.Errorf("the truck count is %d, expected 0 to %d", h.Trucks, membership.MaxMembers)
	}
	if h.FirstPort < 1 || h.FirstPort > math.MaxUint16 || h.GetLastPort() > math.MaxUint16 {
		return fmt.Errorf("first_port is %d and the last port %d, expected 1 to %d", h.FirstPort, h.GetLastPort(), math.MaxUint16)
	}
	return nil
}

// GetLastPort returns the last TCP port of the host's nodes. It is below FirstPort if there are none.
func (h *Host) GetLastPort() int {
	return h.FirstPort + portsPerNode*(h.Voters+h.Relays+h.FeedServers+h.Followers+h.Leaves) - 1
}

func (i *Inventory) validatePorts() error {
	for index, host := range i.Hosts {
		for _, other := range i.Hosts[:index] {
			if host.Address == other.Address && max(host.FirstPort, other.FirstPort) <= min(host.GetLastPort(), other.GetLastPort()) {
				return fmt.Errorf("hosts %q and %q have the address %s and overlapping ports; set first_port", other.Name, host.Name, host.Address)
			}
		}
	}
	return nil
}

func (i *Inventory) validateSettings() error {
	for name, config := range i.Settings {
		if !slices.Contains([]string{"voter", "follower", "leaf", "relay", FeedServerKind}, name) {
			return fmt.Errorf("settings.%s: expected voter, follower, leaf, relay or %s", name, FeedServerKind)
		}
		for key, isSet := range map[string]bool{
			"cluster_id": config.ClusterID != node.Config{}.ClusterID, "role": config.Role != 0, "seeds": config.Seeds != nil,
			"key_file": config.KeyFile != "", "data_dir": config.DataDirectory != "",
			"members_file": config.MembersFile != "", "permit_file": config.PermitFile != "",
			"listen_address": config.ListenAddress != "", "advertise_addresses": config.AdvertiseAddresses != nil, "relay_only": config.RelayOnly,
			"http_address": config.HTTPAddress != "", "etcd_address": config.EtcdAddress != "", "etcd_endpoints": config.EtcdEndpoints != nil,
		} {
			if isSet {
				return fmt.Errorf("settings.%s: %s is generated for each node and cannot be set here", name, key)
			}
		}
	}
	return nil
}
