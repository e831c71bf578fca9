package main

import (
	"errors"
	"slices"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

// startClientTransport serves the commands that open streams which package client does
// not expose. It also returns the keys of the seeds that are not relays.
func startClientTransport(config client.Config) (*transport.Transport, []identity.Key, error) {
	cache := transport.NewClientCache(config.PeerCacheFile, config.KeyFile, config.ClusterID)
	return startTransportWithCache(config, cache)
}

// startTransportWithCache is startClientTransport with cache, which may be nil, in place of the file of config.
func startTransportWithCache(
	config client.Config, cache transport.PeerCache,
) (*transport.Transport, []identity.Key, error) {
	transportConfig, err := newClientTransportConfig(config, cache)
	if err != nil {
		return nil, nil, err
	}
	var replicaSeeds []identity.Key
	for _, seed := range config.Seeds {
		if seed.Role != membership.RoleRelay {
			replicaSeeds = append(replicaSeeds, seed.Key)
		}
	}
	keyed, err := transport.New(transportConfig)
	if err != nil {
		return nil, nil, err
	}
	if err := keyed.Start(); err != nil {
		return nil, nil, errors.Join(err, keyed.Close())
	}
	return keyed, replicaSeeds, nil
}

func newClientTransportConfig(config client.Config, cache transport.PeerCache) (transport.Config, error) {
	privateKey, err := identity.LoadPrivateKey(config.KeyFile)
	if err != nil {
		return transport.Config{}, err
	}
	transportConfig := transport.Config{PrivateKey: privateKey, ClusterID: config.ClusterID, Role: membership.RoleClient}
	transportConfig.PeerCache = cache
	transportConfig.Network = transport.NewProxyNetwork(config.DialProxy)
	for _, seed := range config.Seeds {
		transportConfig.Seeds = append(transportConfig.Seeds, transport.Seed(seed))
	}
	return transportConfig, nil
}

// addNamedNode makes the entry name of config.Nodes a seed, so that it is reached while no voter is.
func addNamedNode(config *client.Config, name string) {
	named, isListed := config.Nodes[name]
	if isListed && !slices.ContainsFunc(config.Seeds, func(seed client.Seed) bool { return seed.Key == named.Key }) {
		config.Seeds = append(slices.Clone(config.Seeds), named)
	}
}
