package main

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/fleet"
)

// checkNotRemoved fails if a seed of config has a list that is newer than members and lacks the key of config.
// Such a node or relay refuses every query, which would otherwise look like silence.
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
	ctx, cancel := context.WithTimeout(ctx, memberQueryTimeout)
	defer cancel()
	failures := make([]error, len(config.Seeds))
	var dials sync.WaitGroup
	for index, seed := range config.Seeds {
		dials.Go(func() {
			stream, err := keyed.OpenStream(ctx, seed.Key, transport.StreamWatch)
			if failures[index] = err; err == nil {
				stream.Close()
			}
		})
	}
	dials.Wait()
	for index, failure := range failures {
		if errors.Is(failure, removalErr) {
			return fmt.Errorf("%s says that this node was removed, so the cluster may have later writes. "+
				"Restore from a member, or pass --ignore-other-survivors to lose them",
				fleet.GetName(members, config.Seeds[index].Key))
		}
	}
	return nil
}
