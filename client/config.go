package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/proxydial"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// PublicKey names a node or a client. Its text form is 64 hexadecimal digits.
type PublicKey = identity.Key

// ParsePublicKey parses the text form of a public key.
func ParsePublicKey(text string) (PublicKey, error) { return identity.ParseKey(text) }

// ClusterID names one history of a cluster. Its text form is 32 hexadecimal digits.
type ClusterID = identity.ClusterID

// Duration wraps a time.Duration so that it has a text form, as in "300ms".
type Duration = configfile.Duration

// Role is what a member does in the cluster.
type Role = membership.Role

// The roles.
const (
	RoleVoter    = membership.RoleVoter    // in the Raft group; holds every key
	RoleFollower = membership.RoleFollower // read-only; holds every key
	RoleLeaf     = membership.RoleLeaf     // read-only; holds its Read prefixes
	RoleClient   = membership.RoleClient   // holds nothing
	RoleRelay    = membership.RoleRelay    // splices connections
)

// LossRemedy is a way to keep a lost packet from delaying the writes behind it.
type LossRemedy = rpc.LossRemedy

// The remedies. They use the connections to the other voters of the leader's site, and only while packets are lost.
const (
	LossDuplicate = rpc.LossDuplicate // each write takes two connections
	LossSpread    = rpc.LossSpread    // each write takes one of them, which adds no traffic and gains less
	LossIgnore    = rpc.LossIgnore    // every write takes the connection to the leader
)

// Seed is a node through which the client first reaches the cluster.
type Seed struct {
	Key  PublicKey `toml:"key"`
	Role Role      `toml:"role"`
	// Addresses are dial hints, as host:port or wss://host/path. A seed without any is reached through a relay.
	Addresses []string `toml:"addresses"`
}

// LocalNodePrefix and the name of a leaf form the name of its entry in [Config.Nodes] in a generated file.
// No member name has a colon, so the file can be extended by an entry with the plain name, which takes precedence.
const LocalNodePrefix = "local:"

// Config is the content of a client configuration file.
type Config struct {
	ClusterID ClusterID `toml:"cluster_id"`
	// KeyFile is the path of the client's private key. Any number of processes may share it.
	KeyFile string `toml:"key_file" type:"file"`
	// PrivateKey replaces KeyFile, for a key that comes from a secret store.
	PrivateKey ed25519.PrivateKey `toml:"-"`
	// PeerCacheFile is where the client keeps the newest voters and relays and their addresses, so that a later
	// run needs none of the seeds. The default is a file beside KeyFile. Set it if that directory is read-only,
	// or with PrivateKey.
	PeerCacheFile string `toml:"peer_cache_file,omitempty" type:"file"`
	// DialProxy is an optional proxy for every connection: an http, https or socks5 URL, or the host:port of a SOCKS5
	// proxy. Without it, the proxy of HTTPS_PROXY serves the addresses that a direct dial does not reach.
	DialProxy string `toml:"dial_proxy,omitempty"`
	// Node is the name or public key of the node that serves reads and watches.
	// Other nodes serve them while it is unreachable or behind, except that a leaf keeps
	// the local reads and the watches. By default the nearest voter serves them.
	Node string `toml:"node,omitempty"`
	// NodeOnly makes reads and watches fail instead of using a node other than Node.
	NodeOnly bool `toml:"node_only,omitempty"`
	// RetryTimeout bounds how long a request is retried while no node can serve
	// it. The default is 5 s, and 0.7 s while every reachable voter says that it is
	// on the minority side of a partition, or if every seed refuses a new client.
	RetryTimeout Duration `toml:"retry_timeout,omitempty"`
	// LossRemedy selects how writes are sent while the connection to the leader loses packets.
	// The default is LossDuplicate.
	LossRemedy LossRemedy `toml:"loss_remedy,omitempty"`
	// Metered stops the pings to the voters as soon as no request needs them, which a client of a leaf otherwise does
	// after 20 s. It is off because a request then finds a dead connection itself, in about a second; turn it on if the
	// link is paid by the byte. See journal/idle-leaves.md.
	Metered bool `toml:"metered,omitempty"`
	// Seeds must include a voter, follower or leaf. The client learns the other nodes from it.
	Seeds []Seed `toml:"seeds"`
	// Nodes describes followers and leaves by name. The one that Node selects can then serve
	// a new client while no seed is reachable. Unlike a seed, it is not trusted to name other nodes.
	Nodes map[string]Seed `toml:"nodes,omitempty"`

	// Dial, if set, opens every connection instead of TCP and DialProxy.
	Dial func(ctx context.Context, address string) (net.Conn, error) `toml:"-"`
	// SharesWriteFence is for short processes that run one after another, as the commands of a script do. A write with an
	// unknown outcome then also applies before those of each such client that is opened after [Client.Close], or never.
	// So does the write of a killed process. Both need a file beside PeerCacheFile, which the first write syncs.
	SharesWriteFence bool `toml:"-"`
	// Logger receives connection events. The default discards them.
	Logger *slog.Logger `toml:"-"`
}

