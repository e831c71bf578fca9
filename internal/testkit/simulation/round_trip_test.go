package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/history"
)

var sites = voterSites[:3]

// runInReferenceSites runs script on seven voters, placed 3/2/2 with the leader in A, and a client in each site.
func runInReferenceSites(t *testing.T, script func(*testing.T, *cluster), extraMembers ...node.MemberSpec) {
	t.Parallel()
	var voters []node.MemberSpec
	for index, site := range voterSites {
		voters = append(voters, describeNode(fmt.Sprint("voter-", index+1), membership.RoleVoter, site))
	}
	runScript(t, settings{}, append(voters, extraMembers...), func(t *testing.T, c *cluster) {
		c.requireLeaderIn("A")
		for _, site := range sites {
			c.clients = append(c.clients, c.openClient("client-"+site, site, c.clientConfig))
			_, err := c.putKey(c.clients[len(c.clients)-1], "initial", time.Second)
			require.NoError(t, err)
		}
		time.Sleep(2 * time.Second)
		script(t, c)
	})
}

func (c *cluster) requireLeaderIn(site string) {
	c.t.Helper()
	c.requireWithin(time.Minute, "leader in "+site, func(context.Context) error {
		if leader := c.getLeader(); leader.site != site {
			return fmt.Errorf("%v leads", leader)
		}
		return nil
	})
}

func (c *cluster) listVotersIn(site string) []*machine {
	return slices.DeleteFunc(c.listVoters(), func(m *machine) bool { return m.site != site })
}

func getSiteDelay(first, second string) time.Duration {
	return siteRoundTrips[min(first, second)+max(first, second)] / 2
}

// computeFloor returns the time from a request in site, through source, until a majority's messages are back.
func computeFloor(site, source string, running []*machine) time.Duration {
	var delays []time.Duration
	for _, voter := range running {
		delays = append(delays, getSiteDelay(source, voter.site)+getSiteDelay(voter.site, site))
	}
	slices.Sort(delays)
	return getSiteDelay(site, source) + delays[len(voterSites)/2]
}

// assertNearFloor compares the median duration of operation, in simulated time, with floor.
// A simulated link adds up to a fifth to its delay, and syncs and local hops add a few milliseconds.
func (c *cluster) assertNearFloor(name string, floor time.Duration, operation func() error) {
	c.assertNearRange(name, floor, floor, operation)
}

// assertNearRange is assertNearFloor for an operation whose floor is a random value from minFloor to floor.
func (c *cluster) assertNearRange(name string, minFloor, floor time.Duration, operation func() error) {
	var durations []time.Duration
	for range 5 {
		start := time.Now()
		require.NoError(c.t, operation(), name)
		durations = append(durations, time.Since(start))
		time.Sleep(50 * time.Millisecond)
	}
	slices.Sort(durations)
	median := durations[len(durations)/2]
	c.logf("%s: %v, with a floor of %v", name, median.Round(100*time.Microsecond), floor)
	assert.GreaterOrEqual(c.t, median, minFloor, name)
	assert.LessOrEqual(c.t, median, floor+floor/5+4*time.Millisecond, name)
}

// assertLatencies measures puts and linearizable reads from every site, through both interfaces.
func (c *cluster) assertLatencies(label string, running []*machine) {
	for _, sender := range c.clients {
		index := slices.IndexFunc(running, func(m *machine) bool { return m.site == sender.site })
		if index < 0 {
			continue // with no voter in its site, a client cannot reach the floor
		}
		connection := c.openEtcdConnection(running[index])
		floors := map[history.Kind]time.Duration{
			history.Put:  computeFloor(sender.site, c.getLeader().site, running),
			history.Read: computeFloor(sender.site, sender.site, running),
		}
		for _, r := range []request{c.newPut(privateKey), newRead(history.Read, privateKey)} {
			name := fmt.Sprintf("%s: %v from %s", label, r.Kind, sender.site)
			floor := floors[r.Kind]
			c.assertNearFloor(name, floor, func() error { return r.SendThroughClient(sender.Client, time.Second).Err })
			c.assertNearFloor(name+", etcd", floor, func() error { return r.SendThroughEtcd(connection, time.Second).Err })
		}
	}
}

