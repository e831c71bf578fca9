package transport_test

import (
	"bytes"
	"context"
	"io/fs"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/transport"
)

// memoryCache is a PeerCache for one process at a time.
type memoryCache struct{ content []byte }

func (m *memoryCache) Load() ([]byte, error) {
	if m.content == nil {
		return nil, fs.ErrNotExist
	}
	return m.content, nil
}

func (m *memoryCache) Save(content []byte) error {
	m.content = content
	return nil
}

// changeVoters is changeMembers for a change of the voters. It gives the running voters time to sign the link.
func (c *cluster) changeVoters(change func([]membership.Member) []membership.Member) {
	previous := voterchain.NewVoterList(c.members)
	c.changeMembers(change)
	link := voterchain.NewLink(previous.Keys, voterchain.NewVoterList(c.members))
	for _, node := range c.nodes {
		if node.Transport != nil && node.config.Role == membership.RoleVoter {
			node.SetAppliedLinks([]voterchain.Link{link})
		}
	}
	time.Sleep(2 * time.Second)
}

func addMember(added *node) func([]membership.Member) []membership.Member {
	return func(members []membership.Member) []membership.Member {
		return append(members, membership.Member{
			Name: added.name, Key: added.key, Role: added.config.Role, Addresses: []string{added.config.ListenAddress},
		})
	}
}

func removeMember(name string) func([]membership.Member) []membership.Member {
	return func(members []membership.Member) []membership.Member {
		return slices.DeleteFunc(members, func(member membership.Member) bool { return member.Name == name })
	}
}

func TestConnectionOfPromotedFollowerIsReplacedOnceItsRoleIsKnown(t *testing.T) {
	runCluster(t, "voter1 follower1", func(t *testing.T, c *cluster) {
		c.nodes["follower1"].config.Role = membership.RoleVoter
		voter, promoted := c.start("voter1"), c.start("follower1")
		stream := promoted.connect(t, voter, transport.StreamRaftAppend)
		c.changeMembers(func(members []membership.Member) []membership.Member {
			members[1].Role, members[1].Learner = membership.RoleVoter, true
			return members
		})
		require.Error(t, exchangeFrame(stream))
		promoted.reconnect(t, voter, transport.StreamRaftAppend)
	})
}

// shutDown stops a node, which then misses every change.
func (n *node) shutDown() {
	n.stop()
	n.Transport, n.relay = nil, nil
}

// startWithMembers starts a node whose disk has members, which may be nil.
func (c *cluster) startWithMembers(name string, members *membership.List) *node {
	current := c.members
	defer func() { c.members = current }()
	c.members = members
	return c.start(name)
}

func (c *cluster) replaceVoter(oldName, newName string) {
	seeds := c.nodes[oldName].config.Seeds
	c.addNode(newName).config.Seeds = seeds
	c.start(newName)
	c.changeVoters(addMember(c.nodes[newName]))
	c.nodes[oldName].shutDown()
	c.changeVoters(removeMember(oldName))
}

func (c *cluster) replaceAllVoters() {
	c.replaceVoter("voter1", "voter4")
	c.replaceVoter("voter2", "voter5")
	c.replaceVoter("voter3", "voter6")
}

func (n *node) getSeed() transport.Seed {
	return transport.Seed{Key: n.key, Role: n.config.Role, Addresses: []string{n.config.ListenAddress}}
}

// dialKnownVoters dials as the feed or a client does, until the process knows the current voters.
func (c *cluster) dialKnownVoters(n *node) {
	c.t.Helper()
	expected := voterchain.NewVoterList(c.members).Keys
	for deadline := time.Now().Add(3 * time.Second); !n.GetVoterList().Keys.Equal(expected); {
		require.True(c.t, time.Now().Before(deadline), "%s knows version %d", n.name, n.GetVoterList().Version)
		n.dialSeeds()
	}
}

func (n *node) dialSeeds() {
	var seeds []identity.Key
	for _, seed := range n.config.Seeds {
		if seed.Role == membership.RoleVoter {
			seeds = append(seeds, seed.Key)
		}
	}
	for _, key := range n.ListSeeds(seeds) {
		ctx, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond)
		if stream, err := n.OpenStream(ctx, key, transport.StreamFeed); err == nil {
			stream.Close()
		}
		cancel()
	}
	time.Sleep(50 * time.Millisecond)
}

