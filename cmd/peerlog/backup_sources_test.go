package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestEventSourcesAreSortedByOldestIndex(t *testing.T) {
	follower, silent, first, second := identity.Key{1}, identity.Key{2}, identity.Key{3}, identity.Key{4}
	sources := []identity.Key{follower, silent, first, second}
	sortByOldestIndex(sources, map[identity.Key]uint64{follower: 70, first: 2, second: 2})
	require.Equal(t, []identity.Key{first, second, follower, silent}, sources)
}
