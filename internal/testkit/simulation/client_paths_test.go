package simulation

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/history"
)

// maxPathGap is the target for a failed path or a lagging voter: no more than a crash of the leader costs.
const maxPathGap = 500 * time.Millisecond

// latencyLoop starts one operation at fixed intervals, and keeps the latencies.
type latencyLoop struct {
	mutex     sync.Mutex
	latencies []time.Duration
	errs      []error
	running   sync.WaitGroup
	stopped   chan struct{}
}

// startLatencyLoop calls submit in order. submit must not block, and calls done once.
func startLatencyLoop(interval time.Duration, submit func(number int, done func(error))) *latencyLoop {
	l := &latencyLoop{stopped: make(chan struct{})}
	l.running.Go(func() {
		for number := 0; ; number++ {
			start := time.Now()
			l.running.Add(1)
			submit(number, func(err error) {
				defer l.running.Done()
				l.mutex.Lock()
				defer l.mutex.Unlock()
				l.latencies, l.errs = append(l.latencies, time.Since(start)), append(l.errs, err)
			})
			select {
			case <-l.stopped:
				return
			case <-time.After(interval):
			}
		}
	})
	return l
}

func startBlockingLoop(interval time.Duration, operation func(number int) error) *latencyLoop {
	return startLatencyLoop(interval, func(number int, done func(error)) { go func() { done(operation(number)) }() })
}

// stop returns the sorted latencies, and fails the test for any error.
func (l *latencyLoop) stop(t *testing.T, name string) []time.Duration {
	close(l.stopped)
	l.running.Wait()
	if index := slices.IndexFunc(l.errs, func(err error) bool { return err != nil }); index >= 0 {
		t.Errorf("%s: %v", name, l.errs[index])
	}
	slices.Sort(l.latencies)
	return l.latencies
}

func getPercentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[(len(sorted)-1)*percent/100]
}

// startUniquePuts writes each key once. check requires that each applied once, and with options in their order.
func (c *cluster) startUniquePuts(
	sender *siteClient, prefix string, interval time.Duration, valueBytes int, options ...client.TxnOption,
) (loop *latencyLoop, check func()) {
	value := make([]byte, valueBytes)
	loop = startLatencyLoop(interval, func(number int, done func(error)) {
		put := client.Txn{Then: []client.Op{client.OpPut(fmt.Sprintf("%s%06d", prefix, number), value)}}
		sender.TxnAsync(c.t.Context(), put, func(_ client.TxnResult, err error) { done(err) }, options...)
	})
	return loop, func() {
		page, err := c.admin.List(c.t.Context(), client.Prefix(prefix), client.KeysOnly())
		require.NoError(c.t, err)
		require.Len(c.t, page.KeyValues, len(loop.latencies))
		for index, written := range page.KeyValues {
			require.EqualValues(c.t, 1, written.Version, "%s", written.Key)
			if index > 0 && len(options) > 0 {
				require.Greater(c.t, written.ModIndex, page.KeyValues[index-1].ModIndex, "%s", written.Key)
			}
		}
	}
}

// runMixedLoad sends every kind of call from sender while fault runs, and returns their sorted latencies.
func (c *cluster) runMixedLoad(sender *siteClient, fault func()) map[string][]time.Duration {
	ctx := c.t.Context()
	lease, err := sender.NewLease(ctx, time.Minute)
	require.NoError(c.t, err)
	renewed, err := sender.GrantLease(ctx, time.Minute)
	require.NoError(c.t, err)
	puts, checkPuts := c.startUniquePuts(sender, "plain/", 20*time.Millisecond, 100)
	inOrder := client.InOrder(sender.NewOrder())
	ordered, checkOrdered := c.startUniquePuts(sender, "ordered/", 20*time.Millisecond, 100, inOrder)
	loops := map[string]*latencyLoop{
		"put": puts, "ordered put": ordered,
		"read": startBlockingLoop(30*time.Millisecond, func(int) error {
			_, err := sender.Get(ctx, "initial")
			return err
		}),
		"renewal": startBlockingLoop(50*time.Millisecond, func(int) error {
			_, err := sender.RenewLease(ctx, renewed.ID)
			return err
		}),
		"lock": startBlockingLoop(70*time.Millisecond, func(number int) error {
			_, err := lease.Lock(ctx, fmt.Sprint("lock-", number))
			return err
		}),
	}
	time.Sleep(500 * time.Millisecond)
	fault()
	latencies := map[string][]time.Duration{}
	for name, loop := range loops {
		latencies[name] = loop.stop(c.t, name)
	}
	time.Sleep(time.Second) // the attempts that the fault held back arrive
	checkPuts()
	checkOrdered()
	return latencies
}

