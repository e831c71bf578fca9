package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/race"
)

const (
	// downlinkCapacity is the writes of overloadValueBytes per second that a voter's downlink carries.
	downlinkCapacity = 400
	// overloadSettleTime is how long the clients may take to notice the start of an overload, and its end.
	overloadSettleTime = 2 * time.Second
	// maxOverloadedReadLatency lets a read cross the full link twice, and move to another voter.
	maxOverloadedReadLatency = 750 * time.Millisecond
	maxRefusalLatency        = 250 * time.Millisecond
)

// runWithLimitedDownlinks runs script with one voter in each site. The leader is in site A.
func runWithLimitedDownlinks(t *testing.T, extraMembers []node.MemberSpec, script func(*testing.T, *cluster)) {
	if race.IsEnabled {
		t.Skip("takes minutes with the race detector, which TestOverloadIsRefusedAndTheCapacityServed runs on the same code")
	}
	members := []node.MemberSpec{
		describeNode("voter-2", membership.RoleVoter, "B"), describeNode("voter-3", membership.RoleVoter, "C"),
	}
	chosen := settings{VoterCount: 1, RetentionBytes: 64 << 20}
	runScript(t, chosen, append(members, extraMembers...), func(t *testing.T, c *cluster) {
		for _, voter := range c.listVoters() {
			c.network.simulated.SetDownlink(voter.name, downlinkCapacity*overloadValueBytes)
		}
		script(t, c)
	})
}

func (c *cluster) newSiteLoops() (loops []*openLoop) {
	for _, site := range []string{"A", "B", "C"} {
		loops = append(loops, c.newOpenLoop("load-"+site, site))
	}
	return loops
}

// readRegularly returns the longest latency of the linearizable reads that sender makes for duration.
func readRegularly(t *testing.T, sender *siteClient, duration time.Duration) (longest time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		start := time.Now()
		_, err := sender.Get(t.Context(), "initial")
		assert.NoError(t, err)
		longest = max(longest, time.Since(start))
	}
	return longest
}

// assertCapacityIsShared checks the writes that loops started in [start, end), at three times the capacity or more.
func (c *cluster) assertCapacityIsShared(start, end time.Duration, loops []*openLoop) {
	capacity := downlinkCapacity * (end - start).Seconds()
	total := summarizeWrites(start, end, loops...)
	assert.GreaterOrEqual(c.t, float64(len(total.served)), 0.8*capacity)
	assert.LessOrEqual(c.t, getP99(total.refused), maxRefusalLatency)
	for index, loop := range loops {
		summary := summarizeWrites(start, end, loop)
		c.logf("writer %d, for a capacity of %.0f: %v", index, capacity, summary)
		assert.GreaterOrEqual(c.t, float64(len(summary.served)), 0.6*capacity/float64(len(loops)), "writer %d", index)
	}
}

func TestOverloadOfTheDownlinkIsRefusedAndShared(t *testing.T) {
	const normalRate = downlinkCapacity / 8
	duration := *overloadFlag
	for name, rates := range map[string][3]int{
		"equal sites":       {downlinkCapacity, downlinkCapacity, downlinkCapacity},
		"a heavy near site": {2 * downlinkCapacity, downlinkCapacity / 2, downlinkCapacity / 2},
		"a heavy far site":  {downlinkCapacity / 2, downlinkCapacity / 2, 2 * downlinkCapacity},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLimitedDownlinks(t, nil, func(t *testing.T, c *cluster) {
				loops, leader := c.newSiteLoops(), c.getLeader()
				start := c.recorder.Now() + overloadSettleTime
				var senders sync.WaitGroup
				for index, loop := range loops {
					senders.Go(func() {
						lease, err := loop.sender.NewLease(t.Context(), 2*time.Second)
						if !assert.NoError(t, err) {
							return
						}
						loop.send(normalRate, overloadValueBytes, overloadSettleTime)
						loop.send(rates[index], overloadValueBytes, duration)
						loop.send(normalRate, overloadValueBytes, 2*overloadSettleTime)
						assert.NoError(t, lease.Err())
					})
					senders.Go(func() {
						time.Sleep(2 * overloadSettleTime)
						assert.Less(t, readRegularly(t, loop.sender, duration), maxOverloadedReadLatency)
					})
				}
				senders.Wait()

				c.assertCapacityIsShared(start+overloadSettleTime, start+duration, loops)
				assert.Empty(t, summarizeWrites(0, c.recorder.Now(), loops...).otherErrors)
				after := summarizeWrites(start+duration+overloadSettleTime, c.recorder.Now(), loops...)
				after.assertNoError(t)
				assert.LessOrEqual(t, getP99(after.served), getP99(summarizeWrites(0, start, loops...).served)+10*time.Millisecond)
				assert.Same(t, leader, c.getLeader())
			})
		})
	}
}

