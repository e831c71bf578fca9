package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

// otherSeedsDelay is how long a write waits for the first two seeds before it dials the others.
const otherSeedsDelay = 10 * time.Millisecond

func (c *cluster) findVoter(key client.PublicKey) *machine {
	voters := c.listVoters()
	return voters[slices.IndexFunc(voters, func(m *machine) bool { return m.member.Key == key })]
}

func (c *cluster) openNewClient(site string) *siteClient {
	config := c.clientConfig
	config.PeerCacheFile = c.t.TempDir() + "/peers"
	return c.openClient(fmt.Sprint("new-", c.lastWriteID.Add(1)), site, config)
}

func TestFirstWriteOfANewClientNeedsOneRemoteRoundTrip(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		slices.SortStableFunc(c.clientConfig.Seeds, func(a, b client.Seed) int { // the worst order for B and C
			return cmp.Compare(c.findVoter(a.Key).site, c.findVoter(b.Key).site)
		})
		for _, site := range sites {
			minFloor := computeFloor(site, "A", c.listVoters()) + 4*localRoundTrip
			floor := minFloor
			if site != "A" {
				floor += otherSeedsDelay // or less, because each other seed is also dialed at a random time
			}
			c.assertNearRange("first put from "+site, minFloor, floor, func() error {
				_, err := c.openNewClient(site).Put(t.Context(), "key", nil)
				return err
			})
		}
	})
}

func TestFirstWriteAppliesOnceIfItsProxyOrLeaderFails(t *testing.T) {
	faults := map[string]func(*cluster) (heal func()){
		"the proxy's responses are lost": func(c *cluster) func() {
			proxies := c.listVotersIn("B")
			return c.network.block(getHosts(exclude(c.listVoters(), proxies...)...), getHosts(proxies...))
		},
		"the proxy is killed": func(c *cluster) func() {
			killMachines(c.listVotersIn("B")...)
			return func() { restartMachines(c.listVotersIn("B")...) }
		},
		"the leader is killed": func(c *cluster) func() {
			leader := c.getLeader()
			leader.kill()
			return func() { leader.restart() }
		},
	}
	for name, startFault := range faults {
		t.Run(name, func(t *testing.T) {
			runInReferenceSites(t, func(t *testing.T, c *cluster) {
				for delay := 2 * time.Millisecond; delay < 30*time.Millisecond; delay += 6 * time.Millisecond {
					key, heal := fmt.Sprint("key-", delay), make(chan func(), 1)
					time.AfterFunc(delay, func() { heal <- startFault(c) })
					start, writer := time.Now(), c.openNewClient("B")
					_, err := writer.Put(t.Context(), key, nil)
					require.NoError(t, err)
					assert.Less(t, time.Since(start), 2*time.Second)
					require.NoError(t, writer.Close())
					(<-heal)()
					time.Sleep(3 * time.Second)
					found, err := c.admin.Get(t.Context(), key)
					require.NoError(t, err)
					require.EqualValues(t, 1, found.Version)
				}
			})
		})
	}
}

func TestFirstWriteHasOnlyTheGrantsOfItsClient(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		keyPath, key := c.createKeyFile("service")
		member := client.Member{Name: "service", Key: key, Role: client.RoleClient, Write: client.Prefixes{"own/"}}
		_, err := c.admin.ChangeMembers(t.Context(), client.MemberChange{Add: []client.Member{member}})
		require.NoError(t, err)
		time.Sleep(time.Second)
		c.clientConfig.KeyFile = keyPath
		_, err = c.openNewClient("B").Put(t.Context(), "other/key", nil)
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		granted, err := c.openNewClient("B").GrantLease(t.Context(), time.Minute)
		require.NoError(t, err)
		described, err := c.admin.GetLease(t.Context(), granted.ID)
		require.NoError(t, err)
		require.Equal(t, key, described.Owner)
	})
}