func (c *cluster) assertMaxLatency(name string, sorted []time.Duration, limit time.Duration) {
	c.logf("%s: p50 %v, maximum %v", name, getPercentile(sorted, 50).Round(time.Millisecond),
		getPercentile(sorted, 100).Round(time.Millisecond))
	assert.LessOrEqual(c.t, getPercentile(sorted, 100), limit, name)
}

func (c *cluster) listHostsIn(site string) []*host {
	return slices.DeleteFunc(c.network.listHosts(), func(h *host) bool { return h.site != site })
}

func TestFailedPathToTheLeaderCostsLessThanItsCrash(t *testing.T) {
	type ends func(c *cluster) (near, far []*host)
	leaderOnly := func(c *cluster) (near, far []*host) { return []*host{c.clients[1].host}, getHosts(c.getLeader()) }
	wholeSites := func(c *cluster) (near, far []*host) { return c.listHostsIn("B"), c.listHostsIn("A") }
	cuts := map[string]func(c *cluster, near, far []*host){
		"both ways": func(c *cluster, near, far []*host) {
			defer c.network.partition(near, far)()
			time.Sleep(3 * time.Second)
		},
		"requests": func(c *cluster, near, far []*host) { defer c.network.block(near, far)(); time.Sleep(3 * time.Second) },
		"replies":  func(c *cluster, near, far []*host) { defer c.network.block(far, near)(); time.Sleep(3 * time.Second) },
		"flapping": func(c *cluster, near, far []*host) {
			for _, duration := range []time.Duration{200, 700, 2500} {
				heal := c.network.partition(near, far)
				time.Sleep(duration * time.Millisecond)
				heal()
				time.Sleep(duration * time.Millisecond)
			}
		},
	}
	relay := describeNode("relay", membership.RoleRelay, "C")
	for setup, chosen := range map[string]struct {
		getEnds ends
		extra   []node.MemberSpec
	}{
		"to the leader":           {getEnds: leaderOnly},
		"between sites":           {getEnds: wholeSites},
		"between sites, by relay": {getEnds: wholeSites, extra: []node.MemberSpec{relay}},
	} {
		for name, cut := range cuts {
			t.Run(setup+"/"+name, func(t *testing.T) {
				runInReferenceSites(t, func(t *testing.T, c *cluster) {
					leader := c.getLeader()
					near, far := chosen.getEnds(c)
					for name, latencies := range c.runMixedLoad(c.clients[1], func() { cut(c, near, far) }) {
						c.assertMaxLatency(name, latencies, maxPathGap)
					}
					require.Same(t, leader, c.getLeader())
				}, chosen.extra...)
			})
		}
	}
}

func TestWritesReturnToTheDirectPath(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		sender := c.clients[1]
		puts, checkPuts := c.startUniquePuts(sender, "plain/", 20*time.Millisecond, 100)
		heal := c.network.partition([]*host{sender.host}, getHosts(exclude(c.listVoters(), c.listVotersIn("C")...)...))
		time.Sleep(3 * time.Second)
		heal()
		time.Sleep(6 * time.Second)
		c.assertMaxLatency("put", puts.stop(t, "put"), maxPathGap)
		checkPuts()
		c.assertNearFloor("put after the repair", computeFloor("B", "A", c.listVoters()), func() error {
			_, err := sender.Put(t.Context(), "key", nil)
			return err
		})
	})
}

func TestEtcdCallsThroughAVoterThatIsCutOffFromTheLeader(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		connection := c.openEtcdConnection(c.listVotersIn("B")[0])
		puts := startBlockingLoop(20*time.Millisecond, func(int) error {
			return c.newInsert().SendThroughEtcd(connection, requestTimeout).Err
		})
		time.Sleep(500 * time.Millisecond)
		defer c.network.partition(c.listHostsIn("B"), c.listHostsIn("A"))()
		time.Sleep(3 * time.Second)
		c.assertMaxLatency("etcd put", puts.stop(t, "etcd put"), maxPathGap)
		c.assertEtcdReadsItsWrite(connection)
	})
}