func TestVoterThatMissedAnAdditionAdmitsTheNewVoter(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3", func(t *testing.T, c *cluster) {
		c.startAll()
		c.changeMembers(slices.Clone) // the seeds are no longer trusted
		outdated := c.members
		c.nodes["voter3"].shutDown()
		c.replaceVoter("voter2", "voter4")
		c.nodes["voter1"].shutDown()

		lagging, added := c.startWithMembers("voter3", outdated), c.nodes["voter4"]
		added.reconnect(t, lagging, transport.StreamRaftAppend)
		lagging.connect(t, added, transport.StreamFeed)
		require.Equal(t, outdated, lagging.Members())
		require.True(t, lagging.IsTrusted(c.nodes["voter2"].key), "the applied list still decides its quorums")
	})
}

func TestOutdatedProcessFindsTheCurrentVoters(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		role                       string
		hasList, hasRelay, hasSeed bool
	}{
		"follower with a current seed":   {role: "follower1", hasList: true, hasSeed: true},
		"relay with a current seed":      {role: "relay2", hasList: true, hasSeed: true},
		"leaf through a relay":           {role: "leaf1", hasList: true, hasRelay: true},
		"empty follower through a relay": {role: "follower1", hasRelay: true},
		"client through a relay":         {role: "client1", hasRelay: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, "voter1 voter2 voter3 relay1 "+test.role, func(t *testing.T, c *cluster) {
				c.startAll()
				c.changeMembers(slices.Clone)
				outdated, returning := c.members, c.nodes[test.role]
				returning.shutDown()
				c.replaceAllVoters()
				if !test.hasList {
					outdated = nil
				}
				if !test.hasRelay {
					c.nodes["relay1"].shutDown()
				}
				if test.hasSeed {
					returning.config.Seeds = []transport.Seed{c.nodes["voter6"].getSeed()}
					returning.config.ListenAddress = test.role + ":2" // the voters cannot find it
				}
				c.dialKnownVoters(c.startWithMembers(test.role, outdated))
				time.Sleep(100 * time.Millisecond)
				returning.connect(t, c.nodes["voter5"], transport.StreamFeed)
				require.False(t, returning.IsTrusted(c.nodes["voter1"].key), "a removed voter")
			})
		})
	}
}

func TestClientFindsANewVoterAtTheAddressOfASeed(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 client1", func(t *testing.T, c *cluster) {
		c.startAll()
		client := c.nodes["client1"]
		client.shutDown()
		c.replaceAllVoters()
		client.config.Seeds = slices.Clone(client.config.Seeds)
		client.config.Seeds[0].Addresses = c.nodes["voter4"].getSeed().Addresses
		c.dialKnownVoters(c.startWithMembers("client1", nil))
		client.connect(t, c.nodes["voter6"], transport.StreamRequest)
	})
}

func TestRelayOnlyLeafUsesANewRelayFromItsSeeds(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 leaf1", func(t *testing.T, c *cluster) {
		leaf := c.nodes["leaf1"]
		leaf.config.RelayOnly = true
		c.startAll()
		c.changeMembers(slices.Clone)
		outdated := c.members
		leaf.shutDown()
		c.nodes["relay1"].shutDown()
		c.changeMembers(addMember(c.addNode("relay2")))
		c.changeMembers(removeMember("relay1"))
		leaf.config.Seeds = []transport.Seed{c.start("relay2").getSeed()}

		stream := c.startWithMembers("leaf1", outdated).reconnect(t, c.nodes["voter1"], transport.StreamFeed)
		time.Sleep(10 * time.Second)
		leaf.SetMembers(c.members)
		require.NoError(t, exchangeFrame(stream))
	})
}

func TestCacheKeepsTheNewestVotersAndTheirAddresses(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 client1", func(t *testing.T, c *cluster) {
		client, cache := c.nodes["client1"], &memoryCache{}
		client.config.PeerCache = cache
		c.startAll()
		founders := c.members
		client.connect(t, c.nodes["voter3"], transport.StreamRequest)
		c.replaceVoter("voter1", "voter4")
		client.connect(t, c.nodes["voter4"], transport.StreamRequest)
		client.shutDown()
		c.replaceVoter("voter2", "voter5")
		c.replaceVoter("voter3", "voter6")

		c.dialKnownVoters(c.startWithMembers("client1", nil))
		time.Sleep(100 * time.Millisecond)
		client.shutDown()
		c.nodes["voter4"].shutDown()
		c.startWithMembers("client1", founders).connect(t, c.nodes["voter6"], transport.StreamRequest)
		_, err := client.tryConnect(c.startWithMembers("voter1", founders), transport.StreamRequest)
		require.ErrorIs(t, err, transport.ErrUnknownPeer, "a founder with an old disk")
		client.shutDown()

		clusterID, seeds, err := transport.ReadCachedSeeds(cache.content, client.key)
		require.NoError(t, err)
		require.Equal(t, c.id, clusterID)
		require.ElementsMatch(t, seeds,
			[]transport.Seed{c.nodes["voter4"].getSeed(), c.nodes["voter5"].getSeed(), c.nodes["voter6"].getSeed()})
	})
}

