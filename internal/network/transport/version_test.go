package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/network/transport"
)

func TestConnectionHasTheLowerVersionOfItsEnds(t *testing.T) {
	runCluster(t, "voter1 voter2 voter3", func(t *testing.T, c *cluster) {
		first, second, released := c.nodes["voter1"], c.nodes["voter2"], c.nodes["voter3"]
		second.config.MaxClusterVersion = version.V2
		released.config.MaxVersion = version.V2
		c.startAll()
		require.Equal(t, version.Current, first.connect(t, second, transport.StreamFeed).Version())
		require.Equal(t, version.V2, first.connect(t, released, transport.StreamFeed).Version())
		require.Equal(t, version.V2, released.connect(t, first, transport.StreamFeed).Version())

		held := version.Limit{Build: version.Current, Accepted: version.V2}
		require.Equal(t, held, first.GetVersionLimit(second.key))
		require.Equal(t, version.Limit{Build: version.V2, Accepted: version.V2}, first.GetVersionLimit(released.key))
		require.Equal(t, version.Current, second.GetVersionLimit(first.key).GetPermitted())
		c.crash("voter1")
		time.Sleep(10 * time.Second)
		require.Zero(t, second.GetVersionLimit(first.key), "an absent voter may have been rolled back")
	})
}

func TestClusterVersionRefusesOnlyOlderVoters(t *testing.T) {
	runCluster(t, "voter1 voter2 leaf1", func(t *testing.T, c *cluster) {
		upgraded, voter, leaf := c.nodes["voter1"], c.nodes["voter2"], c.nodes["leaf1"]
		voter.config.MaxVersion, leaf.config.MaxVersion = version.V2, version.V2
		c.startAll()
		stream := voter.connect(t, upgraded, transport.StreamFeed)
		upgraded.SetClusterVersion(version.Current)
		time.Sleep(time.Second)
		require.Error(t, exchangeFrame(stream))
		_, err := voter.tryConnect(upgraded, transport.StreamFeed)
		require.Error(t, err)
		_, err = upgraded.tryConnect(voter, transport.StreamFeed)
		require.ErrorIs(t, err, transport.ErrVersion)
		leaf.connect(t, upgraded, transport.StreamFeed)
	})
}

func TestPeerOfVersion1IsRefusedInBothDirections(t *testing.T) {
	runCluster(t, "voter1 voter2", func(t *testing.T, c *cluster) {
		upgraded, released := c.nodes["voter1"], c.nodes["voter2"]
		released.config.MaxVersion = version.V1
		c.startAll()
		_, err := upgraded.tryConnect(released, transport.StreamFeed)
		require.ErrorIs(t, err, transport.ErrVersion)
		require.ErrorContains(t, err, "protocol version 1")
		_, err = released.tryConnect(upgraded, transport.StreamFeed)
		require.Error(t, err)
	})
}

func TestDifferentFoundingListsHoldTheClusterVersion(t *testing.T) {
	runCluster(t, "voter1 voter2 voter3", func(t *testing.T, c *cluster) {
		leader, equal, edited := c.nodes["voter1"], c.nodes["voter2"], c.nodes["voter3"]
		for _, voter := range c.nodes {
			voter.config.MembersDigest = transport.NewMembersDigest(c.members)
		}
		edited.config.MembersDigest.Hash[0]++
		c.startAll()
		leader.connect(t, equal, transport.StreamFeed)
		leader.connect(t, edited, transport.StreamFeed)
		require.Equal(t, version.Current, leader.GetVersionLimit(equal.key).GetPermitted())
		require.Equal(t, version.V2, leader.GetVersionLimit(edited.key).GetPermitted())
	})
}