func TestEverySiteNeedsOneRoundTrip(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		c.assertLatencies("all up", c.listVoters())
		for _, sender := range c.clients {
			floor := computeFloor(sender.site, "A", c.listVoters())
			c.assertNearFloor("failed compare from "+sender.site, floor, func() error {
				result, err := sender.Txn(t.Context(), client.Txn{
					If: []client.Compare{client.Missing("initial")}, Then: []client.Op{client.OpPut("initial", nil)},
				})
				assert.False(t, result.Succeeded)
				return err
			})
			lease, err := sender.NewLease(t.Context(), time.Minute)
			require.NoError(t, err)
			c.assertNearFloor("lock from "+sender.site, floor, func() error {
				_, err := lease.Lock(t.Context(), fmt.Sprint("lock-", c.lastWriteID.Add(1)))
				return err
			})
		}
	})
}

func TestLatencyFollowsGeometryWithVotersDown(t *testing.T) {
	for _, downSites := range []string{"A", "B", "C", "AA", "AB", "AC", "BB", "BC", "CC"} {
		t.Run(downSites, func(t *testing.T) {
			runInReferenceSites(t, func(_ *testing.T, c *cluster) {
				running := c.listVoters()
				for _, site := range downSites {
					isCandidate := func(m *machine) bool { return m.site == string(site) && m != c.getLeader() }
					down := running[slices.IndexFunc(running, isCandidate)]
					down.kill()
					running = exclude(running, down)
				}
				time.Sleep(time.Second)
				c.assertLatencies(downSites+" down", running)
			})
		})
	}
}

func TestWriteDoesNotWaitForLeadersDisk(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		leader, writer := c.getLeader(), c.clients[0]
		defer stallDisks(leader)()
		c.assertNearFloor("put", siteRoundTrips["AB"], func() error {
			_, err := writer.Put(t.Context(), "key", nil)
			return err
		})
		require.Equal(t, leader.name, c.getLeader().name)
	})
}

func TestClientSeesOwnWriteOnLaggingNodes(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		for _, writer := range c.clients {
			// The nodes that this client reads from apply its write after the acknowledgement.
			heal := addDiskFault(c.listVotersIn(writer.site), int64(100*time.Millisecond), getExtraSyncDelay)
			logIndex, err := writer.Put(t.Context(), "key", nil)
			require.NoError(t, err)
			for batch, err := range writer.WatchBatches(t.Context(), client.Prefix("key")) {
				require.NoError(t, err)
				require.GreaterOrEqual(t, batch.LogIndex, logIndex, "the start of a watch in %s", writer.site)
				require.Empty(t, batch.Events)
				break
			}
			logIndex, err = writer.Put(t.Context(), "key", nil)
			require.NoError(t, err)
			found, err := writer.Get(t.Context(), "key", client.Local())
			require.NoError(t, err)
			require.Equal(t, logIndex, found.ModIndex, "a local read in %s", writer.site)
			heal()
			time.Sleep(time.Second)
		}
	})
}

func TestClientLeavesVoterThatIsBehind(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		writer := c.clients[1]
		put := func() error {
			_, err := writer.Put(t.Context(), "key", nil)
			return err
		}
		for _, lagging := range c.listVotersIn("B") { // one of them is the client's first choice
			heal := stallDisks(lagging)
			for range 10 {
				require.NoError(t, put())
			}
			c.assertNearFloor("put", siteRoundTrips["AB"], put)
			c.assertNearFloor("local read", 0, func() error {
				_, err := writer.Get(t.Context(), "key", client.Local())
				return err
			})
			heal()
			time.Sleep(3 * time.Second)
		}
	})
}

func TestGrantHoldsOnceAnyVoterListsIt(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		config := c.clientConfig
		keyPath, key := c.createKeyFile("service")
		config.KeyFile = keyPath
		member := client.Member{Name: "service", Key: key, Role: client.RoleClient, Write: client.Prefixes{"old/"}}
		_, err := c.admin.ChangeMembers(t.Context(), client.MemberChange{Add: []client.Member{member}})
		require.NoError(t, err)
		service := c.openClient("service", "B", config)
		_, err = c.putKey(service, "old/key", 5*time.Second)
		require.NoError(t, err)
		observer := c.openSeededClient(c.listVoters(), c.listVotersIn("B")[0])
		before, err := observer.ListMembers(t.Context())
		require.NoError(t, err)

		defer addDiskFault([]*machine{c.getLeader()}, int64(100*time.Millisecond), getExtraSyncDelay)()
		var change sync.WaitGroup
		defer change.Wait()
		member.Write = client.Prefixes{"new/"}
		change.Go(func() {
			_, err := c.admin.ChangeMembers(t.Context(), client.MemberChange{Update: []client.Member{member}})
			assert.NoError(t, err)
		})
		for listed := before; listed.Version == before.Version; {
			listed, err = observer.ListMembers(t.Context(), client.Local())
			require.NoError(t, err)
		}
		_, err = service.Put(t.Context(), "new/key", nil)
		require.NoError(t, err)
	})
}

