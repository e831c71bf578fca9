package node

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

// These serve the commands that dial the cluster with the files of a node or of a client.

// GetPeerCachePath returns the peer cache of a node.
func (c *Config) GetPeerCachePath() string { return filepath.Join(c.DataDirectory, peerCacheName) }

// ConvertClientConfig returns the settings of a client that a node has too, and the client's peer cache.
func ConvertClientConfig(clientConfig client.Config) (config Config, cachePath string) {
	config = Config{
		ClusterID: clientConfig.ClusterID, Role: membership.RoleClient,
		KeyFile: clientConfig.KeyFile, DialProxy: clientConfig.DialProxy,
	}
	for _, seed := range clientConfig.Seeds {
		config.Seeds = append(config.Seeds, transport.Seed(seed))
	}
	return config, string(transport.NewClientCache(clientConfig.PeerCacheFile, config.KeyFile, config.ClusterID))
}

// ListKnownSeeds returns the voters and relays of the peer cache at cachePath, and then the configured seeds.
// A configured voter that the cache lacks may have been removed, so it is omitted.
func (c *Config) ListKnownSeeds(cachePath string, owner identity.PrivateKey) []transport.Seed {
	content, _ := os.ReadFile(cachePath) // without a cache, the configured seeds remain
	for _, signer := range append([]identity.Key{owner.Public()}, owner.GetFormerKeys()...) {
		if _, cached, err := transport.ReadCachedSeeds(content, signer); err == nil {
			return append(cached, slices.DeleteFunc(slices.Clone(c.Seeds), func(seed transport.Seed) bool {
				isCached := slices.ContainsFunc(cached, func(other transport.Seed) bool { return other.Key == seed.Key })
				return seed.Role == membership.RoleVoter && !isCached
			})...)
		}
	}
	return c.Seeds
}
