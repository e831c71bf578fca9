package main

import (
	"context"
	"slices"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A survivor that was offline does not know the followers that were added meanwhile, and those may have newer writes.
// So the peer cache of an admin keeps their addresses for `peerlog restore`.

// cacheFollowers puts the followers of the current member list into the peer cache. It is best effort.
func cacheFollowers(ctx context.Context, in *invocation) {
	current, err := in.client.ListMembers(ctx)
	if err != nil || current.IsPartial {
		return
	}
	list, err := membership.NewList(current.Members)
	if err != nil {
		return
	}
	if keyed, _, err := startClientTransport(in.config); err == nil {
		keyed.SetMembers(list.WithVersion(current.Version))
		_ = keyed.Close() // it saves the cache
	}
}

// addCachedFollowers adds the followers in the peer cache of admin to config, unless known is as new as that cache, and
// so shows which of them were removed. It returns the newest version of the member list that admin has seen, or 0.
func addCachedFollowers(config *client.Config, admin client.Config, known *membership.List) (seenVersion uint64) {
	keyed, _, err := startClientTransport(admin)
	if err != nil { // its key may be absent on the survivor's machine
		return 0
	}
	defer keyed.Close()
	followers, cachedVersion := keyed.ListCachedFollowers()
	for _, follower := range followers {
		isSeed := slices.ContainsFunc(config.Seeds, func(seed client.Seed) bool { return seed.Key == follower.Key })
		if !isSeed && cachedVersion > known.Version() {
			config.Seeds = append(config.Seeds, client.Seed(follower))
		}
	}
	return keyed.GetListedVersion()
}