func (c *cluster) assertEtcdReadsItsWrite(connection *grpc.ClientConn) {
	for _, kind := range []history.Kind{history.LocalRead, history.Read} {
		put, start := c.newPut(privateKey), time.Now()
		require.NoError(c.t, put.SendThroughEtcd(connection, requestTimeout).Err)
		read := newRead(kind, privateKey).SendThroughEtcd(connection, requestTimeout)
		require.NoError(c.t, read.Err)
		require.Equal(c.t, put.WriteID, read.Observed.WriteID)
		require.Less(c.t, time.Since(start), maxPathGap)
	}
}

// startWatchLoop measures the time from each put of the admin until its event reaches watcher.
func (c *cluster) startWatchLoop(watcher *siteClient) *latencyLoop {
	var waiters sync.Map
	ctx, cancel := context.WithCancel(c.t.Context())
	c.t.Cleanup(cancel)
	events := watcher.Watch(ctx, client.Prefix("watched/"))
	go func() {
		for event, err := range events {
			if err != nil {
				assert.ErrorIs(c.t, err, context.Canceled)
				return
			}
			done, isFirst := waiters.LoadAndDelete(event.Key)
			assert.True(c.t, isFirst)
			done.(func(error))(nil)
		}
	}()
	return startLatencyLoop(20*time.Millisecond, func(number int, done func(error)) {
		key := fmt.Sprint("watched/", number)
		waiters.Store(key, done)
		value := make([]byte, 4<<10)
		_, _ = rand.Read(value)
		put := client.Txn{Then: []client.Op{client.OpPut(key, value)}}
		c.admin.TxnAsync(ctx, put, func(_ client.TxnResult, err error) { assert.NoError(c.t, err) })
	})
}

func TestClientsLeaveALaggingVoter(t *testing.T) {
	faults := map[string]func(c *cluster, slow []*machine) (heal func()){
		"slow syncs": func(_ *cluster, slow []*machine) func() {
			return addDiskFault(slow, int64(250*time.Millisecond), getExtraSyncDelay)
		},
		"late appends": func(c *cluster, slow []*machine) func() {
			limit := func(bytesPerSecond int) {
				for _, m := range slow {
					c.network.simulated.SetBandwidth(c.getLeader().name, m.name, bytesPerSecond)
				}
			}
			limit(160 << 10) // two thirds of the appends
			return func() { limit(0) }
		},
	}
	for name, startFault := range faults {
		t.Run(name, func(t *testing.T) {
			runInReferenceSites(t, func(t *testing.T, c *cluster) {
				slow, config := c.listVotersIn("B"), c.clientConfig
				config.Node = slow[0].name
				sender, connection := c.openClient("configured", "B", config), c.openEtcdConnection(slow[0])
				loops := map[string]*latencyLoop{
					"watch": c.startWatchLoop(sender),
					"etcd put": startBlockingLoop(50*time.Millisecond, func(int) error {
						return c.newInsert().SendThroughEtcd(connection, requestTimeout).Err
					}),
				}
				latencies := c.runMixedLoad(sender, func() {
					heal := startFault(c, slow)
					time.Sleep(3 * time.Second)
					for _, m := range c.listVoters() {
						assert.Equal(t, !slices.Contains(slow, m), c.isReady(m), "readiness of %v", m)
					}
					for name, loop := range loops {
						c.assertMaxLatency(name, loop.stop(t, name), maxPathGap)
					}
					c.assertEtcdReadsItsWrite(connection)
					heal()
				})
				for name, sorted := range latencies {
					c.assertMaxLatency(name, sorted, maxPathGap)
					assert.Less(t, getPercentile(sorted, 50), 60*time.Millisecond, name)
				}
				c.requireWithin(10*time.Second, "readiness", func(context.Context) error {
					if !c.isReady(slow[0]) {
						return errors.New("not ready")
					}
					return nil
				})
			})
		})
	}
}

func TestReadsOfAVoterDoNotGoBackwardsAfterItHasForwardedOne(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		slow := c.listVotersIn("B")[0]
		connection := c.openEtcdConnection(slow)
		defer addDiskFault([]*machine{slow}, int64(10*time.Second), getExtraSyncDelay)()
		c.requirePut("first")
		time.Sleep(time.Second)
		c.assertEtcdReadsItsWrite(connection)
		defer c.network.isolate(slow.host)()
		time.Sleep(2 * time.Second)
		err := newRead(history.LocalRead, privateKey).SendThroughEtcd(connection, requestTimeout).Err
		require.Error(t, err, "the voter has only a state older than its last read")
	})
}

