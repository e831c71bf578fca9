package main

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/fleet"
)

// checkNotRemoved fails if a seed of config has a list that is newer than members and lacks the key of config.
// Such a node or relay refuses every query, which would otherwise look like silence. So does one of version 1.
func checkNotRemoved(ctx context.Context, config client.Config, members *membership.List) error {
	// The list may never have been committed, so no later command may trust it through the cache.
	keyed, _, err := startTransportWithCache(config, nil)
	if err != nil {
		return err
	}
	defer keyed.Close()
	// A peer with an older list or an empty disk refuses the key too. It reports a removal only if it is told a version.
	keyed.SetMembers(members)
	removalErr := transport.ErrRemoved
	if members.FindByKey(keyed.Self()) == nil {
		removalErr = transport.ErrNotMember
	}
	failures := dialSeeds(ctx, keyed, config.Seeds)
	for index, failure := range failures {
		if errors.Is(failure, removalErr) {
			return fmt.Errorf("%s says that this node was removed, so the cluster may have later writes. "+
				"Restore from a member, or pass --ignore-other-survivors to lose them",
				fleet.GetName(members, config.Seeds[index].Key))
		}
	}
	return findVersionRefusal(failures, config.Seeds, members)
}

// checkBackupSurvivorVersions fails if a node that options or members lead to runs protocol version 1.
func checkBackupSurvivorVersions(
	ctx context.Context, options *restoreOptions, clusterID identity.ClusterID, members *membership.List,
) error {
	configs, err := options.loadClientConfigs(clusterID)
	if err != nil {
		return err
	}
	for _, config := range configs {
		if _, err := identity.LoadPrivateKey(config.KeyFile); err != nil && len(configs) > 1 {
			continue // the other key dials the same nodes
		}
		addKnownSeeds(&config, members)
		keyed, _, err := startClientTransport(config)
		if err != nil {
			return err
		}
		failures := dialSeeds(ctx, keyed, config.Seeds)
		if err := errors.Join(findVersionRefusal(failures, config.Seeds, members), keyed.Close()); err != nil {
			return err
		}
	}
	return nil
}

// findVersionRefusal fails if a seed runs protocol version 1. Such a node may have later writes, and cannot be asked.
func findVersionRefusal(failures []error, seeds []client.Seed, members *membership.List) error {
	for index, failure := range failures {
		if errors.Is(failure, transport.ErrVersion) {
			return fmt.Errorf("cannot compare the log of %s, which may have later writes: %w. "+
				"Start it with this release, or pass --ignore-other-survivors to lose them",
				fleet.GetName(members, seeds[index].Key), failure)
		}
	}
	return nil
}

// dialSeeds returns the failure of a connection to each seed, or nil for a seed that has accepted it.
func dialSeeds(ctx context.Context, keyed *transport.Transport, seeds []client.Seed) []error {
	ctx, cancel := context.WithTimeout(ctx, memberQueryTimeout)
	defer cancel()
	failures := make([]error, len(seeds))
	var dials sync.WaitGroup
	for index, seed := range seeds {
		dials.Go(func() {
			stream, err := keyed.OpenStream(ctx, seed.Key, transport.StreamWatch)
			if failures[index] = err; err == nil {
				stream.Close()
			}
		})
	}
	dials.Wait()
	return failures
}