func TestLeadershipReturnsToBestSite(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		// The leader in B has the same round trip to a quorum as one in A, but site C waits longer for it.
		siteA := c.listVotersIn("A")
		killMachines(siteA...)
		c.requirePut("without A")
		time.Sleep(time.Minute)
		restartMachines(siteA...)
		c.requireLeaderIn("A")
		leader := c.getLeader()
		time.Sleep(time.Minute)
		require.Equal(t, leader.name, c.getLeader().name)
		c.assertLatencies("after the return", c.listVoters())
	})
}

func TestLeadershipMovesToLeaderSite(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		for _, m := range c.listVoters() {
			m.editConfig(func(config *node.Config) { config.LeaderSite = "C" })
			m.kill()
			m.restart()
			c.requireKeyOn("initial", m)
		}
		c.requireLeaderIn("C")
		leader := c.getLeader()
		time.Sleep(time.Minute)
		require.Equal(t, leader.name, c.getLeader().name)
		c.assertLatencies("leader in C", c.listVoters())
	})
}

func TestReadsAcrossSitesUnderSkew(t *testing.T) {
	runInReferenceSites(t, func(_ *testing.T, c *cluster) {
		for _, site := range sites {
			c.probeUnderSkew(site, 150*time.Millisecond, 150*time.Millisecond, 2*time.Second)
		}
		require.Greater(c.t, c.counters.add("reads after a write in another site", 0), 50)
	})
}

func (f *fault) skewReplication() {
	site := drawItem(f.random, sites...)
	appendDelay, ackDelay := drawDuration(f.random, electionTimeout/2), drawDuration(f.random, electionTimeout/2)
	f.logf("appends to %s by %v, acknowledgements by %v", site, appendDelay, ackDelay)
	f.probeUnderSkew(site, appendDelay, ackDelay, f.drawFaultDuration())
}

// probeUnderSkew delays the leader's messages to the voters of site, every voter's to the leader, and the leader's
// syncs. So the other sites acknowledge writes that neither of the two has applied. On a quiet network a stale read
// hides behind its own round trip. Each acknowledged insert is at once read on every voter and in every site.
func (c *cluster) probeUnderSkew(site string, appendDelay, ackDelay, duration time.Duration) {
	leader := c.getLeader()
	defer c.network.impose(getHosts(leader), getHosts(c.listVotersIn(site)...), conditions{delay: appendDelay})()
	defer c.network.impose(getHosts(c.listVoters()...), getHosts(leader), conditions{delay: ackDelay})()
	defer addDiskFault([]*machine{leader}, int64(ackDelay+appendDelay/2), getExtraSyncDelay)()
	deadline := time.Now().Add(duration)
	for round := 0; time.Now().Before(deadline); round++ {
		insert := c.newInsert()
		if c.execute(c.clients[round%len(sites)], insert, time.Second).Err != nil {
			time.Sleep(pollInterval)
			continue
		}
		read := newRead(history.Read, insert.Key)
		check := func(reader fmt.Stringer, result history.Result) {
			if result.Err != nil {
				return
			}
			c.counters.add("reads after a write in another site", 1)
			if result.Observed.WriteID != insert.WriteID {
				c.failf("stale-read", "%v read %q at log index %d, before its acknowledged put", reader, read.Key, result.LogIndex)
			}
		}
		var reads sync.WaitGroup
		for _, m := range c.listVoters() {
			reads.Go(func() { check(m, c.executeOnNode(m, read, time.Second)) })
		}
		for _, reader := range c.clients {
			reads.Go(func() { check(reader, c.execute(reader, read, time.Second)) })
		}
		reads.Wait()
	}
}