// dialNetwork adapts Config.Dial to the transport. A client never listens.
type dialNetwork func(ctx context.Context, address string) (net.Conn, error)

func (dial dialNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return dial(ctx, address)
}

func (dialNetwork) Listen(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

// LoadConfig reads a TOML file. A relative key_file is relative to that file.
func LoadConfig(path string) (Config, error) {
	var config Config
	if err := configfile.LoadAndValidate(path, &config, nil, config.Validate); err != nil {
		return Config{}, err
	}
	return config, nil
}

// findOfflineNode returns the entry of Nodes for name, or for key if name is empty.
func (c *Config) findOfflineNode(name string, key PublicKey) (selected Seed, isFound bool) {
	for entryName, node := range c.Nodes {
		nodeName, isGenerated := strings.CutPrefix(entryName, LocalNodePrefix)
		if (nodeName == name || node.Key == key) && (!isFound || !isGenerated) {
			selected, isFound = node, true
		}
	}
	return selected, isFound
}

// isLeaf reports whether Seeds or Nodes describes key as a leaf.
func (c *Config) isLeaf(key PublicKey) bool {
	nodes := slices.Concat(c.Seeds, slices.Collect(maps.Values(c.Nodes)))
	return slices.ContainsFunc(nodes, func(node Seed) bool { return node.Key == key && node.Role == RoleLeaf })
}

func (c *Config) loadPrivateKey() (identity.PrivateKey, error) {
	if c.PrivateKey != nil {
		return identity.NewPrivateKey(c.PrivateKey), nil
	}
	return identity.LoadPrivateKey(c.KeyFile)
}

// Save writes c as a TOML file.
func (c Config) Save(path string) error { return configfile.Save(path, c) }

// Validate reports the first setting that is missing or wrong.
func (c *Config) Validate() error {
	switch {
	case c.ClusterID == ClusterID{}:
		return errors.New("cluster_id is missing")
	case c.KeyFile == "" && c.PrivateKey == nil:
		return errors.New("key_file is missing")
	case c.PrivateKey != nil && len(c.PrivateKey) != ed25519.PrivateKeySize:
		return fmt.Errorf("PrivateKey has %d bytes, expected %d", len(c.PrivateKey), ed25519.PrivateKeySize)
	case c.NodeOnly && c.Node == "":
		return configfile.Errorf("node_only", "is set, but node is missing")
	}
	if _, err := proxydial.Parse(c.DialProxy); err != nil && c.DialProxy != "" {
		return configfile.Errorf("dial_proxy", "is invalid: %w", err)
	}
	if err := c.LossRemedy.Validate(); err != nil {
		return configfile.Errorf("loss_remedy", "is invalid: %w", err)
	}
	for name, node := range c.Nodes {
		if err := node.Validate(); err != nil {
			return configfile.Errorf("nodes."+name, "is invalid: %w", err)
		} else if node.Role != RoleFollower && node.Role != RoleLeaf {
			return configfile.Errorf("nodes."+name, "has role %s, expected follower or leaf", node.Role)
		}
	}
	hasReplica, hasAddress := false, false
	for index, seed := range c.Seeds {
		if err := seed.Validate(); err != nil {
			return &configfile.KeyError{Key: fmt.Sprint("seeds.", index), Err: fmt.Errorf("seed %d: %w", index+1, err)}
		}
		hasReplica = hasReplica || seed.Role != RoleRelay
		hasAddress = hasAddress || len(seed.Addresses) > 0
	}
	switch {
	case !hasReplica:
		return errors.New("seeds: expected at least one voter, follower or leaf")
	case !hasAddress:
		return errors.New("seeds: expected at least one seed with addresses")
	}
	return nil
}

// Validate reports the first field that is missing or wrong.
func (s Seed) Validate() error {
	if s.Key.IsZero() {
		return errors.New("key is missing")
	}
	if !s.Role.IsFullReplica() && s.Role != RoleLeaf && s.Role != RoleRelay {
		return errors.New("role must be voter, follower, leaf or relay")
	}
	for _, address := range s.Addresses {
		if err := membership.ValidateDialAddress(address); err != nil {
			return fmt.Errorf("addresses: %w", err)
		}
	}
	return nil
}