func TestOverloadIsServedAfterAChange(t *testing.T) {
	const changeTime, adaptationTime, checkedTime = 3 * time.Second, 5 * time.Second, 3 * time.Second
	for name, change := range map[string]func(*cluster, []*openLoop){
		"failover": func(c *cluster, _ []*openLoop) { c.getLeader().kill() },
		"longer round trip": func(c *cluster, loops []*openLoop) {
			for _, loop := range loops {
				c.network.impose([]*host{loop.sender.host}, getHosts(c.listVoters()...), conditions{delay: 250 * time.Millisecond})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLimitedDownlinks(t, nil, func(t *testing.T, c *cluster) {
				loops := c.newSiteLoops()
				var senders sync.WaitGroup
				for _, loop := range loops {
					senders.Go(func() { loop.send(downlinkCapacity, overloadValueBytes, changeTime+adaptationTime+checkedTime) })
				}
				time.Sleep(changeTime)
				start := c.recorder.Now() + adaptationTime
				change(c, loops)
				senders.Wait()
				summary := summarizeWrites(start, start+checkedTime, loops...)
				c.logf("%v", summary)
				assert.GreaterOrEqual(t, float64(len(summary.served)), 0.7*downlinkCapacity*checkedTime.Seconds())
				assert.Empty(t, summary.otherErrors)
			})
		})
	}
}

func TestWritesWithNoDeadlineWaitInTheClient(t *testing.T) {
	const duration = 5 * time.Second
	runWithLimitedDownlinks(t, nil, func(t *testing.T, c *cluster) {
		var senders sync.WaitGroup
		for _, loop := range c.newSiteLoops() {
			senders.Go(func() {
				for range int(duration.Seconds()) * downlinkCapacity / 2 {
					senders.Add(1)
					txn := client.Txn{Then: []client.Op{client.OpPut("load", loop.newValue(overloadValueBytes))}}
					loop.sender.TxnAsync(context.Background(), txn, func(_ client.TxnResult, err error) {
						assert.NoError(t, err)
						senders.Done()
					})
					time.Sleep(2 * time.Second / downlinkCapacity)
				}
			})
			senders.Go(func() {
				time.Sleep(overloadSettleTime)
				assert.Less(t, readRegularly(t, loop.sender, duration), maxOverloadedReadLatency)
			})
		}
		senders.Wait()
	})
}

// submitThroughEtcd is like submit, with the etcd API's refusal as the Go client's.
func (l *openLoop) submitThroughEtcd(kv etcdserverpb.KVClient) {
	request := &etcdserverpb.PutRequest{Key: []byte("app/load"), Value: l.newValue(overloadValueBytes)}
	start := l.cluster.recorder.Now()
	l.pending.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), overloadTimeout)
		defer cancel()
		_, err := kv.Put(ctx, request)
		if status.Code(err) == codes.ResourceExhausted {
			err = fmt.Errorf("%w: %w: %w", client.ErrOverloaded, client.ErrNotApplied, err)
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.samples = append(l.samples, writeSample{start: start, latency: l.cluster.recorder.Now() - start, err: err})
	})
}

func TestOverloadThroughTheEtcdListenersIsRefusedAndShared(t *testing.T) {
	const duration, writesPerSecond = 10 * time.Second, 3 * downlinkCapacity / 2
	leaf := describeNode("leaf", membership.RoleLeaf, "B")
	leaf.Member.Read, leaf.Member.Write = []string{"other/"}, []string{"app/"}
	follower := describeNode("follower", membership.RoleFollower, "C")
	follower.Member.Write = []string{"app/"}
	runWithLimitedDownlinks(t, []node.MemberSpec{leaf, follower}, func(t *testing.T, c *cluster) {
		var loops []*openLoop
		var senders sync.WaitGroup
		start := c.recorder.Now()
		for index, server := range c.listMachines(membership.RoleFollower, membership.RoleLeaf) {
			loop := &openLoop{cluster: c, values: rand.NewChaCha8([32]byte{byte(index)})}
			loops = append(loops, loop)
			kv := etcdserverpb.NewKVClient(c.openEtcdConnection(server))
			senders.Go(func() {
				for range int(duration.Seconds()) * writesPerSecond {
					loop.submitThroughEtcd(kv)
					time.Sleep(time.Second / writesPerSecond)
				}
			})
		}
		senders.Wait()
		c.assertCapacityIsShared(start+overloadSettleTime, start+duration, loops)
		require.Empty(t, summarizeWrites(0, c.recorder.Now(), loops...).otherErrors)
	})
}

func TestStepInLatencyRefusesNoWrite(t *testing.T) {
	runWithLimitedDownlinks(t, nil, func(t *testing.T, c *cluster) {
		loop := c.newOpenLoop("load", "B")
		var sender sync.WaitGroup
		sender.Go(func() { loop.send(downlinkCapacity*7/10, overloadValueBytes, 8*time.Second) })
		time.Sleep(2 * time.Second)
		c.network.impose([]*host{loop.sender.host}, getHosts(c.listVoters()...), conditions{delay: 150 * time.Millisecond})
		sender.Wait()
		summary := summarizeWrites(0, c.recorder.Now(), loop)
		c.logf("%v", summary)
		summary.assertNoError(t)
	})
}

func TestUploadAboveTheRateOfASlowLinkRefusesNoWrite(t *testing.T) {
	const bytesPerSecond, writesPerSecond = 64 << 10, 50
	runWithLimitedDownlinks(t, nil, func(t *testing.T, c *cluster) {
		loop := c.newOpenLoop("truck", "B")
		c.limitAccessLink(loop.sender.host, bytesPerSecond)
		for range 4 * writesPerSecond {
			loop.submit(overloadValueBytes, 20*time.Second)
			time.Sleep(time.Second / writesPerSecond)
		}
		summary := summarizeWrites(0, c.recorder.Now(), loop)
		c.logf("%v", summary)
		summary.assertNoError(t)
	})
}