func TestCacheOfAnotherKeyOrClusterIsIgnored(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 client1 client2", func(t *testing.T, c *cluster) {
		owner, cache := c.nodes["client1"], &memoryCache{}
		owner.config.PeerCache = cache
		c.start("client1").shutDown()
		saved := cache.content
		require.NotZero(t, c.startWithMembers("client1", nil).GetVoterList())
		owner.shutDown()

		c.nodes["client2"].config.PeerCache = &memoryCache{saved}
		require.Zero(t, c.startWithMembers("client2", nil).GetVoterList())
		for _, content := range [][]byte{{}, saved[:len(saved)-1]} {
			cache.content = content
			require.Zero(t, c.startWithMembers("client1", nil).GetVoterList())
			owner.shutDown()
		}
		cache.content, owner.config.ClusterID = saved, identity.NewClusterID()
		require.Zero(t, c.startWithMembers("client1", nil).GetVoterList())
	})
}

func TestConflictIsReportedAndNotAdopted(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 relay1", func(t *testing.T, c *cluster) {
		relay, log := c.nodes["relay1"], &bytes.Buffer{}
		relay.config.Logger = slog.New(slog.NewTextHandler(log, nil))
		c.startAll()
		founders := c.members
		c.nodes["voter2"].shutDown()
		c.changeVoters(addMember(c.addNode("voter3")))
		c.nodes["voter1"].shutDown()

		stranger := c.addNode("voter9")
		forked, err := founders.Replace(addMember(stranger)(slices.Clone(founders.Members())))
		require.NoError(t, err)
		link := voterchain.NewLink(voterchain.NewVoterList(founders).Keys, voterchain.NewVoterList(forked))
		c.startWithMembers("voter2", forked).SetAppliedLinks([]voterchain.Link{link})
		time.Sleep(2 * time.Second)
		require.False(t, relay.IsTrusted(stranger.key))
		require.Equal(t, voterchain.NewVoterList(c.members), relay.GetVoterList())
		relay.shutDown()
		require.Contains(t, log.String(), voterchain.ErrConflict.Error())
	})
}

func TestStrangerLearnsNothing(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 relay1", func(t *testing.T, c *cluster) {
		c.startAll()
		founders := c.members
		c.replaceVoter("voter1", "voter4")
		for name, members := range map[string]*membership.List{"voter9": nil, "follower9": founders} {
			c.addNode(name).config.Seeds = append(slices.Clone(c.nodes["voter2"].config.Seeds), c.nodes["voter4"].getSeed())
			stranger := c.startWithMembers(name, members)
			for range 50 {
				stranger.dialSeeds()
			}
			require.Zero(t, stranger.GetVoterChangeVersion(), name)
			require.False(t, stranger.IsRefusedAsRemoved(), "%s may be about to be added", name)
		}
	})
}

func TestLongestChainReachesAClient(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 client1", func(t *testing.T, c *cluster) {
		// The lists have the most voters, so that the links need several messages.
		voter := c.start("voter1")
		privateKeys := []identity.PrivateKey{voter.config.PrivateKey}
		for len(privateKeys) < membership.MaxVoters {
			privateKeys = append(privateKeys, identity.GeneratePrivateKey())
		}
		listKeys := func(count int) (keys voterchain.Keys) {
			for _, privateKey := range privateKeys[:count] {
				keys = append(keys, privateKey.Public())
			}
			slices.SortFunc(keys, identity.Key.Compare)
			return keys
		}
		var links []voterchain.Link
		for index := range voterchain.MaxLinks {
			next := voterchain.VoterList{Version: uint64(index + 2), Keys: listKeys(membership.MaxVoters - index%2)}
			link := voterchain.NewLink(listKeys(membership.MaxVoters-1+index%2), next)
			for _, privateKey := range privateKeys[:membership.MaxVoters/2+1] {
				link = link.Sign(c.id, privateKey)
			}
			links = append(links, link)
		}
		voter.SetAppliedLinks(links)
		client := c.startWithMembers("client1", nil)
		client.connect(t, voter, transport.StreamRequest)
		time.Sleep(time.Second)
		require.Equal(t, voter.GetVoterList(), client.GetVoterList())
	})
}