func TestReadinessOutlastsAnElectionAndEquallySlowVoters(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		leader := c.getLeader()
		others := exclude(c.listVoters(), leader)
		puts, _ := c.startUniquePuts(c.clients[1], "plain/", 10*time.Millisecond, 100)
		checks := startBlockingLoop(25*time.Millisecond, func(int) error {
			if index := slices.IndexFunc(others, func(m *machine) bool { return !c.isReady(m) }); index >= 0 {
				return fmt.Errorf("%v is not ready", others[index])
			}
			return nil
		})
		c.network.isolate(leader.host)
		time.Sleep(2 * time.Second)
		defer addDiskFault(c.listVoters(), int64(100*time.Millisecond), getExtraSyncDelay)()
		time.Sleep(3 * time.Second)
		checks.stop(t, "readiness")
		puts.stop(t, "put")
	})
}

func TestLaggingVoterIsNotReadyWhileItKnowsNoLeader(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		leader, slow := c.getLeader(), c.listVotersIn("B")[0]
		defer addDiskFault([]*machine{slow}, int64(250*time.Millisecond), getExtraSyncDelay)()
		puts, _ := c.startUniquePuts(c.clients[0], "plain/", 10*time.Millisecond, 100)
		defer puts.stop(t, "put")
		time.Sleep(3 * time.Second)
		require.False(t, c.isReady(slow))
		c.network.isolate(leader.host)
		hasLostLeader := false
		for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			status, err := c.fetchStatus(t.Context(), slow)
			require.NoError(t, err)
			if status.Leader == "" {
				hasLostLeader = true
				require.False(t, status.IsReady)
			} else if hasLostLeader {
				break
			}
		}
		require.True(t, hasLostLeader)
	})
}

func (c *cluster) isReady(m *machine) bool {
	status, err := c.fetchStatus(c.t.Context(), m)
	assert.NoError(c.t, err)
	return status.IsReady
}

// setClientLoss makes every link of sender to another site lose lossRatio of its packets.
func (c *cluster) setClientLoss(sender *siteClient, lossRatio float64) {
	for _, m := range exclude(c.listVoters(), c.listVotersIn(sender.site)...) {
		c.network.simulated.SetLoss(sender.name, m.name, lossRatio)
		c.network.simulated.SetLoss(m.name, sender.name, lossRatio)
	}
}

func TestCopiesHideTheLossOfTheDirectPath(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		measureTail := func(remedy client.LossRemedy) time.Duration {
			config := c.clientConfig
			config.LossRemedy = remedy
			sender := c.openClient(string(remedy), "C", config)
			c.network.simulated.SetLoss(sender.name, c.getLeader().name, 0.1)
			warmUp, checkWarmUp := c.startUniquePuts(sender, fmt.Sprint("warm-up/", remedy), 10*time.Millisecond, 100)
			time.Sleep(3 * time.Second) // until the loss is noticed
			warmUp.stop(t, "warm-up")
			puts, checkPuts := c.startUniquePuts(sender, fmt.Sprint("put/", remedy), 10*time.Millisecond, 100)
			time.Sleep(2 * time.Second)
			latencies := puts.stop(t, "put")
			checkWarmUp()
			checkPuts()
			c.logf("%s: p50 %v, p99 %v", remedy, getPercentile(latencies, 50), getPercentile(latencies, 99))
			return getPercentile(latencies, 99)
		}
		limit := computeFloor("C", "A", c.listVoters()) + 20*time.Millisecond
		assert.Greater(t, measureTail(client.LossIgnore), limit, "the loss must have an effect")
		assert.Less(t, measureTail(client.LossDuplicate), limit)
	})
}

func TestCopiesApplyOnceThroughPathFailures(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		sender := c.clients[2]
		c.setClientLoss(sender, 0.03)
		refusals := startBlockingLoop(20*time.Millisecond, func(number int) error {
			_, err := sender.Put(t.Context(), "refused", nil, client.WithLease(1))
			if !errors.Is(err, client.ErrNotApplied) {
				return fmt.Errorf("a write that every path refuses ended with %w", err)
			}
			return nil
		})
		c.runMixedLoad(sender, func() {
			time.Sleep(2 * time.Second)
			refusals.stop(t, "refusal")
			for _, m := range c.listVotersIn("A") {
				heal := c.network.block(getHosts(m), []*host{sender.host})
				time.Sleep(600 * time.Millisecond)
				heal()
			}
			c.dropInFlight(exclude(c.listVotersIn("A"), c.getLeader())...)
			time.Sleep(500 * time.Millisecond)
			c.getLeader().kill()
			time.Sleep(time.Second)
		})
	})
}
