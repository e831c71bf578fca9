package transport_test

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

// rotateKey gives a stopped node and its member a new key. It returns a node with the former key, as a dial's target.
func (c *cluster) rotateKey(rotated *node) (former *node) {
	path := filepath.Join(c.t.TempDir(), "key.pem")
	require.NoError(c.t, rotated.config.PrivateKey.Save(path))
	rotation, err := identity.BeginKeyRotation(path)
	require.NoError(c.t, err)
	former = &node{name: rotated.name, key: rotated.key, config: rotated.config}
	rotated.config.PrivateKey, rotated.key = rotation.Next, rotation.Next.Public()
	c.changeMembers(func(members []membership.Member) []membership.Member {
		isRotated := func(member membership.Member) bool { return member.Name == rotated.name }
		members[slices.IndexFunc(members, isRotated)].Key = rotated.key
		return members
	})
	return former
}

func TestClientKeepsReachingARotatedSeed(t *testing.T) {
	runCluster(t, "voter1 follower1 client1", func(t *testing.T, c *cluster) {
		follower, outdated := c.nodes["follower1"], c.members
		config := &c.nodes["client1"].config
		config.Seeds, config.PeerCache, config.FollowsRotations = []transport.Seed{follower.getSeed()}, &memoryCache{}, true
		former := c.rotateKey(follower)
		c.start("follower1")
		client := c.startWithMembers("client1", outdated)
		client.connect(t, former, transport.StreamFeed)

		client.SetMembers(c.members)
		require.False(t, client.IsTrusted(former.key))
		client.connect(t, follower, transport.StreamFeed) // only the seed has had its address

		client.shutDown()
		c.startWithMembers("client1", nil).connect(t, former, transport.StreamFeed)
	})
}

func TestRotationProofStandsOnlyForAFollower(t *testing.T) {
	runCluster(t, "voter1 follower1 leaf1", func(t *testing.T, c *cluster) {
		follower := c.nodes["follower1"]
		former := c.rotateKey(follower)
		c.changeMembers(func(members []membership.Member) []membership.Member {
			addresses := []string{follower.config.ListenAddress}
			relay := membership.Member{Name: "relay", Key: former.key, Role: membership.RoleRelay, Addresses: addresses}
			return append(members, relay)
		})
		c.start("follower1")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := c.start("leaf1").OpenStream(ctx, former.key, transport.StreamFeed)
		require.ErrorIs(t, err, transport.ErrWrongKey)
	})
}
